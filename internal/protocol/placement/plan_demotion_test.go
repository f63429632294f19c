package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestReturningRackRegainsItsReplicaRoles(t *testing.T) {
	for _, isCopyStalled := range []bool{false, true} {
		cluster := newModel(t, 12, 4, 384)
		initial := cluster.current
		for _, isUp := range []bool{false, true, false, true} {
			for _, node := range initial.Nodes {
				cluster.stalled[node.ID] = isCopyStalled
				cluster.setNode(node.ID, NodeActive, isUp || node.Rack != "rack-0" && node.ID != 2)
			}
			cluster.runUntilConverged()
		}
		require.Positive(t, cluster.replicaMoveCount)
		for index, group := range cluster.current.Groups {
			require.ElementsMatch(t, initial.Groups[index].Members[:ReplicaCount], group.Members[:ReplicaCount], "isCopyStalled=%v", isCopyStalled)
			require.Empty(t, group.Demotions)
		}
	}
}

func TestPromotionsAvoidANodeWithManyUnfinishedCopies(t *testing.T) {
	cluster := newModel(t, 5, 0, 640)
	cluster.setNode(1, NodeLost, false)
	cluster.runUntilConverged()
	cluster.setNode(1, NodeActive, true)
	cluster.setNode(2, NodeLost, false)
	cluster.runPlan()
	counts := newPlanner(NewEditor(cluster.current), cluster).incomingCounts
	const promotionCount = 640 * ReplicaCount / 4
	require.Less(t, slices.Max(counts), promotionCount/2, "copies for each node: %v", counts)
}

// The random histories of all actions rarely have several unfinished copies in one group.
func TestRandomRestartsDuringCopiesAreSafeAndConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newModel(t, rapid.IntRange(4, 7).Draw(t, "nodeCount"), rapid.IntRange(0, 4).Draw(t, "rackCount"), 24)
		for _, node := range cluster.current.Nodes {
			cluster.stalled[node.ID] = true
		}
		cluster.runRandomHistory(t, map[string]func(*rapid.T){"stop or start": func(t *rapid.T) {
			node := cluster.drawNode(t)
			cluster.setNode(node, NodeActive, !cluster.current.GetNode(node).IsUp)
			cluster.runUntilConverged()
		}})
	})
}
