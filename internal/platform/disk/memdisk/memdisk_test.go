package memdisk

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// writeSectors fills one sector of path for each character of sectors.
func writeSectors(fileSystem *FileSystem, path string, flags disk.OpenFlags, sectors string) (disk.File, error) {
	file, err := fileSystem.OpenFile(path, disk.OpenCreate|flags)
	if err != nil {
		return nil, err
	}
	data := disk.AllocateAligned(len(sectors) * disk.MinSectorSize)
	for index := range data {
		data[index] = sectors[index/disk.MinSectorSize]
	}
	_, err = file.WriteAt(data, 0)
	return file, err
}

// describeDisk returns each path with the first byte of each of its sectors.
func describeDisk(t *testing.T, fileSystem *FileSystem) string {
	t.Helper()
	var descriptions []string
	for _, path := range fileSystem.ListFiles() {
		file, err := fileSystem.OpenFile(path, 0)
		require.NoError(t, err)
		description := []byte(path + "=")
		for offset, sector := int64(0), make([]byte, 1); ; offset += disk.MinSectorSize {
			if _, err := file.ReadAt(sector, offset); err != nil {
				break
			}
			description = append(description, bytes.ReplaceAll(sector, []byte{0}, []byte("0"))...)
		}
		descriptions = append(descriptions, string(description))
	}
	return strings.Join(descriptions, " ")
}

func createSyncedDisk(t *testing.T) *FileSystem {
	t.Helper()
	fileSystem := New(Options{})
	file, err := writeSectors(fileSystem, "f", 0, "aa")
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Sync(), fileSystem.SyncDirectory(".")))
	return fileSystem
}

func TestCrashProducesExactlyTheLegalStates(t *testing.T) {
	write := func(path string, flags disk.OpenFlags, sectors string) func(*FileSystem) error {
		return func(fileSystem *FileSystem) error {
			_, err := writeSectors(fileSystem, path, flags, sectors)
			return err
		}
	}
	for name, test := range map[string]struct {
		change   func(*FileSystem) error
		expected []string
	}{
		"overwrite":    {write("f", 0, "bb"), []string{"f=aa", "f=ab", "f=ba", "f=bb"}},
		"extension":    {write("f", 0, "aab"), []string{"f=aa", "f=aa0", "f=aab"}},
		"direct write": {write("f", disk.OpenDirect, "bbb"), []string{"f=bbb"}},
		"new file":     {write("g", disk.OpenDirect, "b"), []string{"f=aa", "f=aa g=b"}},
		"rename":       {func(f *FileSystem) error { return f.RenameFile("f", "g") }, []string{"f=aa", "g=aa"}},
		"removal":      {func(f *FileSystem) error { return f.RemoveFile("f") }, []string{"", "f=aa"}},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := createSyncedDisk(t)
			require.NoError(t, test.change(fileSystem))
			// A killed process leaves its changes as they were: visible and unsynced.
			fileSystem = fileSystem.Kill()
			states := make(map[string]bool)
			for range 200 {
				states[describeDisk(t, fileSystem.Clone().Crash())] = true
			}
			if actual := slices.Sorted(maps.Keys(states)); !slices.Equal(actual, test.expected) {
				t.Errorf("states after a crash are %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestCopiesAreIndependent(t *testing.T) {
	fileSystem := createSyncedDisk(t)
	file, err := writeSectors(fileSystem, "f", 0, "b")
	require.NoError(t, err)
	durable, clone := fileSystem.CloneDurable(), fileSystem.Clone()
	require.NoError(t, fileSystem.FlipBit("f", 0))
	actual := []string{describeDisk(t, durable), describeDisk(t, clone), describeDisk(t, fileSystem.Kill())}
	if expected := []string{"f=aa", "f=ba", "f=ca"}; !slices.Equal(actual, expected) {
		t.Errorf("copies are %q, expected %q", actual, expected)
	}
	if err := file.Sync(); !errors.Is(err, ErrStopped) {
		t.Errorf("Sync after Kill: %v, expected ErrStopped", err)
	}
}

func TestFullDiskRefusesGrowthUntilAFileIsRemoved(t *testing.T) {
	fileSystem := createSyncedDisk(t)
	fileSystem.SetCapacity(pageSize)
	_, overwriteErr := writeSectors(fileSystem, "f", 0, "bb")
	if _, err := writeSectors(fileSystem, "g", 0, "b"); overwriteErr != nil || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("overwrite: %v, new file: %v, expected nil and ENOSPC", overwriteErr, err)
	}
	require.NoError(t, fileSystem.RemoveFile("f"))
	_, err := writeSectors(fileSystem, "g", 0, "b")
	require.NoError(t, err)
}

func TestDirectWriteNeedsAlignmentAndTakesTheLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := New(Options{})
		fileSystem.SetLatency(time.Second)
		startTime := time.Now()
		file, err := writeSectors(fileSystem, "f", disk.OpenDirect, "a")
		require.NoError(t, err)
		if _, err := file.WriteAt(disk.AllocateAligned(pageSize), 1); !errors.Is(err, syscall.EINVAL) || time.Since(startTime) != time.Second {
			t.Errorf("unaligned write: %v after %v, expected EINVAL after 1s", err, time.Since(startTime))
		}
	})
}
