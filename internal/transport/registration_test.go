package transport_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestOnlyTheRegisteredProcessAcknowledges(t *testing.T) {
	f := newFixture(t)
	var lastPeer atomic.Pointer[transport.Peer]
	_, endpoint := f.startServer(handlerFunc(func(peer *transport.Peer, request wire.Message, responder transport.Responder) {
		lastPeer.Store(peer)
		responder.QueueReply(&wire.Reply{Body: request, Clock: wire.NodeTime{BootID: 1}, MapVersion: 10})
	}))
	client := f.createClient()
	// callProcess identifies the connection by its Peer.
	callProcess := func(registration placement.Registration, request wire.Message) (*transport.Peer, error) {
		endpoint.Registration = registration
		reply, err := transport.Call(t.Context(), client, endpoint, transport.ClassControl, request)
		require.EqualValues(t, 10, reply.MapVersion)
		require.Equal(t, err == nil, reply.Body != nil)
		return lastPeer.Load(), err
	}
	earlier, current := placement.Registration{BootID: 3, BootVersion: 2}, placement.Registration{BootID: 1, BootVersion: 5}
	firstPeer, err := callProcess(current, createChunk(1, 0))
	require.NoError(t, err)
	_, err = callProcess(earlier, createChunk(1, 0))
	require.ErrorIs(t, err, wire.StatusNotReady)
	peer, err := callProcess(earlier, &wire.MapUpdate{})
	require.NoError(t, err, "a map from a later process")
	require.Same(t, firstPeer, peer, "the connection to a later process")

	_, err = callProcess(placement.Registration{BootID: 7, BootVersion: 11}, createChunk(1, 0))
	require.ErrorIs(t, err, wire.StatusNotReady)
	waitUntil(t, "the client has closed the connection to the replaced process", func() bool {
		endpoint.Registration = current
		return f.callServer(client, endpoint) == nil && lastPeer.Load() != firstPeer
	})
}
