package cluster

import (
	"math"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// IsReachable reports whether a node is up, and the latest request to it has met no transport error.
func (v *View) IsReachable(node placement.NodeID) bool {
	return v.GetNode(node).IsUp && !v.GetPeer(node).isUnreachable.Load()
}

// IsWritable reports whether a node is up and has space for records, as far as the client knows.
func (v *View) IsWritable(node placement.NodeID) bool {
	return v.IsReachable(node) && !v.GetPeer(node).isDiskFull.Load()
}

// IsUsable reports whether a node is writable and answers in time.
func (v *View) IsUsable(node placement.NodeID) bool {
	return v.IsWritable(node) && !v.GetPeer(node).Appends.isSlow()
}

// CountUsableMembers returns the number of members of group for which IsUsable holds.
func (v *View) CountUsableMembers(group *placement.Group) (count int) {
	for _, member := range group.Members {
		if v.IsUsable(member.Node) {
			count++
		}
	}
	return count
}

// GetLoad returns the records per second that node has last reported.
func (v *View) GetLoad(node placement.NodeID) float64 {
	return float64(v.GetPeer(node).recordRate.Load())
}

// SummarizeLoads returns the mean and the minimum over the usable nodes that have answered this client.
func (v *View) SummarizeLoads() (mean, minimum float64) {
	var sum, count float64
	minimum = math.MaxUint32
	for _, node := range v.Nodes {
		if node.State == placement.NodeActive && v.GetPeer(node.ID).reading.Load() != nil && v.IsUsable(node.ID) {
			sum, count, minimum = sum+v.GetLoad(node.ID), count+1, min(minimum, v.GetLoad(node.ID))
		}
	}
	return sum / max(count, 1), minimum
}
