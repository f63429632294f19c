package node

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// getMemoryShare returns the node's part of Options.MemorySize, which it shares evenly with the other nodes of its machine.
func (n *Node) getMemoryShare(clusterMap *placement.Map) int64 {
	nodeCount := int64(1)
	for index := range clusterMap.Nodes {
		if other := &clusterMap.Nodes[index]; other.ID != n.options.ID && other.MachineID != 0 && other.MachineID == n.options.MachineID {
			nodeCount++
		}
	}
	return n.options.MemorySize / nodeCount
}
