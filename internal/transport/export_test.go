package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// AcknowledgementTimeout is the time after which a client gives up a connection to an unreachable host.
const AcknowledgementTimeout = acknowledgementTimeout

// SetCallTimeout replaces CallTimeout. It must be called before the first request.
func (c *Client) SetCallTimeout(timeout time.Duration) { c.callTimeout = timeout }

// GetMaxActiveRequests returns a server's limit of unanswered requests per connection.
func GetMaxActiveRequests(class TrafficClass) int {
	return int(getClassLimits(class).maxActiveRequests)
}

// IsDelivered reports whether the servers' kernels have acknowledged all that client has queued.
func IsDelivered(client *Client) bool {
	client.mutex.RLock()
	defer client.mutex.RUnlock()
	for _, connection := range client.connections {
		connection.mutex.Lock()
		size, err := unix.IoctlGetInt(connection.socket.descriptor, unix.SIOCOUTQ)
		connection.mutex.Unlock()
		if err != nil || size > 0 || connection.queuedSize.Load() > 0 {
			return false
		}
	}
	return true
}

// The limits of a server's unanswered chunks and parts, in bytes.
const MaxChunkBudgetSize, MaxPartBudgetSize = maxChunkBudgetSize, maxPartBudgetSize

// CountWaitingWrites returns the number of frames that wait for a write budget of server.
func CountWaitingWrites(server *Server) (count int) {
	for _, budget := range []*writeBudget{&server.writeBudgets.chunks, &server.writeBudgets.parts} {
		budget.mutex.Lock()
		count += len(budget.waiting)
		budget.mutex.Unlock()
	}
	return count
}

// SetMaxWriteWait sets the time after which a frame exceeds either write budget of server.
func SetMaxWriteWait(server *Server, maxWait time.Duration) {
	for _, budget := range []*writeBudget{&server.writeBudgets.chunks, &server.writeBudgets.parts} {
		budget.mutex.Lock()
		budget.maxWait = maxWait
		budget.mutex.Unlock()
	}
}
