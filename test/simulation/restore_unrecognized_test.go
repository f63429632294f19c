package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// A's shard has the same version as those of the later history, and its log has nothing of the lost commits.
func TestKnownBugReturningNodeReplacesCommitsFromItsShards(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblock := s.blockMessages(selectTypes("A", &wire.Acquire{}, &wire.Renew{}, &wire.Append{}, &wire.SetCheckpoint{}, &wire.Release{}))
		s.restoreWithoutA(func() {
			unblock()
			s.commitInNewProcess("abN")
			s.requireSuccess("value before A's return", s.checkValueOn('B', 'N'))
		})
		knownbug.ExpectFailure(t, "a returning node's shards replace later commits by lost ones", s.checkValueOnA())
	})
}

// A's only lost record is the barrier of an open, whose epoch exceeds that of the later commit.
func TestKnownBugReturningNodeWithOneRecordHidesLaterCommit(t *testing.T) {
	const contenderEpoch = 10
	runScenario(t, func(s *scenario) {
		s.createStripes()
		absent, restoreServers := s.getMember('A'), s.copyServers("BCDE")
		s.databases = nil
		for _, letter := range memberLetters {
			claim := wire.Claim{Route: s.getRoute(letter), Epoch: contenderEpoch, Token: 1}
			s.requireSuccess("grant to a contender", s.callMember(letter, &wire.Acquire{Route: claim.Route, Epoch: claim.Epoch, Owner: wire.Owner{Token: claim.Token}}))
			s.requireSuccess("release", s.callMember(letter, &wire.Release{Claim: claim}))
		}
		unblock := s.blockMessages(selectTypes("DE", &wire.Append{}))
		s.commitWithoutCheckpoint("", absent.shutDownMachine)
		unblock()
		restoreServers()
		s.commitWithoutCheckpoint("N", func() {})
		s.requireSuccess("value before A's return", s.checkValueOn('B', 'N'))
		s.countRefusedStarts(absent)
		knownbug.ExpectFailure(t, "a returning node's only lost record hides a later commit", s.checkValueOn('B', 'N'))
	})
}

func TestKnownBugReturningNodeWithMovedLogHidesLaterCommit(t *testing.T) {
	runMoveScenarioWith(t, func(changed *settings) { changed.AntiEntropyInterval = time.Hour }, func(s *moveScenario) {
		s.createStripes()
		s.blockCheckpoints()
		s.openMovedOwner(memberLetters).client.killProcess()
		s.databases = nil
		time.Sleep(2 * s.Lease)
		absent, restoreServers := s.getMember('A'), s.copyServers("BCDE")
		commitAndCrash := func(members, values string) {
			process := s.startLimitedClient(members)
			owner, err := process.manager.Open(s.ctx, s.model.name, quorum.OpenOptions{})
			s.requireSuccess("open", err)
			s.commitValues(owner, values)
			process.killProcess()
			_ = owner.Close(s.ctx) // Its process has ended.
		}
		commitAndCrash("ABC", "12L")
		absent.shutDownMachine()
		restoreServers()
		commitAndCrash("BCDE", "N")
		s.requireSuccess("value before A's return", s.checkValueOn('B', 'N'))
		s.countRefusedStarts(absent)
		knownbug.ExpectFailure(t, "a returning node combines the moved logs of two histories", s.checkValueOn('B', 'N'))
	})
}

// The snapshots have an open that has not created its database yet, as during an import. Only A has its commits.
func TestKnownBugReclaimerContinuesDatabaseOfAbsentNode(t *testing.T) {
	returnAfterPasses := func(s *scenario, passCount int) error {
		s.databases = nil
		importer := s.startOperator()
		defer importer.Close()
		unblock := s.blockCheckpoints()
		owner, err := importer.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{Creates: true, DefersCreation: true})
		s.requireSuccess("open", err)
		absent, restoreServers := s.getMember('A'), s.copyServers("BCDE")
		unblockRecords := s.blockMessages(selectTypes("DE", &wire.Append{}))
		s.commitValues(owner, "12L")
		absent.shutDownMachine()
		unblockRecords()
		_ = owner.Close(s.ctx) // Its checkpoint is blocked.
		restoreServers()
		unblock()
		s.runReclaimer(passCount)
		s.countRefusedStarts(absent)
		return s.checkValueOn('B', 'L')
	}
	runScenario(t, func(s *scenario) { s.requireSuccess("value without a reclaimer", returnAfterPasses(s, 0)) })
	runScenario(t, func(s *scenario) {
		knownbug.ExpectFailure(t, "the reclaimer continues a database without the commits of an absent node", returnAfterPasses(s, 2))
	})
}
