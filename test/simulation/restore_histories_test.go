package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// E is down with acknowledged commits that the restored monitors and nodes lack.
func TestKnownBugMonitorsOlderThanAbsentNodeAllowSecondHistory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		absent, restoreServers := s.getMember('E'), s.copyServersWithoutE()
		s.databases = nil
		s.commitInNewProcess(lostValues)
		time.Sleep(witnessDelay)
		absent.shutDownMachine()
		restoreServers()

		databases := s.startOperator()
		defer databases.Close()
		var violation error
		if owner, err := databases.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{}); err == nil {
			if commitBlock(owner, 'N') == nil {
				violation = errors.New("the restored servers have acknowledged a commit in a second history")
			}
			_ = owner.Close(s.ctx)
		}
		time.Sleep(witnessDelay)
		s.requireConflict(absent)
		knownbug.ExpectFailure(t, "monitors that are older than an absent node allow two writable histories", violation)
	})
}
