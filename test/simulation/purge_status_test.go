package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// In a group of three, C misses both the creation and the deletion of a database.
func TestRegressionDeletionOnTwoMembersIsDegraded(t *testing.T) {
	for name, hasEarlierTombstone := range map[string]bool{"earlier tombstone": true, "no tombstone": false} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) { useThreeNodes(changed); useFastPurges(changed) }, func(s *scenario) {
				s.raiseFloors()
				unblockAntiEntropy := s.blockMessages(selectTypes("", &wire.ListLocks{}))
				if hasEarlierTombstone {
					s.createStripes()
					s.deleteOn("ABC")
				}
				s.recreateOn("AB", 2)
				s.deleteOn("AB")
				time.Sleep(purgeTime)
				s.requireEqual("health", s.requireStatus().Health, status.Degraded)
				unblockAntiEntropy()
				s.waitForHealth(status.Healthy)
				s.waitForPurge()
			})
		})
	}
}
