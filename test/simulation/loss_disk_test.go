package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// countRefusedStarts lets the supervisor run host for a minute.
func (s *scenario) countRefusedStarts(host *nodeHost) int {
	host.mutex.Lock()
	host.expectsRefusal, host.refusalCount = true, 0
	host.mutex.Unlock()
	host.startProcess()
	time.Sleep(time.Minute)
	if s.isConflicting(host) {
		return 1 // That process keeps running.
	}
	host.mutex.Lock()
	defer host.mutex.Unlock()
	return host.refusalCount
}

func (s *scenario) requireRefusedStarts(host *nodeHost) {
	s.requireEqual("the node refuses one start after another", s.countRefusedStarts(host) > 10, true)
	s.requireEqual("the node is up", s.monitors.getMap().GetNode(host.id).IsUp, false)
}

// commitInNewProcess writes each of values to the first block of the model's database.
func (s *scenario) commitInNewProcess(values string) {
	databases := s.startOperator()
	defer databases.Close()
	owner := s.requireOpen(databases, s.model.name)
	for _, value := range []byte(values) {
		s.requireSuccess("commit", commitBlock(owner, value))
	}
	s.requireSuccess("close", owner.Close(s.ctx))
}

func (s *scenario) requireStoredValue(expected byte) {
	databases := s.startOperator()
	defer databases.Close()
	reader, err := databases.volumes.OpenReader(s.ctx, s.model.name)
	s.requireSuccess("open a reader", err)
	s.requireFirstByte(reader, expected)
	s.requireSuccess("close the reader", reader.Close(s.ctx))
}

// commitBeforeLoss returns a copy of the disk of A with commits that restoreDisks takes from members.
func (s *scenario) commitBeforeLoss(members string) (newerDisk *memdisk.FileSystem, restoreDisks func()) {
	s.createStripes()
	restoreDisks, s.databases = s.copyDisks(members), nil
	s.commitInNewProcess("LLLLLLLLLLLLLLLLLLLLLLLLLLLLLL")
	time.Sleep(witnessDelay)
	newerDisk, _ = s.getMember('A').snapshotDisk()
	return newerDisk, restoreDisks
}

// runLossScenarios calls run after each command has given up the commits on lostDisk, a snapshot of holder, and "N" has been committed.
func runLossScenarios(t *testing.T, run func(s *scenario, holder *nodeHost, lostDisk *memdisk.FileSystem)) {
	for name, acceptLoss := range map[string]func(s *scenario, restoreDisks func()){
		"accepted snapshot": func(s *scenario, restoreDisks func()) { s.acceptRestoredDisks(memberLetters, restoreDisks) },
		"abandoned disk": func(s *scenario, _ func()) {
			s.observer.forgetHistory()
			s.abandonDisks(memberLetters)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder := s.getMember('A')
				lostDisk, restoreDisks := s.commitBeforeLoss(memberLetters)
				acceptLoss(s, restoreDisks)
				s.waitForHealth(status.Healthy)
				s.commitInNewProcess("N")
				run(s, holder, lostDisk)
			})
		})
	}
}

func TestDiskFromBeforeALossIsRefused(t *testing.T) {
	runLossScenarios(t, func(s *scenario, holder *nodeHost, newerDisk *memdisk.FileSystem) {
		time.Sleep(witnessDelay)
		holder.cutPower()
		currentDisk, _ := holder.snapshotDisk()

		holder.replaceDisk(newerDisk)
		s.requireRefusedStarts(holder)
		s.requireStoredValue('N')

		for _, remedy := range []*memdisk.FileSystem{currentDisk, nil} {
			holder.replaceDisk(remedy)
			s.requireEqual("refused starts after the remedy", s.countRefusedStarts(holder), 0)
			s.waitForHealth(status.Healthy)
			s.requireStoredValue('N')
		}
	})
}

// copyDisksBeforeRestart returns the function that puts back copies of the disks, which their nodes then recognize as old.
func (s *scenario) copyDisksBeforeRestart(members string) (restoreDisks func()) {
	restoreDisks = s.copyDisks(members)
	s.restartMembers(members)
	return restoreDisks
}

// The process of A runs throughout the recovery.
func TestSnapshotOfARunningNodeIsRefusedAfterALoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		holder := s.getMember('A')
		earlierDisk, _ := holder.snapshotDisk()
		s.acceptHarmlessLoss()
		holder.replaceDisk(earlierDisk)
		s.requireRefusedStarts(holder)
	})
}

// Only A has the lost commits, and its shards stay above the versions of the new history.
func TestNodeThatWasAbsentAtALossStartsOnlyOnAnEmptyDisk(t *testing.T) {
	for name, isDrained := range map[string]bool{"member": false, "drained": true} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
				s.requireHealth()
				holder, restoreHolder := s.getMember('A'), s.copyDisks("A")
				_, restoreDisks := s.commitBeforeLoss("BCDE")
				holder.cutPower()
				s.startRestoredDisks("BCDE", restoreDisks)
				s.requireRefusedRecovery(s.createAcceptRequest(memberLetters), "no answer from "+holder.id.GetName())
				s.requireRefusedRecovery(s.createAbandonRequest("BCDE"), "no answer from "+holder.id.GetName())
				if s.requireRecovery(s.createAbandonRequest("A")); isDrained {
					s.drainMember('A')
				}
				s.commitInNewProcess("N")
				s.requireRefusedStarts(holder)
				restoreHolder()
				s.requireRefusedStarts(holder)
				holder.replaceDisk(nil)
				s.requireEqual("refused starts on an empty disk", s.countRefusedStarts(holder), 0)
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('N')
			})
		})
	}
}

// The nodes catch up in some groups, and the other groups need their disks.
func TestEmptyStartsAfterALossLeaveTheDisksUsable(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		s.databases = nil
		s.commitInNewProcess("x")
		s.acceptHarmlessLoss()
		s.applyToMembers("ABC", (*nodeHost).cutPower)
		restoreDisks := s.copyDisks("ABC")
		s.restartOnEmptyDisks("ABC")
		time.Sleep(time.Minute)

		restoreDisks()
		s.applyToMembers("ABC", func(host *nodeHost) { s.requireEqual("refused starts", s.countRefusedStarts(host), 0) })
		s.acceptOldDisks("ABC")
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('x')
	})
}

// acceptHarmlessLoss commits a recovery that removes no commit.
func (s *scenario) acceptHarmlessLoss() {
	s.acceptRestoredDisks("BC", s.copyDisksBeforeRestart("BC"))
	time.Sleep(time.Minute)
}
