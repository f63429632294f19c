package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/monitor/monitortest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func (s *scenario) reuseLostLSNs(owner *volume.Volume) {
	for value := range byte(40) {
		transaction := owner.Begin()
		_, err := transaction.WriteAt([]byte{value}, blockSize)
		s.requireSuccess("write", err)
		s.requireSuccess("commit", transaction.Commit())
	}
}

// commitPastLostLSNs writes N to the first block, and then reuses all lost LSNs for the second block.
func (s *scenario) commitPastLostLSNs() {
	s.commitInNewProcess("N")
	databases := s.startOperator()
	defer databases.Close()
	owner := s.requireOpen(databases, s.model.name)
	s.reuseLostLSNs(owner)
	s.requireSuccess("close", owner.Close(s.ctx))
	time.Sleep(witnessDelay)
}

// checkValueOnA returns an error only if a new owner that reads from A alone gets another value than N.
func (s *scenario) checkValueOnA() error {
	defer s.blockMessages(selectTypes("BC", &wire.ReadBlocks{}))()
	databases := s.startOperatorAtMember('B')
	defer databases.Close()
	owner := s.requireOpen(databases, s.model.name)
	content := make([]byte, 1)
	_, err := owner.ReadAt(content, 0)
	s.requireSuccess("close", owner.Close(s.ctx))
	if err != nil {
		return nil //nolint:nilerr // A failed read keeps the promise.
	}
	return checkEqual(fmt.Sprintf("%q", content), `"N"`)
}

// raiseMapVersion returns once the running nodes have a map above version.
func (s *scenario) raiseMapVersion(version uint64) {
	for s.monitors.getMap().Version <= version {
		for _, cancels := range []bool{false, true} {
			s.requireMonitorCommand("change the map", &wire.DrainNode{Node: s.getMember('E').id, Cancels: cancels})
		}
	}
	time.Sleep(registrationDelay)
}

func (s *scenario) corruptManifests(disk *memdisk.FileSystem) {
	for _, path := range []string{"locks/commits/manifest-a", "locks/commits/manifest-b", "locks/chunks/manifest-a", "locks/chunks/manifest-b"} {
		s.requireSuccess("corrupt "+path, disk.FlipBit(path, 20))
	}
}

// A and B have the only traces of the lost commits. Their disks are replaced, and that of A returns without its manifests.
func TestReplacedDiskWithoutManifestsBringsNoLostCommitsBack(t *testing.T) {
	for name, isSurveyed := range map[string]bool{"replaced before the recovery": false, "replaced after the recovery": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder := s.getMember('A')
				s.createStripes()
				unblock := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
				if s.rollBackLastCommits(); isSurveyed {
					s.acceptOldDisks("CDE")
				}
				removedDisk, _ := holder.snapshotDisk()
				s.databases = nil
				if s.abandonDisks("AB"); isSurveyed {
					s.requireDeletedDamage()
				}
				unblock()
				s.waitForHealth(status.Healthy)
				s.commitPastLostLSNs()
				s.corruptManifests(removedDisk)
				holder.replaceDisk(removedDisk)
				s.requireEqual("the disk is refused", s.countRefusedStarts(holder) > 0, !isSurveyed)
				s.requireSuccess("value on A", s.checkValueOnA())
				s.requireStoredValue('N')
			})
		})
	}
}

// The restored monitors have registered A on a disk from before the loss, and A hears nothing of the restore of the map.
func TestProcessOfRestoredMonitorsServesNoClient(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.testsTransportCheck = true
		holder := s.getMember('A')
		earlierDisk, restoreDisks := s.commitBeforeLoss(memberLetters)
		restoreMonitors := s.monitors.store.TakeSnapshot()
		s.acceptRestoredDisks(memberLetters, restoreDisks)
		s.waitForHealth(status.Healthy)
		s.commitInNewProcess("N")
		lossVersion := s.monitors.getMap().Version
		s.raiseMapVersion(lossVersion + 10)
		s.cutPower(s.nodes[:s.NodeCount])
		latestMap := s.monitors.getMap()
		restoreMonitors()
		holder.replaceDisk(earlierDisk)
		s.observer.forgetHistory()
		s.monitors.startProcesses()
		s.raiseMapVersion(lossVersion)
		s.requireEqual("refused starts beside the restored monitors", s.countRefusedStarts(holder), 0)
		s.requireEqual("registered process", s.monitors.getMap().GetNode(holder.id).BootID, holder.getReport().BootID)

		unblock := s.blockMessages(selector{client: holder.name})
		s.applyToMembers("BCDE", (*nodeHost).startProcess)
		time.Sleep(registrationDelay)
		s.requireMonitorCommand("restore the map", &wire.RestoreMap{Update: latestMap.CreateUpdate(0)})
		time.Sleep(time.Minute)
		s.requireSuccess("value on A", s.checkValueOnA())
		s.requireStoredValue('N')

		unblock()
		time.Sleep(time.Minute)
		s.requireEqual("A conflicts with the monitors", s.isConflicting(holder), true)
		s.requireEqual("A is up", s.monitors.getMap().GetNode(holder.id).IsUp, false)
		s.requireSuccess("value on A", s.checkValueOnA())
	})
}

