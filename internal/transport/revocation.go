package transport

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Both sides of a connection send their revocations when it opens, and again when they learn of
// another. A revocation so reaches every process that is connected to the cluster, now or later.
const (
	// announcementID is the request ID of a server's wire.Revocations, and of its other frames that answer no request. A client's own IDs start at 1.
	announcementID = 0
	// revokedClass replaces the echo of the traffic class if the client's certificate is revoked. The server's
	// revocations follow, so that a server with a revoked key still learns whom to refuse.
	revokedClass = 0xff
)

var errRevoked = fmt.Errorf("%w: the certificate of this process is revoked", ErrUntrusted)

// RevocationList is the set of revoked certificates that a process knows. It is safe for concurrent use.
type RevocationList interface {
	// CheckCertificate returns an error if certificate is revoked.
	CheckCertificate(certificate *x509.Certificate) error
	// Encode returns the revocations of servers, and with includesClients those of clients and admins too.
	Encode(includesClients bool) []byte
	// Merge verifies and adds a result of Encode. If the list grows, it calls the subscribers before it returns.
	Merge(encoded []byte) error
	// Subscribe adds a subscriber, which must not block.
	Subscribe(handleChange func())
	// Save makes the list durable.
	Save() error
}

// noRevocations is the RevocationList of a Client or a Server that was given none.
type noRevocations struct{}

func (noRevocations) CheckCertificate(*x509.Certificate) error { return nil }
func (noRevocations) Encode(bool) []byte                       { return nil }
func (noRevocations) Merge([]byte) error                       { return nil }
func (noRevocations) Subscribe(func())                         {}
func (noRevocations) Save() error                              { return errors.New("this server keeps no revocations") }

// EnforceRevocations makes the server refuse the certificates in revocations, exchange the list
// with its clients, and save it when it grows. It must be called before Serve.
func (s *Server) EnforceRevocations(revocations RevocationList) {
	s.revocations = revocations
	revocations.Subscribe(s.applyRevocations)
	s.applyRevocations()
}

func (s *Server) applyRevocations() {
	for _, group := range s.classes {
		for _, attached := range group.listStreams() {
			attached.owner.(*serverConnection).applyRevocations()
		}
	}
	s.startTask(func() {
		if err := s.revocations.Save(); err != nil {
			s.logger.Warn("cannot save the revocations", "error", err)
		}
	})
}

// encodeRevocations omits the names of clients unless the peer is a server, which gets them on one traffic class.
func (s *Server) encodeRevocations(peer Peer, class TrafficClass) []byte {
	return s.revocations.Encode(peer.Role.IsServer() && class == ClassControl)
}

func (c *serverConnection) applyRevocations() {
	if err := c.server.revocations.CheckCertificate(c.certificate); err != nil {
		c.queueReply(announcementID, &wire.Reply{Status: wire.StatusDenied})
		c.flushFrames()
		c.closeStream(err)
		return
	}
	c.queueRevocations()
	c.flushFrames()
}

func (c *serverConnection) queueRevocations() {
	if encoded := c.server.encodeRevocations(c.peer, c.class); c.markAnnounced(encoded) {
		c.queueReply(announcementID, &wire.Reply{Body: &wire.Revocations{Encoded: encoded}})
	}
}

// acceptRevocations replies once the revocations are in force and on disk.
func (s *Server) acceptRevocations(request *wire.Revocations, responder Responder) {
	s.startTask(func() {
		err := s.revocations.Merge(request.Encoded)
		if err != nil {
			err = fmt.Errorf("%w: %w", wire.StatusDenied, err)
		} else {
			err = s.revocations.Save()
		}
		SendReply(responder, new(wire.NewReply(nil, err)))
	})
}

func (c *Client) applyRevocations() {
	c.mutex.RLock()
	connections := slices.Collect(maps.Values(c.connections))
	c.mutex.RUnlock()
	for _, connection := range connections {
		connection.applyRevocations()
	}
}

// applyRevocations does nothing until the link is attached.
func (c *clientConnection) applyRevocations() {
	c.mutex.Lock()
	certificate := c.certificate
	c.mutex.Unlock()
	if certificate == nil {
		return
	}
	revocations := c.client.options.Revocations
	err := revocations.CheckCertificate(certificate)
	if encoded := revocations.Encode(c.key.class == ClassControl); err == nil && c.markAnnounced(encoded) {
		// If the connection fails, the next one sends the list again.
		err = c.startCall(Endpoint{}, &wire.Revocations{Encoded: encoded}, CompletionFunc(func(*wire.Reply, error) {}))
	}
	if err != nil {
		c.closeStream(err)
	}
}

// receiveRefusal merges the revocations that follow revokedClass.
func (c *Client) receiveRefusal(refused link) error {
	encoded, err := io.ReadAll(io.LimitReader(refused.session, wire.MaxMessageSize))
	if err != nil {
		return err
	}
	return c.options.Revocations.Merge(encoded)
}

// markAnnounced reports whether encoded differs from the revocations that the stream last sent.
func (s *stream) markAnnounced(encoded []byte) bool {
	previous := s.announced.Swap(&encoded)
	return len(encoded) > 0 && (previous == nil || !slices.Equal(*previous, encoded))
}

// NewRevocationCheck returns a function that reports whether the certificate of the sender of a request is revoked, also after its connection has ended.
func NewRevocationCheck(responder Responder) (isRevoked func() bool) {
	call, hasConnection := responder.(*serverCall)
	if !hasConnection {
		return func() bool { return false }
	}
	revocations, certificate := call.connection.server.revocations, call.connection.certificate
	return func() bool { return revocations.CheckCertificate(certificate) != nil }
}
