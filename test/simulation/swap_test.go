package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// interruptSwapOfE leaves commits on C, D and E alone, swaps E for a spare node, and stops C and D before that has caught up.
// restoreDisk gives E a disk without the commits, which no monitor or witness can tell.
func (s *scenario) interruptSwapOfE() (owner *session, restoreDisk, unblock func()) {
	s.createStripes()
	s.blockCheckpoints()
	spare := s.nodes[s.NodeCount]
	unblockCatchUp := s.blockMessages(selector{client: spare.name, types: []wire.Message{&wire.ListLocks{}}})
	spare.startProcess()
	time.Sleep(registrationDelay)
	owner = s.openOn("CDE")
	unblockHeartbeats := s.blockHeartbeats('E')
	time.Sleep(monitorDelay)
	restoreDisk = s.copyDisks("E")
	for block := range 5 {
		owner.requireCommit(block, "before the swap")
	}
	owner.client.killProcess()
	replaced := s.getMember('E')
	s.sendDrain(replaced.id, false)
	s.requireSuccess("swap E", s.waitUntil(func() error { return checkEqual(s.isMember(replaced.id), false) }))
	s.applyToMembers("CD", (*nodeHost).cutPower)
	return owner, restoreDisk, func() { unblockHeartbeats(); unblockCatchUp() }
}

func TestPromiseSwapSurvivesTwoStoppedMembers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, _, unblock := s.interruptSwapOfE()
		unblock()
		s.verifyOn(memberLetters, owner)
	})
}

func TestRuleRestartedProcessIsNoFormerVoter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, restoreDisk, unblock := s.interruptSwapOfE()
		restoreDisk()
		s.getMember('E').cutPower()
		s.getMember('E').startProcess()
		unblock()
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		s.getMember('D').startProcess()
		s.verifyOn(memberLetters, owner)
	})
}

func listSwapMutations() []mutation {
	const path = "internal/node/acceptor/member.go"
	return []mutation{
		{"copy of a former voter", harness.Patch{
			Path: path, Function: "WasVoter", Statement: "return false",
		}, "TestPromiseSwapSurvivesTwoStoppedMembers", "cluster is unavailable"},
		{"catch-up check of a former voter", harness.Patch{
			Path: path, Function: "WasVoter", Statement: "return len(row.Replaced) == 1 && row.Replaced[0].Node == node",
		}, "TestRuleRestartedProcessIsNoFormerVoter", "open on ABCDE"},
	}
}
