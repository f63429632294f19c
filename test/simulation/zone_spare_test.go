package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
)

// The only spare is in the zone of A and D, so it cannot replace B. Only the status needs the operator's drain.
func TestCopiesReturnWithoutOperatorIfTheSpareIsAZonesThirdNode(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		s.assignZones('A')
		lost, spare := s.getMember('B'), s.nodes[s.NodeCount]
		spare.zone = s.getMember('A').zone
		spare.startProcess()
		s.createStripes()
		s.requireHealth()
		destroyNode(lost)
		time.Sleep(s.Timeouts.Lost + time.Minute)
		current := s.requireStatus()
		s.requireEqual("state of B", current.GetNode(lost.id).State, status.NodeLost)
		s.requireEqual("health", current.Health, status.Degraded)
		s.requireEqual("shards and logs with fewer than three copies", current.UnderReplicatedShardCount+current.UnderReplicatedLogCount, 0)
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "without B")
		s.requireSuccess("close", owner.closeSession())
		s.drainMember('B')
		s.waitForHealth(status.Healthy)
		s.verifyOn(memberLetters, owner)
	})
}
