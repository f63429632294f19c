package transport_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestCallsSurviveBackpressure(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	listener, endpoint := f.openListener()
	client := f.createClient()
	client.SetCallTimeout(testTimeout)
	var results []<-chan error
	for range 16 {
		results = append(results, startCall(client, endpoint, transport.ClassBulk, createChunk(1<<20, 1)))
	}
	// The server reads nothing, so its kernel closes the receive window and answers the window probes.
	server := f.acceptRawPeer(listener)
	select {
	case err := <-results[0]:
		t.Fatalf("the call ended with error %v, expected it to wait for the server", err)
	case <-time.After(transport.AcknowledgementTimeout + 3*time.Second):
	}
	for _, result := range results {
		requestID, _ := server.receiveFrame()
		server.sendSuccess(requestID)
		require.NoError(t, receiveValue(t, result))
	}
}

func TestUnreachableServerFailsCallsBeforeTheirTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	listener, endpoint := f.openListener()
	client := f.createClient()
	client.SetCallTimeout(testTimeout)
	result := startCall(client, endpoint, transport.ClassControl, createChunk(1, 0))
	server := f.acceptRawPeer(listener)
	requestID, _ := server.receiveFrame()
	server.sendSuccess(requestID)
	require.NoError(t, receiveValue(t, result))

	server.dropAllPackets()
	err := f.callServer(client, endpoint)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.ErrorContains(t, err, "acknowledged no packet")

	f.serveListener(listener, f.createTLS(nodePeer), echoHandler)
	require.NoError(t, f.callServer(client, endpoint))
}

// dropAllPackets makes the peer look like a host that has lost its power.
func (p *rawPeer) dropAllPackets() {
	connection, err := p.socket.SyscallConn()
	require.NoError(p, err)
	require.NoError(p, connection.Control(func(descriptor uintptr) {
		dropAllPackets := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(p, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAllPackets))
	}))
}
