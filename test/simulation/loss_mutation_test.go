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
		{"abort of a recovery by a registration", harness.Patch{
			Path: "internal/monitor/recovery/plan.go", Function: "checkSameProcesses", Statement: "return nil",
		}, "TestRuleRegistrationAbortsARecovery", "the data directory may have lost commits"},
		{"refusal of opens until an earlier release's loss is migrated", harness.Patch{
			Path: "internal/client/quorum/legacy_loss.go", Function: "checkLegacyLoss", Statement: "return nil",
		}, "TestRuleUnsearchedLossOfEarlierReleaseWaitsForEveryNode", "open db: the reader got"},
	}
}
