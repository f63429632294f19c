package diskhistory

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func createMemoryDirectory(t *testing.T) string {
	memoryDirectory, err := os.MkdirTemp(sharedMemoryDirectory, "picket-test-") //nolint:usetesting // The directory must be on a tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(memoryDirectory)) })
	return memoryDirectory
}

func TestMappingOfAnEndedProcessHoldsNoLock(t *testing.T) {
	memoryDirectory, dataDirectory, owner := createMemoryDirectory(t), t.TempDir(), identity{diskFormatVersion, "cluster", 1}
	memory, unmap, err := mapWatermarkMemory(memoryDirectory, dataDirectory, owner)
	require.NoError(t, err)
	duplicate, err := unix.MremapPtr(unsafe.Pointer(memory), 0, nil, uintptr(watermarkMemorySize), unix.MREMAP_MAYMOVE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.MunmapPtr(duplicate, uintptr(watermarkMemorySize))) }()
	require.NoError(t, unmap())
	_, unmap, err = mapWatermarkMemory(memoryDirectory, dataDirectory, owner)
	require.NoError(t, err)
	require.NoError(t, unmap())
}

func TestWatermarkFileOfVersion1IsRead(t *testing.T) {
	expected := catchup.Watermark{Registration: placement.Registration{BootID: 3, BootVersion: 9}, FirstVersion: 5, Position: wire.DiskPosition{{Incarnation: 9, End: 64}}}
	fileSystem := memdisk.New(memdisk.Options{})
	require.NoError(t, disk.ReplaceFile(fileSystem, watermarkPath, codec.AppendChecksum([]byte{1, 3, 9, 5, 9, 64, 0, 0})))
	actual, err := readWatermarkFile(fileSystem)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestWatermarkMemoryOfVersion1IsRead(t *testing.T) {
	memoryDirectory, dataDirectory, owner := createMemoryDirectory(t), t.TempDir(), identity{diskFormatVersion, "cluster", 1}
	var content []byte
	for _, field := range []uint64{9, 3, 5, 9, 64, 0, 0} {
		content = binary.NativeEndian.AppendUint64(content, field)
	}
	name := fmt.Sprintf("picket-watermark-1-%016x-%016x", xxh3.HashString(owner.ClusterID), xxh3.HashString(fmt.Sprint(owner, dataDirectory)))
	require.NoError(t, os.WriteFile(filepath.Join(memoryDirectory, name), append(content, dataDirectory...), 0o600))
	memory, unmap, err := mapWatermarkMemory(memoryDirectory, dataDirectory, owner)
	require.NoError(t, err)
	expected := catchup.Watermark{Registration: placement.Registration{BootID: 3, BootVersion: 9}, FirstVersion: 5, Position: wire.DiskPosition{{Incarnation: 9, End: 64}}}
	require.Equal(t, expected, memory.getWatermark())
	require.NoError(t, unmap())
}

func TestWatermarkMemoryOutlivesItsMapping(t *testing.T) {
	memoryDirectory := createMemoryDirectory(t)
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
