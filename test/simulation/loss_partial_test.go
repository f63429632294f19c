package simulation

import (
	"errors"
	"strings"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// replaceShardDirectory gives destination the files that source has under shards/.
func (s *scenario) replaceShardDirectory(destination, source *memdisk.FileSystem) {
	for _, path := range destination.ListFiles() {
		if strings.HasPrefix(path, "shards/") {
			s.requireSuccess("remove "+path, destination.RemoveFile(path))
		}
	}
	for _, path := range source.ListFiles() {
		if !strings.HasPrefix(path, "shards/") {
			continue
		}
		original, err := source.OpenFile(path, 0)
		s.requireSuccess("open "+path, err)
		size, err := original.GetSize()
		s.requireSuccess("measure "+path, err)
		content := make([]byte, size)
		_, err = original.ReadAt(content, 0)
		s.requireSuccess("read "+path, errors.Join(err, original.Close()))
		copied, err := destination.OpenFile(path, disk.OpenCreate)
		s.requireSuccess("create "+path, err)
		_, err = copied.WriteAt(content, 0)
		s.requireSuccess("write "+path, errors.Join(err, copied.Sync(), copied.Close()))
	}
}

// The position file of A has the recovery's ID, and its shards have the lost commits.
func TestKnownBugShardDirectoryFromBeforeALossReturns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder := s.getMember('A')
		lostDisk, restoreDisks := s.commitBeforeLoss(memberLetters)
		s.acceptRestoredDisks(memberLetters, restoreDisks)
		s.waitForHealth(status.Healthy)
		s.commitInNewProcess("N")
		s.requireSuccess("value before the partial restore", s.checkValueOnA())

		holder.cutPower()
		mixedDisk, _ := holder.snapshotDisk()
		s.replaceShardDirectory(mixedDisk, lostDisk)
		holder.replaceDisk(mixedDisk)
		s.countRefusedStarts(holder)
		knownbug.ExpectFailure(t, "a partly restored directory returns lost commits", s.checkValueOnA())

		s.restartOnEmptyDisks("A")
		s.waitForHealth(status.Healthy)
	})
}
