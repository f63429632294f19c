package placement

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// maxRackMemberCount is how many members of a group a rack can take with it and leave a majority.
	maxRackMemberCount = 2
	// sharedReplicaRackPenalty outweighs every penalty for standbys.
	sharedReplicaRackPenalty = 100
	// candidateSpan is how many nodes of a rack, and how many racks, include one that a group does not use.
	candidateSpan = MaxMemberCount + 1
	// toleranceDivisor bounds the difference between two nodes' loads to this fraction of the mean.
	toleranceDivisor = 16
)

// rackTable maps a NodeID to a rack number. A node without a rack name is alone in its rack.
type rackTable []int

func newRackTable(nodes []Node) rackTable {
	racks := make(rackTable, len(nodes)+1)
	numbers := map[string]int{}
	for _, node := range nodes {
		if numbers[node.Rack] == 0 || node.Rack == "" {
			numbers[node.Rack] = int(node.ID)
		}
		racks[node.ID] = numbers[node.Rack]
	}
	return racks
}

// computePenalty is 0 if the replicas are in different racks and no rack has
// more than maxRackMemberCount members.
func (r rackTable) computePenalty(members []Member) int {
	penalty := 0
	for index, member := range members {
		sharedCount := 0
		for _, earlier := range members[:index] {
			if r[earlier.Node] == r[member.Node] {
				sharedCount++
			}
		}
		if index < ReplicaCount {
			penalty += sharedCount * sharedReplicaRackPenalty
		}
		penalty += max(0, sharedCount+1-maxRackMemberCount)
	}
	return penalty
}

// loadTable counts one kind of role per node, and orders the nodes that accept more.
type loadTable struct {
	racks rackTable
	// counts is indexed by NodeID.
	counts []int
	// targets is ordered by compareNodes.
	targets []NodeID
	// candidates caches listCandidates.
	candidates []NodeID
	// tolerance is the largest difference between two counts that is not worth a move.
	tolerance int
}

// newLoadTable counts the first roleCount members of each group.
func newLoadTable(groups []*Group, roleCount int, racks rackTable, targets []NodeID) *loadTable {
	table := &loadTable{racks: racks, counts: make([]int, len(racks)), targets: slices.Clone(targets)}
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
	rackCounts := make(map[int]int, candidateSpan*candidateSpan)
	for _, node := range t.targets {
		if rackCounts[t.racks[node]]++; rackCounts[t.racks[node]] <= candidateSpan {
			t.candidates = append(t.candidates, node)
		}
		if len(t.candidates) == candidateSpan*candidateSpan {
			break
		}
	}
	return t.candidates
}
