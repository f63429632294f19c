package transport

import (
	"runtime"
	"slices"
	"sync"
)

// classLimits holds the parameters that differ between traffic classes.
type classLimits struct {
	// streamsPerPoller is the number of connections above which another poller starts, unless pollerOptions.reportLoad is set.
	streamsPerPoller int
	// maxQueuedSize bounds the bytes that a client holds for a server that does not read.
	maxQueuedSize int64
	// maxActiveRequests bounds the unanswered requests of a connection on a server.
	maxActiveRequests int64
	// bufferSize holds a usual write, since growing a buffer leaves several times its size as garbage.
	bufferSize int
}

func getClassLimits(class TrafficClass) classLimits {
	switch class {
	case ClassCommit, ClassRead:
		// NewServer and NewClient adjust these.
		return classLimits{streamsPerPoller: 64, maxQueuedSize: 16 << 20, maxActiveRequests: 4096, bufferSize: 32 << 10}
	case ClassControl, ClassRenewal:
		return classLimits{streamsPerPoller: 256, maxQueuedSize: 16 << 20, maxActiveRequests: 1024, bufferSize: 32 << 10}
	default:
		// Encryption limits one poller to about a gigabyte per second.
		return classLimits{streamsPerPoller: 1, maxQueuedSize: 128 << 20, maxActiveRequests: 64, bufferSize: maxTransferSize + 8<<10}
	}
}

const (
	maxPollersPerClass = 8
	// A poller that blocks its thread keeps a processor for up to 10 ms after its
	// last event, so such pollers are limited to a fraction of GOMAXPROCS.
	processorsPerBlockingPoller = 4
)

// classGroup holds what the connections of one traffic class share in a client or a server.
type classGroup struct {
	classLimits
	pollerOptions
	maxPollerCount int
	buffers        bufferPool

	mutex   sync.Mutex
	pollers []*poller
	balancer
}

func newClassGroup(class TrafficClass) *classGroup {
	group := &classGroup{classLimits: getClassLimits(class), maxPollerCount: runtime.GOMAXPROCS(0)}
	group.buffers.initialSize = group.bufferSize
	group.parksWhenIdle = class != ClassCommit
	if class != ClassBulk && group.maxPollerCount >= processorsPerBlockingPoller {
		// Waiting in the kernel saves a second thread's wake-up for every batch.
		group.blocksThread = true
		group.maxPollerCount /= processorsPerBlockingPoller
	}
	group.maxPollerCount = min(group.maxPollerCount, maxPollersPerClass)
	return group
}

// attachStream assigns s to the poller with the fewest streams, and starts its I/O on connection.
func (g *classGroup) attachStream(s *stream, connection link) error {
	g.mutex.Lock()
	selected, err := g.selectPollerLocked()
	if err == nil {
		err = s.attachLink(connection, selected)
	}
	g.mutex.Unlock()
	if err != nil {
		connection.socket.closeDescriptor()
		return err
	}
	s.flushFrames()
	return nil
}

func (g *classGroup) selectPollerLocked() (*poller, error) {
	if len(g.pollers) == 0 {
		return g.addPollerLocked()
	}
	if g.reportLoad == nil && g.findLeastUsedPollerLocked().countStreams() >= g.streamsPerPoller && len(g.pollers) < g.maxPollerCount {
		// Without descriptors for another poller, the present ones continue.
		_, _ = g.addPollerLocked()
	}
	return g.findLeastUsedPollerLocked(), nil
}

func (g *classGroup) findLeastUsedPollerLocked() *poller {
	return slices.MinFunc(g.listActivePollersLocked(), func(a, b *poller) int { return a.countStreams() - b.countStreams() })
}

func (g *classGroup) addPollerLocked() (*poller, error) {
	created, err := startPoller(g.pollerOptions)
	if err == nil {
		g.pollers = append(g.pollers, created)
	}
	return created, err
}

func (g *classGroup) listStreams() (streams []*stream) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, running := range g.pollers {
		streams = append(streams, running.listStreams()...)
	}
	return streams
}

// stopPollers closes every stream with err. No call of attachStream may run or follow.
func (g *classGroup) stopPollers(err error) {
	g.mutex.Lock()
	pollers := g.pollers
	g.pollers = nil
	g.mutex.Unlock()
	for _, running := range pollers {
		running.stopLoop(err)
	}
}
