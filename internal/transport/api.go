// Package transport carries requests and replies over mutually authenticated TLS connections.
package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// CallTimeout bounds the time until a request completes with a reply or an error.
const CallTimeout = 10 * time.Second

// RenewalBatchDelay lets the renewals of many clients share one wake-up of a server, which costs far more than a renewal.
const RenewalBatchDelay = 200 * time.Millisecond

// TrafficClass selects one of the connections to a server, so that one kind of traffic
// does not queue behind another. A Client without free descriptors uses the connection of another
// traffic class, so a Handler must accept every request on each.
type TrafficClass uint8

// The traffic classes.
const (
	// ClassCommit carries small records, and the checkpoint LSNs that share their flushes.
	ClassCommit TrafficClass = iota
	// ClassControl carries leases, maps and heartbeats.
	ClassControl
	// ClassBulk carries large records and reads, chunks, checkpoints, catch-ups and repair.
	ClassBulk
	// ClassRenewal carries scheduled lease renewals. A server reads it only every RenewalBatchDelay.
	ClassRenewal
	// ClassRead carries small reads.
	ClassRead
	// ClassCount is the number of traffic classes.
	ClassCount
)

// Server names that every certificate of a role has.
const (
	AnyNodeName    = "node.picket"
	AnyMonitorName = "monitor.picket"
)

// Endpoint is a server's address and the name that its certificate must have.
type Endpoint struct {
	Address string
	// ServerName is a DNS name, or the result of Peer.GetURI for a server that has the certificate of a client.
	ServerName string
	// Registration, if set, is the only process of a node whose replies count; see EnforceRegistration.
	Registration placement.Registration
	// History, if set, is that of the sender. A server of another history neither executes the request nor has its reply counted.
	History HistoryKeeper
}

// GetNodeName returns the server name that only the certificate of node id has.
func GetNodeName(id placement.NodeID) string { return fmt.Sprintf("node-%d.picket", id) }

// GetNodeEndpoint returns the endpoint of the registered process of node.
func GetNodeEndpoint(node *placement.Node) Endpoint {
	return Endpoint{Address: node.Address, ServerName: GetNodeName(node.ID), Registration: node.GetRegistration()}
}

// Completion receives the outcome of a request.
type Completion interface {
	// Complete is called exactly once, possibly before Send returns, and must not
	// block. reply is nil if err is not; the server may then have executed the
	// request or may still do so. The Reply is valid only during the call, but its
	// Body belongs to the receiver.
	Complete(reply *wire.Reply, err error)
}

// CompletionFunc adapts a function to Completion.
type CompletionFunc func(reply *wire.Reply, err error)

// Complete implements Completion.
func (f CompletionFunc) Complete(reply *wire.Reply, err error) { f(reply, err) }

// Network is the client side of the transport. It is safe for concurrent use.
type Network interface {
	// Send encodes request before it returns, and never waits for the server.
	Send(endpoint Endpoint, class TrafficClass, request wire.Message, completion Completion)
}

// Call sends request and waits for the reply. A status other than
// wire.StatusOK is returned as an error, together with the reply.
func Call(ctx context.Context, network Network, endpoint Endpoint, class TrafficClass, request wire.Message) (wire.Reply, error) {
	var result wire.Reply
	done := make(chan error, 1)
	network.Send(endpoint, class, request, CompletionFunc(func(reply *wire.Reply, err error) {
		if err == nil {
			result, err = *reply, reply.GetError()
		}
		done <- err
	}))
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return wire.Reply{}, context.Cause(ctx)
	}
}

// Fetch is Call for a request whose reply has a body of type T.
func Fetch[T wire.Message](ctx context.Context, network Network, endpoint Endpoint, class TrafficClass, request wire.Message) (body T, err error) {
	reply, err := Call(ctx, network, endpoint, class, request)
	if err != nil {
		return body, err
	}
	return wire.GetBody[T](&reply)
}

// Role is the kind of a certificate.
type Role string

// The roles.
const (
	RoleClient  Role = "client"
	RoleAdmin   Role = "admin"
	RoleNode    Role = "node"
	RoleMonitor Role = "monitor"
)

// IsServer reports whether r is the role of a node or a monitor.
func (r Role) IsServer() bool { return r == RoleNode || r == RoleMonitor }

// Peer is the authenticated sender of a request.
type Peer struct {
	Role Role
	// Node is set for RoleNode.
	Node placement.NodeID
	// NamePrefix limits RoleClient to some databases; see CanAccess.
	NamePrefix string
	// IsReadOnly limits RoleClient to the requests of a reader without a lease.
	IsReadOnly bool
	// Name distinguishes the holders of one role, so that each can be revoked alone. It grants
	// nothing. A node has none, and neither has a certificate of release 0.1.0.
	Name string
	// ProtocolVersion is that of the connection. It is 0 for a Peer without one, which stands for wire.MaxProtocolVersion.
	ProtocolVersion wire.ProtocolVersion
}

// Responder answers one request. Its methods never wait for the client and may
// be called from any goroutine.
type Responder interface {
	// QueueReply encodes reply. It must be called exactly once, and then FlushReplies.
	QueueReply(reply *wire.Reply)
	// FlushReplies sends all queued replies of the request's connection in one
	// write. The transport calls it after Handler.FinishBatch for the replies that
	// were queued until then. On ClassCommit it may also defer an earlier call to that time.
	FlushReplies()
	// GetTrafficClass returns the traffic class on which the request arrived.
	GetTrafficClass() TrafficClass
	// IsAbandoned reports whether the client is known to have closed the connection, so that no reply can reach it.
	IsAbandoned() bool
}

// SendReply queues reply and sends it at once.
func SendReply(responder Responder, reply *wire.Reply) {
	responder.QueueReply(reply)
	responder.FlushReplies()
}

// Handler is the server side of the transport.
type Handler interface {
	// HandleRequest must not block. The request belongs to the handler, unless wire.IsTransient holds for it.
	HandleRequest(peer *Peer, request wire.Message, responder Responder)
	// FinishBatch is called when no further request of the traffic class is ready to be
	// handled. On ClassCommit it may block until a disk flush ends, which saves a thread handoff.
	FinishBatch(class TrafficClass)
}
