package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// No commit is lost, so the owner's verification of its last record would succeed.
func TestRuleRecoveryEndsEarlierLeases(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "before the recovery")
		s.acceptOldDisks(memberLetters)
		s.requireHealth()
		s.requireError("commit of the earlier owner", owner.fillBlocks(0, 1, 'x'), lease.ErrDisksLost)
	})
}

// The restore loses only an election.
func TestRuleChangeOfHistoryEndsLeases(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "before the snapshot")
		time.Sleep(checkpointDelay)
		restoreServers := s.copyServers(memberLetters)
		s.cutPower(nil)()
		time.Sleep(2 * s.Lease)
		restoreServers()
		s.requireError("commit of the earlier owner", owner.fillBlocks(0, 1, 'x'), lease.ErrDisksLost)
	})
}

// The read is repeated under the restored map, before a renewal has failed the lease.
func TestRuleReadDoesNotContinueInAnotherHistory(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.createStripes()
		restoreServers := s.copyServers(memberLetters)
		s.cutPower(nil)()
		time.Sleep(witnessDelay)
		owner := s.openOn(memberLetters)
		s.blockMessages(selectTypes("", &wire.Renew{}, &wire.Probe{}))
		waitForRead := startOperation(func() error {
			time.Sleep(time.Millisecond)
			return owner.verifyContent()
		})
		restoreServers()
		s.requireError("read of the earlier owner", waitForRead(), lease.ErrDisksLost)
	})
}

// Only E has the last ticks of the lost leader's timeline, which the new leader must not use again.
func TestRuleRestoredMapStartsATimeline(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.applyToMembers("ABCD", (*nodeHost).cutPower)
		time.Sleep(10 * time.Second)
		startMonitors := s.cutPower(nil)
		s.getMember('E').cutPower()
		s.monitors.emptyStore()
		startMonitors()
		s.restartMembers("ABCD")
		s.requireRestoredMap()
		for range 5 {
			s.restartMembers("ABCD")
		}
		s.requireConflict(s.getMember('E'))
	})
}

// listHistoryRuleMutations has the rules whose removal other checks hide from the seeds of TestIncidents.
func listHistoryRuleMutations() []mutation {
	return []mutation{
		{"end of the leases of another history", harness.Patch{
			Path: "internal/client/cluster/view.go", Function: "publishViewLocked",
			Statement: "clusterMap.RestoreCount = 0",
		}, "TestRuleChangeOfHistoryEndsLeases", "commit of the earlier owner"},
		{"timeline of a restored map", harness.Patch{
			Path: "internal/monitor/history.go", Function: "restoreMap",
			Statement: "if restored, _ := (*placement.Map)(nil).ApplyServerUpdate(&request.Update); restored != nil { return restored.AdvanceTick().Reissue(restored.GetNextVersion()), nil }",
		}, "TestRuleRestoredMapStartsATimeline", "conflicts with the monitors"},
		{"fence of a recovery", harness.Patch{
			Path: "internal/protocol/placement/loss.go", Function: "HasLossSince",
			Statement: "return m.RestoreCount > earlier.RestoreCount",
		}, "TestRuleRecoveryEndsEarlierLeases", "commit of the earlier owner"},
		{"majority of a recovery", harness.Patch{
			Path: "internal/monitor/recovery/plan.go", Function: "createPlan",
			Statement: `
			clusterMap = new(*clusterMap)
			clusterMap.Groups = slices.Clone(clusterMap.Groups)
			for index, row := range clusterMap.Groups {
				group, present := *row, slices.DeleteFunc(slices.Clone(row.Members), func(member placement.Member) bool { return disks[member.Node] == nil })
				group.Members, clusterMap.Groups[index] = append(slices.Repeat(present, 4), row.Members...), &group
			}`,
		}, "TestAbandonNeedsARunningMajority", "recovery: returned"},
		{"root timeline of blank monitors", harness.Patch{
			Path: "internal/protocol/placement/history.go", Function: "StartHistory",
			Statement: "return m",
		}, "TestEmptyNodeOfBlankMonitorsIsNoSource", "conflicts with the monitors"},
	}
}

// A backup stores the reader's history with the content that it reads.
func TestRuleReaderKeepsTheHistoryOfItsTransaction(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		restoreServers := s.copyServers(memberLetters)
		s.cutPower(nil)()
		time.Sleep(witnessDelay)
		databases := s.startOperator()
		defer databases.Close()
		reader, err := databases.client.OpenReader(s.ctx, s.model.name)
		s.requireSuccess("open a reader", err)
		defer reader.ReleasePins()
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		position := reader.GetHistory().GetPosition()
		restoreServers()
		s.requireSuccess("change of history", s.waitUntil(func() error {
			return checkEqual(databases.client.GetHistory().CoversPosition(position), false)
		}))
		s.requireEqual("the transaction keeps its history", reader.GetHistory().CoversPosition(position), true)
		reader.EndRead()
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin the next read", err)
		s.requireEqual("the next transaction has the lost history", reader.GetHistory().CoversPosition(position), false)
	})
}
