package monitor

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func createRunningMap(nodeCount int) *placement.Map {
	m := &placement.Map{}
	for id := range placement.NodeID(nodeCount) {
		m.Nodes = append(m.Nodes, placement.Node{ID: id + 1, IsUp: true, IsInitialized: true})
	}
	return m
}

func TestEveryNodeHasDistinctWitnesses(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 9, 10, 17, 1000} {
		m := createRunningMap(nodeCount)
		for _, node := range m.Nodes {
			witnesses := m.ListWitnesses(node.ID)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(witnesses))), min(nodeCount-1, placement.MaxWitnessCount))
			require.NotContains(t, witnesses, node.ID)
			for _, witness := range witnesses {
				require.Contains(t, m.ListWitnessedNodes(witness), node.ID)
			}
		}
	}
}

func TestNewLeaderAwaitsWitnessesBeforeRegistration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := newLeader(createRunningMap(100), nil, Options{Timeouts: Timeouts{Down: servertiming.DefaultDownTimeout}})
		sendHeartbeat := func(node placement.NodeID) (isRegistering bool) {
			isRegistering, err := current.recordHeartbeat(&wire.Heartbeat{Report: wire.NodeReport{Node: node, BootID: 1, IsInitialized: true}}, time.Now())
			require.NoError(t, err)
			return isRegistering
		}
		for _, witness := range current.current.ListWitnesses(1) {
			require.False(t, sendHeartbeat(1))
			sendHeartbeat(witness)
		}
		require.True(t, sendHeartbeat(1))
		require.False(t, sendHeartbeat(2))
		time.Sleep(servertiming.DefaultDownTimeout)
		require.True(t, sendHeartbeat(2))
	})
}
