package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// dialDescriptorCount covers a socket, its duplicate and a new poller.
	dialDescriptorCount = 5
	// descriptorCheckInterval is the time for which a client assumes that a shortage of descriptors lasts.
	descriptorCheckInterval = time.Second
)

// canOpenDescriptors reports whether the process has count free file descriptors.
func canOpenDescriptors(count int) bool {
	for range count {
		descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
		if err != nil {
			return false
		}
		// close releases a descriptor even if it reports an error.
		defer func() { _ = unix.Close(descriptor) }()
	}
	return true
}

// findSubstituteLocked returns another connection to endpoint if the process lacks the descriptors for a new one, and otherwise nil.
func (c *Client) findSubstituteLocked(endpoint Endpoint) *clientConnection {
	// Leases and commits are the last to share their connections. A server reads ClassRenewal too rarely.
	for _, class := range [...]TrafficClass{ClassBulk, ClassRead, ClassControl, ClassCommit} {
		connection := c.connections[connectionKey{endpoint, class}]
		if connection == nil || connection.hasFailed() {
			continue
		}
		if time.Since(c.shortageTime) >= descriptorCheckInterval {
			if canOpenDescriptors(dialDescriptorCount) {
				return nil
			}
			c.shortageTime = time.Now()
		}
		return connection
	}
	return nil
}
