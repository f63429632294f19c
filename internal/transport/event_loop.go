package transport

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/eventloop"
)

// useEventLoop makes loop run the pollers of small requests, and the goroutines that wait for their replies.
func (c *Client) useEventLoop(loop *eventloop.Loop) {
	c.eventLoop = loop
	for _, class := range []TrafficClass{ClassCommit, ClassRead} {
		group := c.classes[class]
		group.eventLoop, group.blocksThread, group.parksWhenIdle = loop, true, false
	}
}

// loopSignal is a channelSignal whose waiter resumes as a task of an event loop.
type loopSignal struct {
	channelSignal
	loop *eventloop.Loop
	// isQueued shows a notification that has not reached the channel to a waiter that reads its own replies.
	isQueued atomic.Bool
}

func (s *loopSignal) Notify() {
	s.isQueued.Store(true)
	s.loop.Notify(s.channelSignal)
}

func (s *loopSignal) queueNotification() { s.Notify() }

func (s *loopSignal) isSet() bool { return s.isQueued.Load() || s.channelSignal.isSet() }

func (s *loopSignal) Wait(timeout time.Duration) bool {
	defer s.isQueued.Store(false)
	// A reply that has arrived in time must cause no hedge.
	return s.channelSignal.Wait(timeout) || s.isQueued.Load()
}
