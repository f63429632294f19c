package transport

import (
	"sync/atomic"
	"time"
)

const (
	// maxPollDuration covers a read from a node's page cache on a local network.
	maxPollDuration = 250 * time.Microsecond
	// maxSkippedPollCount bounds the share of waits that poll while replies are slow.
	maxSkippedPollCount = 63
	pollBufferSize      = 32 << 10
)

// replyPoller lets the only waiting caller of a Client poll its connection. That
// saves the wake-ups of the poller and of the caller, for one busy core; see journal/client-cache.md.
type replyPoller struct {
	waiterCount atomic.Int32

	// The other fields belong to the caller that raised waiterCount to 1.
	ciphertext, scratch [pollBufferSize]byte
	// skipCount waits do not poll. After each poll without a reply it starts at a doubled backoffCount.
	skipCount, backoffCount int
}

// AwaitReply is signal.Wait for a signal from NewSignal(network) that the completion of a request
// to endpoint sets. It may run other completions of that connection on the caller's goroutine.
func AwaitReply(network Network, endpoint Endpoint, lane Lane, signal Signal, timeout time.Duration) (isNotified bool) {
	if client, isClient := network.(*Client); isClient {
		defer client.replyPoller.waiterCount.Add(-1)
		if client.replyPoller.waiterCount.Add(1) == 1 {
			client.pollReply(connectionKey{endpoint, lane}, signal.(*futexSignal))
		}
	}
	return signal.Wait(timeout)
}

func (c *Client) pollReply(key connectionKey, signal *futexSignal) {
	p := &c.replyPoller
	if p.skipCount > 0 {
		p.skipCount--
		return
	}
	c.mutex.RLock()
	connection := c.connections[key]
	c.mutex.RUnlock()
	if connection == nil || !connection.borrowInput() {
		return
	}
	defer connection.returnInput()
	for startTime := time.Now(); ; {
		// The first call also consumes any input for which the poller was scheduled in vain.
		connection.poller.serveStream(&connection.stream, func() { connection.readFrames(p.ciphertext[:], p.scratch[:]) })
		if signal.state.Load() == signalSet {
			p.backoffCount /= 2
			return
		}
		if time.Since(startTime) > maxPollDuration || p.waiterCount.Load() > 1 {
			p.skipCount, p.backoffCount = p.backoffCount, min(2*p.backoffCount+1, maxSkippedPollCount)
			return
		}
	}
}

// borrowInput takes the reading of s from its poller until returnInput, unless the poller is reading.
func (s *stream) borrowInput() (isBorrowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.poller == nil || s.isClosed || !s.readMutex.TryLock() {
		return false
	}
	s.isBorrowed = true
	s.updateEventsLocked()
	return true
}

func (s *stream) returnInput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readMutex.Unlock()
	s.isBorrowed = false
	s.updateEventsLocked()
}
