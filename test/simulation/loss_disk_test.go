package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// countRefusedStarts lets the supervisor run host for a minute.
func (s *scenario) countRefusedStarts(host *nodeHost) int {
	host.mutex.Lock()
	host.expectsRefusal, host.refusalCount = true, 0
	host.mutex.Unlock()
	host.startProcess()
	time.Sleep(time.Minute)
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

func TestDiskFromBeforeALossIsRefused(t *testing.T) {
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
				newerDisk, restoreDisks := s.commitBeforeLoss(memberLetters)
				acceptLoss(s, restoreDisks)
				s.waitForHealth(status.Healthy)
				s.commitInNewProcess("N")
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
		})
	}
}

// The process of A runs throughout the loss.
func TestRunningNodeRecordsALoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		holder := s.getMember('A')
		earlierDisk, _ := holder.snapshotDisk()
		restoreDisks := s.copyDisks("B")
		s.commitInNewProcess("x")
		s.databases = nil
		s.acceptRestoredDisks("B", restoreDisks)
		s.waitForHealth(status.Healthy)
		holder.cutPower()
		holder.replaceDisk(earlierDisk)
		s.requireRefusedStarts(holder)
	})
}

// The search has waited for A, so no owner has reused an LSN on any of its disks.
func TestNodeThatWasDownAtALossStartsOnAnyDisk(t *testing.T) {
	for name, isRestored := range map[string]bool{"current disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder, restoreHolder := s.getMember('A'), s.copyDisks("A")
				_, restoreDisks := s.commitBeforeLoss("BCDE")
				if holder.cutPower(); isRestored {
					restoreHolder()
				}
				s.acceptRestoredDisks("BCDE", restoreDisks)
				time.Sleep(time.Minute)
				s.requireEqual("refused starts", s.countRefusedStarts(holder), 0)
				s.requireEqual("the node is up", s.monitors.getMap().GetNode(holder.id).IsUp, true)
			})
		})
	}
}

// Only the disks of A and B have traces of the lost commits, and both have been in use after the loss.
func TestDiskThatLeavesDuringTheSearchIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		s.createStripes()
		unblock := s.blockMessages(selectTypes("", &wire.ReadChanges{}))
		s.loseLastCommits()
		s.waitForDamage()
		removedDisk, _ := holder.snapshotDisk()
		s.databases = nil
		s.wipeDisks([]*nodeHost{holder, s.getMember('B')})
		unblock()
		s.waitForHealth(status.Healthy)
		s.commitInNewProcess("N")

		holder.cutPower()
		currentDisk, _ := holder.snapshotDisk()
		holder.replaceDisk(removedDisk)
		s.requireRefusedStarts(holder)
		for _, remedy := range []*memdisk.FileSystem{currentDisk, nil} {
			holder.replaceDisk(remedy)
			s.requireEqual("refused starts after the remedy", s.countRefusedStarts(holder), 0)
			s.waitForHealth(status.Healthy)
			s.requireStoredValue('N')
		}
	})
}

// The nodes catch up in some groups, and the other groups need their disks. The monitors cannot search E.
func TestEmptyStartsDuringTheSearchLeaveTheDisksUsable(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		s.databases = nil
		s.commitInNewProcess("x")
		unblock := s.blockLossSearch()
		s.acceptRestoredDisks("A", s.copyDisksBeforeRestart("A"))
		time.Sleep(time.Minute)
		s.applyToMembers("ABC", (*nodeHost).cutPower)
		restoreDisks := s.copyDisks("ABC")
		s.wipeDisks([]*nodeHost{s.getMember('A'), s.getMember('B'), s.getMember('C')})
		unblock()
		time.Sleep(time.Minute)
		s.requireEqual("groups are unsearched", s.requireStatus().Groups.Unsearched > 0, true)

		restoreDisks()
		s.applyToMembers("ABC", func(host *nodeHost) { s.requireEqual("refused starts", s.countRefusedStarts(host), 0) })
		s.acceptRecognizedDisks()
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('x')
	})
}

// copyDisksBeforeRestart returns the function that puts back copies of the disks, which their nodes then recognize as old.
func (s *scenario) copyDisksBeforeRestart(members string) (restoreDisks func()) {
	restoreDisks = s.copyDisks(members)
	s.restartMembers(members)
	return restoreDisks
}
