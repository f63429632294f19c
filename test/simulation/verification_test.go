package simulation

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// createFoldedStripes returns the closed session of a database whose shards each have more blocks than a start inspects.
func (s *scenario) createFoldedStripes() *session {
	owner := s.openOn(memberLetters)
	s.requireSuccess("fill the stripes", owner.fillBlocks(0, 24, 'x'))
	s.requireSuccess("close", owner.closeSession())
	s.waitForHealth(status.Healthy)
	return owner
}

// corruptLastBlocks flips a bit in the last block of each shard file.
func (s *scenario) corruptLastBlocks(fileSystem *memdisk.FileSystem) {
	for _, path := range fileSystem.ListFiles() {
		if isShardFile(path) {
			file, err := fileSystem.OpenFile(path, 0)
			s.requireSuccess("open "+path, err)
			size, err := file.GetSize()
			s.requireSuccess("get the size of "+path, err)
			s.requireSuccess("close "+path, file.Close())
			s.requireSuccess("corrupt "+path, fileSystem.FlipBit(path, size-placement.BlockSize))
		}
	}
}

func TestRegressionHealthyFollowsVerificationOfEveryBlock(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		owner := s.createFoldedStripes()
		for _, letter := range "ABC" {
			host := s.getMember(letter)
			host.killProcess()
			host.changeDisk(s.corruptLastBlocks)
			host.startProcess()
			s.waitForHealth(status.Healthy)
			s.requireSuccess("replicas under a healthy status", s.checkStripes(s.model.name, owner.content))
		}
	})
}

func TestKnownBugHealthyWithDamageUnderRunningNode(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		owner := s.createFoldedStripes()
		s.getMember('A').changeDisk(s.corruptLastBlocks)
		var violation error
		if s.requireStatus().Health == status.Healthy {
			violation = s.checkStripes(s.model.name, owner.content)
		}
		knownbug.ExpectFailure(t, "the status is healthy with a block that was damaged under a running node", violation)
	})
}
