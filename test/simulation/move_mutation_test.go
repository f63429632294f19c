package simulation

import "github.com/pumice-fleetworks/picket/test/harness"

// listMoveMutations removes each rule of the movable log.
func listMoveMutations() []mutation {
	return []mutation{
		{"group in a catch-up's reads", harness.Patch{
			Path: "internal/node/logcopy.go", Function: "getRoute", Statement: "return wire.Route{Name: name}",
		}, "TestRuleCatchUpCopiesMovedLog", "not a chain"},
		{"wait for a move", harness.Patch{
			Path: "internal/client/logwriter/own_record.go", Function: "finishOwnRecord",
			Statement: "if move := w.unfinished; move != nil { _ = w.replicateRecord(*move, 0); w.setCommitted(move.Position, true); w.unfinished = nil }",
		}, "TestRuleNewGroupWaitsForMove", "number of records sent to the new group"},
		{"reservation of the chunks' LSN", harness.Patch{
			Path: "internal/client/logwriter/own_record.go", Function: "isNextLSNReserved", Statement: "return false",
		}, "TestRuleNoRecordSeparatesChunksFromIndex", "LSN of the index"},
		{"seal", harness.Patch{
			Path: "internal/node/seal.go", Function: "sealLog", Statement: "request.Epoch = 1",
		}, "TestRuleTakeoverSealsEachGroup", "after it granted epoch"},
		{"pursuit of a move on a minority", harness.Patch{
			Path: "internal/client/logreader/reader.go", Function: "readGroup",
			Statement: "if logGroup != placement.HomeGroup && slices.ContainsFunc(r.listHomeStates(), func(state *wire.LockState) bool { return state.Last.LSN == 0 }) " +
				"{ return &commitlog.Union{}, nil }",
		}, "TestRuleTakeoverFollowsMoveOnMinority", "does not see exactly the acknowledged commits"},
		{"rewrite of a move", harness.Patch{
			Path: "internal/client/logwriter/writer.go", Function: "replicateRecord",
			Statement: "if record.OriginEpoch != w.lease.GetEpoch() && len(record.Payload) > 0 && record.Next != w.getCommitted().Next " +
				"{ w.setCommitted(record.Position, false); return nil }",
		}, "TestRuleTakeoverFollowsMoveOnMinority", "state after an open on CDE"},
		{"seal of a reacquisition", harness.Patch{
			Path: "internal/client/logreader/reader.go", Function: "SealEnd", Statement: "return r.listAllStates(), nil",
		}, "TestRuleReacquisitionSealsLog", "commit after another owner's open"},
		{"barrier of a reacquisition", harness.Patch{
			Path: "internal/client/logwriter/own_record.go", Function: "AppendLateBarrier", Statement: "return",
		}, "TestRuleReacquisitionEndsWithBarrier", "a barrier was sent"},
		{"majority for a trim", harness.Patch{
			Path: "internal/node/acceptor/log.go", Function: "SelectTrimPosition", Statement: "isDurable = func([]placement.NodeID) bool { return true }",
		}, "TestRuleTrimNeedsCheckpointOnMajority", "checkpoint on two members"},
		{"poll for a trim", harness.Patch{
			Path: "internal/node/trim.go", Function: "pollCheckpoints", Statement: "return nil",
		}, "TestRuleTrimNeedsCheckpointOnMajority", "checkpoint on all members"},
		{"check of the trim LSN", harness.Patch{
			Path: "internal/protocol/commitlog/chain.go", Function: "CheckTrim", Statement: "return nil",
		}, "TestRuleTrimAboveCheckpointRereadsHome", "number of records sent below the checkpoint"},
		{"restart from the home group", harness.Patch{
			Path: "internal/client/logreader/recovery.go", Function: "rereadHome", Statement: "r.term = lease.StartTerm(r.lease.Client); return r, nil",
		}, "TestRuleNewReadingsRereadHome", "number of records sent below the checkpoint"},
		{"check of the clock reading", harness.Patch{
			Path: "internal/node/acceptor/clock.go", Function: "CheckReading", Statement: "return nil",
		}, "TestRuleForgottenEpochAdmitsNoStaleOwner", "after it granted epoch"},
		{"confirmation of the clock reading", harness.Patch{
			Path: "internal/client/lease/lease.go", Function: "BuildGuard", Statement: "l.GetTerm().Readings = l.Client.CopyClockReadings()",
		}, "TestRuleForgottenEpochAdmitsNoStaleOwner", "after it granted epoch"},
		{"age limit of an append's reading", harness.Patch{
			Path: "internal/node/seal.go", Function: "checkReading", Statement: "maxAge = acceptor.GetRetention(v.leaseDuration)",
		}, "TestPromiseLogGroupRejectsLapsedLease", "commit after the lease"},
		{"comparison of a reading with the catch-up", harness.Patch{
			Path: "internal/node/acceptor/clock.go", Function: "CheckReading", Statement: "m.catchUpTime = 0",
		}, "TestRuleReadingMustFollowCatchUp", "from before the catch-up"},
		{"retention", harness.Patch{
			Path: "internal/node/trim.go", Function: "forgetEmptyLogs", Statement: "retention = 0",
		}, "TestRuleEmptyLogIsForgottenAfterRetention", "before the retention ends"},
		{"move before a close", harness.Patch{
			Path: "internal/client/logwriter/own_record.go", Function: "MoveLogHome", Statement: "return head",
		}, "TestRuleCloseMovesLogHome", "number of seals"},
		{"refusals in a frame", harness.Patch{
			Path: "internal/client/logwriter/outcome.go", Function: "isPartDurableLocked", Statement: "return true",
		}, "TestRefusedRecordDelaysNoOther", "acknowledgements, expected 3"},
	}
}
