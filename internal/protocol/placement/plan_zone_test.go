package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// listZoneNodes returns the nodes of zones that have zoneSizes hosts each, in four racks.
func listZoneNodes(zoneSizes ...int) (nodes []Node) {
	for zoneIndex, size := range zoneSizes {
		for range size {
			node := describeHostNode(len(nodes), 4)
			node.Zone = fmt.Sprint("zone-", zoneIndex)
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (m *model) countMostInOneZone(members []Member) (maxCount int) {
	for _, member := range members {
		isInZone := func(other Member) bool {
			return m.current.GetNode(other.Node).Zone == m.current.GetNode(member.Node).Zone
		}
		maxCount = max(maxCount, countOthers(members, -1, isInZone))
	}
	return maxCount
}

func (m *model) checkZoneLimits(maxReplicaCount int) {
	m.t.Helper()
	for _, group := range m.current.Groups {
		if m.countMostInOneZone(group.Members[:ReplicaCount]) > maxReplicaCount || m.countMostInOneZone(group.Members) > 2 {
			m.t.Fatalf("group %+v has too many copies in one zone", group)
		}
	}
}

func (m *model) editNodes(edit func(*Node)) {
	editor := NewEditor(m.current)
	for _, node := range m.current.Nodes {
		edit(&node)
		editor.SetNode(node)
	}
	m.current = editor.GetMap()
}

func (m *model) setZone(zone string, state NodeState, isUp bool) {
	m.editNodes(func(node *Node) {
		if node.Zone == zone {
			node.State, node.IsUp = state, isUp
		}
	})
}

func drawZoneNodes(t *rapid.T) []Node {
	return listZoneNodes(rapid.SliceOfN(rapid.SampledFrom([]int{1, 2, 3, 9}), ReplicaCount, 5).Draw(t, "zoneSizes")...)
}

func TestRandomHistoriesKeepZonesSeparate(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		cluster := newModelWithNodes(t, drawZoneNodes(t), 24)
		require.False(t, cluster.runPlan(), "the planner changed a new map")
		t.Repeat(map[string]func(*rapid.T){
			"": func(*rapid.T) {
				cluster.runPlan()
				cluster.checkZoneLimits(1)
			},
			"stall": func(t *rapid.T) { cluster.stalled[cluster.drawNode(t)] = rapid.Bool().Draw(t, "isStalled") },
			"set state": func(t *rapid.T) {
				id, state := cluster.drawNode(t), rapid.SampledFrom([]NodeState{NodeActive, NodeDraining, NodeLost}).Draw(t, "state")
				if state == NodeDraining && NewZoneTable(cluster.current)[id] == id {
					t.Skip("each zone keeps its first node")
				}
				cluster.setNode(id, state, state != NodeLost && rapid.Bool().Draw(t, "isUp"))
			},
		})
		clear(cluster.stalled)
		cluster.editNodes(func(node *Node) {
			if node.IsUp = true; node.State == NodeLost {
				node.State = NodeActive
			}
		})
		cluster.runUntilConverged()
		cluster.checkZoneLimits(1)
		load := newLoadTable(cluster.current.Groups, MaxMemberCount, newTopology(cluster.current), nil)
		for _, id := range cluster.current.ListNodesInState(NodeDraining) {
			require.Zero(t, load.counts[id], "groups of draining node %d", id)
		}
	})
}

func TestRunningClusterGainsZones(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawZoneNodes(t)
		cluster := newModel(t, len(nodes), 4, 64)
		for index, node := range nodes {
			require.False(t, cluster.runPlan(), "the planner moved a group while node %d had no zone", index+1)
			row := cluster.current.Nodes[index]
			row.Zone = node.Zone
			cluster.storeNode(row)
		}
		cluster.runUntilConverged()
		cluster.checkZoneLimits(1)
		cluster.addNode(4)
		require.False(t, cluster.runPlan(), "a node without a zone received a group")
	})
}

func TestLargeClusterKeepsZoneLimits(t *testing.T) {
	t.Parallel()
	for _, zoneSizes := range [][]int{{40, 40, 40}, {334, 333, 333}} {
		nodes := listZoneNodes(zoneSizes...)
		t.Run(fmt.Sprint(len(nodes)), func(t *testing.T) {
			t.Parallel()
			cluster := newModelWithNodes(t, nodes, min(32*len(nodes), 6000))
			cluster.checkEven()
			cluster.checkZoneLimits(1)

			cluster.setZone("zone-0", NodeLost, false)
			cluster.runUntilConverged()
			cluster.checkZoneLimits(1)
			require.Zero(t, cluster.replicaMoveCount)

			cluster.setZone("zone-0", NodeDraining, false)
			cluster.runUntilConverged()
			cluster.checkZoneLimits(2)
			for _, group := range cluster.current.Groups {
				require.False(t, slices.ContainsFunc(group.Members, func(member Member) bool { return int(member.Node) <= zoneSizes[0] }), "%+v", group)
			}
			drainMoveCount := cluster.replicaMoveCount

			cluster.setZone("zone-0", NodeActive, true)
			cluster.runUntilConverged()
			cluster.checkEven()
			cluster.checkZoneLimits(1)
			t.Logf("%d groups: %d replicas copied for the drain, and %d in all", len(cluster.current.Groups), drainMoveCount, cluster.replicaMoveCount)
			require.LessOrEqual(t, cluster.replicaMoveCount, 2*len(cluster.current.Groups)*5/4)
		})
	}
}

