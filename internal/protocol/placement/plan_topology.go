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
	sharedReplicaZonePenalty
	excessZoneMemberPenalty
	sharedReplicaHostPenalty
	excessHostMemberPenalty
)

// topology holds the failure domains of one map.
type topology struct {
	racks rackTable
	hosts HostTable
	// hostSizes counts the active, eligible nodes of each host.
	hostSizes []int
	// minLargeHostSize is the size from which even load needs two members of some groups on a host.
	minLargeHostSize int
	// enforcesHosts is false if the cluster has too few hosts to separate the replicas, lost hosts included.
	enforcesHosts bool
	// replicaScales is loadTable.scales for the replicas.
	replicaScales []float64
	// usesZones is Map.UsesZones. The next fields matter only then.
	usesZones bool
	zones     HostTable
	// lacksZone is indexed by NodeID. Such a node can be a member only if it was lost or draining when the zones began to apply.
	lacksZone []bool
	// zoneCount counts the zones that have an active or a lost node.
	zoneCount int
	// zoneCapacity is the number of members that the zones' active nodes can give a group.
	zoneCapacity int
	// enforcesZoneReplicas is false once a drain has left two zones, and enforcesZoneMembers if those cannot hold a group with a standby.
	enforcesZoneReplicas, enforcesZoneMembers bool
}

func newTopology(m *Map) *topology {
	t := &topology{racks: newRackTable(m), hosts: NewHostTable(m.Nodes), hostSizes: make([]int, len(m.Nodes)+1)}
	t.usesZones, t.lacksZone = m.UsesZones(), make([]bool, len(m.Nodes)+1)
	for _, node := range m.Nodes {
		if t.lacksZone[node.ID] = t.usesZones && node.Zone == ""; node.State == NodeActive && !t.lacksZone[node.ID] {
			t.hostSizes[t.hosts[node.ID]]++
		}
	}
	t.minLargeHostSize, t.replicaScales = computeMinLargeHostSize(t.hostSizes), computeScales(m)
	nodes := m.ListEligibleNodes(NodeActive, NodeLost)
	t.enforcesHosts = t.hosts.CountHosts(nodes) >= ReplicaCount
	if t.usesZones {
		t.zones = NewZoneTable(m)
		t.zoneCapacity = t.zones.countPermittedMembers(m.ListEligibleNodes(NodeActive))
		t.zoneCount = t.zones.CountHosts(nodes)
		t.enforcesZoneReplicas = t.zoneCount >= ReplicaCount
		t.enforcesZoneMembers = t.enforcesZoneReplicas || t.zones.countPermittedMembers(nodes) > ReplicaCount
	}
	return t
}

// countPermittedMembers returns how many of nodes one group may have.
func (h HostTable) countPermittedMembers(nodes []NodeID) (count int) {
	sizes := make([]int, len(h))
	for _, node := range nodes {
		if sizes[h[node]]++; sizes[h[node]] <= maxHostMemberCount {
			count++
		}
	}
	return count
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
	if t.enforcesZoneMembers {
		capacity = min(capacity, t.zoneCapacity)
	}
	// A group without a standby commits on two copies, which only a cluster of three nodes may do.
	return min(MaxMemberCount, nodeCount, max(capacity, ReplicaCount+1))
}

// computePenalty is 0 if members are spread over hosts, zones and racks as far as is useful.
func (t *topology) computePenalty(members []Member) int {
	violations := t.hosts.countViolations(members)
	penalty := violations.excessMemberCount*excessHostMemberPenalty + violations.replicaPairCount*sharedReplicaHostPenalty
	for index, member := range members {
		if size := t.hostSizes[t.hosts[member.Node]]; size > 1 && size < t.minLargeHostSize {
			penalty += t.hosts.countColocated(members[:index], member.Node) * sharedHostPenalty
		}
	}
	if t.usesZones {
		violations = t.zones.countViolations(members)
		for index, member := range members {
			// The node may be in the zone of any other.
			if t.lacksZone[member.Node] {
				if violations.excessMemberCount++; index < ReplicaCount {
					violations.replicaPairCount++
				}
			}
		}
		penalty += violations.excessMemberCount*excessZoneMemberPenalty + violations.replicaPairCount*sharedReplicaZonePenalty
	}
	return penalty + t.racks.computePenalty(members)
}

