package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A and B have the only shards with the lost commits. The other database has the same home group.
func TestOpensAfterALossNeedNoStoppedNode(t *testing.T) {
	for _, stoppedMembers := range []string{"E", "AB"} {
		t.Run(stoppedMembers, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createOtherDatabase()
				s.createStripes()
				s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
				s.loseLastCommits()
				s.applyToMembers(stoppedMembers, (*nodeHost).killProcess)
				s.requireOpenResult(s.model.name, commitlog.ErrLostCommits)
				if stoppedMembers == "E" {
					s.requireOpenResult("other", nil)
				}
			})
		})
	}
}

// No disk that the recovery has seen remains, and no shard has a lost commit any more.
func TestRuleDamageOutlastsItsEvidence(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		s.loseLastCommits()
		s.cutPower(s.nodes[:s.NodeCount])()
		for _, letter := range memberLetters {
			s.restartOnEmptyDisks(string(letter))
			s.waitForVote(letter)
		}
		s.requireOpenResult(s.model.name, commitlog.ErrLostCommits)
	})
}

// An owner with an older map could otherwise write lost commits to a shard in an unaffected group, after the survey.
func TestLossRaisesEveryGeneration(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		s.requireHealth()
		s.restartOnEmptyDisks("ABC")
		unblock, waitForRecovery := s.startBlockedRecovery(s.createAbandonRequest("ABC"), &wire.MergeLogs{})
		current := s.monitors.getMap()
		isUnaffected := func(group *placement.Group) bool { return group.LossVersion == 0 }
		s.requireEqual("a group has had no loss", slices.ContainsFunc(current.Groups, isUnaffected), true)
		for _, group := range current.Groups {
			s.requireEqual(fmt.Sprint("generation of group ", group.Index), group.Generation, current.GetLossVersion())
		}
		unblock()
		s.requireSuccess("recovery", waitForRecovery())
	})
}

// The lost owners have fenced the shards on A and B at epochs that the restored lock object has not reached.
func TestRuleEpochAfterALossExceedsThoseOfTheShards(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		restoreDisks := s.copyDisks("CDE")
		const lostEpoch = 1_000_000
		for _, letter := range "AB" {
			s.requireSuccess("fence", s.callMember(letter, &wire.FenceShard{Claim: wire.Claim{Route: s.getRoute(letter), Epoch: lostEpoch}}))
		}
		s.acceptRestoredDisks("CDE", restoreDisks)
		s.requireEqual("epoch", s.openOn(memberLetters).volume.GetStatus().Epoch, uint64(lostEpoch+1))
	})
}

// loseDeletedDatabase leaves empty shards of the model's database on A and B, at a version that no log has.
func (s *scenario) loseDeletedDatabase() {
	s.databases = nil
	s.requireHealth()
	restoreDisks := s.copyDisks("CDE")
	unblockA := s.blockMessages(selector{client: s.getMember('A').name, types: []wire.Message{&wire.ListLocks{}}})
	unblockB := s.blockMessages(selector{client: s.getMember('B').name, types: []wire.Message{&wire.ListLocks{}}})
	unblockLogs := s.blockMessages(selectTypes("AB", &wire.Acquire{}, &wire.Renew{}, &wire.Seal{}, &wire.Append{}, &wire.SetCheckpoint{}))
	s.commitInNewProcess("abcdefghijklmnopqrstuvwxyz")
	process := s.startOperator()
	s.requireSuccess("delete", process.DeleteDatabase(s.ctx, s.model.name, false))
	process.Close()
	s.acceptRestoredDisks("CDE", func() {
		restoreDisks()
		unblockA()
		unblockB()
		unblockLogs()
	})
}

// The replicas would ignore the batches of a database that starts below their version.
func TestRuleNewDatabaseOutranksTheEmptyShardsOfALostOne(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseDeletedDatabase()
		lostShard, err := s.readShardState(s.getMember('A').id, s.model.name, 0)
		s.requireSuccess("read the shard's state", err)
		s.commitInNewProcess("N")
		s.requireEqual("the new database outranks the lost shard", s.readLog('C').Checkpoint.LSN > lostShard.AppliedLSN && lostShard.AppliedLSN > 0, true)
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
	})
}

// The surviving log has records and no database, so its next owner would continue at the next LSN.
func TestEmptyShardAheadOfAnUnfinishedCreationIsDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		_, _, err := process.client.Open(s.ctx, s.model.name, quorum.OpenOptions{Creates: true, DefersCreation: true})
		s.requireSuccess("start a creation", err)
		process.Close()
		time.Sleep(2 * s.Lease)
		s.loseDeletedDatabase()
		s.requireDamageUntilDelete(false)
		s.commitInNewProcess("N")
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
	})
}
