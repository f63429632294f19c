package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestFollowerTakesOverOnlyIfMoreNodesReachIt(t *testing.T) {
	termTime := time.Now()
	now := termTime.Add(2 * servertiming.FollowerHeartbeatInterval)
	var table heartbeatTable
	// Node 1 searches for a leader, node 2 has one, and the others do not reach this monitor.
	for node, interval := range map[placement.NodeID]time.Duration{1: time.Second, 2: servertiming.FollowerHeartbeatInterval} {
		for heartbeatTime := termTime; !heartbeatTime.After(now); heartbeatTime = heartbeatTime.Add(interval) {
			table.recordHeartbeat(node, heartbeatTime)
		}
	}
	createReport := func(nodes ...placement.NodeID) *wire.MonitorReport {
		return &wire.MonitorReport{IsLeader: true, StoreID: 1, HeardNodes: nodes}
	}
	stored := &placement.Map{Nodes: []placement.Node{{ID: 1, IsUp: true}, {ID: 2, IsUp: true}, {ID: 3}}}
	getMap := func() *placement.Map { return stored }
	assert.True(t, table.isBetterLeader(createReport(2), getMap, termTime, now), "the leader misses node 1")
	assert.True(t, table.isBetterLeader(nil, getMap, termTime, now), "the leader does not answer")
	assert.True(t, table.isBetterLeader(&wire.MonitorReport{StoreID: 1, HeardNodes: []placement.NodeID{1, 2}}, getMap, termTime, now), "it leads only Raft")
	assert.False(t, table.isBetterLeader(createReport(1), getMap, termTime, now), "node 2 does not search")
	assert.False(t, table.isBetterLeader(createReport(2, 3), getMap, termTime, now), "node 3 would lose its leader")
	assert.False(t, table.isBetterLeader(nil, getMap, now.Add(-time.Second), now), "the leader is new")
	stored.Nodes[2].IsUp = true
	assert.False(t, table.isBetterLeader(nil, getMap, termTime, now), "the leader does not answer, but serves node 3")
}
