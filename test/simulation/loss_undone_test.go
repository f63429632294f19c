package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A restore of all servers but E undoes the second loss. At the third, A is down and E has the disk of the undone history.
func TestUndoneLossAdmitsNoDiskFromBeforeAnotherLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder, absent := s.getMember('A'), s.getMember('E')
		firstDisk, restoreDisks := s.commitBeforeLoss(memberLetters)
		s.acceptRestoredDisks(memberLetters, restoreDisks)
		s.waitForHealth(status.Healthy)
		s.commitPastLostLSNs()
		restoreServers := s.copyServers("BCD")
		secondDisk, _ := holder.snapshotDisk()
		s.acceptHarmlessLoss()
		s.applyToMembers("AE", (*nodeHost).cutPower)
		undoneDisk, _ := holder.snapshotDisk()
		restoreServers()
		time.Sleep(time.Minute)
		s.requireEqual("the third recovery is needed", s.requireRecovery(s.createAbandonRequest("AE")).IsNeeded, true)

		for _, disk := range []*memdisk.FileSystem{firstDisk, secondDisk, undoneDisk} {
			holder.replaceDisk(disk)
			if disk == undoneDisk {
				s.requireConflict(holder)
			} else {
				s.requireRefusedStarts(holder)
			}
			s.requireSuccess("value on A", s.checkValueOnA())
		}
		s.wipeDisks([]*nodeHost{holder, absent})
		s.requireSuccess("end of the conflict", s.waitUntil(func() error { return checkEqual(s.isConflicting(holder), false) }))
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
	})
}

func TestRestoredDisksStartAfterAnUndoneLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitBeforeLoss(memberLetters)
		restoreServers := s.copyServers("ABCD")
		s.commitAfterLoss()
		s.getMember('E').cutPower()
		restoreServers()
		s.requireEqual("the map has a loss", s.monitors.getMap().GetLossVersion() > 0, false)
		s.requireStoredValue('L')
	})
}

// No running node can tell that the servers were restored, so no group waits.
func TestAnnouncedRestoreGivesUpAnAbsentNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitBeforeLoss(memberLetters)
		absent := s.getMember('E')
		absent.cutPower()
		s.copyServers("ABCD")()
		request := s.createAcceptRequest("ABCD")
		s.requireRefusedRecovery(request, "no answer from "+absent.id.GetName())
		request.AbandonedNodes = []placement.NodeID{absent.id}
		s.requireRecovery(request)
		s.requireRefusedStarts(absent)
		s.requireStoredValue('L')
	})
}
