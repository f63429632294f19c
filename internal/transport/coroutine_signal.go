package transport

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
)

// CoroutineSignal is a Signal for a coroutine, which the poller of ClassCommit resumes as a callback.
// After a Wait the coroutine delays others, so it must detach before it blocks in any other way.
type CoroutineSignal struct {
	queue      *resumeQueue
	waiter     atomic.Pointer[coroutine.Coroutine]
	isNotified atomic.Bool
	timer      *time.Timer
}

// NewCoroutineSignal returns a signal for the completions of network. SetWaiter must precede its use.
func NewCoroutineSignal(network Network) *CoroutineSignal {
	if client, isClient := network.(*Client); isClient {
		return &CoroutineSignal{queue: &client.resumeQueue}
	}
	return &CoroutineSignal{queue: new(resumeQueue)}
}

// SetWaiter names the coroutine that makes the following calls of Wait.
func (s *CoroutineSignal) SetWaiter(waiter *coroutine.Coroutine) { s.waiter.Store(waiter) }

// Notify implements Signal.
func (s *CoroutineSignal) Notify() {
	s.isNotified.Store(true)
	s.unparkWaiter()
}

func (s *CoroutineSignal) unparkWaiter() {
	if waiter := s.waiter.Load(); waiter.Unpark() {
		s.queue.addCoroutine(waiter)
	}
}

func (s *CoroutineSignal) queueNotification() { s.Notify() }

func (*CoroutineSignal) flushNotifications() {}

func (s *CoroutineSignal) isSet() bool { return s.isNotified.Load() }

// Wait implements Signal.
func (s *CoroutineSignal) Wait(timeout time.Duration) bool {
	startTime := time.Now()
	if timeout != NoTimeout {
		if s.timer == nil {
			s.timer = time.AfterFunc(timeout, s.unparkWaiter)
		} else {
			s.timer.Reset(timeout)
		}
		defer s.timer.Stop()
	}
	for !s.isSet() && time.Since(startTime) < timeout {
		s.waiter.Load().Park()
	}
	return s.isNotified.Swap(false)
}
