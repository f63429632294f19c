package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxReadSpinDuration covers a read from a node's page cache on a local network.
	maxReadSpinDuration = 250 * time.Microsecond
	// maxQuorumSpinDuration covers the time from the first acknowledgement to the third if the nodes are otherwise idle.
	maxQuorumSpinDuration = 150 * time.Microsecond
	// maxSkippedSpinCount bounds the share of waits that spin while replies are slow.
	maxSkippedSpinCount = 63
	replyBufferSize     = 32 << 10
)

// replyReader lets the only waiting caller of a Client read its own replies, which
// saves the pollers' wake-ups. While the last reply is imminent it spins, which saves
// its own; see journal/client-cache.md and journal/commit-latency.md.
type replyReader struct {
	// isEnabled is false with one processor. The caller would keep it while it waits, so no second writer could arrive and share a frame.
	isEnabled   bool
	waiterCount atomic.Int32

	// The other fields belong to the caller that raised waiterCount to 1.
	ciphertext, scratch [replyBufferSize]byte
	// streams are borrowed, and descriptors has the socket of each.
	streams     []*stream
	descriptors []unix.PollFd
	backoffs    [ClassCount]spinBackoff
	// lastReadTime is the end of the last wait for a single reply.
	lastReadTime time.Time
}

// spinBackoff skips skipCount spins. After each spin without a reply, that starts at a doubled nextSkipCount.
type spinBackoff struct{ skipCount, nextSkipCount int }

func (b *spinBackoff) allowSpin() bool {
	if b.skipCount == 0 {
		return true
	}
	b.skipCount--
	return false
}

// AwaitReplies is signal.Wait for a signal that the completions of requests to endpoints set.
// With the signal of a Client it may run other completions of those connections on the caller's
// goroutine, except on ClassBulk, whose pollers decrypt large replies in parallel. If a request
// went on a substitute connection and its own traffic class has connected since, the wait can last until timeout.
func AwaitReplies(endpoints []Endpoint, class TrafficClass, signal Signal, timeout time.Duration) (isNotified bool) {
	if owned, hasClient := signal.(*clientSignal); hasClient && class != ClassBulk && owned.client.replyReader.isEnabled {
		client := owned.client
		defer client.replyReader.waiterCount.Add(-1)
		if client.replyReader.waiterCount.Add(1) == 1 {
			deadline := time.Now().Add(timeout)
			client.readReplies(endpoints, class, signal, deadline)
			timeout = time.Until(deadline)
		}
	}
	return signal.Wait(timeout)
}

// readReplies returns when signal is set, at deadline, or when the pollers should take over.
func (c *Client) readReplies(endpoints []Endpoint, class TrafficClass, signal Signal, deadline time.Time) {
	r := &c.replyReader
	defer r.returnStreams()
	for _, endpoint := range endpoints {
		if connection := c.findConnection(newConnectionKey(endpoint, class)); connection == nil || !r.borrowStream(&connection.stream) {
			return
		}
	}
	// The first of several replies shows that the others are imminent.
	spinDuration := maxReadSpinDuration
	if len(endpoints) > 1 && !signal.isSet() {
		spinDuration = maxQuorumSpinDuration
		r.readStreams(time.Until(deadline))
	}
	// A spin costs more CPU time than it saves latency, so a read spins only within a chain of reads.
	shouldSpin := len(endpoints) > 1 || time.Since(r.lastReadTime) < maxReadSpinDuration
	if backoff := &r.backoffs[class]; shouldSpin && !signal.isSet() && backoff.allowSpin() {
		for spinEnd := time.Now().Add(spinDuration); r.shouldKeepReading(signal, spinEnd); {
			r.readStreams(0)
		}
		if signal.isSet() {
			backoff.nextSkipCount /= 2
		} else {
			*backoff = spinBackoff{backoff.nextSkipCount, min(2*backoff.nextSkipCount+1, maxSkippedSpinCount)}
		}
	}
	for r.shouldKeepReading(signal, deadline) {
		r.readStreams(time.Until(deadline))
	}
	if len(endpoints) == 1 {
		r.lastReadTime = time.Now()
	}
}

func (r *replyReader) shouldKeepReading(signal Signal, deadline time.Time) bool {
	return !signal.isSet() && r.waiterCount.Load() == 1 && time.Until(deadline) > 0
}

// readStreams waits up to timeout for input, and handles it.
func (r *replyReader) readStreams(timeout time.Duration) {
	// After an error, such as EINTR, the caller checks its deadline and calls again.
	if count, err := unix.Ppoll(r.descriptors, new(unix.NsecToTimespec(max(timeout, 0).Nanoseconds())), nil); err != nil || count == 0 {
		return
	}
	for index, s := range r.streams {
		if r.descriptors[index].Revents != 0 {
			s.poller.serveStream(s, func() {
				s.readFrames(r.ciphertext[:], r.scratch[:])
				s.flushFrames()
			})
		}
	}
}

// borrowStream takes the reading of s from its poller until returnStreams, unless the poller is reading.
func (r *replyReader) borrowStream(s *stream) (isBorrowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.poller == nil || s.isClosed || !s.readMutex.TryLock() {
		return false
	}
	s.isBorrowed = true
	s.updateEventsLocked()
	r.streams = append(r.streams, s)
	r.descriptors = append(r.descriptors, unix.PollFd{Fd: int32(s.socket.descriptor), Events: unix.POLLIN})
	return true
}

func (r *replyReader) returnStreams() {
	for _, s := range r.streams {
		s.mutex.Lock()
		s.readMutex.Unlock()
		s.isBorrowed = false
		s.updateEventsLocked()
		s.mutex.Unlock()
	}
	clear(r.streams)
	r.streams, r.descriptors = r.streams[:0], r.descriptors[:0]
}
