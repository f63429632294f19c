package placement

import (
	"fmt"
	"maps"
	"slices"
)

// ListZones returns the names of the zones of nodes, in ascending order.
func ListZones(nodes []Node) []string {
	isZone := map[string]bool{}
	for index := range nodes {
		isZone[nodes[index].Zone] = true
	}
	delete(isZone, "")
	return slices.Sorted(maps.Keys(isZone))
}

// ZoneMode says whether placement follows the zones.
type ZoneMode uint8

const (
	// ZonesPending waits until every member has a zone. It is the only mode of release 0.3.0.
	ZonesPending ZoneMode = iota
	// ZonesEnabled ends only with an operator's command.
	ZonesEnabled
	// ZonesDisabled follows that command, and lasts until a member has no zone.
	ZonesDisabled
)

// UsesZones reports whether placement follows the zones.
func (m *Map) UsesZones() bool {
	return m.Settings.ZoneMode == ZonesEnabled || m.Settings.ZoneMode == ZonesPending && m.hasAllZoneLabels()
}

// hasAllZoneLabels reports whether there are three or more zones, and every active member of a group has one.
// A cluster that gains zones node by node therefore moves nothing before the last.
func (m *Map) hasAllZoneLabels() bool {
	lacksZone := func(member Member) bool {
		node := m.GetNode(member.Node)
		return node.Zone == "" && node.State == NodeActive
	}
	return len(ListZones(m.Nodes)) >= ReplicaCount &&
		!slices.ContainsFunc(m.Groups, func(group *Group) bool { return slices.ContainsFunc(group.Members, lacksZone) })
}

// SetZoneMode stores mode if it differs.
func (e *Editor) SetZoneMode(mode ZoneMode) {
	if settings := e.current.Settings; settings.ZoneMode != mode {
		settings.ZoneMode = mode
		e.SetSettings(settings)
	}
}

// AdvanceZoneMode makes the changes of the ZoneMode that need no command.
func (e *Editor) AdvanceZoneMode() {
	switch m := e.current; {
	case m.UsesZones():
		e.SetZoneMode(ZonesEnabled)
	case !m.hasAllZoneLabels():
		e.SetZoneMode(ZonesPending)
	}
}

// ListEligibleNodes is ListNodesInState without the nodes that receive no groups because they lack a zone.
func (m *Map) ListEligibleNodes(states ...NodeState) []NodeID {
	usesZones := m.UsesZones()
	return slices.DeleteFunc(m.ListNodesInState(states...), func(id NodeID) bool { return usesZones && m.GetNode(id).Zone == "" })
}

// HasMemberWithoutZone reports whether one of members has no zone.
func (m *Map) HasMemberWithoutZone(members []Member) bool {
	return slices.ContainsFunc(members, func(member Member) bool { return m.GetNode(member.Node).Zone == "" })
}

// NewZoneTable returns a HostTable in which each zone is one host, since both have the same limits. Unless m.UsesZones, each node is alone.
func NewZoneTable(m *Map) HostTable {
	zones, firstNodes, usesZones := make(HostTable, len(m.Nodes)+1), map[string]NodeID{}, m.UsesZones()
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if firstNodes[node.Zone] == 0 || node.Zone == "" || !usesZones {
			firstNodes[node.Zone] = node.ID
		}
		zones[node.ID] = firstNodes[node.Zone]
	}
	return zones
}

// FindCriticalZone returns a zone without which the servers in serverZones have no majority, or "".
func FindCriticalZone(serverZones []string) string {
	counts := map[string]int{}
	for _, zone := range serverZones {
		if counts[zone]++; zone != "" && 2*counts[zone] >= len(serverZones) {
			return zone
		}
	}
	return ""
}

// CheckZoneDrain refuses a drain of nodes that would leave too few zones, unless all of them are down or already draining.
func (m *Map) CheckZoneDrain(nodes ...NodeID) error {
	isInService := func(id NodeID) bool { return m.GetNode(id).IsUp && m.GetNode(id).State != NodeDraining }
	// A lost node cannot take the place of one of nodes.
	zones, before := NewZoneTable(m), m.ListEligibleNodes(NodeActive)
	zoneCount := zones.CountHosts(slices.DeleteFunc(slices.Clone(before), func(id NodeID) bool { return slices.Contains(nodes, id) }))
	if !m.UsesZones() || zoneCount >= min(ReplicaCount, zones.CountHosts(before)) || !slices.ContainsFunc(nodes, isInService) {
		return nil
	}
	return fmt.Errorf("draining %s would leave %d zones with nodes, and a cluster with zones needs %d; add a node in zone %q or in a new zone first",
		JoinNodeNames(nodes), zoneCount, ReplicaCount, m.GetNode(nodes[0]).Zone)
}
