package quorum

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// discardedLSNCount puts the replacement of a broken log above every LSN that the lost disks can have stored.
const discardedLSNCount = 1 << 32

// replaceBrokenLog returns a log whose only record deletes the database. That record follows a gap
// itself, so no other open succeeds until a checkpoint has trimmed the broken log.
func (s *Session) replaceBrokenLog(reader *logReader) *Recovery {
	state := mergeStates(reader.listHomeStates())
	// The lost records may have filled any shard, so the deletion starts from a size that empties them all.
	size := uint64(s.layout.ShardCount) * uint64(s.layout.StripeBlockCount) * placement.BlockSize
	base := wire.Checkpoint{Position: wire.Position{LSN: state.Last.LSN + discardedLSNCount, Size: size}, ShardVersions: state.Checkpoint.ShardVersions}
	s.setCommitted(base.Position, false)
	return &Recovery{Checkpoint: base, Records: []wire.Record{s.buildRecord(Commit{}, placement.HomeGroup)}}
}