func (h *nodeHost) allowReplacedExit() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.allowsReplacedExit = true
}

// restoreMapBesideEmptyNode empties the monitors, A and B, while C has the only other copy of some commits and is down.
// Only the members run afterwards. It returns an error if an open lacks those commits.
func (s *scenario) restoreMapBesideEmptyNode(startsBeforeRestore bool) error {
	holder := s.getMember('A')
	for range 4 {
		s.restartMembers("E") // The blank monitors must stay behind the map of the nodes.
	}
	s.blockCheckpoints()
	s.commitAndCrash("CDE")
	time.Sleep(2 * s.Lease)
	unblock := s.blockMessages(selectTypes("", &wire.ListLocks{}))
	owner := s.commitAndCrash("ABC")
	time.Sleep(witnessDelay)
	s.cutPower(s.nodes[:s.NodeCount])
	unblock()
	latestMap := s.monitors.getMap()
	s.monitors.store = monitortest.MemoryStore{}
	s.observer.forgetHistory()
	s.monitors.startProcesses()
	holder.allowReplacedExit()
	if holder.replaceDisk(nil); startsBeforeRestore {
		holder.startProcess()
		time.Sleep(registrationDelay)
	}
	s.applyToMembers("DE", (*nodeHost).startProcess)
	time.Sleep(registrationDelay)
	s.requireMonitorCommand("restore the map", &wire.RestoreMap{Update: latestMap.CreateUpdate(0)})
	holder.startProcess()
	s.restartOnDisk('B', nil)
	time.Sleep(time.Minute)
	s.requireEqual("A conflicts with the monitors", s.isConflicting(holder), startsBeforeRestore)
	return s.checkUnmodeledOpen(owner)
}

// Neither D nor E is a witness of A among 14 nodes.
func useFourteenNodes(changed *settings) { changed.NodeCount = 14 }

func TestEmptyNodeOfBlankMonitorsIsNoSource(t *testing.T) {
	runScenarioWith(t, useFourteenNodes, func(s *scenario) {
		s.requireSuccess("open", s.restoreMapBesideEmptyNode(true))
	})
}

func TestWitnessExposesEmptyNodeOfBlankMonitors(t *testing.T) {
	runScenario(t, func(s *scenario) { s.requireSuccess("open", s.restoreMapBesideEmptyNode(true)) })
}

func TestEmptyNodeThatStartsAfterTheRestoreOfTheMapIsNoSource(t *testing.T) {
	runScenarioWith(t, useFourteenNodes, func(s *scenario) { s.requireSuccess("open", s.restoreMapBesideEmptyNode(false)) })
}

// The nodes have registered and never voted, so their disks look like that of A after the blank monitors.
func TestNewClusterSurvivesAPowerLossBeforeItsFirstVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		hosts := s.nodes[:s.NodeCount]
		s.cutPower(hosts)
		s.monitors.store = monitortest.MemoryStore{}
		s.observer.forgetHistory()
		unblock := s.blockMessages(selectTypes("", &wire.ListLocks{}))
		s.monitors.startProcesses()
		s.wipeDisks(hosts)
		time.Sleep(registrationDelay)
		restorePower := s.cutPower(hosts)
		unblock()
		restorePower()
		time.Sleep(monitorDelay) // The leader first stores its timeline.
		s.waitForHealth(status.Healthy)
	})
}
