package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxActiveSize bounds the bytes of a connection's unanswered requests and unsent replies.
const maxActiveSize = 32 << 20

// serverConnection passes the requests of one connection to the handler.
type serverConnection struct {
	stream
	server            *Server
	peer              Peer
	class             TrafficClass
	account           frameAccount
	address           net.Addr
	maxActiveRequests int64
	// releaseQuota is the result of Server.acquireConnection.
	releaseQuota func()
	// activeCount and activeSize measure the requests that have no reply yet.
	activeCount, activeSize atomic.Int64
}

func newServerConnection(server *Server, class TrafficClass, peer Peer, address net.Addr) *serverConnection {
	group := server.classes[class]
	c := &serverConnection{server: server, peer: peer, class: class, address: address, maxActiveRequests: group.maxActiveRequests}
	c.owner, c.buffers = c, &group.buffers
	c.account = frameAccount{frameBudget: server.frameBudget, connection: c}
	c.reader.account = &c.account
	return c
}

func (c *serverConnection) isSaturated() bool {
	return c.activeCount.Load() >= c.maxActiveRequests || c.activeSize.Load()+c.queuedSize.Load() >= maxActiveSize
}

func (c *serverConnection) handleFrame(received frame) error {
	// A message starts with its type.
	isTransient := len(received.payload) > 0 && wire.IsTransient(wire.Type(received.payload[0]))
	call := &serverCall{connection: c, requestID: received.requestID, size: int64(len(received.payload))}
	call.admission, c.account.admission = c.account.admission, nil
	if err := received.decodePayload(&call.request, c.version, isTransient); err != nil {
		c.rejectRequest(received.requestID, fmt.Errorf("%w: %w", wire.StatusInvalid, c.explainMalformed("server", err)))
		return nil
	}
	call.admission.startRequest()
	c.activeCount.Add(1)
	c.activeSize.Add(call.size)
	body := call.request.Body
	call.request.Body = nil
	if revocations, isRevocations := body.(*wire.Revocations); isRevocations {
		c.server.acceptRevocations(revocations, call)
	} else {
		DispatchRequest(c.server.handler, &c.peer, c.peerHistory, body, call)
		wire.ReleaseRequest(body)
	}
	return nil
}

func (c *serverConnection) rejectRequest(requestID uint64, err error) {
	c.server.invalidRequestCount.Add(1)
	c.queueReply(requestID, new(wire.NewReply(nil, err)))
}

func (c *serverConnection) queueReply(requestID uint64, reply *wire.Reply) {
	buffer, err := encodeFrame(c.buffers, requestID, reply)
	if err != nil {
		c.queueReply(requestID, &wire.Reply{Status: wire.StatusInternal, Detail: "encode reply: " + err.Error()})
		return
	}
	c.queueFrame(buffer, GetHandlerHistory(c.server.handler))
}

func (c *serverConnection) createOutgoingPayload() codec.Value { return new(wire.Reply) }

func (c *serverConnection) handleReadError(err error) {
	if oversized, isOversized := errors.AsType[*oversizedFrameError](err); isOversized {
		c.rejectRequest(oversized.requestID, err)
		c.flushFrames()
	}
}

func (c *serverConnection) handleClose(err error) {
	c.account.closeAccount()
	c.releaseQuota()
	if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
		c.server.logFailure("closed a connection", c.address, err)
	}
}

// serverCall is the Responder of one request.
type serverCall struct {
	connection *serverConnection
	requestID  uint64
	size       int64
	// admission is nil unless the request counts in a writeBudget.
	admission *writeAdmission
	// request is the target of decoding, which would otherwise be a second allocation.
	request wire.Request
}

// QueueReply implements Responder.
func (c *serverCall) QueueReply(reply *wire.Reply) {
	c.connection.queueReply(c.requestID, reply)
	c.connection.activeSize.Add(-c.size)
	c.connection.activeCount.Add(-1)
	c.admission.finishRequest()
}

// GetTrafficClass implements Responder.
func (c *serverCall) GetTrafficClass() TrafficClass { return c.connection.class }

// IsAbandoned implements Responder.
func (c *serverCall) IsAbandoned() bool { return c.connection.isDisconnected.Load() }

// FlushReplies implements Responder.
func (c *serverCall) FlushReplies() {
	if !c.connection.awaitsBatchEnd.Load() {
		c.connection.flushFrames()
	}
}
