package transport

import "time"

// A send costs more CPU time than the rest of a small commit, and a node that is flushing
// does not read what arrives meanwhile; see journal/commit-latency.md.
const (
	// minSentCallCount unanswered requests show that a reply will come within one flush.
	minSentCallCount = 8
	// coalescingInterval is the time after a send in which further requests are deferred.
	coalescingInterval = 100 * time.Microsecond
	// maxDeferredCount bounds the requests that wait for one send.
	maxDeferredCount = 3
)

// sendCoalescer lets the requests of a busy connection share a system call. It needs no timer:
// a deferred request leaves with a later one, or when the connection has read a reply.
type sendCoalescer struct {
	lastSendTime time.Time
	// deferredCount includes the requests that have left after a reply.
	deferredCount int
}

// deferSend reports whether the latest of pendingCount unanswered requests may stay in the queue.
func (c *sendCoalescer) deferSend(pendingCount int, now time.Time) bool {
	if pendingCount-c.deferredCount > minSentCallCount && c.deferredCount < maxDeferredCount && now.Sub(c.lastSendTime) < coalescingInterval {
		c.deferredCount++
		return true
	}
	c.lastSendTime, c.deferredCount = now, 0
	return false
}
