package transport

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

type pollerOptions struct {
	// startBatch, if set, is called before the first frame of each batch is handled.
	startBatch func()
	// finishBatch, if set, is called after the frames of all readable streams are handled.
	finishBatch func()
	// reportLoad, if set, is called before each wait for events, with the end of the previous one.
	reportLoad func(p *poller, startTime time.Time)
	// maxHelperCount is the number of further goroutines that may read a large batch.
	// If it is not 0, further goroutines also send the replies of a large batch.
	maxHelperCount int
	// readsTwice adds to a batch the frames that arrive while it is read, which would otherwise wait for finishBatch.
	readsTwice bool
	// blocksThread makes the poller wait in the kernel instead of in the Go scheduler.
	blocksThread bool
	// parksWhenIdle limits blocksThread to the times at which events are frequent; see idleWaiter.
	parksWhenIdle bool
	// batchDelay is the time for which the poller lets input accumulate after a batch.
	batchDelay time.Duration
	// recoversPanics makes a panic close the stream that was being served, and not end the process.
	recoversPanics bool
}

// poller is the goroutine that reads a set of streams, and that writes what
// their senders could not.
type poller struct {
	pollerOptions
	batchState
	pollerLoad
	epoll     *epoll
	done      chan struct{}
	isStopped atomic.Bool
	// reactor is nil until a request needs it. Only the poller's goroutine accesses it.
	reactor Reactor

	mutex   sync.Mutex
	streams map[int32]*stream
	// scheduled holds streams that have work although their sockets report no event.
	scheduled []*stream
}

func startPoller(options pollerOptions) (*poller, error) {
	instance, err := openEpoll(options.blocksThread, options.parksWhenIdle)
	if err != nil {
		return nil, err
	}
	p := &poller{
		pollerOptions: options,
		epoll:         instance,
		done:          make(chan struct{}),
		streams:       map[int32]*stream{},
	}
	go p.runLoop()
	return p, nil
}

func (p *poller) runLoop() {
	defer close(p.done)
	defer p.closeReactor()
	for !p.isStopped.Load() {
		events, err := p.awaitEvents()
		if err != nil {
			// Only a descriptor that the host application closed by mistake can cause this.
			p.closeStreams(err)
			return
		}
		startTime := time.Now()
		p.handleEvents(events)
		p.serveBatch()
		p.pollReactor()
		if p.reportLoad != nil {
			p.reportLoad(p, startTime)
		}
	}
}

// handleEvents appends the streams that have work to p.batch.
func (p *poller) handleEvents(events []unix.EpollEvent) {
	for _, event := range events {
		if int(event.Fd) == p.epoll.wakeDescriptor {
			p.handleInterrupt()
		} else {
			p.handleEvent(event)
		}
	}
}

func (p *poller) awaitEvents() ([]unix.EpollEvent, error) {
	if p.batchDelay == 0 {
		return p.epoll.waitEvents()
	}
	if p.epoll.eventCount < maxEventCount {
		time.Sleep(p.batchDelay)
	}
	// The wait below is short while requests accumulate, but the poller is idle.
	p.epoll.shortWaitCount = 0
	return p.epoll.waitEvents()
}

func (p *poller) handleEvent(event unix.EpollEvent) {
	p.mutex.Lock()
	s := p.streams[event.Fd]
	p.mutex.Unlock()
	if s == nil {
		return
	}
	if event.Events&unix.EPOLLRDHUP != 0 && s.socket.isPeerClosed() {
		s.isDisconnected.Store(true)
	}
	if event.Events&^inputEvents != 0 {
		p.serveStream(s, s.continueWriting)
	}
	if event.Events&^unix.EPOLLOUT != 0 {
		p.batch = append(p.batch, s)
	}
}

func (p *poller) handleInterrupt() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.batch, p.scheduled = append(p.batch, p.scheduled...), nil
}

func (p *poller) serveStream(s *stream, operation func()) {
	if p.recoversPanics {
		defer panics.Recover(s.closeStream)
	}
	operation()
}

func (p *poller) addStream(descriptor int, s *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.streams[int32(descriptor)] = s
}

func (p *poller) removeStream(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.streams, int32(descriptor))
}

func (p *poller) countStreams() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.streams)
}

// scheduleStream makes the poller read and write s once. The caller holds the mutex of s, which keeps s from moving.
func (p *poller) scheduleStream(s *stream) {
	p.enqueueStream(s)
	p.epoll.interruptWait()
}

// enqueueStream is scheduleStream without the system call.
func (p *poller) enqueueStream(s *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduled = append(p.scheduled, s)
}

func (p *poller) listStreams() []*stream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.streams))
}

func (p *poller) closeStreams(err error) {
	for _, s := range p.listStreams() {
		s.closeStream(err)
	}
}

// stopLoop ends the goroutine, then closes every stream with err.
func (p *poller) stopLoop(err error) {
	p.isStopped.Store(true)
	p.epoll.interruptWait()
	<-p.done
	p.closeStreams(err)
	p.epoll.closeDescriptors()
}
