package volume

import (
	"maps"
	"slices"
)

const (
	// maxWarmupRequestCount caps the warm-up requests that a process has in flight.
	maxWarmupRequestCount = 64
	// warmupRequestCost is the number of blocks of the neighbor rate limit that a request for one block takes.
	warmupRequestCost = 8
)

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

// startWarmupLocked fetches the blocks that the previous owner changed after its last
// checkpoint, which are a sample of the hot ones. Each miss resumes it, so an idle volume fetches none.
func (r *readAhead) startWarmupLocked() {
	for len(r.warmupBlocks) > 0 && r.manager.warmupSlots.TryAcquire(1) {
		request := r.takeWarmupRequestLocked()
		if request == nil {
			r.manager.warmupSlots.Release(1)
			return
		}
		go r.runWarmup(request)
	}
}

func (r *readAhead) runWarmup(request *readAheadRequest) {
	defer r.manager.warmupSlots.Release(1)
	for request != nil {
		isFetched := r.fetchRequest(request)
		if r.finishRequest(request); !isFetched {
			return
		}
		r.mutex.Lock()
		request = r.takeWarmupRequestLocked()
		r.mutex.Unlock()
	}
}

// takeWarmupRequestLocked returns nil if no block remains, or the limits allow no request now.
func (r *readAhead) takeWarmupRequestLocked() *readAheadRequest {
	for ; len(r.warmupBlocks) > 0; r.warmupBlocks = r.warmupBlocks[1:] {
		block := r.warmupBlocks[0]
		if r.isCachedOrRequestedLocked(block) {
			continue
		}
		if !r.admitPrefetchLocked(1, warmupRequestCost) {
			return nil
		}
		r.warmupBlocks = r.warmupBlocks[1:]
		return r.addRequestLocked(blockRange{block, block + 1})
	}
	r.warmupBlocks = nil
	return nil
}
