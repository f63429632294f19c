package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// commitAfterLoss abandons all disks, and then writes a commit that every node's witnesses know of.
func (s *scenario) commitAfterLoss() {
	s.observer.forgetHistory()
	s.abandonDisks(memberLetters)
	s.waitForHealth(status.Healthy)
	s.commitInNewProcess("N")
	time.Sleep(witnessDelay)
}

func TestDamagedDiskIsRefusedOnlyIfItIsFromBeforeALoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		abandonedDisk, _ := s.commitBeforeLoss(memberLetters)
		s.commitAfterLoss()
		holder.cutPower()
		currentDisk, _ := holder.snapshotDisk()
		s.corruptPayload(abandonedDisk, []byte("LLLLLLLL"))
		holder.replaceDisk(abandonedDisk)
		s.requireRefusedStarts(holder)

		s.corruptPayload(currentDisk, []byte("NNNNNNNN"))
		holder.replaceDisk(currentDisk)
		s.requireEqual("refused starts on the current disk", s.countRefusedStarts(holder), 0)
		s.requireStoredValue('N')
	})
}

func TestDiskWithoutManifestsIsRefusedOnlyIfItIsFromBeforeALoss(t *testing.T) {
	commitManifests := []string{"locks/commits/manifest-a", "locks/commits/manifest-b"}
	chunkManifests := []string{"locks/chunks/manifest-a", "locks/chunks/manifest-b"}
	for name, paths := range map[string][]string{
		"commit log":         commitManifests,
		"commit log and map": slices.Concat(commitManifests, []string{"map"}),
		"both logs":          slices.Concat(commitManifests, chunkManifests),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder := s.getMember('A')
				abandonedDisk, _ := s.commitBeforeLoss(memberLetters)
				s.commitAfterLoss()
				holder.cutPower()
				currentDisk, _ := holder.snapshotDisk()
				for _, path := range paths {
					s.requireSuccess("corrupt "+path, errors.Join(abandonedDisk.FlipBit(path, 20), currentDisk.FlipBit(path, 20)))
				}
				holder.replaceDisk(abandonedDisk)
				s.requireRefusedStarts(holder)

				holder.replaceDisk(currentDisk)
				s.requireEqual("refused starts on the current disk", s.countRefusedStarts(holder), 0)
				s.requireStoredValue('N')
			})
		})
	}
}

// The first process on the new disk has opened its shards, and has neither voted nor written a periodic backup of the map.
func TestNewDiskAfterALossSurvivesAnEarlyPowerLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		s.commitBeforeLoss(memberLetters)
		s.commitAfterLoss()
		for _, delay := range []time.Duration{5, 20, 50, 200} {
			holder.replaceDisk(nil)
			holder.startProcess()
			time.Sleep(delay * time.Millisecond)
			holder.cutPower()
			s.requireEqual("refused starts", s.countRefusedStarts(holder), 0)
		}
	})
}

// The later snapshot of the monitors stands for `picket monitor restore-map`.
func TestRestoredMonitorsAdmitNoDiskFromBeforeALoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		abandonedDisk, _ := s.commitBeforeLoss(memberLetters)
		restoreEarlierMonitors := s.monitors.store.TakeSnapshot()
		s.commitAfterLoss()
		s.applyToMembers(memberLetters, (*nodeHost).cutPower)
		startMonitors := s.cutPower(nil)
		restoreLaterMonitors := s.monitors.store.TakeSnapshot()
		restoreEarlierMonitors()
		holder.replaceDisk(abandonedDisk)
		s.observer.forgetHistory()
		startMonitors()
		holder.startProcess()
		time.Sleep(700 * time.Millisecond)
		route := wire.Route{Name: s.model.name}
		for _, request := range []wire.Message{&wire.ReadBlocks{Route: route, BlockCount: 1, MaxVersion: placement.MaxRank}, &wire.PinShard{Route: route, Action: wire.PinCreate, PinID: 1}} {
			_, err := transport.Call(s.ctx, s.admin, holder.getEndpoint(), transport.ClassRead, request)
			s.requireError("read before the registration", err, wire.StatusNotReady)
		}

		startMonitors = s.cutPower(nil)
		restoreLaterMonitors()
		s.observer.forgetHistory()
		startMonitors()
		s.applyToMembers("BCDE", (*nodeHost).startProcess)
		s.requireRefusedStarts(holder)
		s.requireEqual("the map has a loss", s.monitors.getMap().GetLossVersion() > 0, true)
		s.requireStoredValue('N')
	})
}

func TestRefusedStartsLeaveAcceptedDisksUsable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitBeforeLoss(memberLetters)
		restoreDisks, restoreMonitors := s.copyDisks(memberLetters), s.monitors.store.TakeSnapshot()
		s.commitAfterLoss()
		s.applyToMembers(memberLetters, (*nodeHost).cutPower)
		restoreDisks()
		s.observer.forgetHistory()
		s.applyToMembers(memberLetters, s.requireRefusedStarts)

		s.applyToMembers(memberLetters, (*nodeHost).cutPower)
		startMonitors := s.cutPower(nil)
		restoreMonitors()
		s.observer.forgetHistory()
		startMonitors()
		s.applyToMembers(memberLetters, (*nodeHost).startProcess)
		time.Sleep(time.Minute)
		s.requireEqual("A is up", s.monitors.getMap().GetNode(s.getMember('A').id).IsUp, true)
		s.acceptOldDisks(memberLetters)
		s.applyToMembers(memberLetters, (*nodeHost).killProcess)
		s.requireEqual("refused starts", s.countRefusedStarts(s.getMember('A')), 0)
	})
}
