package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// restoreAndAbandonE restores all other nodes by the documented procedure, with empty monitors, and commits 'N'.
// The disk of E has electionCount elections and a commit that follow the snapshots.
func (s *scenario) restoreAndAbandonE(electionCount int) {
	s.createStripes()
	time.Sleep(witnessDelay)
	restoreDisks := s.copyDisks("ABCD")
	s.databases = nil
	s.restartMonitorsRepeatedly(electionCount)
	s.commitInNewProcess("L")
	time.Sleep(witnessDelay)
	s.applyToMembers(memberLetters, (*nodeHost).cutPower)
	startMonitors := s.cutPower(nil)
	restoreDisks()
	s.monitors.emptyStore()
	s.observer.forgetHistory()
	startMonitors()
	s.applyToMembers("ABCD", (*nodeHost).startProcess)
	time.Sleep(10 * time.Second)
	s.requireRestoredMap()
	request := s.createAcceptRequest("ABCD")
	request.AbandonedNodes = s.createAbandonRequest("E").AbandonedNodes
	s.requireRecovery(request)
	s.commitInNewProcess("N")
	time.Sleep(witnessDelay)
}

func (s *scenario) restartMonitorsRepeatedly(electionCount int) {
	for range electionCount {
		s.cutPower(nil)()
		time.Sleep(witnessDelay)
	}
}

func TestKnownBugAbandonedNodeFreezesTheMapAfterARestoreWithEmptyMonitors(t *testing.T) {
	for name, electionCount := range map[string]int{"same timeline": 0, "unknown timeline": 3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.restoreAndAbandonE(electionCount)
				host := s.getMember('E')
				s.requireEqual("the disk is refused", s.countRefusedStarts(host) > 0, true)
				knownbug.ExpectFailure(t, "an abandoned node freezes the map instead of exiting", checkEqual(s.isConflicting(host), false))
				s.restartOnEmptyDisks("E")
				s.requireSuccess("end the freeze", s.waitUntil(func() error { return checkEqual(s.isConflicting(host), false) }))
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('N')
			})
		})
	}
}

// Only E runs, so no other node can freeze the map.
func TestRestoredMonitorsFreezeForTheNewDiskOfAnAbandonedNode(t *testing.T) {
	for name, electionCount := range map[string]int{"no election": 0, "nine elections": 9} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.restoreAndAbandonE(0)
				restoreMonitors := s.monitors.store.TakeSnapshot()
				s.restartOnEmptyDisks("E")
				s.waitForHealth(status.Healthy)
				s.restartMonitorsRepeatedly(electionCount)
				s.applyToMembers(memberLetters, (*nodeHost).cutPower)
				startMonitors := s.cutPower(nil)
				restoreMonitors()
				s.observer.forgetHistory()
				startMonitors()
				s.requireConflict(s.getMember('E'))
			})
		})
	}
}

// The node has registered on an empty directory before its abandoned disk returns.
func TestKnownBugAbandonedDiskOfAReplacedNodeFreezesTheMap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restoreAndAbandonE(0)
		host := s.getMember('E')
		abandonedDisk, _ := host.snapshotDisk()
		s.restartOnEmptyDisks("E")
		s.waitForHealth(status.Healthy)
		host.replaceDisk(abandonedDisk)
		s.requireEqual("the disk is refused", s.countRefusedStarts(host) > 0, true)
		knownbug.ExpectFailure(t, "an abandoned disk freezes the map after its node has run on another", checkEqual(s.isConflicting(host), false))
	})
}

// No application runs after the restore, so the restored nodes have no commit that E lacks.
func TestKnownBugRestoreMapRefusesAfterTheRestoredNodesHaveRun(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		restoreServers := s.copyServersWithoutE()
		s.databases = nil
		s.commitInNewProcess("L")
		time.Sleep(witnessDelay)
		s.getMember('E').cutPower()
		restoreServers()
		s.requireConflict(s.getMember('E'))
		knownbug.ExpectFailure(t, "restore-map refuses although no commit follows the restore", s.checkRestoreMap("E"))
	})
}
