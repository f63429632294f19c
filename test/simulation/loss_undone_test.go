package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// undoLossesWithoutE restores all servers but E to a time before lossCount losses. E then reports the positions of the undone history.
func (s *scenario) undoLossesWithoutE(lossCount int) {
	s.commitBeforeLoss(memberLetters)
	restoreServers := s.copyServersWithoutE()
	for range lossCount {
		s.commitAfterLoss()
	}
	absent, lostVersion := s.getMember('E'), s.monitors.getMap().Version
	absent.cutPower()
	restoreServers()
	// A map that is behind that of E would be obsolete.
	for s.monitors.getMap().Version <= lostVersion {
		for _, cancels := range []bool{false, true} {
			s.requireMonitorCommand("change the map", &wire.DrainNode{Node: absent.id, Cancels: cancels})
		}
	}
	time.Sleep(registrationDelay) // The nodes install that map.
	s.countRefusedStarts(absent)
	s.requireEqual("losses in the map", s.monitors.getMap().CountLosses(), uint32(0))
}

func TestAcceptedDisksStartAfterAnUndoneLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.undoLossesWithoutE(1)
		s.applyToMembers("ABCD", (*nodeHost).killProcess)
		s.acceptRecognizedDisks()
		s.requireEqual("refused starts", s.countRefusedStarts(s.getMember('A')), 0)
	})
}

func TestDiskFromBeforeALossIsRefusedAfterUndoneLosses(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		s.undoLossesWithoutE(2)
		s.acceptRecognizedDisks()
		time.Sleep(time.Minute)
		earlierDisk, _ := holder.snapshotDisk()
		s.commitAfterLoss()
		s.waitForHealth(status.Healthy)
		holder.replaceDisk(earlierDisk)
		s.requireRefusedStarts(holder)
	})
}
