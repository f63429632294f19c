package simnet

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// connectionErrorDelay is the minimum time that a failing call takes.
const connectionErrorDelay = time.Millisecond

// The errors of a call.
var (
	ErrTimeout = errors.New("simulated call timed out")
	ErrReset   = errors.New("simulated connection was refused or reset")
)

// Process is the transport of one process, from its start to its crash.
type Process struct {
	network *Network
	host    string
	peer    transport.Peer
	// processor is nil while the process serves any load without delay.
	processor atomic.Pointer[processor]

	// The fields below are guarded by network.mutex.
	handler   transport.Handler
	isCrashed bool
	// resumed is not nil while the process is paused.
	resumed chan struct{}
	// connected has the arguments of KeepConnection, by host.
	connected map[string]*Process
}

var _ transport.Network = (*Process)(nil)

// StartProcess returns the transport of a new process on host, which authenticates as peer.
func (n *Network) StartProcess(host string, peer transport.Peer) *Process {
	return &Process{network: n, host: host, peer: peer}
}

// Serve passes the requests for the host's address to handler.
func (p *Process) Serve(handler transport.Handler) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	if !p.isCrashed {
		p.handler, p.network.listeners[p.host] = handler, p
	}
}

// KeepConnection sends the requests for the host of server to that process, whichever serves the address, until the transport would dial again.
func (p *Process) KeepConnection(server *Process) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	if p.connected == nil {
		p.connected = map[string]*Process{}
	}
	p.connected[server.host] = server
}

// Crash makes every further call from or to the process fail. Messages that it has sent still arrive.
func (p *Process) Crash() {
	p.network.mutex.Lock()
	p.isCrashed = true
	p.network.mutex.Unlock()
	p.Resume()
}

// Pause delays everything that the process sends or receives, timeouts included, until Resume.
func (p *Process) Pause() {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	if p.resumed == nil && !p.isCrashed {
		p.resumed = make(chan struct{})
	}
}

// Resume ends a pause, if there is one.
func (p *Process) Resume() {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	if p.resumed != nil {
		close(p.resumed)
		p.resumed = nil
	}
}

// WaitUntilResumed blocks while the process is paused. It reports whether the process is alive.
func (p *Process) WaitUntilResumed() (isAlive bool) {
	p.network.mutex.Lock()
	resumed, isCrashed := p.resumed, p.isCrashed
	p.network.mutex.Unlock()
	if resumed == nil {
		return !isCrashed
	}
	<-resumed
	return p.WaitUntilResumed()
}

// transmitMessage sends a message of c as soon as the process is not paused. It does not block.
func (p *Process) transmitMessage(c *call, message *Message, encoding []byte, deliver func()) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	switch {
	case p.isCrashed:
		time.AfterFunc(connectionErrorDelay, c.resetConnection)
	case p.resumed != nil:
		go func() {
			p.WaitUntilResumed()
			p.transmitMessage(c, message, encoding, deliver)
		}()
	default:
		p.network.transmitLocked(message, encoding, deliver, c.failCall)
	}
}

type call struct {
	client       *Process
	class        transport.TrafficClass
	encoding     []byte
	message      Message
	completion   transport.Completion
	timeout      *time.Timer
	isCompleted  atomic.Bool
	registration placement.Registration
	// keeper is transport.Endpoint.History, and history is its announcement for this request.
	keeper  transport.HistoryKeeper
	history *placement.History
}

// Send implements transport.Network.
func (p *Process) Send(endpoint transport.Endpoint, class transport.TrafficClass, request wire.Message, completion transport.Completion) {
	c := &call{client: p, class: class, completion: completion, encoding: encodeMessage(&wire.Request{Body: request}), registration: endpoint.Registration}
	c.keeper, c.history = endpoint.History, announceHistory(endpoint.GetHistory())
	c.message = Message{Client: p.host, Server: endpoint.Address, Request: decodeMessage[wire.Request](c.encoding).Body}
	c.timeout = time.AfterFunc(transport.CallTimeout, func() { c.completeCall(nil, nil, ErrTimeout) })
	p.transmitMessage(c, &c.message, c.encoding, c.deliverRequest)
}

func (c *call) resetConnection() { c.failCall(ErrReset) }

func (c *call) failCall(err error) {
	c.timeout.Stop()
	c.completeCall(nil, nil, err)
}

