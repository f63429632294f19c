package status

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// scenario is a cluster with one group, whose members are the first nodes in order.
type scenario struct {
	m       *placement.Map
	group   *placement.Group
	reports map[placement.NodeID]*wire.NodeReport
	audit   *wire.AuditReport
}

func newScenario(nodeCount int) *scenario {
	s := &scenario{m: &placement.Map{Version: 9, Groups: []*placement.Group{{}}}, reports: map[placement.NodeID]*wire.NodeReport{}}
	s.group, s.audit = s.m.Groups[0], &wire.AuditReport{}
	for id := placement.NodeID(1); int(id) <= nodeCount; id++ {
		s.m.Nodes = append(s.m.Nodes, placement.Node{ID: id, Address: id.GetName(), IsUp: true, IsInitialized: true, BootID: 1})
		s.reports[id] = &wire.NodeReport{Node: id, BootID: 1, MapVersion: 9, FlushLatency: time.Millisecond}
		if id <= placement.MaxMemberCount {
			s.group.Members = append(s.group.Members, placement.Member{Node: id, Joined: 1})
		}
	}
	return s
}

func TestEvaluate(t *testing.T) {
	staleShards := []wire.GroupReport{{CatchUpGeneration: 1, StaleShardCount: 4}}
	for _, testCase := range []struct {
		name      string
		nodeCount int
		change    func(*scenario)
		// expectedState is that of node 3.
		expectedState  NodeState
		expectedHealth Health
		expectedGroups GroupSummary
	}{
		{"nothing is wrong", 5, func(*scenario) {}, NodeUp, Healthy, GroupSummary{Healthy: 1}},
		{"slow disk", 5, func(s *scenario) { s.reports[3].FlushLatency = time.Second }, NodeSlow, Healthy, GroupSummary{Healthy: 1}},
		{"one node is down", 5, func(s *scenario) { delete(s.reports, 3) }, NodeDown, Degraded, GroupSummary{Degraded: 1}},
		{"one of three is down", 3, func(s *scenario) { delete(s.reports, 3) }, NodeDown, Degraded, GroupSummary{Degraded: 1, TwoCopy: 1}},
		{"the fourth node is no member", 4, func(s *scenario) {
			s.group.Members = s.group.Members[:placement.ReplicaCount]
		}, NodeUp, Degraded, GroupSummary{Degraded: 1, WithoutStandby: 1}},
		{"two replicas are down", 5, func(s *scenario) {
			delete(s.reports, 2)
			delete(s.reports, 3)
		}, NodeDown, Unavailable, GroupSummary{Unavailable: 1}},
		{"unregistered process", 5, func(s *scenario) { s.reports[3].BootID = 2 }, NodeCatchingUp, Degraded, GroupSummary{Degraded: 1}},
		{"two unregistered replicas", 5, func(s *scenario) { s.reports[2].BootID, s.reports[3].BootID = 2, 2 }, NodeCatchingUp, Unavailable, GroupSummary{Unavailable: 1}},
		{"stale shards", 5, func(s *scenario) { s.reports[3].Groups = staleShards }, NodeCatchingUp, Degraded, GroupSummary{Degraded: 1}},
		{"waiting for a disk", 3, func(s *scenario) {
			delete(s.reports, 2)
			s.reports[3].Groups = []wire.GroupReport{{AwaitedNodes: []placement.NodeID{2}}}
		}, NodeCatchingUp, Unavailable, GroupSummary{Unavailable: 1, Waiting: 1}},
		{"new member that has not seen the map", 6, func(s *scenario) {
			s.group.Members[2].Joined, s.group.ChangeGeneration, s.group.Leaving, s.reports[3].MapVersion = 9, 9, 6, 8
		}, NodeCatchingUp, Rebalancing, GroupSummary{Rebalancing: 1, Changing: 1}},
		{"successor of a dead replica has not started", 6, func(s *scenario) {
			s.group.Leaving = 6
			delete(s.reports, 6)
		}, NodeUp, Degraded, GroupSummary{Degraded: 1}},
		{"a leaving replica and its successor are one copy", 6, func(s *scenario) {
			s.group.Leaving, s.reports[1].Groups = 6, staleShards
		}, NodeUp, Degraded, GroupSummary{Degraded: 1}},
		{"one of three members is down in a cluster of four", 4, func(s *scenario) {
			s.group.Members = s.group.Members[:3]
			delete(s.reports, 3)
		}, NodeDown, Unavailable, GroupSummary{Unavailable: 1, WithoutStandby: 1}},
		{"drain has begun", 6, func(s *scenario) { s.m.Nodes[2].State = placement.NodeDraining }, NodeDraining, Rebalancing, GroupSummary{Healthy: 1}},
		{"the successor has not caught up", 6, func(s *scenario) {
			s.m.Nodes[2].State, s.group.Replaced, s.group.ChangeGeneration = placement.NodeDraining, []placement.Member{s.group.Members[2]}, 9
			s.group.Members[2] = placement.Member{Node: 6, Joined: 9}
		}, NodeDraining, Rebalancing, GroupSummary{Rebalancing: 1, Changing: 1}},
		{"shards are not dropped yet", 6, func(s *scenario) {
			s.m.Nodes[2].State, s.group.Members[2].Node, s.reports[3].StoredGroupCount = placement.NodeDraining, 6, 1
		}, NodeDraining, Rebalancing, GroupSummary{Healthy: 1}},
		{"drained and stopped", 6, func(s *scenario) {
			s.m.Nodes[2].State, s.group.Members[2].Node = placement.NodeDraining, 6
			delete(s.reports, 3)
		}, NodeDrained, Healthy, GroupSummary{Healthy: 1}},
		{"a stopped node may have the last copy", 6, func(s *scenario) {
			s.m.Nodes[2].State, s.group.Members[2].Node = placement.NodeDraining, 6
			s.audit = &wire.AuditReport{Findings: []wire.Finding{{HasLostData: true, ShardCount: 1}}, DamagedDatabaseCount: 1}
			delete(s.reports, 3)
		}, NodeDraining, Unavailable, GroupSummary{Unavailable: 1}},
		{"a replica has unverified blocks", 5, func(s *scenario) {
			s.reports[3].Counters = []wire.Counter{{Name: "unverified_bytes", Value: 4096}}
		}, NodeUp, Degraded, GroupSummary{Degraded: 1, Verifying: 1}},
		{"loss of release 0.2.0", 5, func(s *scenario) { s.group.LossCount = 1 }, NodeUp, Degraded, GroupSummary{Degraded: 1, Unsearched: 1}},
		{"loss of release 0.2.1 beside a stopped node", 5, func(s *scenario) {
			s.group.LossCount = 1
			delete(s.reports, 3)
		}, NodeDown, Unavailable, GroupSummary{Unavailable: 1, Unsearched: 1, FirstOpenBlocked: 1}},
		{"migrated loss", 5, func(s *scenario) { s.group.LossCount, s.group.IsLossMigrated = 1, true }, NodeUp, Healthy, GroupSummary{Healthy: 1}},
		{"no audit", 5, func(s *scenario) { s.audit = nil }, NodeUp, Degraded, GroupSummary{Degraded: 1, Unverified: 1}},
		{"a log lacks a copy", 5, func(s *scenario) { s.audit.Findings = []wire.Finding{{LogCount: 1}} }, NodeUp, Degraded, GroupSummary{Degraded: 1}},
		{"a log has three copies in one rack", 5, func(s *scenario) {
			s.audit.Findings = []wire.Finding{{LogCount: 1, ColocatedLogCount: 1}}
		}, NodeUp, Degraded, GroupSummary{Degraded: 1, ColocatedCommits: 1}},
		{"a log has three copies in one rack, and another has two", 5, func(s *scenario) {
			s.audit.Findings = []wire.Finding{{LogCount: 2, ColocatedLogCount: 1}}
		}, NodeUp, Degraded, GroupSummary{Degraded: 1}},
		{"a log has three copies in one rack, and a node is down", 5, func(s *scenario) {
			s.audit.Findings = []wire.Finding{{LogCount: 1, ColocatedLogCount: 1}}
			delete(s.reports, 3)
		}, NodeDown, Degraded, GroupSummary{Degraded: 1}},
		{"shards cannot grow", 5, func(s *scenario) {
			s.reports[3].DiskCapacity, s.reports[3].DiskAvailable = 1000, 50
		}, NodeUp, Degraded, GroupSummary{Degraded: 1}},
		{"a peer is unreachable", 5, func(s *scenario) {
			s.reports[1].Groups = []wire.GroupReport{{CatchUpGeneration: 1, UnreachablePeers: []placement.NodeID{3}}}
		}, NodeUp, Degraded, GroupSummary{Degraded: 1}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s := newScenario(testCase.nodeCount)
			testCase.change(s)
			reports := Reports{}
			for _, report := range s.reports {
				reports.AddReport(report)
			}
			actual := Evaluate(s.m, reports, s.audit)
			testCase.expectedGroups.Total = 1
			if actual.Health != testCase.expectedHealth || actual.Groups != testCase.expectedGroups || actual.GetNode(3).State != testCase.expectedState {
				t.Errorf("status is %s, %+v and node %s; expected %s, %+v and node %s", actual.Health, actual.Groups, actual.GetNode(3).State,
					testCase.expectedHealth, testCase.expectedGroups, testCase.expectedState)
			}
		})
	}
}
