package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/knownbug"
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

// docs/operations.md allows 256 MiB for all connections and buffers of a node.
func TestUnansweredRequestsTakeBoundedMemory(t *testing.T) {
	const maxHeldMiB, connectionCount, requestCount = 256, 11, 24
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	tlsConfig, request := f.createTLS(clientPeer), createChunk(1<<20, 1)
	heldMiB := 0
	for range connectionCount {
		client := f.createClientWithTLS(tlsConfig)
		client.SetCallTimeout(time.Hour)
		for range requestCount {
			select {
			case err := <-startCall(client, endpoint, transport.ClassBulk, request):
				require.Error(t, err, "the handler answers no request")
			case <-requests:
				heldMiB++
			case <-time.After(testTimeout):
				t.Fatalf("the server neither handles nor refuses a request after %d MiB", heldMiB)
			}
		}
	}
	var violation error
	if heldMiB > maxHeldMiB {
		violation = fmt.Errorf("the handler holds %d MiB of one identity's requests, expected at most %d", heldMiB, maxHeldMiB)
	}
	knownbug.ExpectFailure(t, "unanswered requests are bounded only per connection", violation)
}
