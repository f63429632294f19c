package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

const (
	// After descriptorTimeout, a restart is the better way to get descriptors.
	descriptorTimeout    = time.Minute
	descriptorRetryDelay = 10 * time.Millisecond
)

// ErrLocked reports a directory that another Directory has open.
var ErrLocked = errors.New("directory is in use by another process")

// Directory is the FileSystem of the operating system, rooted at one directory.
type Directory struct {
	path       string
	lockFile   *os.File
	sectorSize int
	// isInMemory is set for tmpfs, where no read waits for a disk.
	isInMemory bool
}

var _ FileSystem = (*Directory)(nil)

// OpenDirectory creates path if it does not exist, and locks it exclusively until Close.
func OpenDirectory(path string) (*Directory, error) {
	if err := durable.CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	lockFile, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), lockFile.Close())
	}
	return &Directory{path: path, lockFile: lockFile, sectorSize: detectSectorSize(path), isInMemory: isInMemory(path)}, nil
}

func isInMemory(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && status.Type == unix.TMPFS_MAGIC
}

// CanShareBlocks implements FileSystem. It omits ZFS, where no file can reserve space.
func (d *Directory) CanShareBlocks() bool {
	var status unix.Statfs_t
	return unix.Statfs(d.path, &status) == nil && (status.Type == unix.XFS_SUPER_MAGIC || status.Type == unix.BTRFS_SUPER_MAGIC)
}

// detectSectorSize returns the physical block size of the device that holds
// path, or Alignment if it is unknown. The logical block size is not enough: a
// drive that emulates small sectors rewrites the adjacent ones.
func detectSectorSize(path string) int {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return Alignment
	}
	device := fmt.Sprintf("/sys/dev/block/%d:%d/", unix.Major(status.Dev), unix.Minor(status.Dev))
	// A partition has no queue of its own.
	for _, queue := range []string{"queue", "../queue"} {
		if content, err := os.ReadFile(device + queue + "/physical_block_size"); err == nil {
			if size, err := strconv.Atoi(strings.TrimSpace(string(content))); err == nil {
				return min(max(size, MinSectorSize), Alignment)
			}
		}
	}
	return Alignment
}

// Close releases the lock. It does not close the files.
func (d *Directory) Close() error { return d.lockFile.Close() }

func (d *Directory) resolvePath(path string) string { return filepath.Join(d.path, path) }

// OpenFile implements FileSystem.
func (d *Directory) OpenFile(path string, flags OpenFlags) (File, error) {
	mode := os.O_RDWR
	if flags&OpenCreate != 0 {
		mode |= os.O_CREATE
	}
	if flags&OpenDirect != 0 {
		mode |= unix.O_DIRECT | unix.O_DSYNC
	}
	if flags&OpenUnbuffered != 0 {
		mode |= unix.O_DIRECT
	}
	var descriptor int
	open := func() (err error) {
		descriptor, err = openDescriptor(d.resolvePath(path), mode)
		if errors.Is(err, unix.EINVAL) {
			// The file system has no direct I/O. O_DSYNC alone is as durable.
			if descriptor, err = openDescriptor(d.resolvePath(path), mode&^unix.O_DIRECT); err == nil && flags&OpenDirect != 0 {
				// A write that failed in an earlier process can leave clean pages in the cache that the disk does not have.
				_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) // It is only a hint.
			}
		}
		return err
	}
	err := open()
	// A reader fails at once, because another replica can serve it.
	if IsDescriptorShortage(err) && flags&(OpenCreate|OpenDirect) != 0 {
		err = retryWithoutDescriptor(open)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: d.resolvePath(path), Err: err}
	}
	if flags&OpenRandom != 0 {
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) // It is only a hint.
	}
	file := &osFile{
		File: os.NewFile(uintptr(descriptor), d.resolvePath(path)), descriptor: descriptor,
		isInMemory: d.isInMemory, isUnbuffered: mode&unix.O_DIRECT != 0,
	}
	if flags&OpenUncached != 0 {
		return uncachedFile{file}, nil
	}
	return file, nil
}

// openDescriptor avoids the four system calls with which os.OpenFile tries to add a file to the poller.
func openDescriptor(path string, mode int) (descriptor int, err error) {
	err = retryInterrupted(func() error {
		descriptor, err = unix.Open(path, mode|unix.O_CLOEXEC, 0o600)
		return err
	})
	return descriptor, err
}

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// IsDescriptorShortage reports whether err says that the process or the kernel has no free file descriptor.
func IsDescriptorShortage(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}

// retryWithoutDescriptor repeats call while it finds no free descriptor, because its failure would stop the node.
func retryWithoutDescriptor(call func() error) error {
	for deadline := time.Now().Add(descriptorTimeout); ; time.Sleep(descriptorRetryDelay) {
		if err := call(); !IsDescriptorShortage(err) || time.Now().After(deadline) {
			return err
		}
	}
}

// RemoveFile implements FileSystem.
func (d *Directory) RemoveFile(path string) error { return os.Remove(d.resolvePath(path)) }

// RenameFile implements FileSystem.
func (d *Directory) RenameFile(oldPath, newPath string) error {
	return os.Rename(d.resolvePath(oldPath), d.resolvePath(newPath))
}

// CreateDirectory implements FileSystem.
func (d *Directory) CreateDirectory(path string) error {
	return durable.CreateDirectory(d.resolvePath(path), 0o700)
}

// ListDirectory implements FileSystem.
func (d *Directory) ListDirectory(path string) ([]string, error) {
	directory, err := os.Open(d.resolvePath(path))
	if err != nil {
		return nil, err
	}
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, directory.Close())
}

// GetChangeTime implements FileSystem.
func (d *Directory) GetChangeTime(path string) (time.Time, error) {
	var status unix.Stat_t
	if err := unix.Stat(d.resolvePath(path), &status); err != nil {
		return time.Time{}, &fs.PathError{Op: "stat", Path: d.resolvePath(path), Err: err}
	}
	return time.Unix(status.Ctim.Unix()), nil
}

// SyncDirectory implements FileSystem.
func (d *Directory) SyncDirectory(path string) error {
	return retryWithoutDescriptor(func() error { return durable.SyncDirectory(d.resolvePath(path)) })
}

// GetSpace implements FileSystem.
func (d *Directory) GetSpace() (capacity, available uint64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(d.path, &status); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	return status.Blocks * uint64(status.Bsize), status.Bavail * uint64(status.Bsize), nil
}

// OpenReadQueue implements FileSystem. It uses io_uring unless the kernel refuses that, as in many
// containers. On tmpfs, io_uring would hand every read to another thread.
func (d *Directory) OpenReadQueue(notify func()) ReadQueue {
	if !d.isInMemory {
		if queue, err := openRing(); err == nil {
			return queue
		}
	}
	return NewPortableReadQueue(notify)
}

// CheckIOUring returns the reason for which the process cannot use io_uring, or nil.
func CheckIOUring() error {
	queue, err := openRing()
	if err == nil {
		queue.Close()
	}
	return err
}

// GetSectorSize implements FileSystem.
func (d *Directory) GetSectorSize() int { return d.sectorSize }
