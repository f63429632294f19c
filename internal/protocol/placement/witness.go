package placement

// MaxWitnessCount is the number of other nodes that keep a copy of a node's disk position.
const MaxWitnessCount = 8

// ListWitnesses returns the nodes that keep the disk position of node.
func (m *Map) ListWitnesses(node NodeID) []NodeID { return m.listWitnessPeers(node, -1) }

// ListWitnessedNodes returns the nodes whose disk positions node keeps.
func (m *Map) ListWitnessedNodes(node NodeID) []NodeID { return m.listWitnessPeers(node, 1) }

// listWitnessPeers spreads its result over all IDs, because the nodes of one host or rack tend to have consecutive ones.
func (m *Map) listWitnessPeers(node NodeID, direction int) []NodeID {
	nodeCount := max(len(m.Nodes), int(node))
	peers := make([]NodeID, min(MaxWitnessCount, nodeCount-1))
	for index := range peers {
		offset := direction * ((index + 1) * nodeCount / (len(peers) + 1))
		peers[index] = NodeID((int(node)-1+offset+nodeCount)%nodeCount + 1)
	}
	return peers
}
