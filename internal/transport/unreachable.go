package transport

import (
	"fmt"
	"os"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// acknowledgementTimeout replaces a connection to an unreachable host before TCP's retransmission back-off grows long.
// TCP_USER_TIMEOUT cannot do that: it also ends a connection whose live server keeps its receive window closed.
const acknowledgementTimeout = 5 * time.Second

var errUnreachable = fmt.Errorf("the peer's host has acknowledged no packet for %v: %w", acknowledgementTimeout, os.ErrDeadlineExceeded)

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

// closeDeadConnections frees the quota of the clients whose hosts acknowledge no probe. TCP's own probes would take keepAliveSeconds.
// A host's kernel also acknowledges for a process that is paused.
func (s *Server) closeDeadConnections() {
	var probed []*serverConnection
	for _, group := range s.classes {
		for _, attached := range group.listStreams() {
			if c := attached.owner.(*serverConnection); c.peer.Role == RoleClient {
				c.queueReply(announcementID, &wire.Reply{})
				c.flushFrames()
				probed = append(probed, c)
			}
		}
	}
	if clock.Sleep(s.ctx, acknowledgementTimeout) != nil {
		return
	}
	for _, c := range probed {
		// The kernel counts the age in ticks.
		if age, isAwaited := c.getTimeSinceAcknowledgement(); isAwaited && age >= acknowledgementTimeout*9/10 {
			c.closeStream(errUnreachable)
		}
	}
}
