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

// One client's request blocks the poller, while another client sends its request and closes.
func TestUnreadRequestOfClosedConnectionIsAbandoned(t *testing.T) {
	f := newFixture(t)
	observations, resumed := make(chan bool, 2), make(chan struct{})
	_, endpoint := f.startServer(handlerFunc(func(peer *transport.Peer, request wire.Message, responder transport.Responder) {
		if _, isObserved := request.(*wire.GetMap); isObserved {
			observations <- responder.IsAbandoned()
			<-resumed
		}
		echoHandler(peer, request, responder)
	}))
	blocking, closing := f.createClient(), f.createClient()
	require.NoError(t, f.callServer(closing, endpoint))
	require.NoError(t, f.callServer(blocking, endpoint))
	startCall(blocking, endpoint, transport.ClassControl, &wire.GetMap{})
	isFirstAbandoned := receiveValue(t, observations)
	startCall(closing, endpoint, transport.ClassControl, &wire.GetMap{})
	waitUntil(t, "the second request is delivered", func() bool { return transport.IsDelivered(closing) })
	closing.Close()
	close(resumed)
	require.False(t, isFirstAbandoned)
	require.True(t, receiveValue(t, observations))
}
