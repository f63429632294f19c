package node

// ListUnreadableDatabases returns the names with a record or a chunk that this node cannot read, and so cannot compact.
func (n *Node) ListUnreadableDatabases() (names []string) {
	clusterMap := n.clusterMap.Load()
	if clusterMap == nil {
		return nil
	}
	for _, index := range n.listMemberships(clusterMap) {
		for _, database := range n.locks.ListDatabases(index) {
			if database.HasUnreadablePayload() {
				names = append(names, database.GetName())
			}
		}
	}
	return names
}
