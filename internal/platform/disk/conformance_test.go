package disk_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func runOnEachFileSystem(t *testing.T, test func(*testing.T, disk.FileSystem)) {
	t.Run("memory", func(t *testing.T) { test(t, memdisk.New(memdisk.Options{})) })
	t.Run("operating system", func(t *testing.T) {
		directory, err := disk.OpenDirectory(filepath.Join(t.TempDir(), "new", "data"))
		require.NoError(t, err)
		test(t, directory)
		require.NoError(t, directory.Close())
	})
}

func TestDirectoryOperations(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, fileSystem disk.FileSystem) {
		require.NoError(t, errors.Join(fileSystem.CreateDirectory("a/b"), fileSystem.CreateDirectory("a")))
		for _, path := range []string{"a/z", "a/y", "a/x"} {
			file, err := fileSystem.OpenFile(path, disk.OpenCreate)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		require.NoError(t, errors.Join(fileSystem.RemoveFile("a/y"), fileSystem.RenameFile("a/z", "a/c"), fileSystem.SyncDirectory("a")))
		if names, err := fileSystem.ListDirectory("a"); err != nil || !slices.Equal(names, []string{"b", "c", "x"}) {
			t.Errorf("ListDirectory = %q, %v, expected b, c and x", names, err)
		}
		_, openErr := fileSystem.OpenFile("a/y", 0)
		_, createErr := fileSystem.OpenFile("missing/y", disk.OpenCreate)
		_, listErr := fileSystem.ListDirectory("missing")
		for index, err := range []error{openErr, createErr, listErr, fileSystem.RemoveFile("a/y"), fileSystem.RenameFile("a/y", "a/w")} {
			if !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("call %d on a missing path: %v, expected ErrNotExist", index, err)
			}
		}
		if capacity, available, err := fileSystem.GetSpace(); err != nil || available == 0 || available > capacity {
			t.Errorf("GetSpace = %d, %d, %v, expected some available space", capacity, available, err)
		}
	})
}

func TestFileOperations(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, fileSystem disk.FileSystem) {
		sectorSize := fileSystem.GetSectorSize()
		direct, err := fileSystem.OpenFile("file", disk.OpenCreate|disk.OpenDirect)
		require.NoError(t, err)
		sector := disk.AllocateAligned(sectorSize)
		copy(sector, "abcdef")
		_, err = direct.WriteAt(sector, int64(sectorSize))
		require.NoError(t, errors.Join(err, direct.Close()))

		expected := make([]byte, 3*sectorSize+1)
		copy(expected[sectorSize:], "abc")
		file, err := fileSystem.OpenFile("file", disk.OpenUncached)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Truncate(int64(sectorSize+3)), file.Allocate(int64(len(expected))), file.Allocate(1), file.Sync()))
		actual := bytes.Repeat([]byte{1}, 4*sectorSize)
		if size, err := file.ReadAt(actual, 0); !errors.Is(err, io.EOF) || !bytes.Equal(actual[:size], expected) {
			t.Errorf("ReadAt = %d, %v, expected io.EOF after %d bytes that are zero except for abc", size, err, len(expected))
		}
		if size, err := file.GetSize(); err != nil || size != int64(len(expected)) {
			t.Errorf("GetSize = %d, %v, expected %d", size, err, len(expected))
		}
		require.NoError(t, file.Close())
		if _, err := file.ReadAt(actual, 0); !errors.Is(err, fs.ErrClosed) {
			t.Errorf("ReadAt after Close: %v, expected ErrClosed", err)
		}
	})
}

func TestOpenFileDetectsRemovalAndReplacement(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, fileSystem disk.FileSystem) {
		files := map[string]disk.File{}
		for _, path := range []string{"removed", "replaced", "renamed"} {
			file, err := fileSystem.OpenFile(path, disk.OpenCreate|disk.OpenRandom)
			require.NoError(t, err)
			files[path] = file
		}
		require.NoError(t, errors.Join(fileSystem.RemoveFile("removed"), fileSystem.RenameFile("renamed", "replaced")))
		for path, file := range files {
			require.Equal(t, path == "renamed", file.IsLinked(), path)
			require.NoError(t, file.Close())
			require.False(t, file.IsLinked(), path)
		}
	})
}

func TestOpenDirectoryIsExclusive(t *testing.T) {
	path := t.TempDir()
	for range 2 {
		directory, err := disk.OpenDirectory(path)
		require.NoError(t, err)
		if _, err := disk.OpenDirectory(path); !errors.Is(err, disk.ErrLocked) {
			t.Errorf("second OpenDirectory: %v, expected ErrLocked", err)
		}
		require.NoError(t, directory.Close())
	}
}
