package sqlitevfs

// #include <linux/futex.h>
// #include "call.h"
import "C"

import (
	"github.com/pumice-fleetworks/picket/internal/platform/xtrace"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/platform/eventloop"
)

var requestQueue = &C.picket_requests

type handoffQueue struct {
	loop          *eventloop.Loop
	newestRequest *atomic.Pointer[request]
	isPolled      *atomic.Uint32
	busyCount     *atomic.Int32
	isChained     atomic.Bool
}

var handoffs = handoffQueue{
	newestRequest: (*atomic.Pointer[request])(unsafe.Pointer(&requestQueue.newest_request)),
	isPolled:      (*atomic.Uint32)(unsafe.Pointer(&requestQueue.is_polled)),
	busyCount:     (*atomic.Int32)(unsafe.Pointer(&requestQueue.busy_count)),
}

func ServeHandoffs() {
	handoffs.loop = eventloop.Open(&handoffs, int(requestQueue.descriptor))
	eventloop.Default = handoffs.loop
	handoffs.loop.Run()
}

func (q *handoffQueue) SetPolled(b bool) {
	if b {
		q.isPolled.Store(1)
	} else {
		q.isPolled.Store(0)
	}
}
func (q *handoffQueue) HasRequests() bool { return q.newestRequest.Load() != nil }
func (q *handoffQueue) GetSpinDuration() time.Duration {
	if q.isChained.Load() {
		return C.MAX_GAP_NANOSECONDS
	}
	return 0
}

func (q *handoffQueue) Poll() bool {
	if !q.HasRequests() {
		return false
	}
	requests := make([]*request, 0, 64)
	for r := q.newestRequest.Swap(nil); r != nil; r = (*request)(r.next) {
		requests = append(requests, r)
		r.t0 = C.int64_t(xtrace.Since("02 submit-take", int64(r.t0)))
		xtrace.Add("01 submit call", int64(r.ps))
		xtrace.Add("14 done-resumed", int64(r.pw))
	}
	for _, r := range slices.Backward(requests) {
		q.loop.Start(r)
	}
	return true
}

func (r *request) Run() {
	p := &handoffs
	if r.message.operation == C.OP_WAIT_FOR_LOCK { // A sleep is no load that should end the spinning of others.
		r.serveCall()
		r.wakeCaller()
		return
	}
	p.isChained.Store(p.busyCount.Load() == 0 && bool(r.is_chained))
	t := xtrace.Since("03 take-worker", int64(r.t0))
	p.busyCount.Add(1)
	r.serveCall()
	t = xtrace.Since("20 serve", t)
	r.t1 = C.int64_t(t)
	p.busyCount.Add(-1)
	r.wakeCaller()
	xtrace.Since("13 wake call", t)
}

// wakeCaller ends the life of r. A wake-up at its address is then at worst spurious.
func (r *request) wakeCaller() {
	if state := (*uint32)(&r.state); atomic.SwapUint32(state, C.REQUEST_COMPLETE) == C.REQUEST_AWAITED {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(state)), C.FUTEX_WAKE_PRIVATE, 1)
	}
}
