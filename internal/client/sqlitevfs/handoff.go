package sqlitevfs

// #include <linux/futex.h>
// #include "call.h"
import "C"

import (
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var requestQueue = &C.picket_requests

// workerPool runs each handed-off request on a coroutine of its own, since any of them can block.
type workerPool struct {
	newestRequest *atomic.Pointer[request]
	isPolled      *atomic.Uint32
	busyCount     *atomic.Int32
	// inlineCount is the number of dispatchers that are running a commit, or are about to.
	inlineCount atomic.Int32
	workers     coroutine.Pool[*request]
}

// StartDispatchers starts to serve the calls that follow picket_enable_handoff.
func StartDispatchers() {
	pool := &workerPool{
		newestRequest: (*atomic.Pointer[request])(unsafe.Pointer(&requestQueue.newest_request)),
		isPolled:      (*atomic.Uint32)(unsafe.Pointer(&requestQueue.is_polled)),
		busyCount:     (*atomic.Int32)(unsafe.Pointer(&requestQueue.busy_count)),
	}
	pool.workers.Serve = pool.serveChain
	if runtime.GOMAXPROCS(0) == 1 {
		pool.busyCount.Add(1)
	}
	for index := range requestQueue.is_sleeping {
		go pool.runDispatcher((*uint32)(&requestQueue.is_sleeping[index]))
	}
}

// runDispatcher sleeps in the kernel, because a wake-up through the runtime's poller would wake a second thread.
func (p *workerPool) runDispatcher(isSleeping *uint32) {
	var batch transport.SendBatch
	for {
		atomic.StoreUint32(isSleeping, 1)
		if p.newestRequest.Load() == nil {
			// After any error the queue is examined again.
			_, _ = blocking.RunSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(isSleeping)), C.FUTEX_WAIT_PRIVATE, 1, 0)
		}
		atomic.StoreUint32(isSleeping, 0)
		p.startRequests(&batch)
		blocking.Yield() // This thread can run the new goroutines before another has woken.
	}
}

// startRequests is one pass of a dispatcher. Its cache misses share their packets.
func (p *workerPool) startRequests(batch *transport.SendBatch) {
	var buffer [64]*request
	var firstCommit *request
	for _, r := range p.takeRequests(buffer[:0]) {
		if firstCommit == nil && r.getCall().IsCommit() {
			firstCommit = r
		} else if !p.startRead(r, batch) {
			go p.workers.StartCall(r)
		}
	}
	batch.Flush()
	if firstCommit != nil {
		p.startCommit(firstCommit)
	}
}

// startCommit runs r until it waits for its quorum. It can block before that, so one dispatcher always stays free.
func (p *workerPool) startCommit(r *request) {
	defer p.inlineCount.Add(-1)
	if p.inlineCount.Add(1) < C.DISPATCHER_COUNT {
		p.workers.StartCall(r)
	} else {
		go p.workers.StartCall(r)
	}
}

// startRead leaves the reads of a lone chain to a worker, which spins for the replies.
func (p *workerPool) startRead(r *request, batch *transport.SendBatch) (isStarted bool) {
	if r.message.operation != C.OP_READ || bool(r.is_chained) && p.busyCount.Load() == 0 {
		return false
	}
	p.busyCount.Add(1)
	r.code = engineabi.SQLiteOK
	if isStarted = session.StartRead(r.getCall(), r, batch); !isStarted {
		p.busyCount.Add(-1)
	}
	return isStarted
}

// FinishFetch implements volume.FetchWaiter.
func (r *request) FinishFetch() {
	atomic.AddInt32((*int32)(&requestQueue.busy_count), -1)
	r.wakeCaller()
}

// takeRequests empties the queue into buffer, oldest first.
func (p *workerPool) takeRequests(buffer []*request) []*request {
	for r := p.newestRequest.Swap(nil); r != nil; r = (*request)(r.next) {
		buffer = append(buffer, r)
	}
	slices.Reverse(buffer)
	return buffer
}

func (p *workerPool) serveChain(r *request, caller *coroutine.Coroutine) {
	for wasPolled := false; r != nil; wasPolled = true {
		r = p.serveRequest(r, caller, wasPolled)
	}
}

// serveRequest returns the next request, if r was the only active one and another has followed at once.
func (p *workerPool) serveRequest(r *request, caller *coroutine.Coroutine, wasPolled bool) *request {
	// A sleep is no load that should end the spinning of others, nor a chain: the commit of the lock's next holder follows it.
	if r.message.operation == C.OP_WAIT_FOR_LOCK {
		if r.startLockWait(); wasPolled && p.busyCount.Load() == 0 && p.isPolled.CompareAndSwap(0, 1) {
			return p.pollRequest()
		}
		return nil
	}
	// A lone chain spins for its replies and its next request, which a poller must not do.
	if isLoneChain := p.busyCount.Add(1) == 1 && bool(r.is_chained); !isLoneChain && r.getCall().IsCommit() {
		r.serveCall(caller)
		p.busyCount.Add(-1)
		r.wakeCaller()
		return nil
	}
	r.serveCall(nil)
	shouldPoll := p.busyCount.Add(-1) == 0 && bool(r.is_chained) && p.isPolled.CompareAndSwap(0, 1)
	r.wakeCaller()
	if !shouldPoll {
		return nil
	}
	return p.pollRequest()
}

// pollRequest spins for the next request, and returns nil if none comes. The caller has set isPolled.
func (p *workerPool) pollRequest() *request {
	for startTime := time.Now(); p.newestRequest.Load() == nil && time.Since(startTime) < C.MAX_GAP_NANOSECONDS; {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
	}
	p.isPolled.Store(0)
	requests := p.takeRequests(make([]*request, 0, 16))
	if len(requests) == 0 {
		return nil
	}
	for _, other := range requests[1:] {
		go p.workers.StartCall(other)
	}
	return requests[0]
}

func (r *request) startLockWait() {
	if r.code = engineabi.SQLiteOK; !session.StartLockWait(r.getCall(), r.wakeCaller) {
		r.serveCall(nil)
		r.wakeCaller()
	}
}

// wakeCaller ends the life of r. A wake-up at its address is then at worst spurious.
func (r *request) wakeCaller() {
	if state := (*uint32)(&r.state); atomic.SwapUint32(state, C.REQUEST_COMPLETE) == C.REQUEST_AWAITED {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(state)), C.FUTEX_WAKE_PRIVATE, 1)
	}
}
