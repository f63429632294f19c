package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func (m *model) stallAllNodes() {
	for _, node := range m.current.Nodes {
		m.stalled[node.ID] = true
	}
}

// wipeNode returns the number of groups whose shards node has lost. It reports them while it is stalled.
func (m *model) wipeNode(node NodeID) int {
	m.emptyReplicas = map[GroupIndex]NodeID{}
	for _, group := range m.current.Groups {
		if findMemberIndex(group.Members[:ReplicaCount], node) >= 0 {
			m.emptyReplicas[group.Index] = node
		}
	}
	return len(m.emptyReplicas)
}

// countCopies returns the largest number of groups that one node has to copy, and the sum over all nodes.
func (m *model) countCopies() (maxCount, totalCount int) {
	counts := make([]int, len(m.current.Nodes)+1)
	for _, group := range m.current.Groups {
		if group.Leaving != 0 {
			counts[group.Members[incomingReplicaIndex].Node]++
		} else {
			counts[m.emptyReplicas[group.Index]]++
		}
	}
	return slices.Max(counts[1:]), len(m.current.Groups) - counts[0]
}

func TestOnlyGroupsWithTwoReplicasDownPromoteBeforeTheLostTimeout(t *testing.T) {
	cluster := newModel(t, 12, 4, 384)
	initial := cluster.current
	cluster.stallAllNodes()
	cluster.setNode(1, NodeActive, false)
	require.False(t, cluster.runPlan(), "the planner changed a group with two replicas that are up")
	cluster.setNode(2, NodeActive, false)
	require.True(t, cluster.runPlan())
	for index, group := range cluster.current.Groups {
		replicas := initial.Groups[index].ListShardHolders()
		require.Equal(t, slices.Contains(replicas, 1) && slices.Contains(replicas, 2), group.Leaving != 0, "group %+v", group)
	}
}

func TestRebuildIsSpreadOverAllNodes(t *testing.T) {
	for name, test := range map[string]struct {
		createModel      func(*testing.T) *model
		expectedMaxCount int
	}{
		"5 nodes":              {func(t *testing.T) *model { return newModel(t, 5, 0, 160) }, 25},
		"120 nodes":            {func(t *testing.T) *model { return newModel(t, 120, 10, 3840) }, 1},
		"120 nodes in 3 zones": {func(t *testing.T) *model { return newModelWithNodes(t, listZoneNodes(40, 40, 40), 3840) }, 3},
		"1000 nodes":           {func(t *testing.T) *model { return newModel(t, 1000, 25, 8000) }, 1},
	} {
		for _, isWiped := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isWiped=%v", name, isWiped), func(t *testing.T) {
				t.Parallel()
				cluster := test.createModel(t)
				cluster.stallAllNodes()
				lostCount := cluster.wipeNode(1)
				if !isWiped {
					cluster.setNode(1, NodeLost, false)
				}
				cluster.runUntilConverged()
				maxCount, totalCount := cluster.countCopies()
				require.LessOrEqual(t, maxCount, test.expectedMaxCount, "groups that one node copies, of %d", lostCount)
				require.Equal(t, lostCount, totalCount, "the refill must follow the rebuild")
				if len(cluster.current.Nodes) < 1000 {
					clear(cluster.stalled)
					cluster.setNode(1, NodeActive, true)
					cluster.runUntilConverged()
					cluster.checkEven()
				}
			})
		}
	}
}

func TestRandomWipesAreSafeAndConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newModel(t, rapid.IntRange(3, 9).Draw(t, "nodeCount"), rapid.IntRange(0, 5).Draw(t, "rackCount"), 24)
		cluster.runRandomHistory(t, map[string]func(*rapid.T){"wipe": func(t *rapid.T) {
			node := cluster.drawNode(t)
			cluster.wipeNode(node)
			cluster.stalled[node] = true
		}})
	})
}
