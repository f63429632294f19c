package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatermarkMemoryOutlivesItsMapping(t *testing.T) {
	memoryDirectory, err := os.MkdirTemp(sharedMemoryDirectory, "picket-test-") //nolint:usetesting // The directory must be on a tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(memoryDirectory)) })
	dataDirectory, otherDirectory, owner := t.TempDir(), t.TempDir(), identity{diskFormatVersion, "cluster", 1}
	swapVersion := func(directory string, version uint64) uint64 {
		memory, unmap, err := mapWatermarkMemory(memoryDirectory, directory, owner)
		require.NoError(t, err)
		defer func() { require.NoError(t, unmap()) }()
		_, _, err = mapWatermarkMemory(memoryDirectory, directory, owner)
		require.ErrorContains(t, err, "lock and map", "a second process")
		return memory.bootVersion.Swap(version)
	}
	require.Zero(t, swapVersion(dataDirectory, 7))
	require.Zero(t, swapVersion(otherDirectory, 8))
	require.NoError(t, os.Remove(otherDirectory))
	require.EqualValues(t, 7, swapVersion(dataDirectory, 9))
	require.EqualValues(t, 8, swapVersion(otherDirectory, 10), "the directory was only invisible to a node of the same cluster")
	owner.ClusterID = "later cluster"
	require.Zero(t, swapVersion(dataDirectory, 11))
	entries, err := os.ReadDir(memoryDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 2, "the files of the existing directory")
}
