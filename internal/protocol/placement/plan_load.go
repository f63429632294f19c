package placement

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// candidateSpan is how many nodes of a host, how many hosts of a rack, how many racks of a zone, and how many zones include one that a group does not use.
	candidateSpan = MaxMemberCount + 1
	// toleranceDivisor bounds the difference between two nodes' loads to this fraction of the mean.
	toleranceDivisor = 16
)

// loadTable counts one kind of role per node, and orders the nodes that accept more.
type loadTable struct {
	topology *topology
	// counts is indexed by NodeID.
	counts []int
	// scales is indexed by NodeID. It is the load of one role, which is 1 on a node of the mean weight.
	scales []float64
	// targets is ordered by compareNodes.
	targets []NodeID
	// candidates caches listCandidates.
	candidates []NodeID
	// The next three are the scratch space of listCandidates.
	hostNodeCounts, rackHostCounts, zoneRackCounts []int
	// tolerance is the largest difference between two loads that is not worth a move.
	tolerance int
}

// newLoadTable counts the first roleCount members of each group.
func newLoadTable(groups []*Group, roleCount int, topology *topology, targets []NodeID) *loadTable {
	table := &loadTable{topology: topology, counts: make([]int, len(topology.hosts)), targets: slices.Clone(targets)}
	table.hostNodeCounts, table.rackHostCounts = make([]int, len(table.counts)), make([]int, len(table.counts))
	table.zoneRackCounts, table.scales = make([]int, len(table.counts)), topology.replicaScales
	if roleCount > ReplicaCount {
		// A commit log costs little space, so memberships ignore the weights.
		table.scales = slices.Repeat([]float64{1}, len(table.counts))
	}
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

// computeLoad returns the load of node midway through a change of its count by delta. Comparing those of two
// nodes tells whether a move lowers the sum of count² × scale, which is lowest when the counts follow the weights.
func (t *loadTable) computeLoad(node NodeID, delta int) float64 {
	return float64(2*t.counts[node]+delta) * t.scales[node] / 2
}

// isLighter reports whether a can take one more role better than b.
func (t *loadTable) isLighter(a, b NodeID) bool { return t.computeLoad(a, 1) < t.computeLoad(b, 1) }

// isWorthMoving reports whether the load of source exceeds that of target by more than the tolerance.
func (t *loadTable) isWorthMoving(source, target NodeID) bool {
	return t.computeLoad(source, -1)-t.computeLoad(target, 1) > float64(t.tolerance-1)
}

// compareNodes orders by load. Ties are broken differently at each count, so
// that a node shares its groups with many peers and repairs from all of them.
func (t *loadTable) compareNodes(a, b NodeID) int {
	if order := cmp.Compare(t.computeLoad(a, 1), t.computeLoad(b, 1)); order != 0 {
		return order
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
	clear(t.zoneRackCounts)
	openZoneCount := min(max(t.topology.zoneCount, 1), candidateSpan)
	for _, node := range t.targets {
		rackCount := &t.zoneRackCounts[0]
		if t.topology.usesZones {
			rackCount = &t.zoneRackCounts[t.topology.zones[node]]
		}
		// A host counts in the rack of its least loaded node.
		nodeCount, hostCount := &t.hostNodeCounts[t.topology.hosts[node]], &t.rackHostCounts[t.topology.racks[node]]
		if *rackCount == candidateSpan || *nodeCount == candidateSpan || *nodeCount == 0 && *hostCount == candidateSpan {
			continue
		}
		t.candidates = append(t.candidates, node)
		if *nodeCount++; *nodeCount > 1 {
			continue
		}
		if *hostCount++; *hostCount == 1 {
			*rackCount++
		}
		if *rackCount == candidateSpan {
			if openZoneCount--; openZoneCount == 0 {
				break
			}
		}
	}
	return t.candidates
}
