package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestNewMapIsEvenAndAtRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rackCount := rapid.SampledFrom([]int{0, 3, 4, 7}).Draw(t, "rackCount")
		nodeCount := rapid.IntRange(3, 40).Draw(t, "nodeCount")
		if rackCount > 0 {
			nodeCount = max(1, nodeCount/rackCount) * rackCount
		}
		cluster := newModel(t, nodeCount, rackCount, 32*nodeCount)
		cluster.checkEven()
		if cluster.runPlan() {
			t.Fatalf("the planner changed a new map")
		}
	})
}

// The model checks every step; this test supplies the histories.
func TestRandomHistoriesAreSafeAndConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rackCount := rapid.IntRange(0, 5).Draw(t, "rackCount")
		cluster := newModel(t, rapid.IntRange(3, 9).Draw(t, "nodeCount"), rackCount, 24)
		cluster.runRandomHistory(t, map[string]func(*rapid.T){"add": func(*rapid.T) { cluster.addNode(rackCount) }})
	})
}

func (m *model) drawNode(t *rapid.T) NodeID {
	return rapid.SampledFrom(m.current.Nodes).Draw(t, "node").ID
}

// runRandomHistory mixes actions with failures, stalls and drains, then repairs the nodes and requires convergence.
func (m *model) runRandomHistory(t *rapid.T, actions map[string]func(*rapid.T)) {
	maps.Copy(actions, map[string]func(*rapid.T){
		"":      func(*rapid.T) { m.runPlan() },
		"plan":  func(*rapid.T) { m.runPlan() },
		"stall": func(t *rapid.T) { m.stalled[m.drawNode(t)] = rapid.Bool().Draw(t, "isStalled") },
		"set state": func(t *rapid.T) {
			state := rapid.SampledFrom([]NodeState{NodeActive, NodeActive, NodeDraining, NodeLost}).Draw(t, "state")
			m.setNode(m.drawNode(t), state, state != NodeLost && rapid.Bool().Draw(t, "isUp"))
		},
	})
	t.Repeat(actions)
	clear(m.stalled)
	activeCount := 0
	for _, node := range m.current.Nodes {
		if node.State == NodeLost || activeCount < ReplicaCount {
			node.State = NodeActive
		}
		if m.setNode(node.ID, node.State, true); node.State == NodeActive {
			activeCount++
		}
	}
	m.runUntilConverged()
	m.checkConverged()
}

func TestGroupsGrowAndShrinkWithTheCluster(t *testing.T) {
	cluster := newModel(t, 3, 0, 256)
	for range 5 {
		cluster.addNode(0)
		cluster.runUntilConverged()
		cluster.checkEven()
	}
	for id := range NodeID(5) {
		cluster.setNode(id+1, NodeDraining, true)
		cluster.runUntilConverged()
		cluster.checkEven()
	}
}

func TestLostNodeStaysAMemberWithoutASpare(t *testing.T) {
	cluster := newModel(t, 5, 0, 160)
	cluster.setNode(2, NodeLost, false)
	cluster.runUntilConverged()
	for _, group := range cluster.current.Groups {
		if index := findMemberIndex(group.Members, 2); index < ReplicaCount || group.Leaving != 0 {
			t.Fatalf("group %+v: expected node 2 to be a standby", group)
		}
	}
	cluster.addNode(0)
	cluster.runUntilConverged()
	cluster.checkEven()
}

func TestSecondFailedReplicaKeepsItsRoleUntilItIsLost(t *testing.T) {
	cluster := newModel(t, 5, 0, 1)
	first, second := cluster.current.Groups[0].Members[0].Node, cluster.current.Groups[0].Members[1].Node
	cluster.setNode(first, NodeActive, false)
	cluster.setNode(second, NodeActive, false)
	cluster.runUntilConverged()
	if holders := cluster.current.Groups[0].ListShardHolders(); !slices.Contains(holders, first) || !slices.Contains(holders, second) {
		t.Fatalf("shard holders are %v, expected both %d and %d", holders, first, second)
	}
	cluster.setNode(first, NodeLost, false)
	cluster.setNode(second, NodeLost, false)
	cluster.runUntilConverged()
	if holders := cluster.current.Groups[0].ListShardHolders(); slices.Contains(holders, first) || slices.Contains(holders, second) {
		t.Fatalf("shard holders are %v, expected neither %d nor %d", holders, first, second)
	}
}

func TestStalledNodeReceivesALimitedNumberOfGroups(t *testing.T) {
	for groupSize, expected := range map[uint64]int{260e9: 8, 64 << 20: 64, 0: 512} {
		cluster := newModel(t, 8, 0, 3840)
		added := cluster.addNode(0)
		cluster.stalled[added], cluster.groupSize = true, groupSize
		cluster.runUntilConverged()
		load := newLoadTable(cluster.current.Groups, MaxMemberCount, newTopology(cluster.current), nil)
		if load.counts[added] != expected {
			t.Fatalf("the new node is in %d groups of %d bytes, expected %d", load.counts[added], groupSize, expected)
		}
	}
}

func TestLargeClusterRecoversFromALostRack(t *testing.T) {
	for _, size := range []struct{ nodeCount, rackCount int }{{120, 10}, {1000, 25}} {
		t.Run(fmt.Sprint(size.nodeCount), func(t *testing.T) {
			cluster := newModel(t, size.nodeCount, size.rackCount, 32*size.nodeCount)
			cluster.checkEven()
			for index := 0; index < size.nodeCount; index += size.rackCount {
				cluster.setNode(NodeID(index+1), NodeLost, false)
			}
			versionCount := cluster.runUntilConverged()
			cluster.checkEven()
			lostCount := ReplicaCount * len(cluster.current.Groups) / size.rackCount
			t.Logf("%d versions, %d replicas copied for %d lost, imbalance %.3f and %.3f", versionCount, cluster.replicaMoveCount, lostCount,
				cluster.measureImbalance(ReplicaCount), cluster.measureImbalance(MaxMemberCount))
			if cluster.replicaMoveCount > lostCount*5/4 {
				t.Errorf("%d replicas were copied for %d lost ones", cluster.replicaMoveCount, lostCount)
			}
		})
	}
}

func TestNodeSharesGroupsWithManyPeers(t *testing.T) {
	cluster := newModel(t, 120, 10, 32*120)
	peers := map[NodeID]bool{}
	for _, group := range cluster.current.Groups {
		if holders := group.ListShardHolders(); slices.Contains(holders, 1) {
			for _, holder := range holders {
				peers[holder] = true
			}
		}
	}
	if len(peers) < 60 {
		t.Fatalf("node 1 would repair from %d peers, expected at least 60", len(peers))
	}
}

func BenchmarkPlanAtRest(b *testing.B) {
	cluster := newModel(b, 1000, 25, 32000)
	for b.Loop() {
		Plan(NewEditor(cluster.current), cluster)
	}
}

func BenchmarkCreateMap(b *testing.B) {
	for b.Loop() {
		newModel(b, 1000, 25, 32000)
	}
}
