package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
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

// Restored machines replace all servers, but A, B and C keep running for an owner that reaches nothing else.
func TestKnownBugReplacedMajorityAllowsSecondHistory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		restoreServers := s.copyServers(memberLetters)
		owner := s.openOn("ABC")
		s.databases = nil
		s.blockMessages(selector{client: owner.client.name, members: "DE"})
		s.applyToMembers("ABC", func(host *nodeHost) {
			replaced := host.detachProcess()
			owner.client.KeepConnection(replaced.Process)
			s.filterHeartbeats(simnet.Drop, false, selectProcess(replaced.bootID))
		})
		restoreServers()
		s.commitInNewProcess("N")
		s.observer.forgetHistory()
		isAcknowledged := commitBlock(owner.volume, 'L') == nil
		owner.client.killProcess()
		knownbug.ExpectFailure(t, "a replaced majority that still runs allows two writable histories", checkEqual(isAcknowledged, false))
	})
}
