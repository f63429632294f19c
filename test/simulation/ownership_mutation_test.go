package simulation

import "github.com/pumice-fleetworks/picket/test/harness"

func listOwnershipMutations() []mutation {
	return []mutation{
		{"wait for unknown leases", harness.Patch{
			Path: "internal/node/unknown_lease.go", Function: "assumeUnknownLeases", Statement: "return",
		}, "TestOpenAfterRestoreWaitsForSurvivingOwner", "the surviving owner reads beside a new one"},
		{"inheritance of unknown leases", harness.Patch{
			Path: "internal/node/unknown_lease.go", Function: "assumeUnknownLeases", Statement: "if countMissingVoters(row, sources) == 0 { return }",
		}, "TestOpenAfterRestoreWaitsForSurvivingOwner", "the surviving owner reads beside a new one"},
		{"exemption of a new cluster from unknown leases", harness.Patch{
			Path: "internal/node/unknown_lease.go", Function: "assumeUnknownLeases", Statement: "n.isFirstProcess.Store(false)",
		}, "TestOpenWaitsForNoLeaseInNewClusterOrAfterRollingRestart", "its nodes have restarted"},
		{"repetition of a failed release", harness.Patch{
			Path: "internal/client/lease/release.go", Function: "repeatRelease", Statement: "return nil",
		}, "TestReopenAfterRestartWaitsForNoOwnLease", "milliseconds to reopen"},
		{"wait of a removal for a dispute", harness.Patch{
			Path: "internal/node/logcopy.go", Function: "recordDispute", Statement: "return",
		}, "TestShrinkWaitsForResolutionOfDispute", "commit log is not a chain"},
		{"marker of a dispute", harness.Patch{
			Path: "internal/protocol/commitlog/dispute.go", Function: "WithholdDisputes", Statement: "isVoter = true",
		}, "TestLostDiskBesideClonedOwnerNeedsOperator", "does not see exactly the acknowledged commits"},
	}
}
