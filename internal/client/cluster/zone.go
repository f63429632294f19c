package cluster

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// maxZoneBaseline keeps a first reply that has waited for a handshake or a paused node from delaying hedges.
const maxZoneBaseline = 50 * time.Millisecond

// zone is what the client has observed of one zone.
type zone struct {
	// baseline is the shortest round trip to any node of the zone, or 0 before the first. A slow node cannot raise a minimum,
	// and requests without a flush contribute to it, so it measures the distance alone.
	baseline atomic.Int64
	isLocal  bool
}

// listZonesLocked returns the zone of each node of clusterMap, or nil for a node that has none.
func (c *Client) listZonesLocked(clusterMap *placement.Map) []*zone {
	zones := make([]*zone, len(clusterMap.Nodes))
	for index := range zones {
		name := clusterMap.Nodes[index].Zone
		if name != "" && c.zones[name] == nil {
			c.zones[name] = &zone{isLocal: name == c.Zone}
		}
		zones[index] = c.zones[name]
	}
	return zones
}

// IsLocal reports whether node is in the zone of the client.
func (v *View) IsLocal(node placement.NodeID) bool {
	return v.zones[node-1] != nil && v.zones[node-1].isLocal
}

// GetZoneBaseline returns the part of each latency of node that is due to the distance of its zone.
func (v *View) GetZoneBaseline(node placement.NodeID) time.Duration {
	if z := v.zones[node-1]; z != nil {
		return time.Duration(z.baseline.Load())
	}
	return 0
}

// ObserveRoundTrip learns from a reply of node. It may lose a concurrent sample.
func (v *View) ObserveRoundTrip(node placement.NodeID, latency time.Duration) {
	if baseline := v.GetZoneBaseline(node); v.zones[node-1] != nil && (baseline == 0 || latency < baseline) {
		v.zones[node-1].baseline.Store(int64(min(max(latency, 1), maxZoneBaseline)))
	}
}
