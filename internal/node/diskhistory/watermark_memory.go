package diskhistory

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A file in sharedMemoryDirectory has a WatermarkMemory and then the absolute path of its data directory.
const (
	sharedMemoryDirectory = "/dev/shm"
	watermarkFilePrefix   = "picket-watermark-"
	watermarkMemorySize   = int64(unsafe.Sizeof(WatermarkMemory{}))
)

// OpenWatermarkMemory returns the memory that the successive processes of one node in dataDirectory share.
// The caller calls unmap after it has closed the node.
func OpenWatermarkMemory(dataDirectory, clusterID string, nodeID placement.NodeID) (memory *WatermarkMemory, unmap func() error, err error) {
	return mapWatermarkMemory(sharedMemoryDirectory, dataDirectory, identity{diskFormatVersion, clusterID, nodeID})
}

func mapWatermarkMemory(memoryDirectory, dataDirectory string, owner identity) (memory *WatermarkMemory, unmap func() error, err error) {
	if dataDirectory, err = filepath.Abs(dataDirectory); err != nil {
		return nil, nil, err
	}
	// A file on a disk could return to an earlier state together with the data directory.
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(memoryDirectory, &fileSystem); err != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return nil, nil, errors.Join(fmt.Errorf("%s is not a tmpfs", memoryDirectory), err)
	}
	clusterPrefix := fmt.Sprintf("%s%d-%016x-", watermarkFilePrefix, watermarkFormatVersion, xxh3.HashString(owner.ClusterID))
	removeUnusedWatermarks(memoryDirectory, clusterPrefix)
	name := fmt.Sprintf("%s%016x", clusterPrefix, xxh3.HashString(fmt.Sprint(owner, dataDirectory)))
	migrateWatermarkMemory(memoryDirectory, name)
	file, err := openWatermarkMemoryFile(filepath.Join(memoryDirectory, name), os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	var mapping []byte
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		// This also allocates the page, so a full tmpfs cannot fault a later store.
		_, err = file.WriteAt([]byte(dataDirectory), watermarkMemorySize)
	}
	if err == nil {
		mapping, err = mapWatermarkMemoryFile(file.Name())
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("lock and map %s: %w", file.Name(), err), file.Close())
	}
	return (*WatermarkMemory)(unsafe.Pointer(&mapping[0])), func() error { return errors.Join(unix.Munmap(mapping), file.Close()) }, nil
}

// migrateWatermarkMemory gives name to the file of format 1, which lacks only the successors. After a failure the node starts as after a reboot.
func migrateWatermarkMemory(memoryDirectory, name string) {
	path := filepath.Join(memoryDirectory, strings.Replace(name, fmt.Sprint(watermarkFilePrefix, watermarkFormatVersion), watermarkFilePrefix+"1", 1))
	file, err := openWatermarkMemoryFile(path, 0)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	if file.Truncate(int64(unsafe.Offsetof(WatermarkMemory{}.successors))) == nil {
		_ = os.Rename(path, filepath.Join(memoryDirectory, name))
	}
}

// mapWatermarkMemoryFile opens path again, because a mapping keeps the lock of its descriptor,
// and the kernel can free the mappings of a killed process after its successor has started.
func mapWatermarkMemoryFile(path string) ([]byte, error) {
	file, err := openWatermarkMemoryFile(path, 0)
	if err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(watermarkMemorySize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return mapping, errors.Join(err, file.Close())
}

// openWatermarkMemoryFile accepts only a regular file of this user, because every user can write to the directory.
func openWatermarkMemoryFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, errors.Join(fmt.Errorf("%s is not a regular file of user ID %d", path, os.Geteuid()), err, file.Close())
	}
	return file, nil
}

// removeUnusedWatermarks deletes this user's files whose data directories no longer exist. A failure only leaves a page of memory in use.
// It keeps those with clusterPrefix: a stopped node of this cluster may have its directory in another mount namespace.
func removeUnusedWatermarks(memoryDirectory, clusterPrefix string) {
	paths, _ := filepath.Glob(filepath.Join(memoryDirectory, fmt.Sprintf("%s%d-*-*", watermarkFilePrefix, watermarkFormatVersion)))
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), clusterPrefix) }) {
		file, err := openWatermarkMemoryFile(path, 0)
		if err != nil {
			continue
		}
		dataDirectory, _ := io.ReadAll(io.NewSectionReader(file, watermarkMemorySize, unix.PathMax))
		_, err = os.Stat(string(dataDirectory))
		// A running node in another mount namespace holds the lock.
		if len(dataDirectory) > 0 && errors.Is(err, fs.ErrNotExist) && unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			_ = os.Remove(path)
		}
		_ = file.Close()
	}
}
