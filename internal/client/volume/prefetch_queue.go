package volume

import (
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// listedBlockCost is the number of blocks of the neighbor rate limit that one scattered block takes.
const listedBlockCost = 2

// blockSet is the blocks of one request: list if that is not nil, and else all of blockRange.
type blockSet struct {
	blockRange
	// list is ascending, within blockRange and within one shard.
	list []uint64
}

func (s blockSet) getCount() int {
	if s.list != nil {
		return len(s.list)
	}
	return s.blockRange.getCount()
}

func (s blockSet) getBlock(offset int) uint64 {
	if s.list != nil {
		return s.list[offset]
	}
	return s.first + uint64(offset)
}

// countBelow returns the number of blocks with an index below end.
func (s blockSet) countBelow(end uint64) int {
	if s.list != nil {
		count, _ := slices.BinarySearch(s.list, end)
		return count
	}
	return int(max(s.first, min(s.end, end)) - s.first)
}

func (s blockSet) includesBlock(block uint64) bool {
	return s.first <= block && block < s.end && s.countBelow(block) < s.countBelow(block+1)
}

// groupMissingBlocksLocked returns the requests for those of blocks that are neither cached nor requested. It modifies blocks.
func (r *readAhead) groupMissingBlocksLocked(blocks []uint64) (sets []blockSet) {
	slices.Sort(blocks)
	blocksByShard := make([][]uint64, r.layout.ShardCount)
	for _, block := range slices.Compact(blocks) {
		if shard := r.layout.GetShard(block); block < r.state.countBlocks() && !r.isCachedOrRequestedLocked(block) {
			blocksByShard[shard] = append(blocksByShard[shard], block)
		}
	}
	for _, shardBlocks := range blocksByShard {
		for list := range slices.Chunk(shardBlocks, wire.MaxListedBlockCount) {
			sets = append(sets, blockSet{blockRange{list[0], list[len(list)-1] + 1}, list})
		}
	}
	return sets
}

// prefetchQueue holds speculative requests until admitPrefetchLocked allows them. readAhead.mutex guards it.
type prefetchQueue []blockSet

// resumeQueueLocked starts as many of the requests as slots allows. Each that succeeds is followed by the next.
func (r *readAhead) resumeQueueLocked(queue *prefetchQueue, slots *semaphore.Weighted) {
	for len(*queue) > 0 && slots.TryAcquire(1) {
		request := r.takeRequestLocked(queue)
		if request == nil {
			slots.Release(1)
			return
		}
		go r.runQueue(queue, request, slots)
	}
}

func (r *readAhead) runQueue(queue *prefetchQueue, request *readAheadRequest, slots *semaphore.Weighted) {
	defer slots.Release(1)
	for request != nil {
		isFetched := r.fetchRequest(request)
		if r.finishRequest(request); !isFetched {
			return
		}
		r.mutex.Lock()
		request = r.takeRequestLocked(queue)
		r.mutex.Unlock()
	}
}

// takeRequestLocked returns nil if queue is empty, or the limits allow no request now.
func (r *readAhead) takeRequestLocked(queue *prefetchQueue) *readAheadRequest {
	if len(*queue) == 0 {
		return nil
	}
	blocks := (*queue)[0]
	cost := blocks.getCount()
	if blocks.list != nil {
		cost *= listedBlockCost
	}
	admitRequest := func() bool { return r.admitPrefetchLocked(blocks.getCount(), cost) }
	isBypassed := blocks.list == nil && len(r.misses.countsByExtent) > maxAwaitedExtentCount
	isPaced := isBypassed && r.manager.prefetchPacer.isActive()
	if isPaced && !r.manager.prefetchPacer.limiter.TryStart(admitRequest) || !isPaced && !admitRequest() {
		return nil
	}
	*queue = (*queue)[1:]
	request := r.addRequestLocked(blocks)
	request.isBypassed, request.isPaced = isBypassed, isPaced
	return request
}
