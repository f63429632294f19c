package placement

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// candidateSpan is how many nodes of a host, how many hosts of a rack, and how many racks include one that a group does not use.
	candidateSpan = MaxMemberCount + 1
	// toleranceDivisor bounds the difference between two nodes' loads to this fraction of the mean.
	toleranceDivisor = 16
)

// loadTable counts one kind of role per node, and orders the nodes that accept more.
type loadTable struct {
	topology *topology
	// counts is indexed by NodeID.
	counts []int
	// targets is ordered by compareNodes.
	targets []NodeID
	// candidates caches listCandidates.
	candidates []NodeID
	// hostNodeCounts and rackHostCounts are the scratch space of listCandidates.
	hostNodeCounts, rackHostCounts []int
	// tolerance is the largest difference between two counts that is not worth a move.
	tolerance int
}

// newLoadTable counts the first roleCount members of each group.
func newLoadTable(groups []*Group, roleCount int, topology *topology, targets []NodeID) *loadTable {
	table := &loadTable{topology: topology, counts: make([]int, len(topology.hosts)), targets: slices.Clone(targets)}
	table.hostNodeCounts, table.rackHostCounts = make([]int, len(table.counts)), make([]int, len(table.counts))
	totalCount := 0
	for _, group := range groups {
		for _, member := range group.Members[:min(roleCount, len(group.Members))] {
			table.counts[member.Node]++
			totalCount++
		}
	}
	table.tolerance = max(1, totalCount/max(1, len(targets))/toleranceDivisor)
	slices.SortFunc(table.targets, table.compareNodes)
	return table
}

// compareNodes orders by count. Ties are broken differently at each count, so
// that a node shares its groups with many peers and repairs from all of them.
func (t *loadTable) compareNodes(a, b NodeID) int {
	if t.counts[a] != t.counts[b] {
		return cmp.Compare(t.counts[a], t.counts[b])
	}
	return cmp.Or(cmp.Compare(t.hashNode(a), t.hashNode(b)), cmp.Compare(a, b))
}

func (t *loadTable) hashNode(node NodeID) uint64 {
	high, low := bits.Mul64(uint64(node)*0x9e3779b97f4a7c15, uint64(t.counts[node]+1)*0xbf58476d1ce4e5b9)
	return high ^ low
}

func (t *loadTable) addLoad(node NodeID, delta int) {
	index, isTarget := slices.BinarySearchFunc(t.targets, node, t.compareNodes)
	t.counts[node] += delta
	if isTarget {
		t.targets = slices.Delete(t.targets, index, index+1)
		index, _ = slices.BinarySearchFunc(t.targets, node, t.compareNodes)
		t.targets = slices.Insert(t.targets, index, node)
		t.candidates = t.candidates[:0]
	}
}

// listCandidates returns a short list of the least loaded targets that includes
// the best target for any group, so that choosing one does not scan the cluster.
func (t *loadTable) listCandidates() []NodeID {
	if len(t.candidates) > 0 {
		return t.candidates
	}
	clear(t.hostNodeCounts)
	clear(t.rackHostCounts)
	rackCount := 0
	for _, node := range t.targets {
		// A host counts in the rack of its least loaded node.
		nodeCount, hostCount := &t.hostNodeCounts[t.topology.hosts[node]], &t.rackHostCounts[t.topology.racks[node]]
		if *nodeCount == candidateSpan || *nodeCount == 0 && *hostCount == candidateSpan {
			continue
		}
		t.candidates = append(t.candidates, node)
		if *nodeCount++; *nodeCount > 1 {
			continue
		}
		if *hostCount++; *hostCount == 1 {
			rackCount++
		}
		if rackCount == candidateSpan {
			break
		}
	}
	return t.candidates
}
