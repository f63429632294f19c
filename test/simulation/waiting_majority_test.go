package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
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

// A and B never restart, and the disk of C has reached the watermark in its memory. That is all that the three can know
// after a plain restart of C. Here C has meanwhile run on another machine, and has acknowledged commits with D and E.
func TestRuleProvenDiskAndTwoVotersReplaceNoRegistration(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		reconnect := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			for _, letter := range "AB" {
				if name := s.getMember(letter).name; message.Client == name || message.Server == name {
					return simnet.Reset
				}
			}
			return simnet.Deliver
		})
		time.Sleep(s.Lease)
		moved := s.getMember('C')
		restoreDisk, memory := s.copyDisks("C"), moved.memory.Clone()
		moved.shutDownMachine()
		moved.startProcess()
		s.model = s.addDatabase("later")
		s.commitAndCrash("CDE")
		s.monitors.killProcesses()
		s.applyToMembers("CDE", (*nodeHost).cutPower)
		restoreDisk()
		moved.memory = memory
		reconnect()
		moved.startProcess()
		time.Sleep(20 * time.Second)
		s.requireFailedOpen("ABC", quorum.ErrUnavailable)
	})
}
