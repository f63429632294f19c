package simulation

import (
	"github.com/pumice-fleetworks/picket/test/harness"
)

func listLossMutations() []mutation {
	return []mutation{
		{"union of the logs in a recovery", harness.Patch{
			Path: "internal/node/recovery.go", Function: "copyUnion", Statement: "return wire.Floors{}, nil",
		}, "TestRuleRecoveryStoresTheUnionOfTheLogs", "has lost commits"},
		{"check of the required LSN", harness.Patch{
			Path: "internal/protocol/commitlog/required.go", Function: "CheckRequiredLSN", Statement: "return nil",
		}, "TestRuleDamageOutlastsItsEvidence", "open db: the reader got"},
		{"lock object for the shards of a lost name", harness.Patch{
			Path: "internal/monitor/recovery/damage.go", Function: "computeRequirements", Statement: "return nil",
		}, "TestRuleLostLockObjectDeletesNoShard", "required LSN: is 0"},
		{"epoch above the shards after a loss", harness.Patch{
			Path: "internal/monitor/recovery/damage.go", Function: "computeMinEpoch", Statement: "e.emptyShardLSN = 0",
		}, "TestRuleNewDatabaseOutranksTheEmptyShardsOfALostOne", "outranks the lost shard"},
		{"abort of a recovery by a registration", harness.Patch{
			Path: "internal/monitor/recovery/plan.go", Function: "checkSameProcesses", Statement: "return nil",
		}, "TestRuleRegistrationAbortsARecovery", "the data directory may have lost commits"},
		{"deregistration of the absent nodes", harness.Patch{
			Path: "internal/monitor/recovery/plan.go", Function: "registerAbsentNodes", Statement: "if bootID == placement.DeregisteredBootID { return }",
		}, "TestRuleAbsentNodeIsNoSourceDuringARecovery", "begin a read"},
		{"wait of a recovery for running writes", harness.Patch{
			Path: "internal/node/shard_writes.go", Function: "hasWriteBefore", Statement: "return false",
		}, "TestRuleRecoveryWaitsForARunningCopy", "open db: the reader got"},
		{"refusal of opens until an earlier release's loss is migrated", harness.Patch{
			Path: "internal/client/quorum/legacy_loss.go", Function: "checkLegacyLoss", Statement: "return nil",
		}, "TestRuleUnsearchedLossOfEarlierReleaseWaitsForEveryNode", "open db: the reader got"},
	}
}
