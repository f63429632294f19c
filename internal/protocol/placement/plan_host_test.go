package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// listHostNodes returns the nodes of hosts that have hostSizes nodes each.
func listHostNodes(rackCount int, hostSizes ...int) (nodes []Node) {
	for hostIndex, size := range hostSizes {
		nodes = append(nodes, slices.Repeat([]Node{describeHostNode(hostIndex, rackCount)}, size)...)
	}
	return nodes
}

// moveNode gives node id the address and rack of location.
func (m *model) moveNode(id NodeID, location Node) {
	node := *m.current.GetNode(id)
	node.Address, node.Rack = location.Address, location.Rack
	m.storeNode(node)
}

// newColocatedModel places the groups as release 0.1.0 did: without regard to hosts.
func newColocatedModel(t failer, nodes []Node, groupCount int) *model {
	separated := slices.Clone(nodes)
	for index := range separated {
		separated[index].Address = describeHostNode(index, 0).Address
	}
	cluster := newModelWithNodes(t, separated, groupCount)
	for index, node := range nodes {
		cluster.moveNode(NodeID(index+1), node)
	}
	return cluster
}

// countMostOnOneHost returns the largest number of members that have one address.
func (m *model) countMostOnOneHost(members []Member) (maxCount int) {
	counts := map[string]int{}
	for _, member := range members {
		address := m.current.GetNode(member.Node).Address
		counts[address]++
		maxCount = max(maxCount, counts[address])
	}
	return maxCount
}

func (m *model) survivesHostLoss(group *Group) bool {
	return m.countMostOnOneHost(group.Members[:ReplicaCount]) == 1 && m.countMostOnOneHost(group.Members) < ReplicaCount
}

func (m *model) countHosts(states ...NodeState) int {
	return NewHostTable(m.current.Nodes).CountHosts(m.current.ListNodesInState(states...))
}

func drawHostNodes(t *rapid.T, minHostCount, rackCount int) []Node {
	hostSizes := rapid.SliceOfN(rapid.SampledFrom([]int{1, 2, 3, 4, 9}), minHostCount, 9)
	return rapid.Map(hostSizes, func(sizes []int) []Node { return listHostNodes(rackCount, sizes...) }).
		Filter(func(nodes []Node) bool { return len(nodes) >= ReplicaCount }).Draw(t, "nodes")
}

func TestNewMapSeparatesHosts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newModelWithNodes(t, drawHostNodes(t, ReplicaCount, rapid.IntRange(0, 4).Draw(t, "rackCount")), 64)
		cluster.checkConverged()
		require.False(t, cluster.runPlan(), "the planner changed a new map")
	})
}

func TestRandomHistoriesKeepHostsSeparate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rackCount := rapid.IntRange(0, 4).Draw(t, "rackCount")
		createModel := newModelWithNodes
		if rapid.Bool().Draw(t, "isColocated") {
			createModel = newColocatedModel
		}
		cluster := createModel(t, drawHostNodes(t, 1, rackCount), 24)
		drawLocation := func(t *rapid.T) Node { return describeHostNode(rapid.IntRange(0, 4).Draw(t, "hostIndex"), rackCount) }
		cluster.runRandomHistory(t, map[string]func(*rapid.T){
			"add":  func(t *rapid.T) { cluster.addNodeAt(drawLocation(t)) },
			"move": func(t *rapid.T) { cluster.moveNode(cluster.drawNode(t), drawLocation(t)) },
		})
	})
}

func TestColocatedGroupsSeparateEvenly(t *testing.T) {
	for _, layout := range []struct{ hostCount, hostSize, rackCount, expectedMaxCount int }{
		{3, 3, 0, 2}, {4, 3, 0, 2}, {5, 3, 0, 1}, {6, 4, 3, 1}, {9, 12, 3, 1}, {10, 12, 0, 1},
	} {
		t.Run(fmt.Sprintf("%+v", layout), func(t *testing.T) {
			nodes := listHostNodes(layout.rackCount, slices.Repeat([]int{layout.hostSize}, layout.hostCount)...)
			cluster := newColocatedModel(t, nodes, 32*len(nodes))
			colocatedCount := len(slices.DeleteFunc(slices.Clone(cluster.current.Groups), cluster.survivesHostLoss))
			versionCount := cluster.runUntilConverged()
			cluster.checkEven()
			for _, group := range cluster.current.Groups {
				require.Equal(t, layout.expectedMaxCount, cluster.countMostOnOneHost(group.Members), "group %+v", group)
			}
			t.Logf("%d of %d groups were colocated; %d versions, %d replicas copied, imbalance %.3f and %.3f", colocatedCount, 32*len(nodes),
				versionCount, cluster.replicaMoveCount, cluster.measureImbalance(ReplicaCount), cluster.measureImbalance(MaxMemberCount))
			require.LessOrEqual(t, cluster.replicaMoveCount, colocatedCount*5/4)
		})
	}
}

func TestFailedDiskIsReplacedOnItsHostBeforeItIsLost(t *testing.T) {
	cluster := newModelWithNodes(t, listHostNodes(0, 3, 3, 3), 288)
	cluster.setNode(1, NodeActive, false)
	cluster.setNode(4, NodeActive, false)
	cluster.runUntilConverged()
	for _, group := range cluster.current.Groups {
		require.NotSubset(t, ListNodes(group.Members[:ReplicaCount]), []NodeID{1, 4})
	}
	cluster.setNode(1, NodeLost, false)
	cluster.setNode(4, NodeActive, true)
	cluster.runUntilConverged()
	for _, group := range cluster.current.Groups {
		require.NotContains(t, group.ListShardHolders(), NodeID(1))
	}
}

func TestLostHostKeepsOnlyItsReplicasUntilAHostIsAdded(t *testing.T) {
	cluster := newModelWithNodes(t, listHostNodes(0, 3, 3, 3), 288)
	for id := range NodeID(3) {
		cluster.setNode(id+1, NodeLost, false)
	}
	cluster.runUntilConverged()
	require.Zero(t, cluster.replicaMoveCount)
	for _, group := range cluster.current.Groups {
		require.Equal(t, 1, countOthers(group.Members, -1, func(member Member) bool { return member.Node <= 3 }), "group %+v", group)
	}
	for range 3 {
		cluster.addNodeAt(describeHostNode(3, 0))
	}
	cluster.runUntilConverged()
	cluster.checkEven()
}

func TestSmallHostReceivesOnlyItsShare(t *testing.T) {
	cluster := newModelWithNodes(t, listHostNodes(0, 12, 12, 12), 1152)
	cluster.addNodeAt(describeHostNode(3, 0))
	cluster.runUntilConverged()
	cluster.checkEven()
}
