package shardstore

import (
	"bytes"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// IsDeltaSuperseded reports whether an unfinished transfer or batch has already taken a block to version or beyond, so that
// change, the delta of a batch to version, must be omitted. It wraps wire.StatusShardAhead if it cannot tell.
//
// A stamp is only an upper bound of the content's version. Above version, a delta that gives a wrong checksum proves a later
// content, because it is right for any earlier one. The right checksum proves nothing, unless the delta changes no byte.
func (s *Store) IsDeltaSuperseded(key Key, change delta.Block, version uint64) (isSuperseded bool, err error) {
	shard, err := s.getReadableShard(key)
	if err != nil {
		return false, err
	}
	index := shard.countSlots(change.Index)
	err = s.readSnapshot(shard, span{index, index + 1}, readByPath, func(w *window, blocks span) error {
		if blocks.first >= blocks.end {
			return nil
		}
		w.loadTable(blocks, selectAll)
		s.loadContent(w, w.getBuffer())
		if _, err := w.findUnreadableBlock(); err != nil || w.blocks[0].isLost || w.blocks[0].stamp <= version {
			return err
		}
		changed := bytes.Clone(w.buffer)
		change.Apply(changed)
		if isSuperseded = bytes.Equal(changed, w.buffer) || delta.ComputeChecksum(shard.seed, change.Index, changed) != change.Checksum; !isSuperseded {
			return fmt.Errorf("%w: block %d of %v may have any version up to %d, expected at most %d", wire.StatusShardAhead, change.Index, key, w.blocks[0].stamp, version)
		}
		return nil
	})
	return isSuperseded, err
}
