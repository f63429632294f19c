package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The limit applies to the whole process, so this test is not parallel.
func TestRequestsShareConnectionWithoutFreeDescriptor(t *testing.T) {
	f := newFixture(t)
	server, endpoint := f.startServer(echoHandler)
	client := f.createClient()
	require.NoError(t, f.callServer(client, endpoint))
	callAllClasses := func() {
		for class := range transport.ClassCount {
			require.NoError(t, receiveValue(t, startCall(client, endpoint, class, createChunk(100<<10, 1))))
		}
	}
	func() {
		var limit unix.Rlimit
		require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}))
		defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
		callAllClasses()
	}()
	waitUntil(t, "each traffic class has its connection", func() bool {
		callAllClasses()
		return getCounter(server, "accepted_connections") == uint64(transport.ClassCount)
	})
}

func TestUnreadRequestOfClosedConnectionIsAbandoned(t *testing.T) {
	f := newFixture(t)
	observations, resumed := make(chan bool, 2), make(chan struct{})
	_, endpoint := f.startServer(handlerFunc(func(_ *transport.Peer, _ wire.Message, responder transport.Responder) {
		observations <- responder.IsAbandoned()
		<-resumed
	}))
	client := f.createClient()
	startCall(client, endpoint, transport.ClassControl, &wire.GetMap{})
	isFirstAbandoned := receiveValue(t, observations)
	startCall(client, endpoint, transport.ClassControl, &wire.GetMap{})
	waitUntil(t, "the second request is delivered", func() bool { return transport.IsDelivered(client) })
	client.Close()
	close(resumed)
	require.False(t, isFirstAbandoned)
	require.True(t, receiveValue(t, observations))
}
