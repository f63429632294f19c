package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// Only B and C have space, so no checkpoint can be on three disks.
func TestRuleCheckpointWaitsForSpaceOnAStandby(t *testing.T) {
	runScenario(t, func(s *scenario) {
		setCapacity := func(letter rune, capacity uint64) {
			s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(capacity) })
		}
		s.createStripes()
		s.getMember('A').killProcess()
		owner := s.openOn(memberLetters)
		setCapacity('D', 1)
		setCapacity('E', 1)
		var err error
		for value := byte(1); value < 100 && err == nil; value++ {
			time.Sleep(time.Second)
			err = owner.fillBlocks(0, 1, value)
		}
		s.requireError("commit beside full standbys", err, quorum.ErrUnavailable)
		setCapacity('D', 1<<40)
		time.Sleep(2 * checkpointDelay)
		owner.requireCommit(1, "after")
		s.requireSuccess("close", owner.closeSession())
		s.verifyOn(memberLetters, owner)
	})
}

// A has no part of the clone, so the hints must have all of its blocks.
func TestPromiseCommitToCloneWithoutAReplicaSurvivesLossOfTheOthers(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		s.databases = nil
		s.getMember('A').killProcess()
		_, err := databases.CloneDatabase(s.ctx, catalog.Reference{Name: s.model.name}, survivorDatabaseName)
		s.requireSuccess("clone", err)
		owner := s.requireOpen(databases, survivorDatabaseName)
		s.requireSuccess("commit", errors.Join(commitBlock(owner, 'c'), owner.Close(s.ctx)))
		time.Sleep(checkpointDelay)
		s.requireEqual("the hints have every block", s.sumCounter("hint_log_live_bytes") > sharedBlockCount*blockSize, true)
		s.getMember('C').killProcess()
		s.restartOnDisk('B', nil)
		s.restartOnDisk('C', nil)
		s.getMember('A').startProcess()
		s.requireHealth()
		s.requireStoredByte(databases, 'c')
	})
}
