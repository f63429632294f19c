package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// Only E knows that the checkpoint on the disk of A is missing, so no audit without E finds the damage.
func TestAwaitedDiskReturnsAfterAnotherStoppedNode(t *testing.T) {
	for name, isSilent := range map[string]bool{"node answers": false, "node misses audits": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder, other := s.getMember('A'), s.getMember('E')
				disk, restoreDisks := s.stopOnlyHolder("BCD")
				other.cutPower()
				s.acceptRestoredDisks("BCD", restoreDisks)
				s.wipeDisks([]*nodeHost{holder})
				time.Sleep(time.Minute)
				unblock := func() {}
				if isSilent {
					unblock = s.blockMessages(selectTypes("E", &wire.GetInventory{}, &wire.ListLocks{}))
				}
				other.startProcess()
				time.Sleep(time.Minute)
				unblock()
				time.Sleep(time.Minute)
				holder.replaceDisk(disk)
				s.requireEqual("refused starts", s.countRefusedStarts(holder), 0)
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('N')
			})
		})
	}
}

// A runs on an old disk at the loss, and cannot vote while B is down. The search then sees only its empty directory.
func TestAbandonedDiskThatHasNotVotedIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		s.createStripes()
		s.databases = nil
		time.Sleep(witnessDelay)
		s.getMember('B').cutPower()
		s.commitInNewProcess("LLLL")
		restoreHolder := s.copyDisks("A")
		holder.killProcess()
		holder.startProcess()
		time.Sleep(registrationDelay + witnessDelay)
		request := &wire.AbandonDisks{IsForced: true}
		s.applyToMembers("ACDE", func(host *nodeHost) {
			host.cutPower()
			request.Nodes = append(request.Nodes, host.id)
		})
		restoreHolder()
		s.observer.forgetHistory()
		holder.startProcess()
		time.Sleep(registrationDelay)
		s.requireMonitorCommand("abandon the disks", request)
		time.Sleep(time.Minute)
		holder.cutPower()
		disk, _ := holder.snapshotDisk()
		s.applyToMembers("ACDE", func(host *nodeHost) { host.replaceDisk(nil) })
		s.applyToMembers(memberLetters, (*nodeHost).startProcess)
		s.waitForHealth(status.Healthy)
		s.commitInNewProcess("N")
		time.Sleep(witnessDelay)
		holder.replaceDisk(disk)
		s.requireRefusedStarts(holder)
		s.requireStoredValue('N')
	})
}

func TestStatusShowsThatFirstOpensNeedAnAwaitedDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		s.startEmptyAfterLoss("BCD")
		s.requireError("open", s.openOtherDatabase(), quorum.ErrDiskAwaited)
		for _, node := range s.requireStatus().Nodes {
			s.requireEqual("the node blocks first opens", node.BlocksFirstOpens, node.ID == holder.id)
		}
		s.requireMonitorCommand("abandon the disk", &wire.AbandonDisks{Nodes: []placement.NodeID{holder.id}, IsForced: true})
		s.requireSuccess("open after the abandon", s.openOtherDatabase())
		s.requireEqual("A blocks first opens", s.requireStatus().GetNode(holder.id).BlocksFirstOpens, false)
	})
}

// The directory under the mount point is left from an earlier start without the volume.
func TestKnownBugStartOnAnOldDirectoryGivesUpTheOnlyCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		holder.cutPower()
		volumeDisk, _ := holder.snapshotDisk()
		s.wipeDisks([]*nodeHost{holder})
		s.waitForHealth(status.Healthy)
		holder.cutPower()
		rootDisk, _ := holder.snapshotDisk()
		holder.replaceDisk(volumeDisk)
		holder.startProcess()
		time.Sleep(registrationDelay)
		s.waitForHealth(status.Healthy)

		volumeDisk, restoreDisks := s.stopOnlyHolder("BCD")
		s.acceptRestoredDisks("BCD", restoreDisks)
		holder.replaceDisk(rootDisk)
		s.requireEqual("refused starts on the old directory", s.countRefusedStarts(holder), 0)
		s.waitForDamage()
		holder.replaceDisk(volumeDisk)
		var err error
		if s.countRefusedStarts(holder) > 0 {
			err = errors.New("the node refuses the disk with the only copy")
		}
		knownbug.ExpectFailure(t, "a start on an old directory after a loss gives up the node's current disk", err)
	})
}

// The disk of A is older than the directory that has replaced it, and does not repair the damaged database.
func TestReturnOfAnAwaitedDiskEndsTheWaitBesideDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		s.createOtherDatabase()
		s.createStripes()
		s.loseLastCommits()
		s.waitForDamage()
		s.databases = nil
		holder.cutPower()
		disk, _ := holder.snapshotDisk()
		s.wipeDisks([]*nodeHost{holder})
		time.Sleep(time.Minute)
		s.requireError("open without the disk", s.openOtherDatabase(), quorum.ErrDiskAwaited)
		holder.replaceDisk(disk)
		s.requireEqual("refused starts", s.countRefusedStarts(holder), 0)
		s.waitForDamage()
		s.requireSuccess("open with the disk", s.openOtherDatabase())
	})
}

// Each command counts only the disks that it names, so the group still waits for those of the other.
func TestKnownBugSeparateAbandonCommandsDoNotAddUp(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.applyToMembers("ABCE", (*nodeHost).killProcess)
		s.abandonDisksBeside("ABC", func(*wire.AbandonDisks) {})
		s.abandonDisksBeside("E", func(*wire.AbandonDisks) {})
		time.Sleep(recoveryTimeout)
		knownbug.ExpectFailure(t, "a group waits after all its lost disks are abandoned", s.checkVote(s.getMember('A')))
		s.abandonDisksBeside("ABCE", func(*wire.AbandonDisks) {})
		s.requireSuccess("vote", s.waitUntil(func() error { return s.checkVote(s.getMember('A')) }))
	})
}
