package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func (s *scenario) createOtherDatabase() {
	databases := s.startOperator()
	defer databases.Close()
	other := s.requireOpen(databases, "other")
	s.requireSuccess("commit", commitBlock(other, 'o'))
	s.requireSuccess("close", other.Close(s.ctx))
}

// stopOnlyHolder stops A, and returns its disk. After restoreDisks, no other replica has the checkpoint with the value N.
// The database "other" has not changed since the snapshots of members.
func (s *scenario) stopOnlyHolder(members string) (disk *memdisk.FileSystem, restoreDisks func()) {
	holder := s.getMember('A')
	s.createOtherDatabase()
	s.createStripes()
	time.Sleep(checkpointDelay)
	restoreDisks = s.copyDisks(members)
	s.databases = nil
	s.commitInNewProcess("N")
	time.Sleep(witnessDelay)
	holder.cutPower()
	disk, _ = holder.snapshotDisk()
	return disk, restoreDisks
}

// startEmptyAfterLoss accepts the restored disks of members while A is down, and then starts A on an empty directory. It returns the disk of A.
func (s *scenario) startEmptyAfterLoss(members string) *memdisk.FileSystem {
	disk, restoreDisks := s.stopOnlyHolder(members)
	s.acceptRestoredDisks(members, restoreDisks)
	s.wipeDisks([]*nodeHost{s.getMember('A')})
	time.Sleep(time.Minute)
	return disk
}

func (s *scenario) openOtherDatabase() error {
	databases := s.startOperator()
	defer databases.Close()
	database, err := databases.volumes.Open(s.ctx, "other", quorum.OpenOptions{})
	if err != nil {
		return err
	}
	return database.Close(s.ctx)
}

func TestOnlyCopyOfACheckpointReturnsAfterEmptyStarts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder, disk := s.getMember('A'), s.startEmptyAfterLoss("BCD")
		for _, stopProcess := range []func(){holder.killProcess, holder.cutPower, func() { holder.replaceDisk(nil) }} {
			stopProcess()
			holder.startProcess()
			time.Sleep(time.Minute)
			s.waitForDamage()
			s.requireError("open before the disk is searched", s.openOtherDatabase(), quorum.ErrDiskAwaited)
		}
		holder.replaceDisk(disk)
		s.requireEqual("refused starts", s.countRefusedStarts(holder), 0)
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
		s.requireSuccess("open after the search", s.openOtherDatabase())
	})
}

func TestOnlyCopyOfACheckpointReturnsAfterAnEmptyStartBeforeTheLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		disk, restoreDisks := s.stopOnlyHolder("BCD")
		restoreDisks()
		s.wipeDisks([]*nodeHost{holder})
		s.acceptRestoredDisks("BCD", func() {})
		time.Sleep(time.Minute)
		s.waitForDamage()
		s.requireError("open before the disk is searched", s.openOtherDatabase(), quorum.ErrDiskAwaited)
		holder.replaceDisk(disk)
		s.requireEqual("refused starts", s.countRefusedStarts(holder), 0)
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
	})
}

// A has caught up on its new disk long before the loss, which then damages a database.
func TestCompletedReplacementDelaysNoOpenAfterALoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.wipeDisks([]*nodeHost{s.getMember('A')})
		s.waitForHealth(status.Healthy)
		s.createOtherDatabase()
		s.createStripes()
		s.loseLastCommits()
		s.waitForDamage()
		s.databases = nil
		s.requireSuccess("open", s.openOtherDatabase())
	})
}

// Owners may then reuse the LSNs on that disk.
func TestAwaitedDiskIsRefusedOnceItIsGivenUp(t *testing.T) {
	for name, test := range map[string]struct {
		restoredMembers string
		giveUpDisk      func(*scenario)
	}{
		"no damage": {"BCDE", func(*scenario) {}},
		"abandon": {"BCD", func(s *scenario) {
			request := &wire.AbandonDisks{Nodes: []placement.NodeID{s.getMember('A').id}}
			s.requireMonitorCommand("count the groups", request)
			s.requireError("open after the preview", s.openOtherDatabase(), quorum.ErrDiskAwaited)
			request.IsForced = true
			s.requireMonitorCommand("abandon the disk", request)
		}},
		"delete": {"BCD", func(s *scenario) {
			databases := s.startOperator()
			defer databases.Close()
			s.requireSuccess("delete", databases.DeleteDatabase(s.ctx, s.model.name, false))
			s.waitForHealth(status.Healthy)
			s.commitInNewProcess("M")
			s.requireStoredValue('M')
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder, disk := s.getMember('A'), s.startEmptyAfterLoss(test.restoredMembers)
				test.giveUpDisk(s)
				s.requireSuccess("open", s.openOtherDatabase())
				time.Sleep(witnessDelay)
				holder.replaceDisk(disk)
				s.requireRefusedStarts(holder)
			})
		})
	}
}
