package status

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Zone summarizes the nodes of one zone, without those that an operator has drained.
type Zone struct {
	Name      string `json:"name"`
	NodeCount int    `json:"node_count"`
	// ReachableCount is 0 while the zone is down.
	ReachableCount int `json:"reachable_count"`
}

// addZones needs Nodes indexed by ID-1.
func (c *Cluster) addZones() {
	c.Zones, c.UsesZones, c.zones = []Zone{}, c.Map.UsesZones(), placement.NewZoneTable(c.Map)
	for index, row := range c.Map.Nodes {
		c.Nodes[index].Zone, c.Nodes[index].Weight = row.Zone, row.Weight
	}
	for _, name := range placement.ListZones(c.Map.Nodes) {
		zone := Zone{Name: name}
		for _, id := range c.Map.ListNodesInState(placement.NodeActive, placement.NodeLost) {
			if node := &c.Nodes[id-1]; node.Zone == name {
				if zone.NodeCount++; node.IsReachable {
					zone.ReachableCount++
				}
			}
		}
		if zone.NodeCount > 0 {
			c.Zones = append(c.Zones, zone)
		}
	}
}

// computeUsableCapacity assumes that all groups hold equally much.
func (c *Cluster) computeUsableCapacity() uint64 {
	var limits []uint64
	for _, node := range c.Nodes {
		if node.IsReachable && node.ReplicaCount > 0 {
			limits = append(limits, (node.DiskCapacity-getMinFreeSpace(node.DiskCapacity))/uint64(node.ReplicaCount)*uint64(c.Groups.Total))
		}
	}
	if len(limits) == 0 {
		return 0
	}
	return slices.Min(limits)
}
