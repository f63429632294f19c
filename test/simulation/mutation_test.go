package simulation

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// mutation removes one mechanism from a test build.
type mutation struct {
	name  string
	patch harness.Patch
	// test must then fail with a message that contains expected.
	test, expected string
}

func listMutations() []mutation {
	return []mutation{
		{"epoch check", harness.Patch{
			Path: "internal/node/acceptor/lease.go", Function: "AdmitClaim",
			Statement: "if claim.Epoch < lock.Epoch { return false, nil }",
		}, "TestPromiseEpochFencesOwner", "after it granted epoch"},
		{"deadline check", harness.Patch{
			Path: "internal/node/acceptor/clock.go", Function: "CheckDeadline", Statement: "return nil",
		}, "TestPromiseNodesRejectLapsedLease", "after the lease had lapsed"},
		{"barrier", harness.Patch{
			Path: "internal/client/logwriter/barrier.go", Function: "AppendBarrier",
			Statement: "if len(recovery.Records) > 0 { return w.rewriteLastRecord(recovery) }",
		}, "TestRuleOpenEndsWithBarrier", "state after an open on ABC"},
		{"barrier of a settlement", harness.Patch{
			Path: "internal/client/logwriter/own_record.go", Function: "appendOwnRecord", Statement: "if w.abandonedCommit.LSN > 0 { return nil }",
		}, "TestSettledOutcomeIsFinal", "state after an open on ABC"},
		{"reservation of a handover", harness.Patch{
			Path: "internal/node/acceptor/reservation.go", Function: "checkReservation", Statement: "return nil",
		}, "TestPartialGrantEndsNoReservation", "a plain open's request for an epoch"},
		{"reservation against a second requester", harness.Patch{
			Path: "internal/node/acceptor/reservation.go", Function: "checkReservation", Statement: "if request.HandoverToken != 0 { return nil }",
		}, "TestHandoverReservesLease", "a second requester's open"},
		{"flush", harness.Patch{
			Path: "internal/node/handler.go", Function: "replyWhenDurable", Statement: "sequence = 0",
		}, "TestPromiseCommitSurvivesPowerLoss", "is not durable"},
		{"catch-up", harness.Patch{
			Path: "internal/node/logcopy.go", Function: "copyDatabase", Statement: "return nil",
		}, "TestRuleNoNodeVotesBeforeCatchUp", "does not see exactly the acknowledged commits"},
		{"generation check", harness.Patch{
			Path: "internal/node/acceptor/route.go", Function: "CheckGeneration", Statement: "return nil",
		}, "TestRuleQuorumHasOneGeneration", "find the record on A"},
		{"shard version check of reads", harness.Patch{
			Path: "internal/node/shardstore/read.go", Function: "ReadBlocks", Statement: "request.MinVersion = 0",
		}, "TestRuleStaleReplicaRefusesReads", "state after an open"},
		{"shard version check of batches", harness.Patch{
			Path: "internal/node/shardstore/write.go", Function: "WritePart", Statement: "part.Base = 0",
		}, "TestRuleStaleReplicaRefusesBatches", "wrong bytes"},
		{"shard version check of repair", harness.Patch{
			Path: "internal/node/shardstore/damage.go", Function: "applyPatch", Statement: "page.State.AppliedLSN = shard.header.AppliedLSN",
		}, "TestRuleCopyIsNotOlderThanDestination", "wrong bytes"},
		{"upper version bound of reads", harness.Patch{
			Path: "internal/node/shardstore/read.go", Function: "ReadBlocks", Statement: "request.MaxVersion = 1 << 60",
		}, "TestRuleReplicaRefusesSupersededReader", "wrong bytes"},
		{"rewrite of the last record", harness.Patch{
			Path: "internal/client/logwriter/writer.go", Function: "replicateRecord",
			Statement: "if record.OriginEpoch != w.lease.GetEpoch() { w.setCommitted(record.Position, false); return nil }",
		}, "TestRuleNextRecordWaitsForQuorum", "number of records sent"},
		{"catch-up of chunks", harness.Patch{
			Path: "internal/node/logcopy.go", Function: "copyChunks", Statement: "return nil",
		}, "TestRuleChunksAreKeptAndCopied", "read the chunk"},
		{"exclusion of checkpoints during a bulk load", harness.Patch{
			Path: "internal/client/volume/state.go", Function: "sealMemtable", Statement: "s.memtable.endsWithBulkLoadIntent = false",
		}, "TestRuleNoCheckpointRunsDuringBulkLoad", "number of parts after the bulk load"},
		{"fence of a bulk load's shards", harness.Patch{
			Path: "internal/client/quorum/takeover.go", Function: "countUsedShards", Statement: "return s.lease.Layout.CountShards(recovery.Checkpoint.Size)",
		}, "TestRuleTakeoverFencesBulkLoad", "number of fences"},
		{"shard versions of a bulk load", harness.Patch{
			Path: "internal/protocol/wire/bulk_load.go", Function: "ApplyBulkLoad", Statement: "return Checkpoint{Position: position, ShardVersions: v.ShardVersions}",
		}, "TestRuleBulkLoadSetsShardVersions", "A claims the checkpoint"},
		{"load check of a discard", harness.Patch{
			Path: "internal/node/repair/discard.go", Function: "readCheckpoints", Statement: "return nil, false, nil",
		}, "TestRuleCorruptReplicaKeepsBulkLoadVersion", "version of shard 0 on A"},
		{"audit before the end of a move", harness.Patch{
			Path: "internal/monitor/audit.go", Function: "needsLeavingNode", Statement: "return false",
		}, "TestRegressionStoppedNodeWithLastCopyIsNotRemoved", "groups that wait for the disk of B"},
		{"third copy of a batch", harness.Patch{
			Path: "internal/client/shardclient/hint.go", Function: "ensureThirdCopy", Statement: "return nil",
		}, "TestRuleHintsAreBounded", "expected three copies"},
		{"omission of superseded hints", harness.Patch{
			Path: "internal/node/shardstore/superseded.go", Function: "IsDeltaSuperseded", Statement: "return false, nil",
		}, "TestPromiseHintsSurviveLossOfCurrentReplicas", "lost blocks"},
		{"retention of hints", harness.Patch{
			Path: "internal/node/hintstore/store.go", Function: "DropHints", Statement: "getObsoleteVersion = func(shardstore.Key) uint64 { return 1 << 60 }",
		}, "TestPromiseHintsSurviveLossOfCurrentReplicas", "damaged databases"},
		{"checkpoint of an idle owner", harness.Patch{
			Path: "internal/client/volume/checkpointer.go", Function: "drawDelay", Statement: "return 1000 * time.Hour",
		}, "TestNextOpenFreesChunksOfKilledOwner", "bytes of chunks"},
		{"trim of chunks", harness.Patch{
			Path: "internal/node/logstore/chunks.go", Function: "trimChunksLocked", Statement: "lastLSN = 0",
		}, "TestNextOpenFreesChunksOfKilledOwner", "bytes of chunks"},
		{"state check of a delete without a lease", harness.Patch{
			Path: "internal/admin/catalog/catalog.go", Function: "checkState", Statement: "return nil",
		}, "TestPausedDeleteOfBrokenLogKeepsLaterSnapshot", "number of snapshots"},
		{"state check of the open that deletes a broken log", harness.Patch{
			Path: "internal/client/quorum/takeover.go", Function: "recoverDatabase", Statement: "options.BrokenLogEnd = 1 << 63",
		}, "TestPausedDeleteOfBrokenLogKeepsLaterSnapshot", "describe the snapshot's database"},
		{"check of the prefetched log", harness.Patch{
			Path: "internal/client/logreader/reader.go", Function: "reuseLog", Statement: "return prefetched, nil",
		}, "TestRuleGrantsConfirmPrefetchedLog", "does not see exactly the acknowledged commits"},
	}
}

