package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func useDefaultPromotion(changed *settings) { changed.Timeouts.Promote = 15 * time.Second }

// requireCheckpoints commits a few times, and requires that member has trimmed its log afterwards.
func (s *scenario) requireCheckpoints(owner *session, member rune) {
	commitCheckpoints(owner, 3)
	s.requireEqual("records in the log", len(s.readLog(member).Entries), 0)
}

// A and B stop, and their successor cannot copy the shards. The hints then restore what only C had applied.
func TestRegressionCheckpointsContinueWhileSuccessorCopies(t *testing.T) {
	runScenarioWith(t, useDefaultPromotion, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		unblockCopies := s.blockMessages(selectTypes("", &wire.ReadChanges{}))
		s.getMember('A').killProcess()
		s.getMember('B').killProcess()
		time.Sleep(20 * time.Second)
		s.requireCheckpoints(owner, 'C')
		s.requireSuccess("commit a batch of several parts", owner.fillBlocks(4, 1100, 'l'))
		s.requireCheckpoints(owner, 'C')
		s.requireEqual("health with one current replica", s.requireStatus().Health, status.Degraded)
		s.requireSuccess("close", owner.closeSession())
		s.verifyOn(memberLetters, owner)
		s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)

		unblockReplay := s.blockMessages(selectTypes("", &wire.ReadHint{}))
		s.getMember('A').startProcess()
		s.getMember('B').startProcess()
		s.requireSuccess("wait for A and B", s.waitUntil(func() error { return checkEqual(s.isVoter('A') && s.isVoter('B'), true) }))
		s.restartOnDisk('C', nil)
		s.restartOnDisk('D', nil)
		unblockReplay()
		unblockCopies()
		s.requireHealth()
		s.verifyOn(memberLetters, owner)
	})
}

// Only C can fork the shards, so the creator writes their blocks.
func TestRegressionSnapshotBesideOneCurrentReplica(t *testing.T) {
	runScenarioWith(t, useDefaultPromotion, func(s *scenario) {
		s.createStripes()
		s.blockMessages(selectTypes("", &wire.ReadChanges{}))
		s.getMember('A').killProcess()
		s.getMember('B').killProcess()
		time.Sleep(20 * time.Second)
		snapshot := s.requireSnapshot("label")
		s.requireSuccess("verify the snapshot", s.startLimitedClient(memberLetters).verifyDerived(snapshot))
	})
}

// A and B share a host, as in a cluster of release 0.1.0, and the third replica stops.
func TestRegressionColocatedReplicasCheckpointWithoutThird(t *testing.T) {
	for name, changeSettings := range map[string]func(*settings){"three nodes": useThreeNodes, "five nodes": func(*settings) {}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, changeSettings, func(s *scenario) {
				s.createStripes()
				s.blockMessages(selectTypes("", &wire.ReadChanges{}))
				s.getMember('C').killProcess()
				for _, letter := range "AB" {
					member := s.getMember(letter)
					member.killProcess()
					member.hostLabel = "shared"
					member.startProcess()
					s.requireSuccess("wait for the restart", s.waitUntil(func() error { return checkEqual(s.isVoter(letter), true) }))
				}
				s.requireCheckpoints(s.openOn(memberLetters), 'A')
			})
		})
	}
}

// B has a new disk and cannot copy the shards, and C stops. Three nodes have no hints, so checkpoints fail.
func TestRegressionGroupThatCannotCheckpointIsUnavailable(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.createStripes()
		unblockCopies := s.blockMessages(selectTypes("", &wire.ReadChanges{}))
		s.restartOnDisk('B', nil)
		s.requireSuccess("wait for B", s.waitUntil(func() error { return checkEqual(s.isVoter('B'), true) }))
		s.waitForHealth(status.Degraded)
		s.getMember('C').killProcess()
		time.Sleep(checkpointDelay)
		s.requireLastingHealth(status.Unavailable)
		unblockCopies()
		s.waitForHealth(status.Degraded)
	})
}