func (c *call) completeCall(reply *wire.Reply, history *placement.History, err error) {
	if !c.client.WaitUntilResumed() {
		reply, err = nil, ErrReset
	}
	if reply != nil && !c.client.network.ignoresRegistrations.Load() {
		c.enforceRegistration(reply)
	}
	if reply != nil && !c.isCompleted.Load() {
		if err = transport.AdoptReplyHistory(c.keeper, history, reply); err != nil {
			reply = nil
		}
	}
	if !c.isCompleted.Swap(true) {
		c.completion.Complete(reply, err)
	}
	if reply != nil {
		*reply = wire.Reply{Status: wire.StatusInternal, Detail: "reply was used after Complete returned"}
	}
}

func (c *call) enforceRegistration(reply *wire.Reply) {
	nodeStatus := reply.Status
	if transport.EnforceRegistration(c.registration, reply) != nil {
		c.client.network.mutex.Lock()
		clear(c.client.connected)
		c.client.network.mutex.Unlock()
	}
	if reply.Status != nodeStatus {
		c.client.network.hasRefusedReply.Store(true)
	}
}

func (c *call) deliverRequest() {
	network := c.client.network
	network.mutex.Lock()
	network.callCount++
	server := network.listeners[c.message.Server]
	if connected := c.client.connected[c.message.Server]; connected != nil {
		server = connected
	}
	network.mutex.Unlock()
	if server == nil || !server.WaitUntilResumed() {
		time.AfterFunc(connectionErrorDelay, c.resetConnection)
		return
	}
	server.serveMessage(&c.message)
	encoding := bytes.Clone(c.encoding)
	request := decodeMessage[wire.Request](encoding).Body
	r := &responder{call: c, server: server, message: c.message}
	r.message.HandledAt = time.Now()
	transport.DispatchRequest(server.handler, &c.client.peer, c.history, request, r)
	if wire.IsTransient(request.GetType()) {
		clear(encoding)
		wire.ReleaseRequest(request)
	}
	isQueued := r.queued.Load() != nil
	server.handler.FinishBatch(c.class)
	if isQueued {
		r.FlushReplies()
	}
	r.runReactor()
}

// responder answers one delivery of a call.
type responder struct {
	call       *call
	server     *Process
	message    Message
	isAnswered atomic.Bool
	queued     atomic.Pointer[[]byte]
	// history is the server's announcement. It is set before queued.
	history *placement.History
	// reactor is nil unless the handler has called GetReactor.
	reactor       transport.Reactor
	reactorSignal chan struct{}
}

func (r *responder) QueueReply(reply *wire.Reply) {
	if r.isAnswered.Swap(true) {
		panic(fmt.Sprintf("%s answered %T twice", r.message.Server, r.message.Request))
	}
	r.server.serveMessage(&Message{Request: r.message.Request, Reply: reply})
	r.history = announceHistory(transport.GetHandlerHistory(r.server.handler))
	r.queued.Store(new(encodeMessage(reply)))
}

// IsAbandoned is false without a ServiceCost, so that a server also handles the requests that arrive after their timeout.
func (r *responder) IsAbandoned() bool {
	return r.call.isCompleted.Load() && r.server.processor.Load() != nil
}

func (r *responder) GetTrafficClass() transport.TrafficClass { return r.call.class }

func (r *responder) FlushReplies() {
	encoding := r.queued.Swap(nil)
	if encoding == nil {
		return
	}
	r.message.Reply = decodeMessage[wire.Reply](*encoding)
	r.server.transmitMessage(r.call, &r.message, *encoding, func() {
		r.call.timeout.Stop()
		r.call.completeCall(decodeMessage[wire.Reply](*encoding), r.history, nil)
	})
}

// announceHistory returns what the other end of a connection receives for history, which may be nil.
func announceHistory(history *placement.History) *placement.History {
	if history == nil {
		return nil
	}
	return new(history.GetAnnouncement())
}

func encodeMessage(message codec.Value) []byte {
	encoding := codec.AppendValue(make([]byte, 0, 96), message)
	if len(encoding) > wire.MaxMessageSize {
		panic(fmt.Sprintf("%T has %d bytes, limit is %d", message, len(encoding), wire.MaxMessageSize))
	}
	return encoding
}

func decodeMessage[T any, P interface {
	*T
	codec.Value
}](encoding []byte) *T {
	message := new(T)
	if err := codec.DecodeValue(encoding, P(message)); err != nil {
		panic(fmt.Sprintf("decode %T: %v", message, err))
	}
	return message
}
