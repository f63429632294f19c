package volume

import (
	"context"
	"maps"
	"slices"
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

// recentBlockLister is the method of quorum.Session that the warm-up uses if the session has it.
type recentBlockLister interface {
	ListRecentBlocks(context.Context, placement.ShardIndex) []uint64
}

// listChangedBlocks returns the blocks that have inline deltas, in ascending order.
func (o *memtable) listChangedBlocks() (blocks []uint64) {
	for _, l := range append(slices.Clone(o.sealedLayers), o.activeLayer) {
		if l != nil {
			blocks = slices.AppendSeq(blocks, maps.Keys(l.getLatestChanges()))
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

// startWarmupLocked fetches the blocks that the previous owner changed last, which are a sample of the hot
// ones. The recovered memtable names those after its last checkpoint, and the replicas those before.
func (r *readAhead) startWarmupLocked() {
	if r.hasStartedWarmup || r.isClosed.Load() {
		return
	}
	r.queueBlocksLocked(r.warmupBlocks)
	r.hasStartedWarmup, r.warmupBlocks = true, nil
	lister, isLister := r.session.(recentBlockLister)
	if !isLister || r.state.countBlocks() <= uint64(r.manager.limits.TransferBlockCount) {
		return
	}
	for shard := range placement.ShardIndex(r.layout.CountShards(uint64(r.state.getSize()))) {
		request := r.addRequestLocked(blockset.Set{}) // Close and waitForHotBlocks wait for it.
		r.listRequests = append(r.listRequests, request)
		go func() {
			defer r.finishRequest(request)
			defer panics.Recover(func(err error) { r.manager.logger.Warn("warm-up failed", "database", r.name, "error", err) })
			r.queueBlocks(lister.ListRecentBlocks(r.ctx, shard))
		}()
	}
}

// waitForHotBlocks follows a miss. If that has started the warm-up, it waits briefly for the replicas' lists, which the next misses would overtake.
func (r *readAhead) waitForHotBlocks() {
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

func (r *readAhead) queueBlocks(blocks []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queueBlocksLocked(blocks)
}

func (r *readAhead) queueBlocksLocked(blocks []uint64) {
	if len(r.scatteredQueue) < maxQueuedRequestCount {
		r.scatteredQueue = append(r.scatteredQueue, r.groupMissingBlocksLocked(blocks)...)
	}
	r.resumeQueueLocked(&r.scatteredQueue, r.manager.warmupSlots)
}
