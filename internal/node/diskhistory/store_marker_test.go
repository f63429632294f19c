package diskhistory

import (
	"fmt"
	"os"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func createRecoveredDisk(t *testing.T) *memdisk.FileSystem {
	t.Helper()
	fileSystem := createWrittenDisk(t, createHistory(40))
	require.NoError(t, openWritableTracker(t, fileSystem, createHistory(90)).StoreRecoveryID(recoveryTimeline.ID))
	return fileSystem.CloneDurable()
}

func TestStoreThatIsCopiedOverARecoveredOneIsRefused(t *testing.T) {
	for _, directory := range ListStoreDirectories() {
		fileSystem := createRecoveredDisk(t)
		createFile(t, fileSystem, path.Join(directory, fmt.Sprintf(markerFormat, initialRecoveryID, initialRecoveryID)), 0)
		expected := fileSystem.ListFiles()
		_, err := OpenTracker(fileSystem, initialRecoveryID)
		require.ErrorIs(t, err, ErrLostHistory)
		require.ErrorContains(t, err, directory)
		require.Equal(t, expected, fileSystem.ListFiles())
	}
}

func TestStoreOfAnEarlierReleaseIsRefusedAfterARecovery(t *testing.T) {
	for recoveryID, expected := range map[uint64]error{0: nil, recoveryTimeline.ID: ErrLostHistory} {
		fileSystem := memdisk.New(memdisk.Options{})
		require.NoError(t, fileSystem.CreateDirectory("shards/files"))
		createFile(t, fileSystem, "shards/files/data", 0)
		createFile(t, fileSystem, storedPosition{createHistory(90), recoveryID}.getFileName(), 0)
		_, err := OpenTracker(fileSystem, initialRecoveryID)
		require.ErrorIs(t, err, expected)
	}
}

func TestRecoveryIDSurvivesTheLossOfAnyFile(t *testing.T) {
	for _, lostPath := range createRecoveredDisk(t).ListFiles() {
		fileSystem := createRecoveredDisk(t)
		createFile(t, fileSystem, path.Join(path.Dir(lostPath), "data"), 0)
		require.NoError(t, fileSystem.RemoveFile(lostPath))
		require.Equal(t, recoveryTimeline.ID, openTracker(t, fileSystem).GetRecoveryID(), lostPath)
	}
}

// An error ends the first attempt, and a power loss the second.
func TestInterruptedRecoveriesCauseNoRefusal(t *testing.T) {
	for errorIndex, hasError := 0, true; hasError; errorIndex++ {
		for crashIndex, hasCrash := 0, true; hasCrash; crashIndex++ {
			fileSystem := memdisk.New(memdisk.Options{Seed: uint64(errorIndex*100 + crashIndex)})
			tracker := openWritableTracker(t, fileSystem, createHistory(40))
			operationCount := 0
			fileSystem.SetFaultHook(func(memdisk.Operation) error {
				if operationCount++; operationCount == errorIndex+1 {
					return syscall.EIO
				}
				return nil
			})
			hasError = tracker.StoreRecoveryID(1) != nil
			fileSystem, hasCrash = memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(fileSystem, crashIndex, func() { _ = tracker.StoreRecoveryID(2) })
			actual := openTracker(t, fileSystem).GetRecoveryID()
			require.True(t, hasCrash || actual == 2)
		}
	}
}

// fullDisk has no block for a directory in markedDirectoryName.
type fullDisk struct{ disk.FileSystem }

func (d fullDisk) CreateDirectory(directoryPath string) error {
	if path.Base(directoryPath) == markedEntryName {
		return syscall.ENOSPC
	}
	return d.FileSystem.CreateDirectory(directoryPath)
}

func TestDirectoryOfRelease030OpensOnFullDisk(t *testing.T) {
	fileSystem := fullDisk{memdisk.New(memdisk.Options{})}
	for range 2 {
		tracker, err := OpenTracker(fileSystem, initialRecoveryID)
		require.NoError(t, err)
		require.EqualValues(t, initialRecoveryID, tracker.GetRecoveryID())
	}
}

// The start of release 0.2.1 calls os.Remove for each name in shards/files/ that no shard has.
func TestDirectoryOpensAfterStartOfRelease021(t *testing.T) {
	directoryPath := t.TempDir()
	fileSystem, err := disk.OpenDirectory(directoryPath)
	require.NoError(t, err)
	_, err = OpenTracker(fileSystem, initialRecoveryID)
	require.NoError(t, err)
	names, err := fileSystem.ListDirectory("shards/files")
	require.NoError(t, err)
	for _, name := range names {
		_ = fileSystem.RemoveFile(path.Join("shards/files", name))
	}
	require.NoError(t, os.WriteFile(path.Join(directoryPath, "shards/files/data"), nil, 0o600))
	tracker, err := OpenTracker(fileSystem, initialRecoveryID+1)
	require.NoError(t, err)
	require.EqualValues(t, initialRecoveryID, tracker.GetRecoveryID())
}
