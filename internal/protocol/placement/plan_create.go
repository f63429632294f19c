package placement

import (
	"errors"
	"fmt"
	"time"
)

// These limits together keep a whole map within one wire message and one etcd request.
const (
	// MaxGroupCount applies to a new cluster.
	MaxGroupCount = 1 << 16
	// MaxNodeID bounds the node table.
	MaxNodeID = 1 << 12
	// MaxNodeTextSize is the limit in bytes of a node's address and labels together.
	MaxNodeTextSize = 512
)

// maxEarlierGroupCount is the MaxGroupCount of release 0.2.1. A monitor creates the first map again at each start.
const maxEarlierGroupCount = 1 << 17

// CreateMap returns the first map of a cluster. It reads the Address, Zone, Rack,
// HostLabel and Weight of nodes, and numbers them from 1.
func CreateMap(layout Layout, leaseDuration time.Duration, nodes []Node) (*Map, error) {
	switch {
	case len(nodes) < ReplicaCount || len(nodes) > MaxNodeID:
		return nil, fmt.Errorf("node count is %d, expected %d to %d", len(nodes), ReplicaCount, MaxNodeID)
	case layout.GroupCount == 0 || layout.GroupCount > maxEarlierGroupCount:
		return nil, fmt.Errorf("group count is %d, expected 1 to %d", layout.GroupCount, MaxGroupCount)
	case layout.StripeBlockCount == 0 || layout.ShardCount == 0 || leaseDuration <= 0:
		return nil, fmt.Errorf("stripe size (%d blocks), shard count (%d) and lease (%v) must be positive",
			layout.StripeBlockCount, layout.ShardCount, leaseDuration)
	}
	m := &Map{Version: InitialVersion, Layout: layout, LeaseDuration: leaseDuration}
	m.Settings.ClusterVersion, m.History.Tick = LatestClusterVersion, InitialVersion
	targets := make([]NodeID, len(nodes))
	for index, node := range nodes {
		targets[index] = NodeID(index + 1)
		m.Nodes = append(m.Nodes, Node{
			ID: targets[index], Version: InitialVersion, Address: node.Address, Zone: node.Zone, Rack: node.Rack, HostLabel: node.HostLabel, Weight: node.Weight,
		})
	}
	memberCount := newTopology(m).computeGroupSize()
	m.Groups = make([]*Group, layout.GroupCount)
	for index := range m.Groups {
		m.Groups[index] = &Group{Index: GroupIndex(index), Generation: InitialVersion, SourceCount: CountCatchUpSources(memberCount)}
	}
	// The standbys are placed last, so that they even out what hosts and racks force on the replicas.
	balancer := newBalancer(m, targets)
	if !balancer.fillGroups(m.Groups, ReplicaCount) || !balancer.fillGroups(m.Groups, memberCount) {
		return nil, errors.New("no placement separates both the hosts and the zones, expected all nodes of a host in one zone")
	}
	newBalancer(m, targets).optimizeGroups(m.Groups)
	if m.UsesZones() {
		m.Settings.ZoneMode = ZonesEnabled
	}
	return m, nil
}

func (b *balancer) fillGroups(groups []*Group, memberCount int) (isComplete bool) {
	for index := range groups {
		group := groups[index]
		for len(group.Members) < memberCount {
			addition := b.findMove(group.Members, len(group.Members), moveFilter{allowsSwap: true})
			if addition.target == 0 {
				return false
			}
			group.Members = b.applyMove(group.Members, addition, InitialVersion)
		}
	}
	return true
}

// optimizeGroups makes every move that Plan would make, so that a new cluster starts at rest.
func (b *balancer) optimizeGroups(groups []*Group) {
	for isChanged := true; isChanged; {
		isChanged = false
		for index := range groups {
			group := groups[index]
			filter := moveFilter{standbys: ListNodes(group.Members[ReplicaCount:]), allowsSwap: true}
			if moves := b.findImprovements(group.Members, filter); len(moves) > 0 {
				group.Members, isChanged = b.applyMove(group.Members, moves[0], InitialVersion), true
			}
		}
	}
}
