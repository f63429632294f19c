package audit_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/monitor/audit"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	checkpointLSN  = 10
	pageGroupCount = 16
)

// storedGroup is a node's answers about one group.
type storedGroup struct{ requirements, copies wire.GroupInventory }

// testCluster is a transport.Network whose nodes answer from fixed inventories.
type testCluster struct {
	clusterMap *placement.Map
	// groupsByAddress holds each node's groups in ascending order.
	groupsByAddress map[string][]*storedGroup
	// members is indexed by group, and then like placement.Group.Members.
	members         [][]*storedGroup
	hasListedCopies atomic.Bool
}

func newCluster(t testing.TB, nodeCount int, layout placement.Layout) *testCluster {
	nodes := make([]placement.Node, nodeCount)
	for index := range nodes {
		nodes[index].Address = fmt.Sprintf("host-%d:1", index)
	}
	clusterMap, err := placement.CreateMap(layout, time.Second, nodes)
	require.NoError(t, err)
	c := &testCluster{clusterMap: clusterMap, groupsByAddress: map[string][]*storedGroup{}, members: make([][]*storedGroup, layout.GroupCount)}
	for _, group := range clusterMap.Groups {
		for _, member := range group.Members {
			node, list := clusterMap.GetNode(member.Node), wire.GroupInventory{Group: group.Index, IsVoter: true}
			stored := &storedGroup{list, list}
			node.IsUp, c.groupsByAddress[node.Address] = true, append(c.groupsByAddress[node.Address], stored)
			c.members[group.Index] = append(c.members[group.Index], stored)
		}
	}
	return c
}

// addDatabase stores a checkpoint that fills every shard, and five further records on the first three members.
func (c *testCluster) addDatabase(name string) {
	layout := c.clusterMap.Layout
	checkpoint := wire.Checkpoint{Position: wire.Position{LSN: checkpointLSN, Size: 1 << 30}}
	for shard := range placement.ShardIndex(layout.ShardCount) {
		checkpoint.ShardVersions = append(checkpoint.ShardVersions, checkpointLSN)
		for _, replica := range c.members[layout.GetShardGroup(name, shard)][:placement.ReplicaCount] {
			replica.copies.Shards = append(replica.copies.Shards, wire.ShardSummary{Database: wire.HashName(name), Shard: shard, AppliedLSN: checkpointLSN})
		}
	}
	for index, member := range c.members[layout.GetLockGroup(name)] {
		member.requirements.Checkpoints = append(member.requirements.Checkpoints, wire.CheckpointSummary{Name: name, Checkpoint: checkpoint})
		log := wire.LogSummary{Database: wire.HashName(name), TrimLSN: checkpointLSN, LastLSN: checkpointLSN, IsHome: true}
		member.requirements.Logs, member.copies.Logs = append(member.requirements.Logs, log), append(member.copies.Logs, log)
		if index < placement.ReplicaCount {
			member.addRecords(checkpointLSN+1, 5, 1)
		}
	}
}

// addRecords extends the log of the database that was added last.
func (s *storedGroup) addRecords(firstLSN, count, originEpoch uint64) {
	index := len(s.copies.Logs) - 1
	s.requirements.Logs[index].LastLSN = firstLSN + count - 1
	s.copies.Logs[index].Ranges = append(s.copies.Logs[index].Ranges, wire.RecordRange{FirstLSN: firstLSN, Count: count, OriginEpoch: originEpoch})
}

// Send implements transport.Network.
func (c *testCluster) Send(endpoint transport.Endpoint, _ transport.TrafficClass, message wire.Message, completion transport.Completion) {
	groups, isReachable := c.groupsByAddress[endpoint.Address]
	if !isReachable {
		completion.Complete(nil, errors.New("node is unreachable"))
		return
	}
	request, page := message.(*wire.GetInventory), &wire.Inventory{IsLastPage: true}
	c.hasListedCopies.Store(request.ListsCopies)
	for _, stored := range groups {
		switch {
		case stored.copies.Group < request.FirstGroup:
		case len(page.Groups) == pageGroupCount:
			page.IsLastPage = false
		case request.ListsCopies:
			page.Groups = append(page.Groups, stored.copies)
		default:
			page.Groups = append(page.Groups, stored.requirements)
		}
	}
	var reply wire.Reply
	err := codec.DecodeValue(codec.AppendValue(nil, new(wire.NewReply(page, nil))), &reply)
	completion.Complete(&reply, err)
}

func (c *testCluster) getMap() *placement.Map { return c.clusterMap }

func (c *testCluster) disconnectMembers(indexes ...int) {
	for _, index := range indexes {
		delete(c.groupsByAddress, c.clusterMap.GetNode(c.clusterMap.Groups[0].Members[index].Node).Address)
	}
}

