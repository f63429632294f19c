package transport

import (
	"slices"
	"sync/atomic"
	"time"
)

const balanceInterval = 50 * time.Millisecond

// pollerLoad is the part of a poller that balancing needs.
type pollerLoad struct {
	// busyTime is the nanoseconds outside the wait for events since the last evaluation of its group, and batchCount the number of those periods.
	busyTime, batchCount atomic.Int64
	// mustShedStreams is set when the number of active pollers has changed.
	mustShedStreams atomic.Bool
	// reportTime is that of the poller's last call of evaluateLoadLocked. Only its goroutine accesses it.
	reportTime time.Time
}

// balancer is the part of a classGroup whose number of pollers follows the load. classGroup.mutex guards it.
type balancer struct {
	// retiredCount is the number of pollers, at the end of classGroup.pollers, that get no streams.
	retiredCount   int
	evaluationTime time.Time
	policy         pollerPolicy
}

func (g *classGroup) listActivePollersLocked() []*poller {
	return g.pollers[:len(g.pollers)-g.retiredCount]
}

// balanceLoad is called by p between two batches. p has been busy since startTime.
func (g *classGroup) balanceLoad(p *poller, startTime time.Time) {
	p.busyTime.Add(int64(time.Since(startTime)))
	p.batchCount.Add(1)
	if startTime.Sub(p.reportTime) < balanceInterval && !p.mustShedStreams.Load() {
		return
	}
	p.reportTime = startTime
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isStopped := g.pollers == nil; isStopped {
		return
	}
	g.evaluateLoadLocked(time.Now())
	if p.mustShedStreams.Swap(false) {
		g.shedStreamsLocked(p)
	}
}

func (g *classGroup) evaluateLoadLocked(now time.Time) {
	interval := now.Sub(g.evaluationTime)
	if interval < balanceInterval {
		return
	}
	g.evaluationTime = now
	samples := make([]loadSample, len(g.pollers))
	for index, p := range g.pollers {
		busyTime := p.busyTime.Swap(0)
		samples[index] = loadSample{float64(busyTime) / float64(interval), time.Duration(busyTime / max(p.batchCount.Swap(0), 1)), p.countStreams()}
	}
	activeCount := len(g.listActivePollersLocked())
	switch nextCount := g.policy.choosePollerCount(now, samples, activeCount, g.maxPollerCount); {
	case nextCount == activeCount:
		return
	case nextCount > len(g.pollers):
		// Without descriptors for another poller, the present ones continue.
		_, _ = g.addPollerLocked()
	default:
		g.retiredCount = len(g.pollers) - nextCount
	}
	for _, p := range g.pollers {
		p.mustShedStreams.Store(true)
		p.epoll.interruptWait()
	}
}

// shedStreamsLocked moves the streams of p that exceed its share to other pollers.
func (g *classGroup) shedStreamsLocked(p *poller) {
	isRetired := !slices.Contains(g.listActivePollersLocked(), p)
	for _, s := range p.listStreams() {
		if target := g.findLeastUsedPollerLocked(); isRetired || p.countStreams() > target.countStreams()+1 {
			p.moveStream(s, target)
		}
	}
}

// moveStream is called by the goroutine of p between two batches. Afterwards p has no reference to s,
// so only one poller at a time handles the requests of s, and each uses its own Reactor.
func (p *poller) moveStream(s *stream, target *poller) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || target.epoll.changeEvents(s.socket.descriptor, 0, s.events) != nil {
		return
	}
	// The removal of a registered descriptor cannot fail.
	_ = p.epoll.changeEvents(s.socket.descriptor, s.events, 0)
	p.mutex.Lock()
	delete(p.streams, int32(s.socket.descriptor))
	p.scheduled = slices.DeleteFunc(p.scheduled, func(scheduled *stream) bool { return scheduled == s })
	p.mutex.Unlock()
	s.poller = target
	target.addStream(s.socket.descriptor, s)
	target.scheduleStream(s)
}
