package harness

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// MessageProxy forwards requests to one node and can hold selected ones. Unlike
// Proxy it terminates TLS, with the node's own certificate, so a test sees each
// request and the node's answer to it.
type MessageProxy struct {
	network  transport.Network
	endpoint transport.Endpoint
	// forwardedRecords has the recordID of each record that any proxy of the same client has forwarded.
	forwardedRecords *sync.Map

	mutex          sync.Mutex
	shouldHold     func(wire.Message) bool
	held           []heldRequest
	rewriteRequest func(wire.Message)
	getRefusal     func(wire.Message) error
	getObserver    func(wire.Message) func(*wire.Reply)
}

type recordID struct {
	name     string
	position wire.Position
}

type heldRequest struct {
	request   wire.Message
	responder transport.Responder
}

// Outcome is a node's answer to a request that was held.
type Outcome struct {
	Request wire.Message
	// Err is nil if the node accepted the request.
	Err error
}

// StartMessageProxies is StartProxies with a MessageProxy for each node.
func (c *Cluster) StartMessageProxies() (proxies []*MessageProxy, configPath string) {
	c.t.Helper()
	network, forwardedRecords := c.ConnectNetwork(c.ClientConfigPath), &sync.Map{}
	configPath = c.overrideNodeAddresses(func(node *config.Node) string {
		tlsConfig, err := node.LoadTLS()
		require.NoError(c.t, err)
		proxy := &MessageProxy{network: network, endpoint: getEndpoint(node), forwardedRecords: forwardedRecords}
		proxies = append(proxies, proxy)
		server, listener := transport.NewServer(tlsConfig, proxy, nil), listenOnLoopback(c.t)
		go func() { _ = server.Serve(listener) }() // Serve ends with the test.
		c.t.Cleanup(func() { server.Close() })
		return listener.Addr().String()
	})
	return proxies, configPath
}

// Hold holds each later request for which shouldHold returns true.
func (p *MessageProxy) Hold(shouldHold func(wire.Message) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.shouldHold = shouldHold
}

// RewriteRequests lets rewriteRequest modify each later request before it is held or forwarded.
func (p *MessageProxy) RewriteRequests(rewriteRequest func(wire.Message)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rewriteRequest = rewriteRequest
}

// RefuseRequests answers each later request with the result of getRefusal, unless that is nil.
func (p *MessageProxy) RefuseRequests(getRefusal func(wire.Message) error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getRefusal = getRefusal
}

// ObserveReplies calls getObserver for each later request that is forwarded at once. A result that is not nil receives the node's reply before the client does.
func (p *MessageProxy) ObserveReplies(getObserver func(wire.Message) func(*wire.Reply)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getObserver = getObserver
}

func (p *MessageProxy) findObserver(request wire.Message) func(*wire.Reply) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.getObserver == nil {
		return nil
	}
	return p.getObserver(request)
}

func (p *MessageProxy) checkRefusal(request wire.Message) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.getRefusal == nil {
		return nil
	}
	return p.getRefusal(request)
}

// ListHeld returns the held requests. The caller may modify them before Release.
func (p *MessageProxy) ListHeld() []wire.Message {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	requests := make([]wire.Message, len(p.held))
	for index, held := range p.held {
		requests[index] = held.request
	}
	return requests
}

// HoldsNewRequest reports whether the proxy holds a request other than a late copy of records that a proxy has forwarded.
func (p *MessageProxy) HoldsNewRequest() bool {
	return slices.ContainsFunc(p.ListHeld(), func(message wire.Message) bool {
		request, isAppend := message.(*wire.Append)
		return !isAppend || slices.ContainsFunc(request.Records, func(held wire.GuardedRecord) bool {
			_, isForwarded := p.forwardedRecords.Load(recordID{held.Name, held.Record.Position})
			return !isForwarded
		})
	})
}

// WaitUntilHeld waits until the proxy holds a request for which matches returns true.
func (p *MessageProxy) WaitUntilHeld(t testing.TB, matches func(wire.Message) bool) {
	t.Helper()
	WaitUntil(t, DefaultTimeout, func() error {
		if !slices.ContainsFunc(p.ListHeld(), matches) {
			return errors.New("the proxy holds no matching request")
		}
		return nil
	})
}

// Release stops holding, and delivers the held requests in order.
func (p *MessageProxy) Release(ctx context.Context) []Outcome {
	p.mutex.Lock()
	released := p.held
	p.shouldHold, p.held = nil, nil
	p.mutex.Unlock()
	outcomes := make([]Outcome, len(released))
	for index, held := range released {
		reply, err := transport.Call(ctx, p.network, p.endpoint, selectClass(held.request), held.request)
		if err != nil && reply.Status == wire.StatusOK {
			reply = wire.NewReply(nil, err)
		}
		transport.SendReply(held.responder, &reply)
		outcomes[index] = Outcome{held.request, err}
	}
	return outcomes
}

// HandleRequest implements transport.Handler.
func (p *MessageProxy) HandleRequest(_ *transport.Peer, request wire.Message, responder transport.Responder) {
	if err := p.checkRefusal(request); err != nil {
		transport.SendReply(responder, new(wire.NewReply(nil, err)))
		return
	}
	if p.tryHold(request, responder) {
		return
	}
	if forwarded, isAppend := request.(*wire.Append); isAppend {
		for _, record := range forwarded.Records {
			p.forwardedRecords.Store(recordID{record.Name, record.Record.Position}, true)
		}
	}
	observeReply := p.findObserver(request)
	p.network.Send(p.endpoint, selectClass(request), request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		if err != nil {
			reply = new(wire.NewReply(nil, err))
		}
		if observeReply != nil {
			observeReply(reply)
		}
		transport.SendReply(responder, reply)
	}))
}

// FinishBatch implements transport.Handler.
func (*MessageProxy) FinishBatch(transport.TrafficClass) {}

func (p *MessageProxy) tryHold(request wire.Message, responder transport.Responder) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rewriteRequest != nil {
		p.rewriteRequest(request)
	}
	if p.shouldHold == nil || !p.shouldHold(request) {
		return false
	}
	if original, isAppend := request.(*wire.Append); isAppend {
		clone := wire.Append{Records: slices.Clone(original.Records)}
		for index := range clone.Records {
			clone.Records[index].Record.Payload = slices.Clone(clone.Records[index].Record.Payload)
		}
		request = &clone
	}
	p.held = append(p.held, heldRequest{request, responder})
	return true
}

func selectClass(request wire.Message) transport.TrafficClass {
	switch request.(type) {
	case *wire.Append:
		return transport.ClassCommit
	case *wire.WriteShard, *wire.WriteChunk, *wire.ReadBlocks, *wire.ReadChunk:
		return transport.ClassBulk
	default:
		return transport.ClassControl
	}
}
