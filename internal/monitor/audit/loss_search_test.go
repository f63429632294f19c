package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestGroupIsCleanOnlyIfEveryTakeoverReachesAllTraces(t *testing.T) {
	const name, groupCount = "orders", 3
	layout := placement.Layout{GroupCount: groupCount, ShardCount: 1, StripeBlockCount: 1}
	// Each index is relative to the home group.
	getGroup := func(index int) placement.GroupIndex {
		return (layout.GetLockGroup(name) + placement.GroupIndex(index)) % groupCount
	}
	repeatLast := func(count int, lsn uint64, next int) []wire.Position {
		return slices.Repeat([]wire.Position{{LSN: lsn, Exists: true, Next: layout.GetLogGroup(name, getGroup(next))}}, count)
	}
	type logs [groupCount][]wire.Position
	for description, test := range map[string]struct {
		logs          logs
		shardVersion  uint64
		nonVoterCount int
		suspects      []int
	}{
		"closed log":                       {logs: logs{repeatLast(3, 10, 0)}, shardVersion: 10},
		"shard ahead":                      {logs: logs{repeatLast(5, 10, 0)}, shardVersion: 11, suspects: []int{0}},
		"shard without a log":              {shardVersion: 1, suspects: []int{0}},
		"last record on a minority":        {logs: logs{slices.Concat(repeatLast(1, 11, 0), repeatLast(4, 10, 0))}, shardVersion: 10},
		"two records on a minority":        {logs: logs{slices.Concat(repeatLast(2, 12, 0), repeatLast(3, 10, 0))}, suspects: []int{0}},
		"majority with a non-voter":        {logs: logs{repeatLast(3, 10, 0)}, nonVoterCount: 1, suspects: []int{0}},
		"two moves":                        {logs: logs{repeatLast(3, 10, 1), repeatLast(3, 20, 2), repeatLast(3, 30, 2)}, shardVersion: 30},
		"moved home":                       {logs: logs{repeatLast(3, 21, 0), repeatLast(3, 20, 0)}, shardVersion: 21},
		"lost move":                        {logs: logs{repeatLast(5, 10, 0), repeatLast(5, 20, 1)}, suspects: []int{0, 1}},
		"lost moved log":                   {logs: logs{repeatLast(5, 10, 1)}, shardVersion: 15, suspects: []int{0, 1}},
		"move beside a rival at its LSN":   {logs: logs{slices.Concat(repeatLast(4, 10, 1), repeatLast(1, 10, 0)), repeatLast(5, 20, 1)}, suspects: []int{0, 1}},
		"moved log on a minority":          {logs: logs{repeatLast(5, 10, 1), repeatLast(2, 20, 1)}, suspects: []int{0, 1}},
		"move beyond the majority's LSN":   {logs: logs{slices.Concat(repeatLast(2, 11, 1), repeatLast(3, 10, 0)), repeatLast(5, 20, 1)}, suspects: []int{0, 1}},
		"moved log of a name with no lock": {logs: logs{nil, repeatLast(5, 20, 1)}},
	} {
		t.Run(description, func(t *testing.T) {
			nodes := make([]placement.Node, placement.MaxMemberCount)
			for index := range nodes {
				nodes[index].Address = fmt.Sprintf("host-%d:1", index)
			}
			clusterMap, err := placement.CreateMap(layout, time.Second, nodes)
			require.NoError(t, err)
			stored := inventories{}
			for _, node := range clusterMap.Nodes {
				stored[node.ID] = nodeInventory{}
			}
			var expected []placement.GroupIndex
			for index, positions := range test.logs {
				group := clusterMap.Groups[getGroup(index)]
				if group.RecordLoss(1); !slices.Contains(test.suspects, index) {
					expected = append(expected, group.Index)
				}
				for memberIndex, last := range positions {
					stored[group.Members[memberIndex].Node][group.Index] = &wire.GroupInventory{
						Group: group.Index, IsVoter: memberIndex >= test.nonVoterCount,
						Logs: []wire.LogSummary{{Database: wire.HashName(name), IsHome: index == 0, LastLSN: last.LSN, Last: last}},
					}
				}
			}
			shards := []wire.ShardState{{Name: name, AppliedLSN: test.shardVersion, MaxWrittenLSN: test.shardVersion, BlockCount: 1}}
			assert.ElementsMatch(t, expected, selectCleanGroups(clusterMap, stored, shards, stored))
		})
	}
}
