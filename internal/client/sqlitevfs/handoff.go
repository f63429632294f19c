package sqlitevfs

// #include <linux/futex.h>
// #include "call.h"
import "C"

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
)

// fallbackPollInterval applies if the runtime's poller has refused the eventfd.
const fallbackPollInterval = time.Millisecond

var requestQueue = &C.picket_requests

// workerPool runs each handed-off request on a goroutine of its own, since any of them can block.
// A worker outlives its request, so that the next one finds a grown stack.
type workerPool struct {
	newestRequest *atomic.Pointer[request]
	isPolled      *atomic.Uint32
	busyCount     *atomic.Int32

	mutex sync.Mutex
	// idleWorkers is a stack, whose top is the likeliest to be in the processor's cache.
	idleWorkers []chan *request
}

// ServeHandoffs serves the calls that follow picket_enable_handoff. It never returns.
func ServeHandoffs() {
	pool := &workerPool{
		newestRequest: (*atomic.Pointer[request])(unsafe.Pointer(&requestQueue.newest_request)),
		isPolled:      (*atomic.Uint32)(unsafe.Pointer(&requestQueue.is_polled)),
		busyCount:     (*atomic.Int32)(unsafe.Pointer(&requestQueue.busy_count)),
	}
	if runtime.GOMAXPROCS(0) == 1 {
		pool.busyCount.Add(1)
	}
	notifications, err := os.NewFile(uintptr(requestQueue.descriptor), "eventfd").SyscallConn()
	if err != nil {
		panic(err)
	}
	// The runtime's poller is edge-triggered, so it reports each write without a read.
	err = notifications.Read(func(uintptr) (isDone bool) {
		pool.startRequests()
		return false
	})
	engine.GetLogger().Error("cannot wait for the eventfd, so calls are polled", "error", err, "interval", fallbackPollInterval)
	for range time.Tick(fallbackPollInterval) {
		pool.startRequests()
	}
}

func (p *workerPool) startRequests() {
	if oldest := p.takeRequests(); oldest != nil {
		p.startRequest(oldest)
	}
}

// takeRequests empties the queue. It returns the oldest request or nil, and starts all others.
func (p *workerPool) takeRequests() *request {
	var buffer [16]*request
	requests := buffer[:0]
	for r := p.newestRequest.Swap(nil); r != nil; r = (*request)(r.next) {
		requests = append(requests, r)
	}
	if len(requests) == 0 {
		return nil
	}
	slices.Reverse(requests)
	for _, r := range requests[1:] {
		p.startRequest(r)
	}
	return requests[0]
}

func (p *workerPool) startRequest(r *request) {
	p.mutex.Lock()
	last := len(p.idleWorkers) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(r)
		return
	}
	worker := p.idleWorkers[last]
	p.idleWorkers = p.idleWorkers[:last]
	p.mutex.Unlock()
	worker <- r
}

func (p *workerPool) runWorker(r *request) {
	requests := make(chan *request, 1)
	for {
		if r = p.serveRequest(r); r == nil {
			p.mutex.Lock()
			p.idleWorkers = append(p.idleWorkers, requests)
			p.mutex.Unlock()
			r = <-requests
		}
	}
}

// serveRequest returns the next request, if r was the only active one and its thread has sent another at once.
func (p *workerPool) serveRequest(r *request) *request {
	if r.message.operation == C.OP_WAIT_FOR_LOCK { // A sleep is no load that should end the spinning of others.
		r.serveCall()
		r.wakeCaller()
		return nil
	}
	p.busyCount.Add(1)
	r.serveCall()
	shouldPoll := p.busyCount.Add(-1) == 0 && bool(r.is_chained) && p.isPolled.CompareAndSwap(0, 1)
	r.wakeCaller()
	if !shouldPoll {
		return nil
	}
	for startTime := time.Now(); p.newestRequest.Load() == nil && time.Since(startTime) < C.MAX_GAP_NANOSECONDS; {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
	}
	p.isPolled.Store(0)
	return p.takeRequests()
}

// wakeCaller ends the life of r. A wake-up at its address is then at worst spurious.
func (r *request) wakeCaller() {
	if state := (*uint32)(&r.state); atomic.SwapUint32(state, C.REQUEST_COMPLETE) == C.REQUEST_AWAITED {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(state)), C.FUTEX_WAKE_PRIVATE, 1)
	}
}
