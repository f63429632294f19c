package volume

import (
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// listedBlockCost is the number of blocks of the neighbor rate limit that one scattered block takes.
const listedBlockCost = 2

// groupMissingBlocksLocked returns the requests for those of blocks that are neither cached nor requested. It modifies blocks.
func (r *readAhead) groupMissingBlocksLocked(blocks []uint64) (sets []blockset.Set) {
	slices.Sort(blocks)
	blocksByShard := make([][]uint64, r.layout.ShardCount)
	for _, block := range slices.Compact(blocks) {
		if shard := r.layout.GetShard(block); block < r.state.countBlocks() && !r.isCachedOrRequestedLocked(block) {
			blocksByShard[shard] = append(blocksByShard[shard], block)
		}
	}
	for _, shardBlocks := range blocksByShard {
		for list := range slices.Chunk(shardBlocks, wire.MaxListedBlockCount) {
			sets = append(sets, blockset.WrapList(list))
		}
	}
	return sets
}

// prefetchQueue holds speculative requests until admitPrefetchLocked allows them. readAhead.mutex guards it.
type prefetchQueue []blockset.Set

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
	cost := blocks.GetCount()
	if blocks.List != nil {
		cost *= listedBlockCost
	}
	admitRequest := func() bool { return r.admitPrefetchLocked(blocks.GetCount(), cost) }
	isBypassed := blocks.List == nil && len(r.misses.countsByExtent) > maxAwaitedExtentCount
	isPaced := isBypassed && r.manager.prefetchPacer.isActive()
	if isPaced && !r.manager.prefetchPacer.limiter.TryStart(admitRequest) || !isPaced && !admitRequest() {
		return nil
	}
	*queue = (*queue)[1:]
	request := r.addRequestLocked(blocks)
	request.isBypassed, request.isPaced = isBypassed, isPaced
	return request
}
