package transport

import (
	"fmt"
	"os"
	"time"
)

// acknowledgementTimeout replaces a connection to an unreachable host before TCP's retransmission back-off grows long.
// TCP_USER_TIMEOUT cannot do that: it also ends a connection whose live server keeps its receive window closed.
const acknowledgementTimeout = 5 * time.Second

var errUnreachable = fmt.Errorf("the server's host has acknowledged no packet for %v: %w", acknowledgementTimeout, os.ErrDeadlineExceeded)

// getTimeSinceAcknowledgement returns the age of the peer's last TCP acknowledgement, and whether data or a window probe awaits one.
func (s *stream) getTimeSinceAcknowledgement() (age time.Duration, isAwaited bool) {
	s.mutex.Lock()
	attached := s.socket
	s.mutex.Unlock()
	if attached == nil {
		return 0, false
	}
	info, err := attached.getTCPInfo()
	if err != nil {
		return 0, false // The socket is closed.
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond, info.Unacked > 0 || info.Probes > 0
}

// checkReachability closes the connection if a packet would be unacknowledged for acknowledgementTimeout by the next check.
func (c *clientConnection) checkReachability(now time.Time) {
	age, isAwaited := c.getTimeSinceAcknowledgement()
	if !isAwaited {
		return
	}
	// The age alone includes the time for which the connection was idle.
	if c.unacknowledgedTime.Before(now.Add(-age)) {
		c.unacknowledgedTime = now
	}
	if now.Sub(c.unacknowledgedTime) >= acknowledgementTimeout-c.getCheckInterval() {
		c.closeStream(errUnreachable)
	}
}