// allowsChange reports whether a group may go from members to next. A copy stays
// missing rather than go to a host or a zone whose loss would then lose commits.
func (t *topology) allowsChange(members, next []Member) bool {
	isWithinLimits := func(domains HostTable, enforcesReplicas, enforcesMembers bool) bool {
		before, after := domains.countViolations(members), domains.countViolations(next)
		return (!enforcesReplicas || after.replicaPairCount <= before.replicaPairCount) && (!enforcesMembers || after.excessMemberCount <= before.excessMemberCount)
	}
	return isWithinLimits(t.hosts, t.enforcesHosts, t.enforcesHosts) &&
		(!t.usesZones || isWithinLimits(t.zones, t.enforcesZoneReplicas, t.enforcesZoneMembers) && t.keepsSecondZone(members, next))
}

// keepsSecondZone reports whether next has replicas, and members, in two zones if members has. With three zones the limits imply that.
func (t *topology) keepsSecondZone(members, next []Member) bool {
	isInOneZone := func(roles []Member) bool { return !t.zones.spansDomains(ListNodes(roles)) }
	return t.zoneCount != 2 || len(members) < ReplicaCount ||
		(isInOneZone(members) || !isInOneZone(next)) && (isInOneZone(members[:ReplicaCount]) || !isInOneZone(next[:ReplicaCount]))
}

// isZoneClosed is a quick test for most of the swaps that allowsChange refuses: those that exceed a limit in the zone of target.
func (t *topology) isZoneClosed(members []Member, index int, target NodeID) bool {
	exceedsLimit := func(roles []Member, limit int) bool {
		return t.zones.countColocated(roles, target) >= limit &&
			(index == len(members) || t.zones[target] != t.zones[members[index].Node] && t.zones.countColocated(roles, members[index].Node) <= limit)
	}
	return t.enforcesZoneReplicas && index < ReplicaCount && exceedsLimit(members[:min(len(members), ReplicaCount)], 1) ||
		t.enforcesZoneMembers && exceedsLimit(members, maxHostMemberCount)
}

// hasViolation reports whether members exceed a limit of a host, or one of a zone that can be kept.
func (t *topology) hasViolation(members []Member) bool {
	return t.hosts.hasViolation(members) || t.enforcesZoneReplicas && t.zones.hasViolation(members) ||
		slices.ContainsFunc(members, func(member Member) bool { return t.lacksZone[member.Node] })
}

// isExcessMember reports whether the host or the zone of node has too many of members, or node lacks a zone.
func (t *topology) isExcessMember(members []Member, node NodeID) bool {
	return t.lacksZone[node] || t.hosts.countColocated(members, node) > maxHostMemberCount ||
		t.enforcesZoneMembers && t.zones.countColocated(members, node) > maxHostMemberCount
}

// rackTable maps a NodeID to the lowest NodeID in the same rack. A node without a rack name is alone in its rack, and each zone has its own rack names.
type rackTable []NodeID

func newRackTable(m *Map) rackTable {
	type rackKey struct{ zone, name string }
	racks, numbers, usesZones := make(rackTable, len(m.Nodes)+1), map[rackKey]NodeID{}, m.UsesZones()
	for _, node := range m.Nodes {
		key := rackKey{name: node.Rack}
		if usesZones {
			key.zone = node.Zone
		}
		if numbers[key] == 0 || node.Rack == "" {
			numbers[key] = node.ID
		}
		racks[node.ID] = numbers[key]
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
