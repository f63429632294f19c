package readahead

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// maxWarmupRequestCount caps the requests of all scatteredQueues that a process has in flight.
const maxWarmupRequestCount = 64

// maxQueuedRequestCount is the length at which a scatteredQueue, for which the cache has no room, stops growing.
const maxQueuedRequestCount = 256

// startWarmupLocked passes the blocks that the previous owner changed last to the hotSample.
// The recovered memtable names those after its last checkpoint, and the replicas those before.
func (r *Tracker) startWarmupLocked() {
	if r.hasStartedWarmup || r.Source.IsClosed() {
		return
	}
	r.queueBlocksLocked(r.hotSample.addBlocks(r.ChangedBlocks))
	r.hasStartedWarmup, r.ChangedBlocks = true, nil
	if r.Source.CountBlocks() <= uint64(r.pool.transferBlockCount) {
		return
	}
	for shard := range placement.ShardIndex(r.Layout.CountShards(r.Source.CountBlocks() * blockSize)) {
		request := r.addRequestLocked(blockset.Set{}) // Close and WaitForHotBlocks wait for it.
		r.listRequests = append(r.listRequests, request)
		go func() {
			defer r.finishRequest(request)
			defer panics.Recover(func(err error) { r.pool.logger.Warn("warm-up failed", "database", r.Name, "error", err) })
			blocks := r.Source.ListRecentBlocks(shard)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.queueBlocksLocked(r.hotSample.addBlocks(blocks))
		}()
	}
}

// WaitForHotBlocks follows a miss. If that has started the warm-up, it waits briefly for the replicas' lists, which the next misses would overtake.
func (r *Tracker) WaitForHotBlocks() {
	r.mutex.Lock()
	requests := r.listRequests
	r.listRequests = nil
	r.mutex.Unlock()
	if requests == nil {
		return
	}
	timeout := time.After(timing.RecentBlocksTimeout)
	for _, request := range requests {
		select {
		case <-request.done:
		case <-timeout:
			return
		}
	}
}

func (r *Tracker) queueBlocks(blocks []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queueBlocksLocked(blocks)
}

func (r *Tracker) queueBlocksLocked(blocks []uint64) {
	if len(blocks) > 0 && len(r.scatteredQueue) < maxQueuedRequestCount {
		r.scatteredQueue = append(r.scatteredQueue, r.groupMissingBlocksLocked(blocks)...)
	}
	r.resumeQueueLocked(&r.scatteredQueue, r.pool.warmupSlots)
}
