package shardstore

import "github.com/pumice-fleetworks/picket/internal/protocol/wire"

const (
	// maxListedWindowCount bounds a wire.ChangedBlockPage.
	maxListedWindowCount = 128
	// lockedWindowCount bounds the time for which ListChangedBlocks delays a writer.
	lockedWindowCount = 8
)

// ListChangedBlocks reads no block, and only the tables and runs of windows that may have a later stamp.
// It includes the blocks whose stamp is lost, and those beyond the replica's size.
func (s *Store) ListChangedBlocks(request *wire.ListChangedBlocks) (*wire.ChangedBlockPage, error) {
	shard, err := s.getReadableShard(Key{request.Name, request.Shard})
	if err != nil {
		return nil, err
	}
	if request.PinID != 0 {
		if _, err := s.findPinnedVersion(shard.key, request.PinID, request.MinVersion, request.MaxVersion); err != nil {
			return nil, err
		}
	}
	page, previousBlock := &wire.ChangedBlockPage{}, request.FirstBlock
	addSlot := func(index slot) {
		block := shard.getBlockIndex(index)
		page.Distances, previousBlock = append(page.Distances, block-previousBlock), block
	}
	next := shard.countSlots(request.FirstBlock)
	end := min(shard.countSlots(request.EndBlock), next+maxListedWindowCount*windowSize)
	for next < end {
		locked := span{next, min(end, next-next%windowSize+lockedWindowCount*windowSize)}
		err := s.readSnapshot(shard, locked, readOnce, func(w *window, stored span) error {
			if shard.header.AppliedLSN < request.MinVersion {
				return s.refuseBehind(shard, request.MinVersion, request.MinVersion)
			}
			for ; next < stored.end; next = w.end {
				w.loadChanges(getWindowSpan(next, stored.end), request.Since)
				for index, block := range w.blocks[:w.getSize()] {
					if block.isSelected {
						addSlot(w.first + slot(index))
					}
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		for ; next < locked.end; next++ {
			addSlot(next)
		}
	}
	page.NextBlock = shard.getBlockIndex(next)
	return page, nil
}
