package status

import "time"

// addObservations sums what the clients have measured of each node. Nodes must be indexed by ID-1.
func (c *Cluster) addObservations(reports Reports) {
	for _, report := range reports {
		for _, summary := range report.Activity.Observations {
			if c.Map.GetNode(summary.Node) != nil {
				node := &c.Nodes[summary.Node-1]
				node.ClientCount += int(summary.ClientCount)
				node.SlowClientCount += int(summary.SlowClientCount)
				node.ClientLatency += summary.LatencySum
			}
		}
	}
	for index := range c.Nodes {
		c.Nodes[index].ClientLatency /= time.Duration(max(c.Nodes[index].ClientCount, 1))
	}
}

// IsSlowForClients reports whether at least half of the node's recent clients find it slow. Fewer may have a fault of their own.
func (n *Node) IsSlowForClients() bool {
	return n.SlowClientCount > 0 && 2*n.SlowClientCount >= n.ClientCount
}
