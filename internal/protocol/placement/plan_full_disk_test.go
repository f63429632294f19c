package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func (m *model) requireDrained(id NodeID) {
	for _, group := range m.current.Groups {
		if slices.Contains(append(ListNodes(group.Members), group.Leaving), id) {
			m.t.Fatalf("group %+v still has node %d; full nodes %v, nodes %+v", group, id, m.full, m.current.Nodes)
		}
	}
}

func TestAddedNodesTakeRolesFromFullReplicas(t *testing.T) {
	cluster := newModel(t, 5, 0, 40)
	cluster.full[1], cluster.full[2] = true, true
	for range 5 {
		cluster.addNode(0)
	}
	cluster.runUntilConverged()
	load := newLoadTable(cluster.current.Groups, ReplicaCount, newTopology(cluster.current), nil)
	require.LessOrEqual(t, max(load.counts[1], load.counts[2]), 40*ReplicaCount/10+1)
}

func TestFullSuccessorIsReplaced(t *testing.T) {
	for name, state := range map[string]NodeState{"active": NodeActive, "draining": NodeDraining, "lost": NodeLost} {
		t.Run("leaving node is "+name, func(t *testing.T) {
			cluster := newModel(t, 7, 0, 1)
			leaving := cluster.current.Groups[0].Members[0].Node
			cluster.setNode(leaving, NodeDraining, true)
			cluster.runPlan()
			successor := cluster.current.Groups[0].Members[incomingReplicaIndex].Node
			cluster.full[successor] = true
			cluster.setNode(leaving, state, state != NodeLost)
			cluster.setNode(successor, NodeDraining, true)
			cluster.runUntilConverged()
			cluster.requireDrained(successor)
			cluster.checkConverged()
			require.Equal(t, state == NodeActive, slices.Contains(cluster.current.Groups[0].ListShardHolders(), leaving), "the leaving node has its role")
		})
	}
}

// Only one node outside the group has the space for its shards, and it has the highest load.
func TestDrainEndsBesideNearlyFullNodes(t *testing.T) {
	cluster := newModel(t, 8, 0, 1)
	members := ListNodes(cluster.current.Groups[0].Members)
	others := slices.DeleteFunc(cluster.current.ListNodesInState(NodeActive), func(id NodeID) bool { return slices.Contains(members, id) })
	cluster.nearlyFull = map[NodeID]bool{members[3]: true, members[4]: true, others[0]: true, others[1]: true}
	cluster.editNodes(func(node *Node) {
		if node.Weight = 4; node.ID == others[2] {
			node.Weight = 1
		}
	})
	cluster.setNode(members[0], NodeDraining, true)
	cluster.runUntilConverged()
	cluster.requireDrained(members[0])
}

// Each move has a single complete replica at its end, so a stricter condition would end none.
func TestThreeFullReplicasAreDrained(t *testing.T) {
	cluster := newModel(t, 8, 0, 1)
	replicas := ListNodes(cluster.current.Groups[0].Members[:ReplicaCount])
	for _, id := range replicas {
		cluster.full[id] = true
		cluster.setNode(id, NodeDraining, true)
	}
	cluster.runUntilConverged()
	for _, id := range replicas {
		cluster.requireDrained(id)
	}
}

// After any history, the operator follows the status: each full node gets a new node in its zone, and is drained. No disk gains space.
func TestRandomFullDisksHaveAWayOut(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		nodes := listHostNodes(0, slices.Repeat([]int{1}, rapid.IntRange(3, 7).Draw(t, "nodeCount"))...)
		if rapid.Bool().Draw(t, "hasZones") {
			nodes = drawZoneNodes(t)
		}
		cluster := newModelWithNodes(t, nodes, 12)
		replaceNode := func(id NodeID) {
			if row := *cluster.current.GetNode(id); row.State == NodeActive {
				added := describeHostNode(len(cluster.current.Nodes), 0)
				added.Zone = row.Zone
				cluster.addNodeAt(added)
				cluster.setNode(id, NodeDraining, true)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"":        func(*rapid.T) { cluster.runPlan() },
			"fill":    func(t *rapid.T) { cluster.full[cluster.drawNode(t)] = rapid.Bool().Draw(t, "isFull") },
			"replace": func(t *rapid.T) { replaceNode(cluster.drawNode(t)) },
			"weigh": func(t *rapid.T) {
				row := *cluster.current.GetNode(cluster.drawNode(t))
				row.Weight = rapid.Uint32Range(1, 4).Draw(t, "weight")
				cluster.storeNode(row)
			},
		})
		cluster.runUntilConverged()
		for _, node := range cluster.current.Nodes {
			if cluster.full[node.ID] {
				replaceNode(node.ID)
			}
		}
		cluster.runUntilConverged()
		for _, id := range cluster.current.ListNodesInState(NodeDraining) {
			cluster.requireDrained(id)
		}
	})
}
