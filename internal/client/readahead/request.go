package readahead

import (
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

type pendingRequest struct {
	blocks blockset.Set
	done   chan struct{}
	// isBypassed makes a read fetch its block itself, instead of waiting for the request.
	isBypassed bool
	// isPaced is set if the pool's prefetchPacer has started the request.
	isPaced bool
	// isSpeculative is set for a request from a prefetchQueue.
	isSpeculative bool
}

// startScanRequestLocked requests blocks that a scan is about to read, unless slots has none free.
func (r *Tracker) startScanRequestLocked(blocks blockset.Set, slots *semaphore.Weighted) (isStarted bool) {
	if r.Source.IsClosed() || !slots.TryAcquire(1) {
		return false
	}
	r.reserveRepeatedBlocksLocked(blocks)
	go r.runReadAhead(r.addRequestLocked(blocks), slots)
	return true
}

func (r *Tracker) addRequestLocked(blocks blockset.Set) *pendingRequest {
	request := &pendingRequest{blocks: blocks, done: make(chan struct{})}
	r.requests = append(r.requests, request)
	return request
}

func (r *Tracker) isCachedOrRequestedLocked(block uint64) bool {
	return r.Source.IsCached(block) || r.findRequestLocked(block) != nil
}

func (r *Tracker) runReadAhead(request *pendingRequest, slots *semaphore.Weighted) {
	_ = r.fetchRequest(request) // It has logged the error.
	slots.Release(1)
	r.finishRequest(request)
}

func (r *Tracker) fetchRequest(request *pendingRequest) error {
	if request.isPaced {
		defer r.pool.prefetchPacer.limiter.FinishRequest(time.Now())
	}
	// A read that needs one of these blocks fetches it again and reports the error.
	fetchBlocks := r.Source.PrefetchBlocks
	if request.isSpeculative {
		fetchBlocks = r.Source.SpeculateBlocks
	}
	err := fetchBlocks(request.blocks)
	if err != nil {
		r.pool.logger.Debug("read-ahead failed", "database", r.Name, "block", request.blocks.First, "error", err)
	}
	return err
}

func (r *Tracker) finishRequest(request *pendingRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = slices.DeleteFunc(r.requests, func(other *pendingRequest) bool { return other == request })
	close(request.done)
}

// WaitForBlock waits for the request in flight that includes block, and reports whether there was one.
func (r *Tracker) WaitForBlock(block uint64) bool {
	r.mutex.Lock()
	request := r.findRequestLocked(block)
	r.mutex.Unlock()
	if request != nil {
		defer r.Meter.StartRead().FinishWait()
		<-request.done
	}
	return request != nil
}

func (r *Tracker) findRequestLocked(block uint64) *pendingRequest {
	for _, request := range r.requests {
		if !request.isBypassed && request.blocks.IncludesBlock(block) {
			return request
		}
	}
	return nil
}

// WaitForRequests waits for all requests. The volume must be closed, so that no more start.
func (r *Tracker) WaitForRequests() {
	r.mutex.Lock()
	requests := slices.Clone(r.requests)
	r.mutex.Unlock()
	for _, request := range requests {
		<-request.done
	}
}
