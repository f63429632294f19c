package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/monitor/monitortest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// commitPastLostLSNs writes N to the first block, and then reuses all lost LSNs for the second block.
func (s *scenario) commitPastLostLSNs() {
	s.commitInNewProcess("N")
	databases := s.startOperator()
	defer databases.Close()
	owner := s.requireOpen(databases, s.model.name)
	for value := range byte(40) {
		transaction := owner.Begin()
		_, err := transaction.WriteAt([]byte{value}, blockSize)
		s.requireSuccess("write", err)
		s.requireSuccess("commit", transaction.Commit())
	}
	s.requireSuccess("close", owner.Close(s.ctx))
	time.Sleep(witnessDelay)
}

// checkValueOnA returns an error only if a new owner that reads from A alone gets another value than N.
func (s *scenario) checkValueOnA() error {
	defer s.blockMessages(selectTypes("BC", &wire.ReadBlocks{}))()
	databases := s.startOperator()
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

// replaceDisksDuringSearch empties A and B, which have the only traces of lost commits, and returns the earlier disk of A.
func (s *scenario) replaceDisksDuringSearch() *memdisk.FileSystem {
	s.createStripes()
	unblock := s.blockMessages(selectTypes("", &wire.ReadChanges{}))
	s.loseLastCommits()
	s.waitForDamage()
	removedDisk, _ := s.getMember('A').snapshotDisk()
	s.databases = nil
	s.wipeDisks([]*nodeHost{s.getMember('A'), s.getMember('B')})
	unblock()
	s.waitForHealth(status.Healthy)
	return removedDisk
}

func TestKnownBugReplacedDiskWithoutManifestsReturns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder, removedDisk := s.getMember('A'), s.replaceDisksDuringSearch()
		s.commitPastLostLSNs()
		s.corruptManifests(removedDisk)
		holder.replaceDisk(removedDisk)
		s.countRefusedStarts(holder)
		knownbug.ExpectFailure(t, "a disk that was replaced during the search returns without its manifests", s.checkValueOnA())
	})
}

// The replacement has lost power before its backup of the map has the monitors' decision.
func TestReplacementWithoutManifestsStarts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		s.createStripes()
		s.blockMessages(selectTypes("", &wire.ReadChanges{}))
		s.loseLastCommits()
		s.waitForDamage()
		s.databases = nil
		s.wipeDisks([]*nodeHost{holder})
		time.Sleep(time.Minute)
		s.requireEqual("minimum incarnation before the command", s.monitors.getMap().GetNode(holder.id).MinDiskIncarnation, uint64(0))
		s.requireMonitorCommand("abandon the disk", &wire.AbandonDisks{Nodes: []placement.NodeID{holder.id}, IsForced: true})
		holder.cutPower()
		s.requireEqual("the monitors have stored the replacement", s.monitors.getMap().GetNode(holder.id).MinDiskIncarnation > 0, true)
		currentDisk, _ := holder.snapshotDisk()
		s.corruptManifests(currentDisk)
		holder.replaceDisk(currentDisk)
		s.requireEqual("refused starts", s.countRefusedStarts(holder), 0)
	})
}

// acceptLossOnB records a loss that removes no commit.
func (s *scenario) acceptLossOnB() {
	s.acceptRestoredDisks("B", s.copyDisksBeforeRestart("B"))
	time.Sleep(time.Minute)
}

// undoSecondLoss lets A vote after a second loss, and restores all servers but E to the present.
// It then records a third loss. A is stopped at that one, and has its present disk.
func (s *scenario) undoSecondLoss() {
	holder, absent := s.getMember('A'), s.getMember('E')
	restoreServers, restoreHolder := s.copyServers("BCD"), s.copyDisks("A")
	holder.startProcess()
	s.acceptLossOnB()
	lostVersion := s.monitors.getMap().Version
	absent.cutPower()
	restoreHolder()
	restoreServers()
	s.raiseMapVersion(lostVersion)
	s.requireEqual("refused starts of E", s.countRefusedStarts(absent), 0)
	s.acceptRecognizedDisks()
	s.requireEqual("undone loss", s.monitors.getMap().GetNode(holder.id).UndoneLossCount, uint32(2))
}

func TestKnownBugUndoneLossAdmitsDiskFromBeforeAnEarlierLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		earlierDisk, restoreDisks := s.commitBeforeLoss(memberLetters)
		s.acceptRestoredDisks(memberLetters, restoreDisks)
		s.waitForHealth(status.Healthy)
		s.commitPastLostLSNs()
		s.undoSecondLoss()
		holder.replaceDisk(earlierDisk)
		var violation error
		if s.countRefusedStarts(holder) == 0 {
			s.acceptRecognizedDisks()
			time.Sleep(time.Minute)
			violation = s.checkValueOnA()
		}
		knownbug.ExpectFailure(t, "an undone loss admits a disk from before an earlier loss", violation)
	})
}

// A has been down from before the first loss to the snapshot, so its disk from before that loss is its current one.
func TestNodeThatWasDownAtTheEarlierLossStartsAfterAnUndoneLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.getMember('A').cutPower()
		s.acceptLossOnB()
		s.undoSecondLoss()
		s.requireEqual("refused starts", s.countRefusedStarts(s.getMember('A')), 0)
	})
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

		holder.allowReplacedExit()
		unblock()
		s.requireRefusedStarts(holder)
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
	return s.checkUnmodeledOpen(owner)
}

// Neither D nor E is a witness of A among 14 nodes.
func useFourteenNodes(changed *settings) { changed.NodeCount = 14 }

func TestKnownBugEmptyNodeOfBlankMonitorsIsASource(t *testing.T) {
	runScenarioWith(t, useFourteenNodes, func(s *scenario) {
		knownbug.ExpectFailure(t, "an empty node that blank monitors have registered is a source", s.restoreMapBesideEmptyNode(true))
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
		s.waitForHealth(status.Healthy)
	})
}
