package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// E rejoins as a new member while C and D are down. Its disk then is no source for C, and after a restart none for itself.
func TestKnownBugRejoinedMemberThatRestartsStopsItsGroup(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		removed := s.getMember('E')
		owner, unblock := s.interruptRemovalOfE("CDE")
		destroyNode(s.getMember('D'))
		s.getMember('C').cutPower()
		s.requireSuccess("add E again", s.waitUntil(func() error { return checkEqual(s.isMember(removed.id), true) }))
		removed.killProcess()
		s.applyToMembers("CE", (*nodeHost).startProcess)
		unblock()
		time.Sleep(recoveryTimeout)
		knownbug.ExpectFailure(t, "a new member that restarts stops its group", checkEqual(s.evaluateStatus().Groups.Unavailable, 0))
		s.requireRecovery(s.createAbandonRequest("D"))
		s.verifyOn(memberLetters, owner)
	})
}
