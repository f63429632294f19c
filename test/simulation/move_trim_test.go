package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A, B and C have a checkpoint in memory while D and E poll for it. The power fails before their flushes end.
func TestRegressionTrimNeedsDurableCheckpoint(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockMessages(selectTypes("DE", &wire.SetCheckpoint{}))
		unblockCheckpoints, unblockAntiEntropy := s.blockMessages(selectTypes("ABC", &wire.SetCheckpoint{})), s.blockAntiEntropy()
		owner := s.openMovedOwner(memberLetters)
		time.Sleep(checkpointDelay)
		for _, letter := range "ABC" {
			s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(2 * checkpointDelay) })
		}
		unblockCheckpoints()
		time.Sleep(checkpointDelay)
		hasCheckpoint := func(state *wire.LockState) bool { return state.Checkpoint.LSN == owner.volume.GetStatus().LSN }
		s.requireEqual("a member has the checkpoint in memory", slices.ContainsFunc(s.listStates(homeOffset), hasCheckpoint), true)
		owner.client.killProcess()
		for _, host := range s.nodes[:s.NodeCount] {
			host.stopProcess(func(fileSystem *memdisk.FileSystem) *memdisk.FileSystem { return fileSystem.Kill().CloneDurable() })
			host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(s.DiskLatency) })
			host.startProcess()
		}
		unblockAntiEntropy()
		s.verifyOn(memberLetters, owner)
	})
}
