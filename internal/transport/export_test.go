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
