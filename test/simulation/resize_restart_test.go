package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// restartRejoinedMember lets E rejoin as a new member while C and D are down, calls stopE, and starts C and E.
// D has lost its disk and C its power, so only E can prove that it has the commits of the three.
func (s *scenario) restartRejoinedMember(stopE func(*nodeHost)) (owner *session) {
	removed := s.getMember('E')
	owner, unblock := s.interruptRemovalOfE("CDE")
	destroyNode(s.getMember('D'))
	s.getMember('C').cutPower()
	s.requireSuccess("add E again", s.waitUntil(func() error { return checkEqual(s.isMember(removed.id), true) }))
	stopE(removed)
	s.applyToMembers("CE", (*nodeHost).startProcess)
	unblock()
	time.Sleep(recoveryTimeout)
	return owner
}

func TestRegressionRejoinedMemberWithProvenDiskRestoresItsGroup(t *testing.T) {
	for _, stopE := range []func(*nodeHost){(*nodeHost).killProcess, (*nodeHost).shutDownMachine} {
		runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
			owner := s.restartRejoinedMember(stopE)
			s.requireEqual("unavailable groups", s.evaluateStatus().Groups.Unavailable, 0)
			s.verifyOn("ABE", owner)
		})
	}
}

// E returns on a snapshot without the commits, of which C has the only copy.
func TestRuleRejoinedMemberWithOldDiskHidesNoCommit(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		time.Sleep(witnessDelay)
		snapshot, _ := s.getMember('E').snapshotDisk()
		s.restartRejoinedMember(func(host *nodeHost) {
			host.killProcess()
			host.replaceDisk(snapshot)
		})
		s.requireFailedOpen("ABE", quorum.ErrUnavailable)
	})
}

func TestKnownBugRejoinedMemberThatLosesPowerStopsItsGroup(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		owner := s.restartRejoinedMember((*nodeHost).cutPower)
		knownbug.ExpectFailure(t, "a new member that loses power stops its group", checkEqual(s.evaluateStatus().Groups.Unavailable, 0))
		s.requireRecovery(s.createAbandonRequest("D"))
		s.verifyOn(memberLetters, owner)
	})
}

// F has never been in the group, so no stored generation proves its disk after a crash. The row shows that it has never voted.
func TestRegressionNewMemberThatRestartsRestoresItsGroup(t *testing.T) {
	countUnavailableGroups := func(s *scenario, restartsNewMember bool) int {
		s.createStripes()
		s.drainMember('E')
		s.requireSuccess("end the change", s.waitUntil(func() error { return checkEqual(s.monitors.getMap().Groups[0].ChangeGeneration, uint64(0)) }))
		destroyNode(s.getMember('E'))
		added, unblock := s.nodes[s.NodeCount], s.blockCatchUps()
		added.startProcess()
		s.requireSuccess("add F", s.waitUntil(func() error { return checkEqual(s.isMember(added.id), true) }))
		destroyNode(s.getMember('D'))
		s.getMember('C').cutPower()
		if restartsNewMember {
			added.killProcess()
			added.startProcess()
		}
		s.getMember('C').startProcess()
		unblock()
		time.Sleep(recoveryTimeout)
		return s.evaluateStatus().Groups.Unavailable
	}
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		s.requireEqual("unavailable groups without the restart", countUnavailableGroups(s, false), 0)
	})
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		s.requireEqual("unavailable groups after the restart", countUnavailableGroups(s, true), 0)
	})
}

// A and the replaced C have every commit, because the new member has never voted.
func TestRegressionNewMemberThatRestartsRestoresItsGroupOfThree(t *testing.T) {
	countUnavailableGroups := func(s *scenario, restartsNewMember bool) int {
		s.createStripes()
		unblock := s.blockCatchUps()
		s.replaceCWithD()
		if restartsNewMember {
			s.getMember('D').cutPower()
			s.getMember('D').startProcess()
		}
		s.restartOnDisk('B', nil)
		unblock()
		time.Sleep(recoveryTimeout)
		return s.evaluateStatus().Groups.Unavailable
	}
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.requireEqual("unavailable groups without the restart", countUnavailableGroups(s, false), 0)
	})
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.requireEqual("unavailable groups after the restart", countUnavailableGroups(s, true), 0)
	})
}

// D has caught up, but the monitors do not learn of it. A commit on B and D would be lost with their two disks, which D's next catch-up cannot see.
func TestRuleNewMemberAcknowledgesNothingUntilItsChangeEnds(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.createStripes()
		owner := s.openOn("ABD")
		unblockCatchUps := s.blockCatchUps()
		s.replaceCWithD()
		unblockReports := s.blockMessages(selector{client: s.getMember('D').name, types: []wire.Message{&wire.Heartbeat{}}})
		unblockCatchUps()
		s.requireSuccess("catch up on D", s.waitUntil(func() error { return checkEqual(s.isVoter('D'), true) }))
		owner.requireCommit(1, "on A and B")
		unblockA := s.blockMessages(selectTypes("A", &wire.Append{}))
		s.requireError("commit on B and D", owner.fillBlocks(1, 1, 'p'), quorum.ErrUnknownOutcome)
		owner.client.killProcess()
		unblockA()
		s.restartOnDisk('B', nil)
		s.restartOnDisk('D', nil)
		unblockReports()
		s.requireSuccess("end the change", s.waitUntil(func() error { return checkEqual(s.isVoter('B') && s.isVoter('D'), true) }))
		s.verifyOn("BD", owner)
	})
}
