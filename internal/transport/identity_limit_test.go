package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The limit applies to the whole process, so the caller is not parallel.
func (f fixture) startServerWithLimit(descriptorLimit uint64) transport.Endpoint {
	var original unix.Rlimit
	require.NoError(f, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	require.NoError(f, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	server := transport.NewServer(f.createTLS(nodePeer), echoHandler, nil)
	require.NoError(f, unix.Setrlimit(unix.RLIMIT_NOFILE, &original))
	f.Cleanup(server.Close)
	listener, endpoint := f.openListener()
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return endpoint
}

func TestConnectionsOfDeadHostGiveWayToSuccessors(t *testing.T) {
	const descriptorLimit = 20
	f := newFixture(t)
	endpoint := f.startServerWithLimit(descriptorLimit)
	idle := f.dialRawPeer(endpoint)
	for range descriptorLimit*2/5 - 1 {
		f.dialRawPeer(endpoint).dropAllPackets()
	}
	successor := f.createClient()
	require.ErrorContains(t, f.callServer(successor, endpoint), "too many connections")
	waitUntil(t, "the successor is admitted", func() bool { return f.callServer(successor, endpoint) == nil })
	idle.sendRequest(1, createChunk(1, 0))
	for requestID := uint64(0); requestID != 1; {
		requestID, _ = idle.receiveFrame()
	}
}

func TestConnectionsOfOneIdentityLeaveDescriptors(t *testing.T) {
	const descriptorLimit = 80
	f := newFixture(t)
	endpoint := f.startServerWithLimit(descriptorLimit)
	tlsConfig := f.createTLS(clientPeer)
	var clients []*transport.Client
	for range descriptorLimit * 2 / 5 {
		clients = append(clients, f.createClientWithTLS(tlsConfig))
		require.NoError(t, f.callServer(clients[len(clients)-1], endpoint))
	}
	refused := f.createClientWithTLS(tlsConfig)
	require.ErrorContains(t, f.callServer(refused, endpoint), "too many connections with this certificate's identity")
	require.NoError(t, f.callServer(clients[0], endpoint), "an existing connection")
	clients[0].Close()
	waitUntil(t, "the refused client has the closed connection's share", func() bool { return f.callServer(refused, endpoint) == nil })

	require.NoError(t, f.callServer(f.createClientWithTLS(f.createTLS(transport.Peer{Role: transport.RoleClient, Name: "other"})), endpoint))
	nodeTLS := f.createTLS(nodePeer)
	for range descriptorLimit / 2 {
		require.NoError(t, f.callServer(f.createClientWithTLS(nodeTLS), endpoint), "a server has no limit")
	}
}
