package wal

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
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

func TestSparseCopyOnFullDiskRefusesAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{SectorSize: 512})
		require.NoError(t, openTable(t, fileSystem, Options{}).tryCommitVersion(0, 100))
		copied := fileSystem.Kill()
		makeSegmentsSparse(t, copied)
		copied.SetCapacity(copied.GetUsedBytes() + testSegmentSize/4)

		reopened := openTable(t, copied, Options{})
		_, err := reopened.appendVersion(1, testSegmentSize/2, reopened.Append)
		require.ErrorIs(t, err, ErrFull)
		sequence, err := reopened.appendVersion(2, 100, reopened.AppendReserved)
		require.NoError(t, errors.Join(err, reopened.WaitDurable(sequence)), "a delete needs no more than its own space")

		copied.SetCapacity(copied.GetUsedBytes() + 16*testSegmentSize)
		require.NoError(t, reopened.tryCommitVersion(3, testSegmentSize/2))
	})
}
