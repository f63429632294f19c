package placement

// AppendReadOrder appends the result of ListShardHolders in the order in which every client asks them for the blocks of shard.
// The first is the shard's read replica, so the others can compact lazily and cache nothing.
// The planner balances only the replicas, not their positions in a group, so the shards rotate through those.
func (g *Group) AppendReadOrder(nodes []NodeID, shard ShardIndex) []NodeID {
	// Both directions occur, so that the other two replicas share the reads of a lost one.
	step, leaving := 1+int(shard)/ReplicaCount%2, g.Leaving
	for offset := range ReplicaCount {
		node := g.Members[(int(shard)+offset*step)%ReplicaCount].Node
		if nodes = append(nodes, node); node == leaving {
			leaving = 0
		}
	}
	if leaving != 0 {
		nodes = append(nodes, leaving)
	}
	return nodes
}
