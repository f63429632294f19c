package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOrdersAreEquallyFrequent(t *testing.T) {
	const shardCount, orderCount = 12, 6
	group, counts := Group{Members: []Member{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}, Leaving: 9}, map[string]int{}
	for index := range shardCount {
		nodes := group.AppendReadOrder(nil, ShardIndex(index))
		require.ElementsMatch(t, group.ListShardHolders(), nodes)
		require.Equal(t, group.Leaving, nodes[ReplicaCount])
		counts[fmt.Sprint(nodes)]++
	}
	for order, count := range counts {
		require.Equal(t, shardCount/orderCount, count, order)
	}
}
