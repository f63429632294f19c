package simulation

import (
	"errors"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func isShardFile(path string) bool {
	return strings.HasPrefix(path, "shards/files/") && !diskhistory.IsStoreMarker(path)
}

// restoreFiles replaces the files of destination that isRestored selects with those of source.
func (s *scenario) restoreFiles(destination, source *memdisk.FileSystem, isRestored func(path string) bool) {
	for _, path := range destination.ListFiles() {
		if isRestored(path) {
			s.requireSuccess("remove "+path, destination.RemoveFile(path))
		}
	}
	for _, path := range source.ListFiles() {
		directory := filepath.Dir(path)
		s.requireEqual(directory+" has a marker", directory == "." || slices.Contains(diskhistory.ListStoreDirectories(), directory), true)
		if !isRestored(path) {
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

// requireRefusalOfParts starts holder with the files of lostDisk that match each of patterns, and then on its current disk.
func (s *scenario) requireRefusalOfParts(holder *nodeHost, lostDisk *memdisk.FileSystem, patterns ...string) {
	s.requireSuccess("value before the partial restore", s.checkValueOnA())

	holder.cutPower()
	currentDisk, _ := holder.snapshotDisk()
	for _, pattern := range patterns {
		mixedDisk := currentDisk.Clone()
		s.restoreFiles(mixedDisk, lostDisk, regexp.MustCompile(pattern).MatchString)
		holder.replaceDisk(mixedDisk)
		refusalCount := s.countRefusedStarts(holder)
		s.requireSuccess("value after the restore of "+pattern, s.checkValueOnA())
		s.requireEqual("the node refuses the restore of "+pattern, refusalCount > 10, true)
	}

	holder.replaceDisk(currentDisk)
	s.requireEqual("refused starts on the current disk", s.countRefusedStarts(holder), 0)
	s.waitForHealth(status.Healthy)
}

// One part of A's directory has passed the recovery, and the other has the lost commits.
func TestPartOfADirectoryFromBeforeALossIsRefused(t *testing.T) {
	runLossScenarios(t, func(s *scenario, holder *nodeHost, lostDisk *memdisk.FileSystem) {
		s.requireRefusalOfParts(holder, lostDisk, "^shards/", "^locks/", "^[^l]")
	})
}

// The operator omits accept-old-disk, so the lost and the current history have one recovery ID.
func TestPartOfADirectoryFromALostHistoryIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		holder, restoreServers := s.getMember('A'), s.copyServers(memberLetters)
		s.databases = nil
		s.commitInNewProcess(lostValues)
		time.Sleep(witnessDelay)
		lostDisk, _ := holder.snapshotDisk()
		restoreServers()
		s.commitInNewProcess("N")
		s.requireRefusalOfParts(holder, lostDisk, "^shards/", "^shards/files/", "^locks/")
	})
}