func TestFindings(t *testing.T) {
	lowerVersion := func(s *storedGroup) { s.copies.Shards[0].AppliedLSN-- }
	removeFirstRecord := func(s *storedGroup) {
		s.copies.Logs[0].Ranges[0] = wire.RecordRange{FirstLSN: checkpointLSN + 2, Count: 4, OriginEpoch: 1}
	}
	chunks := []wire.ChunkID{{LSN: checkpointLSN + 1}}
	for name, test := range map[string]struct {
		// change is applied to the first changedCount members.
		changedCount        int
		change              func(*storedGroup)
		silentMembers       []int
		expected            wire.Finding
		expectedRepairCount int
	}{
		"complete":                {},
		"batch in flight":         {changedCount: 1, change: func(s *storedGroup) { s.copies.Shards[0].AppliedLSN++ }},
		"record in flight":        {changedCount: 2, change: func(s *storedGroup) { s.addRecords(checkpointLSN+6, 1, 1) }},
		"abandoned chunk":         {changedCount: 2, change: func(s *storedGroup) { s.copies.Logs[0].IntactChunks = chunks }},
		"trim in flight":          {changedCount: 1, change: func(s *storedGroup) { s.copies.Logs[0].TrimLSN, s.copies.Logs[0].Ranges = checkpointLSN+5, nil }},
		"one stale replica":       {1, lowerVersion, nil, wire.Finding{ShardCount: 1}, 1},
		"equally stale replicas":  {3, lowerVersion, nil, wire.Finding{ShardCount: 1, HasLostData: true, LacksCurrentReplica: true}, 3},
		"patchable replicas":      {3, func(s *storedGroup) { s.copies.Shards[0].Condition = wire.ShardDamaged }, nil, wire.Finding{ShardCount: 1, LacksIntactReplica: true}, 3},
		"record on two members":   {1, removeFirstRecord, nil, wire.Finding{LogCount: 1}, 3},
		"another owner's records": {1, func(s *storedGroup) { s.copies.Logs[0].Ranges[0].OriginEpoch++ }, nil, wire.Finding{LogCount: 1}, 3},
		"gap":                     {3, removeFirstRecord, nil, wire.Finding{LogCount: 1, HasLostData: true}, 5},
		"corrupt chunks":          {3, func(s *storedGroup) { s.copies.Logs[0].CorruptChunks = chunks }, nil, wire.Finding{LogCount: 1, HasLostData: true}, 5},
		"silent current replica":  {2, lowerVersion, []int{2}, wire.Finding{ShardCount: 1, LogCount: 1, IsUnverified: true}, 0},
		"silent majority":         {silentMembers: []int{2, 3, 4}, expected: wire.Finding{ShardCount: 1, LogCount: 1, IsUnverified: true}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 5, placement.Layout{GroupCount: 1, StripeBlockCount: 1, ShardCount: 1})
				c.addDatabase("orders")
				for _, member := range c.members[0][:test.changedCount] {
					test.change(member)
				}
				c.disconnectMembers(test.silentMembers...)
				result := audit.Run(t.Context(), c, c.getMap)
				finding, _ := result.Report.GetFinding(0)
				require.Equal(t, test.expected, finding)
				require.Equal(t, test.expected.HasLostData, result.Report.DamagedDatabaseCount == 1)
				require.Len(t, result.Repairs, test.expectedRepairCount)
				require.Len(t, result.Report.SilentNodes, len(test.silentMembers))
			})
		})
	}
}

// BenchmarkAudit includes the encoding and decoding of the inventories.
func BenchmarkAudit(b *testing.B) {
	for _, nodeCount := range []int{120, 1000} {
		b.Run(fmt.Sprint(nodeCount, " nodes"), func(b *testing.B) {
			c := newCluster(b, nodeCount, placement.Layout{GroupCount: uint32(32 * nodeCount), StripeBlockCount: 1024, ShardCount: 8})
			for index := range 40_000 {
				c.addDatabase(fmt.Sprint("tenants/", index))
			}
			for b.Loop() {
				result := audit.Run(b.Context(), c, c.getMap)
				require.Empty(b, result.Report.Findings)
				b.ReportMetric(float64(result.EntryCount), "entries")
			}
		})
	}
}

