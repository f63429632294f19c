package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// Only A and B receive records. They suffice in a cluster of three, but not after a fourth member has joined, even before its catch-up.
func TestPromiseGroupThatGrowsToFourNeedsThreeCopies(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = placement.ReplicaCount }, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		unblockRecords := s.blockMessages(selectTypes("CD", &wire.Append{}))
		owner.requireCommit(0, "two copies")
		unblockCatchUps, added := s.blockCatchUps(), s.nodes[s.NodeCount]
		added.startProcess()
		s.requireSuccess("add D", s.waitUntil(func() error { return checkEqual(s.isMember(added.id), true) }))
		time.Sleep(registrationDelay)
		s.requireEqual("the addition is unfinished", s.monitors.getMap().Groups[0].ChangeGeneration != 0, true)
		s.requireError("commit on two of four members", owner.fillBlocks(0, 1, 'x'), quorum.ErrUnknownOutcome)
		owner.client.killProcess()
		unblockRecords()
		owner = s.openOn("ABC")
		owner.requireCommit(0, "three copies")
		owner.client.killProcess()
		unblockCatchUps()
	})
}

func TestKnownBugFourthNodeStopsCommitsBesideStoppedOne(t *testing.T) {
	var violation error
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		s.getMember('C').killProcess()
		owner.requireCommit(0, "two copies")
		unblockCatchUps, added := s.blockCatchUps(), s.nodes[s.NodeCount]
		added.startProcess()
		s.requireSuccess("add D", s.waitUntil(func() error { return checkEqual(s.isMember(added.id), true) }))
		// The owner's last term must have ended too: a commit within it has an unknown outcome, as in the test above.
		time.Sleep(registrationDelay + s.Lease)
		if violation = owner.fillBlocks(0, 1, 'x'); violation != nil {
			s.requireError("commit before the catch-up", violation, quorum.ErrUnavailable)
		}
		owner.client.killProcess()
		unblockCatchUps()
		s.openOn("ABD").requireCommit(0, "after the catch-up")
	})
	knownbug.ExpectFailure(t, "commits wait for the catch-up of a fourth node while one of three is down", violation)
}
