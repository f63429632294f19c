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
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/transport"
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
	var batch transport.SendBatch
	notifications, err := os.NewFile(uintptr(requestQueue.descriptor), "eventfd").SyscallConn()
	if err != nil {
		panic(err)
	}
	// The runtime's poller is edge-triggered, so it reports each write without a read.
	err = notifications.Read(func(uintptr) (isDone bool) {
		pool.startRequests(&batch)
		return false
	})
	engine.GetLogger().Error("cannot wait for the eventfd, so calls are polled", "error", err, "interval", fallbackPollInterval)
	for range time.Tick(fallbackPollInterval) {
		pool.startRequests(&batch)
	}
}

// startRequests runs on the goroutine of ServeHandoffs. The cache misses of one pass share their packets.
func (p *workerPool) startRequests(batch *transport.SendBatch) {
	var buffer [64]*request
	for _, r := range p.takeRequests(buffer[:0]) {
		if !p.startRead(r, batch) {
			p.startRequest(r)
		}
	}
	batch.Flush()
}

// startRead leaves the reads of a lone chain to a worker, which spins for the replies.
func (p *workerPool) startRead(r *request, batch *transport.SendBatch) (isStarted bool) {
	if r.message.operation != C.OP_READ || bool(r.is_chained) && p.busyCount.Load() == 0 {
		return false
	}
	p.busyCount.Add(1)
	r.code = engineabi.SQLiteOK
	if isStarted = session.StartRead(engine.Call{Message: (*engineabi.Message)(unsafe.Pointer(&r.message))}, r, batch); !isStarted {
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
	requests := p.takeRequests(make([]*request, 0, 16))
	if len(requests) == 0 {
		return nil
	}
	for _, other := range requests[1:] {
		p.startRequest(other)
	}
	return requests[0]
}

// wakeCaller ends the life of r. A wake-up at its address is then at worst spurious.
func (r *request) wakeCaller() {
	if state := (*uint32)(&r.state); atomic.SwapUint32(state, C.REQUEST_COMPLETE) == C.REQUEST_AWAITED {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(state)), C.FUTEX_WAKE_PRIVATE, 1)
	}
}
