package shardstore

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListChecksums returns the checksums of blocks at a pin. It reads table pages and deltas, but no block.
// It wraps wire.StatusPinLost if there is no such pin within the request's versions.
func (s *Store) ListChecksums(request *wire.ListChecksums) (*wire.ChecksumList, error) {
	layout := s.options.Layout
	if !request.HasValidRange(layout) {
		return nil, fmt.Errorf("%w: list of %d checksums from block %d, expected 1 to %d within a stripe of %d blocks",
			wire.StatusInvalid, request.BlockCount, request.FirstBlock, wire.MaxListedChecksumCount, layout.StripeBlockCount)
	}
	shard, err := s.getReadableShard(Key{request.Name, layout.GetShard(request.FirstBlock)})
	if err != nil {
		return nil, err
	}
	version, err := s.findPinnedVersion(shard.key, request.PinID, request.MinVersion, request.MaxVersion)
	if err != nil {
		return nil, err
	}
	checksums, firstSlot := make([]uint64, request.BlockCount), shard.countSlots(request.FirstBlock)
	// The current checksums are read first: a block that has changed by then is already saved.
	err = s.readSnapshot(shard, span{firstSlot, firstSlot + slot(request.BlockCount)}, readOnce, func(w *window, blocks span) error {
		for next := blocks.first; next < blocks.end; next = w.end {
			w.loadTable(getWindowSpan(next, blocks.end), selectAll)
			for index, block := range w.blocks[:w.getSize()] {
				checksums[int(next-firstSlot)+index] = block.checksum
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.pins.mutex.Lock()
	for offset := range checksums {
		if index := firstSlot + slot(offset); index >= version.slotCount {
			checksums[offset] = 0
		} else if saved, isSaved := version.findSavedBlock(index); isSaved {
			checksums[offset] = saved.checksum
		}
	}
	s.pins.mutex.Unlock()
	return &wire.ChecksumList{Checksums: checksums}, s.checkStillPinned(version)
}
