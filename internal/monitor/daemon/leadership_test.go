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
	assert.True(t, table.isBetterLeader(createReport(2), termTime, now), "the leader misses node 1")
	assert.True(t, table.isBetterLeader(nil, termTime, now), "the leader does not answer")
	assert.True(t, table.isBetterLeader(&wire.MonitorReport{StoreID: 1, HeardNodes: []placement.NodeID{1, 2}}, termTime, now), "it leads only Raft")
	assert.False(t, table.isBetterLeader(createReport(1), termTime, now), "node 2 does not search")
	assert.False(t, table.isBetterLeader(createReport(2, 3), termTime, now), "node 3 would lose its leader")
	assert.False(t, table.isBetterLeader(&wire.MonitorReport{IsLeader: true}, termTime, now), "release 0.2.0 lists no nodes")
	assert.False(t, table.isBetterLeader(nil, now.Add(-time.Second), now), "the leader is new")
}
