package transport_test

import (
	"bytes"
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

const testTimeout = 30 * time.Second

var (
	nodePeer   = transport.Peer{Role: transport.RoleNode, Node: 1}
	clientPeer = transport.Peer{Role: transport.RoleClient}
)

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func receiveValue[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value within %v", testTimeout)
		panic("unreachable")
	}
}

// fixture creates the clients and servers of one cluster.
type fixture struct {
	testing.TB
	authority *security.Authority
}

func newFixture(t testing.TB) fixture {
	authority, err := security.CreateAuthority()
	require.NoError(t, err)
	return fixture{t, authority}
}

func getCredentials(directory string) config.Credentials {
	return config.Credentials{
		AuthorityFile:   filepath.Join(directory, "authority.crt"),
		CertificateFile: filepath.Join(directory, "peer.crt"),
		KeyFile:         filepath.Join(directory, "peer.key"),
	}
}

func loadTLS(t testing.TB, directory string) *tls.Config {
	tlsConfig, err := getCredentials(directory).LoadTLS()
	require.NoError(t, err)
	return tlsConfig
}

func (f fixture) issueCredentials(peer transport.Peer) (directory string) {
	directory = f.TempDir()
	require.NoError(f, getCredentials(directory).Issue(f.authority, peer))
	return directory
}

func (f fixture) createTLS(peer transport.Peer) *tls.Config {
	return loadTLS(f, f.issueCredentials(peer))
}

func (f fixture) createClientWithTLS(tlsConfig *tls.Config) *transport.Client {
	client := transport.NewClient(tlsConfig, transport.ClientOptions{})
	f.Cleanup(client.Close)
	return client
}

func (f fixture) createClient() *transport.Client {
	return f.createClientWithTLS(f.createTLS(clientPeer))
}

func (f fixture) openListener() (net.Listener, transport.Endpoint) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	f.Cleanup(func() { _ = listener.Close() })
	return listener, transport.Endpoint{Address: listener.Addr().String(), ServerName: transport.GetNodeName(nodePeer.Node)}
}

func (f fixture) serveListener(listener net.Listener, tlsConfig *tls.Config, handler transport.Handler) *transport.Server {
	server := transport.NewServer(tlsConfig, handler, nil)
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	f.Cleanup(func() {
		server.Close()
		require.NoError(f, receiveValue(f, result))
	})
	return server
}

func (f fixture) startServer(handler transport.Handler) (*transport.Server, transport.Endpoint) {
	listener, endpoint := f.openListener()
	return f.serveListener(listener, f.createTLS(nodePeer), handler), endpoint
}

func getCounter(server *transport.Server, name string) uint64 {
	return wire.GetCounterValue(server.GetCounters(), name)
}

// handlerFunc is a Handler with nothing to do at the end of a batch.
type handlerFunc func(*transport.Peer, wire.Message, transport.Responder)

func (f handlerFunc) HandleRequest(peer *transport.Peer, request wire.Message, responder transport.Responder) {
	f(peer, request, responder)
}

func (handlerFunc) FinishBatch(transport.TrafficClass) {}

var echoHandler = handlerFunc(func(_ *transport.Peer, request wire.Message, responder transport.Responder) {
	responder.QueueReply(&wire.Reply{Body: request})
})

// heldRequest is a request that the test answers.
type heldRequest struct {
	body      wire.Message
	responder transport.Responder
}

func (r heldRequest) sendEcho() {
	r.responder.QueueReply(&wire.Reply{Body: r.body})
	r.responder.FlushReplies()
}

func newHoldingHandler() (transport.Handler, chan heldRequest) {
	requests := make(chan heldRequest, 1<<16)
	return handlerFunc(func(_ *transport.Peer, request wire.Message, responder transport.Responder) {
		requests <- heldRequest{request, responder}
	}), requests
}

func createChunk(size int, value byte) *wire.Chunk {
	return &wire.Chunk{Payload: bytes.Repeat([]byte{value}, size)}
}

// startCall returns the channel that receives the call's error or status.
func startCall(client *transport.Client, endpoint transport.Endpoint, class transport.TrafficClass, request wire.Message) <-chan error {
	result := make(chan error, 1)
	client.Send(endpoint, class, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		if err == nil {
			err = reply.GetError()
		}
		result <- err
	}))
	return result
}

func (f fixture) callServer(client *transport.Client, endpoint transport.Endpoint) error {
	return receiveValue(f, startCall(client, endpoint, transport.ClassControl, createChunk(1, 0)))
}
