package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const testName = "orders"

// createLog returns a home log with a checkpoint of no blocks, and with the records from firstLSN to lastLSN.
func createLog(exists bool, checkpointLSN, firstLSN, lastLSN uint64) []wire.LogSurvey {
	log := wire.LogSurvey{State: wire.LockState{Name: testName, Lock: wire.Lock{Epoch: 3}, Last: wire.Position{LSN: lastLSN, Exists: exists}}}
	if log.State.Checkpoint.LSN, log.State.Checkpoint.Exists = checkpointLSN, exists; lastLSN > checkpointLSN {
		log.Ranges = []wire.RecordRange{{FirstLSN: firstLSN, Count: lastLSN + 1 - firstLSN}}
	}
	return []wire.LogSurvey{log}
}

func createShard(version, blockCount uint64) []wire.ShardState {
	return []wire.ShardState{{Name: testName, Epoch: 3, AppliedLSN: version, MaxWrittenLSN: version, BlockCount: blockCount}}
}

func createSingleGroup(members []wire.GroupSurvey) (*placement.Map, surveys) {
	group, disks := &placement.Group{}, surveys{}
	for index := range placement.MaxMemberCount {
		node := placement.NodeID(index + 1)
		if group.Members = append(group.Members, placement.Member{Node: node}); index < len(members) {
			disks[node] = &wire.DiskSurvey{Groups: members[index : index+1]}
		}
	}
	return &placement.Map{Layout: placement.Layout{GroupCount: 1, ShardCount: 1, StripeBlockCount: 1}, Groups: []*placement.Group{group}}, disks
}

func TestRequirementsAndDamage(t *testing.T) {
	purged, tombstone := wire.GroupSurvey{Floors: wire.Floors{Epoch: 50, Purged: 50}}, wire.GroupSurvey{Logs: createLog(false, 40, 0, 40)}
	log := wire.GroupSurvey{Logs: createLog(true, 10, 11, 12)}
	for name, test := range map[string]struct {
		members                    []wire.GroupSurvey
		legacyLossCount            uint32
		expectedLSN, expectedEpoch uint64
		isDamaged                  bool
	}{
		"shard at the last record":      {members: []wire.GroupSurvey{log, {Shards: createShard(12, 1)}}, expectedLSN: 12},
		"last record without successor": {members: []wire.GroupSurvey{log}, expectedLSN: 11},
		"shard ahead":                   {members: []wire.GroupSurvey{log, {Shards: createShard(13, 1)}}, expectedLSN: 13, isDamaged: true},
		"empty shard ahead":             {members: []wire.GroupSurvey{log, {Shards: createShard(13, 0)}}, expectedLSN: 13, isDamaged: true},
		"hint ahead":                    {members: []wire.GroupSurvey{log, {Hints: []wire.HintRange{{Name: testName, Target: 13}}}}, expectedLSN: 13, isDamaged: true},
		"records on two disks":          {members: []wire.GroupSurvey{log, {Logs: createLog(true, 10, 13, 15)}}, expectedLSN: 14},
		"gap":                           {members: []wire.GroupSurvey{log, {Logs: createLog(true, 10, 14, 14)}}, expectedLSN: 13, isDamaged: true},
		"lost creation and deletion":    {members: []wire.GroupSurvey{{Shards: createShard(30, 0)}}, expectedEpoch: 30},
		"interrupted skip":              {members: []wire.GroupSurvey{{Logs: createLog(false, 0, 1, 1)}, tombstone}},
		"remains during a purge":        {members: []wire.GroupSurvey{purged, purged, tombstone, {Shards: createShard(30, 1)}}, expectedEpoch: 31},
		"too few denials": {
			members: []wire.GroupSurvey{purged, purged, {Shards: createShard(30, 1)}}, expectedLSN: 30, expectedEpoch: 30, isDamaged: true,
		},
		"denials after a loss of an earlier release": {
			members: []wire.GroupSurvey{purged, purged, purged, {Shards: createShard(30, 1)}}, legacyLossCount: 1, expectedLSN: 30, expectedEpoch: 30, isDamaged: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			clusterMap, disks := createSingleGroup(test.members)
			clusterMap.Groups[0].LossCount = test.legacyLossCount
			var expected []wire.Requirement
			if test.expectedLSN+test.expectedEpoch > 0 {
				expected = []wire.Requirement{{Name: testName, LSN: test.expectedLSN, Epoch: test.expectedEpoch}}
			}
			require.Equal(t, expected, computeRequirements(clusterMap, &plan{affectedGroups: []placement.GroupIndex{0}}, disks, disks))
			require.Equal(t, test.isDamaged, len(listDamagedNames(clusterMap, disks, disks)) > 0)
		})
	}
}

