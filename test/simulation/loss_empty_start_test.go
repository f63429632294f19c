package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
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

// A starts without its volume, on an empty directory or on one that is left from an earlier such start.
// No command gives up the disk with the only copy before it has named that node or listed the damage.
func TestOnlyCopyReturnsAfterAStartOnAnotherDirectory(t *testing.T) {
	for name, isEmpty := range map[string]bool{"empty directory": true, "old directory": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder := s.getMember('A')
				var rootDisk *memdisk.FileSystem
				if !isEmpty {
					rootDisk = s.startWithoutVolume(holder)
				}
				volumeDisk, restoreDisks := s.stopOnlyHolder("BCD")
				s.startRestoredDisks("BCD", restoreDisks)
				request := s.createAcceptRequest("BCD")
				s.requireRefusedRecovery(request, "no answer from "+holder.id.GetName())
				holder.replaceDisk(rootDisk)
				s.requireEqual("refused starts without the volume", s.countRefusedStarts(holder), 0)
				s.requirePredictedDamage(request, s.model.name)

				holder.replaceDisk(volumeDisk)
				s.requireEqual("refused starts with the volume", s.countRefusedStarts(holder), 0)
				s.requirePredictedDamage(request)
				s.requireRecovery(request)
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('N')
			})
		})
	}
}

// The recovery has seen the disk with the only copy, and repair has not copied it yet.
func TestStartOnAnotherDirectoryAfterALossKeepsTheOnlyCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		rootDisk := s.startWithoutVolume(holder)
		_, restoreDisks := s.stopOnlyHolder("BCD")
		unblock := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		s.acceptRestoredDisks("ABCD", restoreDisks)
		holder.cutPower()
		volumeDisk, _ := holder.snapshotDisk()
		unblock()
		holder.replaceDisk(rootDisk)
		s.requireRefusedStarts(holder)
		holder.replaceDisk(nil)
		s.requireEqual("refused starts on an empty directory", s.countRefusedStarts(holder), 0)
		s.waitForDamage()
		s.requireOpenResult("other", nil)

		holder.replaceDisk(volumeDisk)
		s.requireEqual("refused starts with the volume", s.countRefusedStarts(holder), 0)
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
	})
}

// startWithoutVolume lets host catch up on an empty disk, which it returns, and then on its own again.
func (s *scenario) startWithoutVolume(host *nodeHost) *memdisk.FileSystem {
	s.requireHealth()
	host.cutPower()
	volumeDisk, _ := host.snapshotDisk()
	s.wipeDisks([]*nodeHost{host})
	s.waitForHealth(status.Healthy)
	host.cutPower()
	rootDisk, _ := host.snapshotDisk()
	host.replaceDisk(volumeDisk)
	host.startProcess()
	time.Sleep(registrationDelay)
	s.waitForHealth(status.Healthy)
	return rootDisk
}
