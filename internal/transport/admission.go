package transport

import (
	"crypto/tls"
	"net"
)

const (
	// maxHandshakeCount bounds the connections that are not authenticated yet.
	maxHandshakeCount = 1024
	// maxClientHandshakeSize bounds the bytes that each of them can send. crypto/tls would buffer 256 KiB of certificates.
	maxClientHandshakeSize = 16 << 10
)

// getHandshakeLimit keeps peers without a certificate from taking more than an eighth of the process's descriptors.
func getHandshakeLimit() int { return min(max(getDescriptorLimit()/8, 1), maxHandshakeCount) }

// handshakeSource groups unauthenticated connections, so that neither another host's connections
// nor the silent ones of its own host displace a handshake in progress.
type handshakeSource struct {
	host           string
	hasClientHello bool
}

// admitConnection starts the handshake of connection. It waits for a processor, so that a burst of
// clients queues in the kernel and does not evict itself, but never for a peer.
func (s *Server) admitConnection(connection net.Conn) {
	s.trackHandshake(connection, false)
	started := make(chan struct{})
	s.tasks.Go(func() {
		defer s.handshakes.removeConnection(connection)
		close(started)
		s.establishConnection(connection)
	})
	<-started
}

// recordClientHello is a tls.Config.GetConfigForClient that keeps the configuration.
func (s *Server) recordClientHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	s.trackHandshake(hello.Conn.(*socket).Conn, true)
	return nil, nil
}

func (s *Server) trackHandshake(connection net.Conn, hasClientHello bool) {
	// Addresses without a port share the empty host.
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	for _, evicted := range s.handshakes.putConnection(connection, handshakeSource{host, hasClientHello}, 1) {
		// The evicted handshake reports its own failure.
		_ = evicted.Close()
	}
}
