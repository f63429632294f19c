package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The removal of A waits for the resolution, which needs the answer of B, whose replacement waits for the removal.
func TestKnownBugDisputeKeepsLostMember(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		s.commitAsNewOwner(process, "a")
		_, unblockCheckpoints := s.storeRivalRecord()
		lost := s.getMember('B')
		s.sendDrain(s.getMember('A').id, false)
		time.Sleep(time.Minute)
		unblockCheckpoints()
		lost.replaceDisk(nil)
		s.nodes[s.NodeCount].startProcess()
		time.Sleep(time.Minute)
		s.requireEqual("shards with fewer than three copies", s.evaluateStatus().UnderReplicatedShardCount, 0)
		s.commitAsNewOwner(process, "b")
		knownbug.ExpectFailure(t, "conflicting commits keep a lost member in its group", checkEqual(s.isMember(lost.id), false))

		lost.startProcess()
		s.requireSuccess("vote", s.waitUntil(func() error { return s.checkVote(lost) }))
		s.requireSuccess("resolve", process.ResolveConflict(s.ctx, s.model.name, s.listDisputedValues(process)["on ABC"]))
		s.requireHealth()
	})
}
