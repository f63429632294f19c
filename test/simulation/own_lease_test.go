package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// Every member stores the grant, and restarts before its reply is delivered.
func TestKnownBugOpenDuringRestartOfAllNodesWaitsForOwnGrant(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.createStripes()
		opener := s.startLimitedClient(memberLetters)
		release, replyCount := s.addFilter(simnet.Drop, selector{client: opener.name, isReply: true, types: []wire.Message{&wire.Acquire{}}})
		wait := startOperation(func() error {
			_, err := opener.openSession(s.model, quorum.OpenOptions{})
			return err
		})
		s.requireSuccess("wait for the grants", s.waitUntil(func() error { return checkEqual(replyCount.Load(), int64(len(memberLetters))) }))
		s.applyToMembers(memberLetters, (*nodeHost).cutPower)
		release()
		s.applyToMembers(memberLetters, (*nodeHost).startProcess)
		start := time.Now()
		s.requireSuccess("open", wait())
		knownbug.ExpectFailure(t, "an open waits for its own grant", checkEqual(max(time.Since(start)-s.Lease/2, 0), time.Duration(0)))
	})
}
