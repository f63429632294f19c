package transport

import (
	"runtime"
	"sync"
)

// laneLimits holds the parameters that differ between lanes.
type laneLimits struct {
	// streamsPerPoller is the number of connections above which another poller starts.
	streamsPerPoller int
	// maxQueuedSize bounds the bytes that a client holds for a server that does not read.
	maxQueuedSize int64
	// maxActiveRequests bounds the unanswered requests of a connection on a server.
	maxActiveRequests int64
}

func getLaneLimits(lane Lane) laneLimits {
	switch lane {
	case LaneCommit:
		return laneLimits{streamsPerPoller: 64, maxQueuedSize: 16 << 20, maxActiveRequests: 4096}
	case LaneControl:
		return laneLimits{streamsPerPoller: 256, maxQueuedSize: 16 << 20, maxActiveRequests: 1024}
	default:
		// Encryption limits one poller to a few gigabits per second.
		return laneLimits{streamsPerPoller: 1, maxQueuedSize: 128 << 20, maxActiveRequests: 64}
	}
}

const maxPollersPerLane = 8

// laneGroup holds what the connections of one lane share in a client or a server.
type laneGroup struct {
	laneLimits
	pollerOptions
	buffers bufferPool

	mutex   sync.Mutex
	pollers []*poller
}

// attachStream assigns s to the poller with the fewest streams, and starts its I/O on connection.
func (g *laneGroup) attachStream(s *stream, connection link) error {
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

func (g *laneGroup) selectPollerLocked() (*poller, error) {
	var selected *poller
	for _, candidate := range g.pollers {
		if selected == nil || candidate.countStreams() < selected.countStreams() {
			selected = candidate
		}
	}
	canGrow := len(g.pollers) < min(maxPollersPerLane, runtime.GOMAXPROCS(0))
	if selected != nil && (selected.countStreams() < g.streamsPerPoller || !canGrow) {
		return selected, nil
	}
	created, err := startPoller(g.pollerOptions)
	if err == nil {
		g.pollers = append(g.pollers, created)
	}
	return created, err
}

// stopPollers closes every stream with err. No call of attachStream may run or follow.
func (g *laneGroup) stopPollers(err error) {
	g.mutex.Lock()
	pollers := g.pollers
	g.pollers = nil
	g.mutex.Unlock()
	for _, running := range pollers {
		running.stopLoop(err)
	}
}