// The home group has the checkpoint at 10 and the records up to 12. Later records are in the groups to which the log has moved.
func TestDamageOfMovedLogs(t *testing.T) {
	for name, test := range map[string]struct {
		// movedRanges has the first and the last LSN of each moved log.
		movedRanges  [][2]uint64
		shardVersion uint64
		isDamaged    bool
	}{
		"two moves":            {[][2]uint64{{13, 20}, {21, 30}}, 30, false},
		"lost move":            {[][2]uint64{{14, 20}}, 10, true},
		"lost first moved log": {[][2]uint64{{21, 30}}, 10, true},
		"lost last moved log":  {[][2]uint64{{13, 20}}, 21, true},
	} {
		clusterMap, disks := createSingleGroup(nil)
		clusterMap.Layout.GroupCount = 3
		homeIndex := clusterMap.Layout.GetLockGroup(testName)
		for index := placement.GroupIndex(1); index < 3; index++ {
			clusterMap.Groups = append(clusterMap.Groups, &placement.Group{Index: index, Members: clusterMap.Groups[0].Members})
		}
		groups := []wire.GroupSurvey{{Group: homeIndex, Logs: createLog(true, 10, 11, 12), Shards: createShard(test.shardVersion, 1)}}
		for index, lsns := range test.movedRanges {
			groups = append(groups, wire.GroupSurvey{Group: (groups[index].Group + 1) % 3, Logs: createLog(true, 0, lsns[0], lsns[1])})
		}
		disks[1] = &wire.DiskSurvey{Groups: groups}
		require.Equal(t, test.isDamaged, len(listDamagedNames(clusterMap, disks, disks)) > 0, name)
	}
}

func TestPurgedNameIsNotDamagedBySecondRecovery(t *testing.T) {
	purged := wire.GroupSurvey{Floors: wire.Floors{Epoch: 50, Purged: 50}}
	members := []wire.GroupSurvey{purged, purged, purged, {Shards: createShard(30, 1)}}
	clusterMap, disks := createSingleGroup(members)
	scope := &plan{affectedGroups: []placement.GroupIndex{0}}
	first := computeRequirements(clusterMap, scope, disks, disks)
	require.Len(t, first, 1)
	require.Zero(t, first[0].LSN)
	for _, disk := range disks {
		disk.Groups[0].Logs = []wire.LogSurvey{{State: wire.LockState{Name: testName, Lock: wire.Lock{Epoch: first[0].Epoch}}}}
	}
	require.Empty(t, computeRequirements(clusterMap, scope, disks, disks))
	require.Empty(t, listDamagedNames(clusterMap, disks, disks))
}

// The first survey has read the chunk's holder before a new owner wrote it, and the record's holder afterwards.
func TestChunkOfARunningOwnerIsNotLost(t *testing.T) {
	chunks, scope := []wire.ChunkID{{LSN: 12, Checksum: 1}}, &plan{affectedGroups: []placement.GroupIndex{0}}
	recordLog, chunkLog := createLog(true, 10, 11, 12), createLog(true, 10, 11, 11)
	recordLog[0].Ranges[0].OriginEpoch, recordLog[0].IndexedChunks, chunkLog[0].Chunks = 3, chunks, chunks
	clusterMap, earlier := createSingleGroup([]wire.GroupSurvey{{Logs: recordLog}})
	_, later := createSingleGroup([]wire.GroupSurvey{{Logs: recordLog}, {Logs: chunkLog}})
	require.Equal(t, []wire.Requirement{{Name: testName, LSN: 11}}, computeRequirements(clusterMap, scope, earlier, later))
	require.Equal(t, []wire.Requirement{{Name: testName, LSN: 13}}, computeRequirements(clusterMap, scope, earlier, earlier))
}