func TestReplicasFollowWeights(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string][]Node{"hosts": listHostNodes(0, slices.Repeat([]int{1}, 30)...), "zones": listZoneNodes(39, 39, 39)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newModelWithNodes(t, nodes, 3840)
			cluster.editNodes(func(node *Node) { node.Weight = 1000 << (node.ID % 3) })
			cluster.runUntilConverged()
			cluster.checkConverged()
			load := newLoadTable(cluster.current.Groups, ReplicaCount, newTopology(cluster.current), nil)
			meanCount := float64(ReplicaCount*3840) / float64(len(nodes))
			for _, node := range cluster.current.Nodes {
				require.InEpsilon(t, meanCount*float64(node.Weight)*3/7000, load.counts[node.ID], 0.1, "node %d", node.ID)
			}
			neededCount := meanCount * (12.0/7 - 1) * float64(len(nodes)) / 3
			t.Logf("%d replicas copied, %.0f needed", cluster.replicaMoveCount, neededCount)
			require.LessOrEqual(t, float64(cluster.replicaMoveCount), neededCount*5/4)
		})
	}
}

// After a rebalancing, the loads differ by the whole tolerance.
func TestNearlyEqualDisksCauseNoMove(t *testing.T) {
	t.Parallel()
	cluster := newModel(t, 7, 0, 256)
	added := cluster.addNode(0)
	cluster.runUntilConverged()
	cluster.editNodes(func(node *Node) {
		if node.Weight = 3840; node.ID == added {
			node.Weight = 4000
		}
	})
	require.False(t, cluster.runPlan())
}

func TestChooseWeight(t *testing.T) {
	require.EqualValues(t, 7, ChooseWeight(7, 1000<<30, 1000))
	require.EqualValues(t, 1000, ChooseWeight(0, 1000<<30, 0))
	require.EqualValues(t, 1000, ChooseWeight(0, 990<<30, 1000))
	require.EqualValues(t, 2000, ChooseWeight(0, 2000<<30, 1000))
	require.EqualValues(t, 1, ChooseWeight(0, 1<<20, 0))
}

func BenchmarkPlanAtRestWithUnequalZones(b *testing.B) {
	cluster := newModelWithNodes(b, listZoneNodes(400, 300, 300), 32000)
	for b.Loop() {
		Plan(NewEditor(cluster.current), cluster)
	}
}

// The groups were placed without zones, so some have only one member outside the large zone. That node stops before any group has moved.
func TestGroupsWithoutASecondZoneSwapAStandby(t *testing.T) {
	t.Parallel()
	cluster, labels := newModel(t, 10, 0, 320), listZoneNodes(6, 2, 2)
	cluster.editNodes(func(node *Node) { node.Zone, node.IsUp = labels[node.ID-1].Zone, int(node.ID) != len(labels) })
	countStoppedGroups := func() (count int) {
		rule := NewCopyRule(cluster.current)
		for _, group := range cluster.current.Groups {
			if !rule.IsDurable(group, slices.DeleteFunc(ListNodes(group.Members), func(node NodeID) bool { return !cluster.current.GetNode(node).IsUp })) {
				count++
			}
		}
		return count
	}
	require.Positive(t, countStoppedGroups())
	cluster.runPlan()
	require.Zero(t, countStoppedGroups())
}

func TestRunningDrainedNodeDoesNotRefuseTheDrainOfItsZone(t *testing.T) {
	t.Parallel()
	cluster := newModelWithNodes(t, listZoneNodes(2, 2, 2), 8)
	cluster.setNode(5, NodeDraining, true)
	require.Error(t, cluster.current.CheckZoneDrain(5, 6))
	cluster.setNode(6, NodeActive, false)
	require.NoError(t, cluster.current.CheckZoneDrain(5, 6))
}

// A zone is down, and so is a node of another. Every node of that zone keeps its groups, and its roles if those of the other node can move instead.
func TestSecondFailureReplacesNoNodeOfAZoneThatIsDown(t *testing.T) {
	for _, zoneSizes := range [][]int{{3, 3, 3}, {2, 3, 3, 3}, {1, 1, 4, 4}} {
		cluster := newModelWithNodes(t, listZoneNodes(zoneSizes...), 96)
		before := cluster.current
		cluster.setZone("zone-0", NodeActive, false)
		cluster.setNode(NodeID(zoneSizes[0]+1), NodeActive, false)
		cluster.runUntilConverged()
		for index, group := range cluster.current.Groups {
			for _, member := range subtractMembers(before.Groups[index].Members, group.Members) {
				require.NotEqual(t, "zone-0", before.GetNode(member.Node).Zone, "zones of %v: %+v", zoneSizes, group)
			}
			for _, member := range subtractMembers(before.Groups[index].Members[:ReplicaCount], group.Members[:ReplicaCount]) {
				require.True(t, zoneSizes[1] == 1 || before.GetNode(member.Node).Zone != "zone-0", "zones of %v: %+v", zoneSizes, group)
			}
			if isUp := func(member Member) bool { return cluster.current.GetNode(member.Node).IsUp }; countOthers(group.Members, -1, isUp) >= ReplicaCount {
				require.GreaterOrEqual(t, countOthers(group.Members[:ReplicaCount], -1, isUp), ShardMajority, "zones of %v: %+v", zoneSizes, group)
			}
		}
	}
}
