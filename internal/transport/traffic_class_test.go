package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestSmallRequestsUseControlConnectionWhileDialsArePostponed(t *testing.T) {
	f := newFixture(t)
	server, endpoint := f.startServer(echoHandler)
	client := f.createClient()
	requireConnectionCount := func(expected uint64, class transport.TrafficClass, request wire.Message) {
		t.Helper()
		require.NoError(t, receiveValue(t, startCall(client, endpoint, class, request)))
		require.Equal(t, expected, getCounter(server, "accepted_connections"), "connections after a %T on traffic class %d", request, class)
	}
	client.SetClassDialBudget(0)
	// Without a control connection, any connection would cost one handshake.
	requireConnectionCount(1, transport.ClassRead, &wire.GetMap{})
	requireConnectionCount(2, transport.ClassControl, &wire.GetMap{})
	requireConnectionCount(2, transport.ClassCommit, &wire.GetMap{})
	requireConnectionCount(2, transport.ClassRenewal, &wire.GetMap{})
	requireConnectionCount(2, transport.ClassBulk, &wire.ReadLog{})
	requireConnectionCount(3, transport.ClassBulk, createChunk(1<<20, 0))

	client.SetClassDialBudget(1)
	requireConnectionCount(3, transport.ClassRead, &wire.GetMap{})
	requireConnectionCount(4, transport.ClassCommit, &wire.GetMap{})
	requireConnectionCount(4, transport.ClassRenewal, &wire.GetMap{})
}

func TestEveryClassOfEightServersGetsItsConnectionAtOnce(t *testing.T) {
	f := newFixture(t)
	client := f.createClient()
	for range 8 {
		server, endpoint := f.startServer(echoHandler)
		require.NoError(t, f.callServer(client, endpoint))
		var results []<-chan error
		for class := range transport.ClassCount {
			results = append(results, startCall(client, endpoint, class, &wire.GetMap{}))
		}
		for _, result := range results {
			require.NoError(t, receiveValue(t, result))
		}
		require.EqualValues(t, transport.ClassCount, getCounter(server, "accepted_connections"))
	}
}

func TestLogReadsLeaveTheControlConnectionToLeases(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.createClient()
	client.SetClassDialBudget(0)
	startCall(client, endpoint, transport.ClassControl, &wire.GetMap{})
	receiveValue(t, requests).sendEcho()
	for range transport.GetMaxActiveRequests(transport.ClassControl) {
		startCall(client, endpoint, transport.ClassBulk, &wire.ReadLog{})
	}
	startCall(client, endpoint, transport.ClassControl, &wire.Renew{})
	for logReadCount := 0; ; logReadCount++ {
		if _, isRenewal := receiveValue(t, requests).body.(*wire.Renew); isRenewal {
			require.Less(t, logReadCount, 2*transport.GetMaxActiveRequests(transport.ClassBulk))
			return
		}
	}
}

func TestStoppedServerLeavesTheDialBudgetToOthers(t *testing.T) {
	f := newFixture(t)
	client := f.createClient()
	client.SetClassDialBudget(2)
	listener, stoppedEndpoint := f.openListener()
	require.NoError(t, listener.Close())
	for _, class := range []transport.TrafficClass{transport.ClassCommit, transport.ClassRead} {
		require.Error(t, f.callServer(client, stoppedEndpoint))
		require.Error(t, receiveValue(t, startCall(client, stoppedEndpoint, class, &wire.GetMap{})))
	}
	server, endpoint := f.startServer(echoHandler)
	for _, class := range []transport.TrafficClass{transport.ClassControl, transport.ClassCommit, transport.ClassRead} {
		require.NoError(t, receiveValue(t, startCall(client, endpoint, class, &wire.GetMap{})))
	}
	require.EqualValues(t, 3, getCounter(server, "accepted_connections"))
}
