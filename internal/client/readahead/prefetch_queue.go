package readahead

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// listedBlockCost is the number of blocks of the neighbor rate limit that one scattered block takes.
const listedBlockCost = 2

// groupMissingBlocksLocked returns the requests for those of blocks that are neither cached nor requested. It modifies blocks.
func (r *Tracker) groupMissingBlocksLocked(blocks []uint64) (sets []blockset.Set) {
	slices.Sort(blocks)
	blocksByShard := make([][]uint64, r.Layout.ShardCount)
	for _, block := range slices.Compact(blocks) {
		if shard := r.Layout.GetShard(block); block < r.Source.CountBlocks() && !r.isCachedOrRequestedLocked(block) {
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

// prefetchQueue holds speculative requests until admitPrefetchLocked allows them. Tracker.mutex guards it.
type prefetchQueue []blockset.Set

// resumeQueueLocked starts as many of the requests as slots allows. Each that succeeds is followed by the next.
func (r *Tracker) resumeQueueLocked(queue *prefetchQueue, slots *semaphore.Weighted) {
	for len(*queue) > 0 && slots.TryAcquire(1) {
		request := r.takeRequestLocked(queue)
		if request == nil {
			slots.Release(1)
			return
		}
		go r.runQueue(queue, request, slots)
	}
}

func (r *Tracker) runQueue(queue *prefetchQueue, request *pendingRequest, slots *semaphore.Weighted) {
	defer slots.Release(1)
	for request != nil {
		err := r.fetchRequest(request)
		r.finishRequest(request)
		r.mutex.Lock()
		if errors.Is(err, wire.StatusOverloaded) {
			// At the end of the queue it does not delay the requests to other nodes. A later miss resumes the queue.
			*queue, r.queueResumeTime = append(*queue, request.blocks), time.Now().Add(timing.SpeculativeRetryDelay)
			r.misses.requestedBlockCount -= request.blocks.GetCount()
		}
		if request = nil; err == nil {
			request = r.takeRequestLocked(queue)
		}
		r.mutex.Unlock()
	}
}

// takeRequestLocked returns nil if queue is empty, or the limits allow no request now.
func (r *Tracker) takeRequestLocked(queue *prefetchQueue) *pendingRequest {
	if len(*queue) == 0 || time.Now().Before(r.queueResumeTime) {
		return nil
	}
	blocks := (*queue)[0]
	cost := blocks.GetCount()
	if blocks.List != nil {
		cost *= listedBlockCost
	}
	admitRequest := func() bool { return r.admitPrefetchLocked(blocks.GetCount(), cost) }
	isBypassed := blocks.List == nil && len(r.misses.countsByExtent) > maxAwaitedExtentCount
	isPaced := isBypassed && r.pool.prefetchPacer.isActive()
	if isPaced && !r.pool.prefetchPacer.limiter.TryStart(admitRequest) || !isPaced && !admitRequest() {
		return nil
	}
	*queue = (*queue)[1:]
	request := r.addRequestLocked(blocks)
	request.isBypassed, request.isPaced, request.isSpeculative = isBypassed, isPaced, true
	return request
}
