package simulation

import "github.com/pumice-fleetworks/picket/test/harness"

// listReaderMutations removes each rule of a reader without the lease.
func listReaderMutations() []mutation {
	return []mutation{
		{"omission of a record", harness.Patch{
			Path: "internal/client/logreader/confirm.go", Function: "countAbsences", Statement: "return 0",
		}, "TestRuleReaderOmitsRecordThatMajorityLacks", "state of a read"},
		{"majority for an omission", harness.Patch{
			Path: "internal/client/logreader/confirm.go", Function: "countAbsences", Statement: "count = 1",
		}, "TestRuleMembersCopyLastRecordForReader", "or a later one"},
		{"confirmation", harness.Patch{
			Path: "internal/client/logreader/confirm.go", Function: "decideLastRecord", Statement: "return true, nil",
		}, "TestRuleReaderOmitsRecordThatMajorityLacks", "state of a read"},
		{"reader's check of the home epoch", harness.Patch{
			Path: "internal/client/logreader/confirm.go", Function: "isEpochCurrent", Statement: "return true",
		}, "TestRuleReaderChecksHomeEpoch", "state of a read"},
		{"confirmation's check of the member's epoch", harness.Patch{
			Path: "internal/node/acceptor/confirmation.go", Function: "CheckConfirmation", Statement: "memberEpoch = 0",
		}, "TestRuleConfirmationChecksMemberEpoch", "state of a read"},
		{"copy from a member", harness.Patch{
			Path: "internal/node/reader.go", Function: "fetchRecord", Statement: "return nil, wire.StatusNotFound",
		}, "TestRuleMembersCopyLastRecordForReader", "confirm the record"},
		{"rewrite after an abandoned takeover", harness.Patch{
			Path: "internal/client/logwriter/barrier.go", Function: "CommitLastRecord", Statement: "return nil",
		}, "TestRuleMemberFinishesAbandonedTakeover", "begin a read"},
		{"pin of a chunk", harness.Patch{
			Path: "internal/node/logstore/chunkpin.go", Function: "PinChunks", Statement: "return nil",
		}, "TestRulePinsOutlastCheckpoints", "pinned version is no longer available"},
		{"start of a read at a checkpoint", harness.Patch{
			Path: "internal/client/quorum/read_start.go", Function: "tryStartAtCheckpoint", Statement: "return false",
		}, "TestReaderProceedsBesideContinuousCheckpoints", "round trips before a read"},
		{"renewal of pins", harness.Patch{
			Path: "internal/client/quorum/pinned_log.go", Function: "renewPins", Statement: "return",
		}, "TestRulePinsOutlastCheckpoints", "pinned version is no longer available"},
		{"expiry of a chunk's pin", harness.Patch{
			Path: "internal/node/logstore/chunkpin.go", Function: "PinChunks", Statement: "timeout = time.Hour",
		}, "TestRulePinsOfDeadOrIdleReaderEnd", "chunk_log_live_bytes > 0"},
		{"expiry of a shard's pin", harness.Patch{
			Path: "internal/node/shardstore/pin.go", Function: "CreatePin", Statement: "timeout = time.Hour",
		}, "TestRulePinsOfDeadOrIdleReaderEnd", "shard_pins > 0"},
		{"bound of a reader's checkpoint", harness.Patch{
			Path: "internal/client/logreader/follow.go", Function: "FindLSNBound", Statement: "return 1, nil",
		}, "TestRuleMemberFinishesAbandonedTakeover", "or a later one"},
	}
}