// listMaskingChecks returns further patches of the mutations with these names. Each removes a second check, which would hide the lack of the first.
func listMaskingChecks() []mutation {
	return []mutation{{name: "shard versions of a bulk load", patch: harness.Patch{
		Path: "internal/node/shardstore/extension.go", Function: "extendDefinedSlots", Statement: "return 0, nil",
	}}}
}

// mutationVariable names the one mutation that is active in the result of buildMutatedWorker.
const mutationVariable = "PICKET_TEST_MUTATION"

// buildMutatedWorker builds one program with all mutations, because a build for each would take most of this package's time.
func buildMutatedWorker(t *testing.T, mutations []mutation) workerProgram {
	var patches []harness.Patch
	for _, removed := range mutations {
		patch, directory := removed.patch, filepath.Dir(removed.patch.Path)
		patch.Statement = fmt.Sprintf("if activeMutation == %q {\n%s\n}", removed.name, patch.Statement)
		patches = append(patches, patch, harness.Patch{
			Path:         filepath.Join(directory, "active_mutation.go"),
			Declarations: fmt.Sprintf(`package %s; import "os"; var activeMutation = os.Getenv(%q)`, filepath.Base(directory), mutationVariable),
		})
	}
	return buildWorker(t, false, patches...)
}

// TestMutations checks that each safety rule has a test that fails without it.
func TestMutations(t *testing.T) {
	t.Parallel()
	mutations := slices.Concat(listMutations(), listMoveMutations(), listReaderMutations(), listSnapshotMutations(), listPurgeMutations(), listLossMutations(), listWatermarkMutations(), listRegistrationMutations(), listRestoreMutations(), listHistoryRuleMutations(), listSwapMutations(), listResizeMutations(), listOmissionMutations(), listOwnershipMutations(), listEvictionMutations(), listRebuildMutations(), listDomainMutations(), listLivenessMutations(), listPositionMutations())
	worker := buildMutatedWorker(t, slices.Concat(mutations, listMaskingChecks()))
	for index, removed := range mutations {
		if slices.ContainsFunc(mutations[:index], func(earlier mutation) bool { return earlier.name == removed.name }) {
			t.Fatalf("two mutations have the name %q, and would be active together", removed.name)
		}
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			mutated := worker
			mutated.environment = []string{mutationVariable + "=" + removed.name}
			output, err := mutated.runTests(t.Context(), "^"+removed.test+"$")
			if err == nil || !bytes.Contains(output, []byte(removed.expected)) {
				t.Errorf("%s without the %s: %v, expected a failure with %q\n%s", removed.test, removed.name, err, removed.expected, output)
			}
		})
	}
}
