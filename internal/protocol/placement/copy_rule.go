package placement

import (
	"slices"
	"sync/atomic"
)

// ShardMajority is the number of shard holders that a fence or a batch needs.
const ShardMajority = ReplicaCount/2 + 1

// CopyRule decides under one map whether a set of nodes holds enough copies of something. No
// acknowledgement, trim or status counts copies in any other way. The nodes of a set must differ.
type CopyRule struct {
	copyPolicy
	clusterMap *Map
	// zones has 0 for every node that is in no zone, and for all nodes unless zones apply.
	hosts, racks, zones HostTable
}

// copyPolicy is the part of a CopyRule that depends on the whole cluster.
type copyPolicy struct {
	hasThreeNodes, enforcesHosts, enforcesRacks, enforcesZones bool
}

// NewCopyRule returns the rule of m.
func NewCopyRule(m *Map) *CopyRule {
	r := &CopyRule{clusterMap: m, hosts: NewHostTable(m.Nodes), racks: HostTable(newRackTable(m)), zones: make(HostTable, len(m.Nodes)+1)}
	nodes := m.ListEligibleNodes(NodeActive, NodeLost)
	r.copyPolicy = copyPolicy{
		hasThreeNodes: len(m.ListEligibleNodes(NodeActive)) <= ReplicaCount,
		enforcesHosts: r.hosts.CountHosts(nodes) >= ReplicaCount, enforcesRacks: r.racks.CountHosts(nodes) >= ReplicaCount, enforcesZones: m.UsesZones(),
	}
	if r.enforcesZones {
		for id, zone := range NewZoneTable(m) {
			if node := m.GetNode(NodeID(id)); node != nil && node.Zone != "" {
				r.zones[id] = zone
			}
		}
	}
	return r
}

// CopyRuleCache keeps the rule of the map that was last passed to it. It is safe for concurrent use.
type CopyRuleCache struct{ latest atomic.Pointer[CopyRule] }

// GetRule returns the rule of m.
func (c *CopyRuleCache) GetRule(m *Map) *CopyRule {
	rule := c.latest.Load()
	if rule == nil || rule.clusterMap != m {
		rule = NewCopyRule(m)
		c.latest.Store(rule)
	}
	return rule
}

// AllowsTwoCopies reports whether group continues on two copies while its third member fails. Only a cluster of three nodes does.
func (r *CopyRule) AllowsTwoCopies(group *Group) bool {
	return r.hasThreeNodes && len(group.Members) == ReplicaCount
}

// IsDurable reports whether a write to group that nodes have on disk may be acknowledged, and may replace other copies.
// It needs three nodes, unless AllowsTwoCopies. Wherever the members allow it, those must be in two zones, on two of three or more
// hosts, and in two of three or more racks. Placement may put three members into one rack, which then suffice while all others are down.
func (r *CopyRule) IsDurable(group *Group, nodes []NodeID) bool {
	return r.isDurableAmong(group, nodes, func(member NodeID) bool { return r.clusterMap.GetNode(member).IsUp })
}

// AllowsCommit is IsDurable for a write to the log that the other members have not acknowledged in time. Those count
// as down, so that any three members that the zones and hosts permit can commit without the monitors.
func (r *CopyRule) AllowsCommit(group *Group, nodes []NodeID) bool {
	return r.isDurableAmong(group, nodes, func(member NodeID) bool { return slices.Contains(nodes, member) })
}

// AllowsBatch is AllowsCommit for a batch that no member in another rack has accepted in time. A majority of the replicas must
// have it, so the placement itself has put those into one rack, and the two ends of a move do not suffice.
func (r *CopyRule) AllowsBatch(group *Group, nodes []NodeID) bool {
	hasCopy := func(replica Member) bool { return slices.Contains(nodes, replica.Node) }
	return countOthers(group.Members[:ReplicaCount], -1, hasCopy) >= ShardMajority && r.AllowsCommit(group, nodes)
}

