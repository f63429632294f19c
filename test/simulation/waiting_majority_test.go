package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// openWithinTakeoverLimit returns the error of an open at the limit of P5.
func (s *scenario) openWithinTakeoverLimit() error {
	time.Sleep(s.Lease + 30*time.Second)
	contender := s.startLimitedClient(memberLetters)
	defer contender.killProcess()
	_, err := contender.openSession(s.model, quorum.OpenOptions{})
	return err
}

func TestKnownBugPowerLossBesideTwoStoppedMembersWaits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.applyToMembers("CDE", (*nodeHost).cutPower)
		s.getMember('C').startProcess()
		knownbug.ExpectFailure(t, "a third member waits after a power loss", s.openWithinTakeoverLimit())
	})
}

func TestKnownBugRestartsWithoutMonitorsWait(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.monitors.killProcesses()
		s.applyToMembers("ABC", func(host *nodeHost) {
			host.killProcess()
			host.startProcess()
			time.Sleep(registrationDelay)
		})
		knownbug.ExpectFailure(t, "nodes that restart without a monitor do not vote", s.openWithinTakeoverLimit())
	})
}