// With three members, a checkpoint on two of them suffices to trim a log outside its home group.
func TestMovedLogIsTrimmedDuringAudit(t *testing.T) {
	for checkpointCopyCount, expected := range map[int]uint32{0: 1, 2: 1, 3: 0} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, placement.ReplicaCount, placement.Layout{GroupCount: 2, StripeBlockCount: 1, ShardCount: 1})
			home := wire.LogSummary{Database: wire.HashName("orders"), IsHome: true, TrimLSN: checkpointLSN, LastLSN: checkpointLSN}
			moved := wire.LogSummary{Database: home.Database, LastLSN: checkpointLSN + 1}
			for index := range placement.ReplicaCount {
				for group, log := range []wire.LogSummary{home, moved} {
					member := c.members[group][index]
					member.requirements.Logs = []wire.LogSummary{log}
					if !log.IsHome || index < checkpointCopyCount {
						log.TrimLSN, log.LastLSN = moved.LastLSN, moved.LastLSN
					}
					member.copies.Logs = []wire.LogSummary{log}
				}
			}
			result := audit.Run(t.Context(), c, c.getMap)
			finding, _ := result.Report.GetFinding(0)
			require.Equal(t, wire.Finding{LogCount: expected}, finding, "with %d copies of the checkpoint", checkpointCopyCount)
		})
	}
}

// Only its holders show that a record is outside the home group, so their silence must not end the finding.
func TestHoldersOfMovedRecordBecomeSilentDuringAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, placement.ReplicaCount, placement.Layout{GroupCount: 2, StripeBlockCount: 1, ShardCount: 1})
		home := wire.LogSummary{Database: wire.HashName("orders"), IsHome: true, TrimLSN: checkpointLSN, LastLSN: checkpointLSN}
		for _, member := range c.members[1] {
			member.setLog(home)
		}
		for _, holder := range c.members[0][:2] {
			holder.setLog(wire.LogSummary{Database: home.Database})
			holder.addRecords(checkpointLSN+1, 2, 1)
		}
		// The audit gets the map only between its passes over the nodes.
		result := audit.Run(t.Context(), c, func() *placement.Map {
			if c.hasListedCopies.Load() {
				c.disconnectMembers(0, 1)
			}
			return c.clusterMap
		})
		require.Len(t, result.Report.SilentNodes, 2)
		require.NotEmpty(t, result.Report.Findings)
	})
}

func (s *storedGroup) setLog(log wire.LogSummary) {
	s.requirements.Logs, s.copies.Logs = []wire.LogSummary{log}, []wire.LogSummary{log}
}

// A member that has trimmed a record no longer lists its chunks.
func TestTrimOnSomeMembersHidesNoMissingChunk(t *testing.T) {
	chunks := []wire.ChunkID{{LSN: checkpointLSN + 1}}
	for name, test := range map[string]struct {
		nodeCount, trimmedCount int
		// corruptChunks are those of the third member, which has no intact one.
		corruptChunks    []wire.ChunkID
		expectedLogCount uint32
	}{
		"one of three":         {3, 1, nil, 1},
		"two of three":         {3, 2, nil, 1},
		"three of three":       {3, 3, nil, 0},
		"one of five, corrupt": {5, 1, chunks, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, test.nodeCount, placement.Layout{GroupCount: 1, StripeBlockCount: 1, ShardCount: 1})
				c.addDatabase("orders")
				members := c.members[0]
				members[1].copies.Logs[0].IntactChunks, members[2].copies.Logs[0].CorruptChunks = chunks, test.corruptChunks
				for _, member := range members[:test.trimmedCount] {
					member.setLog(wire.LogSummary{Database: wire.HashName("orders"), IsHome: true, TrimLSN: checkpointLSN + 5, LastLSN: checkpointLSN + 5})
				}
				result := audit.Run(t.Context(), c, c.getMap)
				finding, _ := result.Report.GetFinding(0)
				assert.Equal(t, wire.Finding{LogCount: test.expectedLogCount}, finding)
			})
		})
	}
}

// A client of release 0.3.0 commits on the three fastest members.
func TestCopiesInOneRackAreDistinguishedFromMissingCopies(t *testing.T) {
	for lastRecordCopyCount, expected := range map[int]wire.Finding{3: {LogCount: 1, ColocatedLogCount: 1}, 2: {LogCount: 1}} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 5, placement.Layout{GroupCount: 1, StripeBlockCount: 1, ShardCount: 1})
			for index, member := range c.clusterMap.Groups[0].Members {
				c.clusterMap.GetNode(member.Node).Rack = string("aaabc"[index])
			}
			c.addDatabase("orders")
			for _, member := range c.members[0][:lastRecordCopyCount] {
				member.addRecords(checkpointLSN+6, 1, 2)
			}
			c.members[0][2].requirements.Logs[0].LastLSN = checkpointLSN + 6
			result := audit.Run(t.Context(), c, c.getMap)
			require.Equal(t, []wire.Finding{expected}, result.Report.Findings)
			require.Len(t, result.Repairs, placement.MaxMemberCount-lastRecordCopyCount)
		})
	}
}
