package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// makeSegmentsSparse turns each zeroed page into a hole, as `cp --sparse=always` does.
func makeSegmentsSparse(t *testing.T, fileSystem *memdisk.FileSystem) {
	for _, path := range fileSystem.ListFiles() {
		if !strings.HasSuffix(path, segmentSuffix) {
			continue
		}
		file, err := fileSystem.OpenFile(path, 0)
		require.NoError(t, err)
		page := make([]byte, disk.Alignment)
		for offset := int64(0); offset < testSegmentSize && err == nil; offset += disk.Alignment {
			if _, err = file.ReadAt(page, offset); err == nil && isZero(page) {
				err = file.PunchHole(offset, disk.Alignment)
			}
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestSparseCopyKeepsItsReservedSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{SectorSize: 512})
		require.NoError(t, openTable(t, fileSystem, Options{}).tryCommitVersion(0, 100))
		copied := fileSystem.Kill()
		allocatedSize := copied.GetUsedBytes()
		makeSegmentsSparse(t, copied)
		require.Less(t, copied.GetUsedBytes(), allocatedSize)

		reopened := openTable(t, copied, Options{})
		synctest.Wait()
		copied.SetCapacity(copied.GetUsedBytes())
		require.NoError(t, reopened.tryCommitVersion(1, testSegmentSize/2))
	})
}

func TestKnownBugSparseCopyOnFullDiskFailsItsFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{SectorSize: 512})
		require.NoError(t, openTable(t, fileSystem, Options{}).tryCommitVersion(0, 100))
		copied := fileSystem.Kill()
		makeSegmentsSparse(t, copied)
		copied.SetCapacity(copied.GetUsedBytes() + testSegmentSize/4)

		reopened := openTable(t, copied, Options{})
		// A refusal would leave the log usable. A failed flush ends the node.
		var flushErr error
		if sequence, err := reopened.appendVersion(1, testSegmentSize/2, reopened.Append); err == nil {
			flushErr = reopened.WaitDurable(sequence)
		}
		if flushErr != nil {
			require.ErrorIs(t, flushErr, syscall.ENOSPC)
		}
		knownbug.ExpectFailure(t, "a log that could not allocate its sparse segments fails on a full disk", flushErr)
	})
}
