package sqlitevfs

// #include <linux/futex.h>
// #include "call.h"
import "C"

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/eventloop"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// fallbackPollInterval applies if the kernel has refused the event loop's descriptors.
	fallbackPollInterval = time.Millisecond
	// After a request that overlaps another, overlapMemory more are treated as if they did.
	overlapMemory = 8
)

var requestQueue = &C.picket_requests

// handoffQueue is Go's side of requestQueue. It implements eventloop.Source.
type handoffQueue struct {
	newestRequest *atomic.Pointer[request]
	isPolled      *atomic.Uint32
	busyCount     *atomic.Int32

	loop    *eventloop.Loop
	batches sync.Pool
	// overlapCredit is what remains of overlapMemory.
	overlapCredit atomic.Int64
	// expectsRequest is set if the last request was the only active one, and its thread is about to send another.
	expectsRequest atomic.Bool
}

var handoffs = handoffQueue{
	newestRequest: (*atomic.Pointer[request])(unsafe.Pointer(&requestQueue.newest_request)),
	isPolled:      (*atomic.Uint32)(unsafe.Pointer(&requestQueue.is_polled)),
	busyCount:     (*atomic.Int32)(unsafe.Pointer(&requestQueue.busy_count)),
	batches:       sync.Pool{New: func() any { return new(transport.SendBatch) }},
}

// ServeHandoffs serves the calls that follow picket_enable_handoff. It never returns.
func ServeHandoffs() {
	if runtime.GOMAXPROCS(0) == 1 {
		handoffs.busyCount.Add(1)
	}
	var err error
	if handoffs.loop, err = eventloop.Open(&handoffs, int(requestQueue.descriptor)); err == nil {
		err = handoffs.loop.Run()
	}
	engine.GetLogger().Error("cannot wait for the eventfd, so calls are polled", "error", err, "interval", fallbackPollInterval)
	for range time.Tick(fallbackPollInterval) {
		for _, r := range handoffs.takeRequests(nil) {
			go r.serveUncounted()
		}
	}
}

// HasRequests implements eventloop.Source.
func (q *handoffQueue) HasRequests() bool { return q.newestRequest.Load() != nil }

// SetPolled implements eventloop.Source.
func (q *handoffQueue) SetPolled(isPolled bool) {
	var flag uint32
	if isPolled {
		flag = 1
	}
	q.isPolled.Store(flag)
}

// GetSpinDuration implements eventloop.Source.
func (q *handoffQueue) GetSpinDuration() time.Duration {
	if q.expectsRequest.Load() && q.busyCount.Load() == 0 {
		return C.MAX_GAP_NANOSECONDS
	}
	return 0
}

// StartRequests implements eventloop.Source. The cache misses of one pass share their packets.
func (q *handoffQueue) StartRequests() {
	batch := q.batches.Get().(*transport.SendBatch)
	defer q.batches.Put(batch)
	var buffer [64]*request
	for _, r := range q.takeRequests(buffer[:0]) {
		if !q.startRead(r, batch) {
			// A lone request has no other to share a thread with. While the loop is stopped, it reads its own replies.
			q.loop.StartJob(r, r.message.operation != C.OP_WAIT_FOR_LOCK && !q.recordOverlap())
		}
	}
	batch.Flush()
}

// recordOverlap reports whether the request that is starting, or a recent one, has overlapped another.
func (q *handoffQueue) recordOverlap() bool {
	if q.busyCount.Load() > 0 {
		q.overlapCredit.Store(overlapMemory)
		return true
	}
	return q.overlapCredit.Add(-1) >= 0
}

// startRead leaves the reads of a lone chain to a worker, which spins for the replies.
func (q *handoffQueue) startRead(r *request, batch *transport.SendBatch) (isStarted bool) {
	if r.message.operation != C.OP_READ || bool(r.is_chained) && q.busyCount.Load() == 0 {
		return false
	}
	q.busyCount.Add(1)
	r.code = engineabi.SQLiteOK
	if isStarted = session.StartRead(engine.Call{Message: (*engineabi.Message)(unsafe.Pointer(&r.message))}, r, batch); !isStarted {
		q.busyCount.Add(-1)
	}
	return isStarted
}

// FinishFetch implements volume.FetchWaiter.
func (r *request) FinishFetch() {
	handoffs.busyCount.Add(-1)
	r.wakeCaller()
}

// takeRequests empties the queue into buffer, oldest first.
func (q *handoffQueue) takeRequests(buffer []*request) []*request {
	for r := q.newestRequest.Swap(nil); r != nil; r = (*request)(r.next) {
		buffer = append(buffer, r)
	}
	slices.Reverse(buffer)
	return buffer
}

// Run implements eventloop.Job.
func (r *request) Run() { handoffs.serveRequest(r) }

func (q *handoffQueue) serveRequest(r *request) {
	if r.message.operation == C.OP_WAIT_FOR_LOCK { // A sleep is no load that should end the spinning of others.
		r.serveUncounted()
		return
	}
	q.busyCount.Add(1)
	r.serveCall()
	expectsRequest := q.busyCount.Add(-1) == 0 && bool(r.is_chained)
	if q.expectsRequest.Store(expectsRequest); expectsRequest {
		q.loop.Resume()
	}
	r.wakeCaller()
}

func (r *request) serveUncounted() {
	r.serveCall()
	r.wakeCaller()
}

// wakeCaller ends the life of r. A wake-up at its address is then at worst spurious.
func (r *request) wakeCaller() {
	if state := (*uint32)(&r.state); atomic.SwapUint32(state, C.REQUEST_COMPLETE) == C.REQUEST_AWAITED {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(state)), C.FUTEX_WAKE_PRIVATE, 1)
	}
}
