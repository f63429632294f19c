package shardstore

import (
	"cmp"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	maxRecentBlockCount = 1024
	// maxRecentDeltaCount is the number of deltas after which ListRecentBlocks examines no older run.
	maxRecentDeltaCount = 16 * maxRecentBlockCount
)

// ListRecentBlocks returns the blocks with the newest deltas in the write buffer, newest first. It omits whole blocks, which large writes leave.
func (s *Store) ListRecentBlocks(request *wire.ListRecentBlocks) (*wire.BlockList, error) {
	shard, err := s.getReadableShard(Key{request.Name, request.Shard})
	if err != nil {
		return nil, err
	}
	shard.mutex.RLock()
	runs := shard.runs
	shard.mutex.RUnlock()
	var changes []overlayDelta
	for index, examinedCount := len(runs)-1, 0; index >= 0 && examinedCount < maxRecentDeltaCount; index-- {
		r := runs[index]
		examinedCount += len(r.index)
		for _, element := range r.index {
			if block := r.getBlock(element); !block.IsWhole() {
				changes = append(changes, overlayDelta{Block: block, slot: element.slot, stamp: r.getStamp(element)})
			}
		}
	}
	slices.SortFunc(changes, func(a, b overlayDelta) int { return cmp.Compare(b.stamp, a.stamp) })
	list, isListed := &wire.BlockList{}, make(slotSet)
	for _, change := range changes {
		if !isListed[change.slot] && len(list.Blocks) < maxRecentBlockCount {
			list.Blocks, isListed[change.slot] = append(list.Blocks, change.Index), true
		}
	}
	return list, nil
}
