package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// B and C have the checkpoint's version without its blocks. The older blocks of A and the hint are the third copy.
func TestRegressionHintReplacesLostBlocks(t *testing.T) {
	for name, damageC := range map[string]func(*scenario){
		"two corrupt replicas":       func(s *scenario) { s.zeroShardFiles('C') },
		"corrupt and empty replicas": func(s *scenario) { s.restartOnDisk('C', nil) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, foldImmediately, func(s *scenario) {
				s.createStripes()
				unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
				unblockBatches := s.blockMessages(selectTypes("A", &wire.WriteShard{}))
				owner := s.openOn(memberLetters)
				s.requireSuccess("fill the cache, so that the commit is a delta", owner.verifyContent())
				commitCheckpoints(owner, 2)
				s.requireSuccess("close", owner.closeSession())
				unblockBatches()
				s.zeroShardFiles('B')
				damageC(s)
				unblockRepair()
				s.requireSuccess("repair", s.waitUntil(func() error { return s.checkStripes(s.model.name, owner.content) }))
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// The successor cannot resolve the copies of block 1, which no replica has. The other blocks must stay writable.
func TestRegressionLostBlockWithCopiesAllowsCheckpoint(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		owner, text := s.openOn(memberLetters), fmt.Sprintf("%d", []byte("an array of cell pointers"))
		owner.requireCommit(1, text)
		time.Sleep(checkpointDelay)
		owner.requireCommit(1, "ab"+text)
		owner.client.killProcess()
		for _, letter := range "ABC" {
			s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) { s.corruptPayload(fileSystem, []byte(text)) })
		}
		successor := s.openOn(memberLetters)
		s.requireSuccess("commit", successor.fillBlocks(0, 1, 'n'))
		s.requireSuccess("close", successor.closeSession())
		s.requireEqual("records in the log", len(s.readLog('B').Entries), 0)

		reopened := s.openOn(memberLetters)
		s.requireSuccess("read the new block", reopened.verifyRange(0, blockSize, successor.content))
		_, err := reopened.volume.ReadAt(make([]byte, blockSize), blockSize)
		s.requireError("read the lost block", err, volume.ErrCorrupt)
	})
}

// A votes during its replay, so the group accepts commits without its standbys. It must accept checkpoints too.
func TestRegressionReplayingReplicaStoresHint(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		finishReplay := s.restartWithSuspendedReplay('A', "shards/log/")
		defer finishReplay()
		s.blockMessages(selectTypes("DE", &wire.WriteHint{}))
		owner := s.openOn(memberLetters)
		commitCheckpoints(owner, 2)
		s.requireRestoration(owner, finishReplay)
	})
}

// A node that reports no stored group may be removed.
func TestRegressionUnreadHintsCountAsStoredData(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockRepair()
		s.leaveReplicaBehind()
		s.requireEqual("stored groups of D", s.getMember('D').getReport().StoredGroupCount, uint32(1))
		defer s.restartWithSuspendedReplay('D', "hints/")()
		s.requireEqual("stored groups of D during the replay", s.getMember('D').getReport().StoredGroupCount, uint32(1))
	})
}
