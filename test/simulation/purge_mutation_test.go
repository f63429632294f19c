package simulation

import "github.com/pumice-fleetworks/picket/test/harness"

func listPurgeMutations() []mutation {
	return []mutation{
		{"answer of every member before a purge", harness.Patch{
			Path: "internal/node/purge.go", Function: "isListedByAllMembers", Statement: "return len(lists) > 0",
		}, "TestRulePurgeNeedsTombstoneOnEveryMember", "open on CDE"},
		{"comparison of the members' tombstones", harness.Patch{
			Path: "internal/node/acceptor/floor.go", Function: "CanPurge", Statement: "others = nil",
		}, "TestRulePurgeNeedsTombstoneOnEveryMember", "open on CDE"},
		{"flush before the answer to a purge", harness.Patch{
			Path: "internal/node/purge.go", Function: "listDurableLocks", Statement: "request.AwaitsFlush = false",
		}, "TestRulePurgeNeedsDurableTombstones", "open on ABE"},
		{"floor of epochs", harness.Patch{
			Path: "internal/node/acceptor/floor.go", Function: "CheckFloor", Statement: "return nil",
		}, "TestRulePurgeKeepsOwnerFenced", "after it granted epoch"},
		{"owner's check for a purge", harness.Patch{
			Path: "internal/client/lease/purged.go", Function: "checkNotPurged", Statement: "return nil",
		}, "TestRulePurgeKeepsOwnerFenced", "commit of the earlier owner"},
		{"owner's check for its purged tombstone", harness.Patch{
			Path: "internal/client/lease/purged.go", Function: "checkNotPurged", Statement: "for _, state := range ListStates(grant.Responses) { state.Floors.Purged = 0 }",
		}, "TestRuleOwnerBuildsOnNoPurgedTombstone", "lease of the deleter"},
		{"denial in a catch-up", harness.Patch{
			Path: "internal/node/catchup/purged.go", Function: "IsPurged", Statement: "return false",
		}, "TestRuleOldDiskRevivesNoPurgedDatabase", "open on ABC"},
		{"denial of a source's purged states", harness.Patch{
			Path: "internal/node/logcopy.go", Function: "excludePurgedStates", Statement: "return",
		}, "TestRuleOldSourceRevivesNoPurgedDatabase", "open on BCD"},
		{"quorum of denials", harness.Patch{
			Path: "internal/node/catchup/purged.go", Function: "IsPurged", Statement: "lists = append(append(lists[:len(lists):len(lists)], lists...), lists...)",
		}, "TestRuleFloorsDenyNoLiveDatabase", "state after an open on CDE"},
		{"catch-up of the floors", harness.Patch{
			Path: "internal/protocol/commitlog/list.go", Function: "MergeLockLists", Statement: "defer func() { floors = wire.Floors{} }()",
		}, "TestRuleNewDatabaseOutranksOldDisk", "after the open of epoch"},
		{"skip of purged LSNs", harness.Patch{
			Path: "internal/client/logwriter/skip.go", Function: "SkipPurgedLSNs", Statement: "return nil",
		}, "TestRuleNewDatabaseOutranksOldDisk", "state after an open on ABC"},
		{"skip record", harness.Patch{
			Path: "internal/client/logwriter/skip.go", Function: "appendSkipRecord", Statement: "return nil",
		}, "TestRuleInterruptedSkipTrimsNoCommit", "state after an open on ACD"},
		{"restoration of a tombstone", harness.Patch{
			Path: "internal/client/logwriter/skip.go", Function: "restoreTombstone", Statement: "return nil",
		}, "TestRulePartialPurgeAllowsCreation", "not a chain"},
		{"floor in a denial", harness.Patch{
			Path: "internal/protocol/wire/floor.go", Function: "DeniesRank", Statement: "return l.GetRank() == 0",
		}, "TestRuleMissingNameDeletesNoShard", "replicas of the shard"},
		{"trim of a purged database's moved log", harness.Patch{
			Path: "internal/node/trim.go", Function: "fetchPurgedLSN", Statement: "return 0",
		}, "TestRuleMovedLogOfPurgedDatabaseIsTrimmed", "objects of the deleted database"},
	}
}
