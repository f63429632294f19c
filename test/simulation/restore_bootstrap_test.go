package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The monitors serve no map during a conflict, although four nodes run in their history.
func TestKnownBugConflictStopsAClientThatKnowsOnlyMonitors(t *testing.T) {
	runScenario(t, func(s *scenario) {
		absent, resume := s.getMember('E'), s.restoreServersWhilePaused('E', "", 0)
		resume()
		s.requireConflict(absent)
		databases := s.startOperator()
		defer databases.Close()
		err := s.checkValueIn(databases, 'N')
		knownbug.ExpectFailure(t, "a conflicting node stops the new clients that know only the monitors", err)
		s.requireError("read during the conflict", err, quorum.ErrUnavailable)
		absent.cutPower()
		time.Sleep(20 * time.Second)
		s.requireSuccess("read after the conflict", s.checkValueIn(databases, 'N'))
	})
}