func (r *CopyRule) isDurableAmong(group *Group, nodes []NodeID, isUp func(member NodeID) bool) bool {
	if len(nodes) < ReplicaCount && (len(nodes) < ReplicaCount-1 || !r.AllowsTwoCopies(group)) {
		return false
	}
	var memberStorage, upStorage [MaxMemberCount]NodeID
	members, upMembers := memberStorage[:0], upStorage[:0]
	for _, member := range group.Members {
		if members = append(members, member.Node); isUp(member.Node) {
			upMembers = append(upMembers, member.Node)
		}
	}
	// A leaving replica can be a third copy in a rack that has only two members.
	if slices.Contains(nodes, group.Leaving) && !slices.Contains(members, group.Leaving) {
		upMembers = members
	}
	return (r.zones.spansDomains(nodes) || !r.zones.spansDomains(members)) &&
		(!r.enforcesHosts || r.hosts.spansDomains(nodes) || !r.hosts.spansDomains(members)) &&
		(!r.enforcesRacks || r.racks.spansDomains(nodes) || !r.racks.spansDomains(upMembers))
}

// IsEveryMajorityDurable reports whether IsDurable holds for each majority of the members of group.
func (r *CopyRule) IsEveryMajorityDurable(group *Group) bool {
	var visitSubsets func(selected []NodeID, remaining []Member) bool
	visitSubsets = func(selected []NodeID, remaining []Member) bool {
		if len(selected) == group.CountMajority() {
			return r.IsDurable(group, selected)
		}
		return len(remaining) == 0 || visitSubsets(append(selected, remaining[0].Node), remaining[1:]) && visitSubsets(selected, remaining[1:])
	}
	return visitSubsets(make([]NodeID, 0, MaxMemberCount), group.Members)
}

// IsShardMajority reports whether holders, which are shard holders of group, may accept a batch. Both ends of a move are holders, and often share a
// host or a zone, so they need a replica in another. That does not apply if two replicas share a domain, since the third would be a single point of failure.
func (r *CopyRule) IsShardMajority(group *Group, holders []NodeID) bool {
	replicas := ListNodes(group.Members[:ReplicaCount])
	return len(holders) >= ShardMajority && !slices.ContainsFunc([]HostTable{r.hosts, r.zones}, func(domains HostTable) bool {
		return !domains.spansDomains(holders) && domains.CountHosts(replicas) == ReplicaCount
	})
}

// HasAllShardCopies reports whether a shard of group needs no further copy if nodes have it.
// Group.Leaving can only stand in for its successor, since the two count as one copy.
func (r *CopyRule) HasAllShardCopies(group *Group, nodes []NodeID) bool {
	replicas := ListNodes(group.Members[:ReplicaCount])
	hasAll := func() bool {
		return !slices.ContainsFunc(replicas, func(node NodeID) bool { return !slices.Contains(nodes, node) })
	}
	if hasAll() {
		return true
	}
	if group.Leaving == 0 || slices.Contains(replicas, group.Leaving) {
		return false
	}
	replicas[incomingReplicaIndex] = group.Leaving
	return hasAll() && r.IsDurable(group, replicas)
}

// spansDomains reports whether nodes are in two or more domains other than 0.
func (h HostTable) spansDomains(nodes []NodeID) bool {
	var first NodeID
	for _, node := range nodes {
		if first == 0 {
			first = h[node]
		} else if h[node] != 0 && h[node] != first {
			return true
		}
	}
	return false
}

// EnforceCopyRule ends the edits of a version. If they have changed the cluster's CopyRule, it raises the
// generation of each group in which that rule refuses some majority, so that no client counts by the earlier one.
func (e *Editor) EnforceCopyRule() {
	if e.current == e.base {
		return
	}
	rule := NewCopyRule(e.current)
	if rule.copyPolicy == NewCopyRule(e.base).copyPolicy {
		return
	}
	for _, group := range e.current.Groups {
		if !rule.IsEveryMajorityDurable(group) {
			e.SetGroup(*group)
		}
	}
}
