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
	requireConnectionCount := func(expected uint64, lane transport.Lane, request wire.Message) {
		t.Helper()
		require.NoError(t, receiveValue(t, startCall(client, endpoint, lane, request)))
		require.Equal(t, expected, getCounter(server, "accepted_connections"), "connections after a %T on lane %d", request, lane)
	}
	client.SetLaneDialBudget(0)
	// Without a control connection, any connection would cost one handshake.
	requireConnectionCount(1, transport.LaneRead, &wire.GetMap{})
	requireConnectionCount(2, transport.LaneControl, &wire.GetMap{})
	requireConnectionCount(2, transport.LaneCommit, &wire.GetMap{})
	requireConnectionCount(2, transport.LaneRenewal, &wire.GetMap{})
	requireConnectionCount(2, transport.LaneBulk, &wire.ReadLog{})
	requireConnectionCount(3, transport.LaneBulk, createChunk(1<<20, 0))

	client.SetLaneDialBudget(1)
	requireConnectionCount(3, transport.LaneRead, &wire.GetMap{})
	requireConnectionCount(4, transport.LaneCommit, &wire.GetMap{})
	requireConnectionCount(4, transport.LaneRenewal, &wire.GetMap{})
}

func TestEveryLaneOfEightServersGetsItsConnectionAtOnce(t *testing.T) {
	f := newFixture(t)
	client := f.createClient()
	for range 8 {
		server, endpoint := f.startServer(echoHandler)
		require.NoError(t, f.callServer(client, endpoint))
		var results []<-chan error
		for lane := range transport.LaneCount {
			results = append(results, startCall(client, endpoint, lane, &wire.GetMap{}))
		}
		for _, result := range results {
			require.NoError(t, receiveValue(t, result))
		}
		require.EqualValues(t, transport.LaneCount, getCounter(server, "accepted_connections"))
	}
}

func TestLogReadsLeaveTheControlConnectionToLeases(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.createClient()
	client.SetLaneDialBudget(0)
	startCall(client, endpoint, transport.LaneControl, &wire.GetMap{})
	receiveValue(t, requests).sendEcho()
	for range transport.GetMaxActiveRequests(transport.LaneControl) {
		startCall(client, endpoint, transport.LaneBulk, &wire.ReadLog{})
	}
	startCall(client, endpoint, transport.LaneControl, &wire.Renew{})
	for logReadCount := 0; ; logReadCount++ {
		if _, isRenewal := receiveValue(t, requests).body.(*wire.Renew); isRenewal {
			require.Less(t, logReadCount, 2*transport.GetMaxActiveRequests(transport.LaneBulk))
			return
		}
	}
}

func TestStoppedServerLeavesTheDialBudgetToOthers(t *testing.T) {
	f := newFixture(t)
	client := f.createClient()
	client.SetLaneDialBudget(2)
	listener, stoppedEndpoint := f.openListener()
	require.NoError(t, listener.Close())
	for _, lane := range []transport.Lane{transport.LaneCommit, transport.LaneRead} {
		require.Error(t, f.callServer(client, stoppedEndpoint))
		require.Error(t, receiveValue(t, startCall(client, stoppedEndpoint, lane, &wire.GetMap{})))
	}
	server, endpoint := f.startServer(echoHandler)
	for _, lane := range []transport.Lane{transport.LaneControl, transport.LaneCommit, transport.LaneRead} {
		require.NoError(t, receiveValue(t, startCall(client, endpoint, lane, &wire.GetMap{})))
	}
	require.EqualValues(t, 3, getCounter(server, "accepted_connections"))
}
