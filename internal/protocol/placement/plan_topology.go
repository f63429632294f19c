package placement

import (
	"cmp"
	"slices"
)

// maxRackMemberCount is how many members of a group a rack can take with it and leave a majority.
const maxRackMemberCount = 2

// The penalties of a group. Each outweighs any sum of the earlier ones.
const (
	sharedHostPenalty = 1 << (4 * iota)
	excessRackMemberPenalty
	sharedReplicaRackPenalty
	sharedReplicaHostPenalty
	excessHostMemberPenalty
)

// topology holds the failure domains of one map.
type topology struct {
	racks rackTable
	hosts HostTable
	// hostSizes counts the active nodes of each host.
	hostSizes []int
	// minLargeHostSize is the size from which even load needs two members of some groups on a host.
	minLargeHostSize int
	// enforcesHosts is false if the cluster has too few hosts to separate the replicas, lost hosts included.
	enforcesHosts bool
}

func newTopology(m *Map) *topology {
	t := &topology{racks: newRackTable(m.Nodes), hosts: NewHostTable(m.Nodes), hostSizes: make([]int, len(m.Nodes)+1)}
	for _, node := range m.Nodes {
		if node.State == NodeActive {
			t.hostSizes[t.hosts[node.ID]]++
		}
	}
	t.minLargeHostSize = computeMinLargeHostSize(t.hostSizes)
	t.enforcesHosts = t.hosts.CountHosts(m.ListNodesInState(NodeActive, NodeLost)) >= ReplicaCount
	return t
}

// computeMinLargeHostSize divides a group's members among the hosts by size, with at most
// maxHostMemberCount for each, and returns the smallest size that gets more than one.
func computeMinLargeHostSize(hostSizes []int) int {
	memberCount, nodeCount := MaxMemberCount, 0
	for _, size := range hostSizes {
		nodeCount += size
	}
	for _, size := range slices.SortedFunc(slices.Values(hostSizes), func(a, b int) int { return cmp.Compare(b, a) }) {
		if size*memberCount <= maxHostMemberCount*nodeCount {
			break
		}
		memberCount, nodeCount = memberCount-maxHostMemberCount, nodeCount-size
	}
	return nodeCount/memberCount + 1
}

// computeGroupSize returns the number of members that the active nodes allow.
func (t *topology) computeGroupSize() int {
	var nodeCount, capacity int
	for _, size := range t.hostSizes {
		nodeCount += size
		capacity += min(size, maxHostMemberCount)
	}
	if slices.Max(t.hostSizes) == nodeCount {
		// On a single host a smaller group is no safer.
		capacity = nodeCount
	}
	// A group without a standby commits on two copies, which only a cluster of three nodes may do.
	return min(MaxMemberCount, nodeCount, max(capacity, ReplicaCount+1))
}

// computePenalty is 0 if members are spread over hosts and racks as far as is useful.
func (t *topology) computePenalty(members []Member) int {
	violations := t.hosts.countViolations(members)
	penalty := violations.excessMemberCount*excessHostMemberPenalty + violations.replicaPairCount*sharedReplicaHostPenalty
	for index, member := range members {
		if size := t.hostSizes[t.hosts[member.Node]]; size > 1 && size < t.minLargeHostSize {
			penalty += t.hosts.countColocated(members[:index], member.Node) * sharedHostPenalty
		}
	}
	return penalty + t.racks.computePenalty(members)
}

// allowsChange reports whether a group may go from members to next. A copy stays
// missing rather than go to a host whose loss would then lose commits.
func (t *topology) allowsChange(members, next []Member) bool {
	before, after := t.hosts.countViolations(members), t.hosts.countViolations(next)
	return !t.enforcesHosts || after.replicaPairCount <= before.replicaPairCount && after.excessMemberCount <= before.excessMemberCount
}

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
		penalty += max(0, sharedCount+1-maxRackMemberCount) * excessRackMemberPenalty
	}
	return penalty
}
