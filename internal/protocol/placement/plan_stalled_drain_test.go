package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainOfTwoReplicasThatCannotCopyEnds(t *testing.T) {
	for _, nodeCount := range []int{5, 6, 7} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster := newModel(t, nodeCount, 0, 1)
			failing := ListNodes(cluster.current.Groups[0].Members[:2])
			for _, node := range failing {
				cluster.stalled[node] = true
			}
			for _, node := range failing {
				cluster.setNode(node, NodeDraining, true)
				cluster.runUntilConverged()
			}
			holders := cluster.current.Groups[0].ListShardHolders()
			require.NotContains(t, holders, failing[0])
			require.NotContains(t, holders, failing[1])
		})
	}
}

func TestMoveKeepsLeavingNodeForIncompleteReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		stalledIndexes []int
		state          NodeState
	}{
		"active replica":        {[]int{0}, NodeActive},
		"draining successor":    {[]int{incomingReplicaIndex}, NodeDraining},
		"two draining replicas": {[]int{0, 1}, NodeDraining},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newModel(t, 7, 0, 1)
			leaving := cluster.current.Groups[0].Members[0].Node
			cluster.setNode(leaving, NodeDraining, true)
			cluster.runPlan()
			members := slices.Clone(cluster.current.Groups[0].Members)
			for _, index := range test.stalledIndexes {
				cluster.stalled[members[index].Node] = true
				cluster.setNode(members[index].Node, test.state, true)
			}
			cluster.runUntilConverged()
			require.Equal(t, leaving, cluster.current.Groups[0].Leaving)
		})
	}
}
