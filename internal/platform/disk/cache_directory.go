package disk

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// CacheDirectory has the files of disk caches. Several processes can use it at once.
type CacheDirectory struct {
	directory                       Directory
	isPrivate                       bool
	maxFileSize, maxDescriptorCount int64
}

// CacheFile is a File in the page cache. Its ReadCachedAt never starts a read from the disk, which can block if that hangs.
type CacheFile interface {
	File
	// SetLock takes or releases the exclusive lock with the given index, and never waits. Another CacheFile that holds it gives ErrLocked.
	SetLock(index int, isLocked bool) error
	// IsLockedByOther reports whether another CacheFile holds that lock.
	IsLockedByOther(index int) bool
	// StartWriteback starts to write a range to the disk.
	StartWriteback(offset, size int64)
}

// OpenCacheDirectory creates path if it does not exist. With isPrivate it refuses one in which another user could place files.
func OpenCacheDirectory(path string, isPrivate bool) (*CacheDirectory, error) {
	if err := checkCacheDirectory(path, isPrivate, true); err != nil {
		return nil, err
	}
	var fileSize, descriptors unix.Rlimit
	err := errors.Join(unix.Getrlimit(unix.RLIMIT_FSIZE, &fileSize), unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors))
	return &CacheDirectory{
		directory: Directory{path: path, isInMemory: isInMemory(path)}, isPrivate: isPrivate,
		maxFileSize: int64(min(fileSize.Cur, math.MaxInt64)), maxDescriptorCount: int64(min(descriptors.Cur, math.MaxInt64)),
	}, err
}

func checkCacheDirectory(path string, isPrivate, creates bool) error {
	if creates {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	var status unix.Stat_t
	if err := errors.Join(unix.Stat(path, &status), unix.Faccessat(unix.AT_FDCWD, path, unix.W_OK|unix.X_OK, unix.AT_EACCESS)); err != nil {
		return &os.PathError{Op: "access", Path: path, Err: err}
	}
	if isPrivate && (int(status.Uid) != os.Geteuid() || status.Mode&0o022 != 0) {
		return fmt.Errorf("%w: %s has owner %d and mode %#o, expected owner %d and no write permission for others", os.ErrPermission, path, status.Uid, status.Mode&0o777, os.Geteuid())
	}
	return nil
}

// GetLimits returns those of the process. A write beyond the first would end it with SIGXFSZ.
func (d *CacheDirectory) GetLimits() (maxFileSize, maxDescriptorCount int64) {
	return d.maxFileSize, d.maxDescriptorCount
}

// OpenFile opens the file called name for reading and writing. The directory may have been removed or replaced since the last call.
func (d *CacheDirectory) OpenFile(name string, creates bool) (CacheFile, error) {
	if err := checkCacheDirectory(d.directory.path, d.isPrivate, creates); err != nil {
		return nil, err
	}
	mode, path := os.O_RDWR|unix.O_NOFOLLOW, d.directory.resolvePath(name)
	if creates {
		mode |= os.O_CREATE
	}
	descriptor, err := openDescriptor(path, mode)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) // It is only a hint.
	return cacheFile{&osFile{File: os.NewFile(uintptr(descriptor), path), descriptor: descriptor, isInMemory: d.directory.isInMemory}}, nil
}

// RemoveFile is that of FileSystem.
func (d *CacheDirectory) RemoveFile(name string) error { return d.directory.RemoveFile(name) }

// ListFiles returns the sorted names.
func (d *CacheDirectory) ListFiles() ([]string, error) { return d.directory.ListDirectory(".") }

// OpenReadQueue returns a queue that calls notify, which must not block, when Poll may find a finished read.
func (d *CacheDirectory) OpenReadQueue(notify func()) (ReadQueue, error) {
	queue := d.directory.OpenReadQueue(notify)
	if queue.GetDescriptor() < 0 {
		return queue, nil
	}
	watched, err := watchQueue(queue, notify)
	if err != nil {
		queue.Close()
	}
	return watched, err
}

type cacheFile struct{ *osFile }

// ReadCachedAt needs cachestat of Linux 6.5, because RWF_NOWAIT alone starts the read of a missing page.
func (f cacheFile) ReadCachedAt(p []byte, offset int64) (int, error) {
	if !f.isInMemory {
		var status unix.Cachestat_t
		pageSize := int64(os.Getpagesize())
		pageCount := (offset+int64(len(p))-1)/pageSize - offset/pageSize + 1
		if unix.Cachestat(uint(f.descriptor), &unix.CachestatRange{Off: uint64(offset), Len: uint64(len(p))}, &status, 0) != nil || int64(status.Cache) < pageCount {
			return 0, syscall.EAGAIN
		}
	}
	return f.osFile.ReadCachedAt(p, offset)
}

// callLock uses the locks of an open file description, which also exclude each other within a process.
func (f cacheFile) callLock(command int, lockType int16, index int) (lock unix.Flock_t, err error) {
	lock = unix.Flock_t{Type: lockType, Whence: io.SeekStart, Start: int64(index), Len: 1}
	err = f.callWithDescriptor("fcntl", func(descriptor int) error { return unix.FcntlFlock(uintptr(descriptor), command, &lock) })
	return lock, err
}

func (f cacheFile) SetLock(index int, isLocked bool) error {
	lockType := int16(unix.F_UNLCK)
	if isLocked {
		lockType = unix.F_WRLCK
	}
	_, err := f.callLock(unix.F_OFD_SETLK, lockType, index)
	if errors.Is(err, unix.EAGAIN) {
		return ErrLocked
	}
	return err
}

func (f cacheFile) IsLockedByOther(index int) bool {
	lock, err := f.callLock(unix.F_OFD_GETLK, unix.F_WRLCK, index)
	return err == nil && lock.Type != unix.F_UNLCK
}

func (f cacheFile) StartWriteback(offset, size int64) {
	_ = unix.SyncFileRange(f.descriptor, offset, size, unix.SYNC_FILE_RANGE_WRITE) // It is only a hint.
}

// watchedQueue is a queue whose descriptor the runtime's poller watches.
type watchedQueue struct {
	ReadQueue
	duplicate *os.File
}

func watchQueue(queue ReadQueue, notify func()) (ReadQueue, error) {
	if err := unix.SetNonblock(queue.GetDescriptor(), true); err != nil { // os.NewFile polls only such a descriptor.
		return nil, os.NewSyscallError("fcntl", err)
	}
	descriptor, err := unix.FcntlInt(uintptr(queue.GetDescriptor()), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	duplicate := os.NewFile(uintptr(descriptor), "io_uring")
	connection, err := duplicate.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, duplicate.Close())
	}
	go func() {
		// The poller is edge-triggered, so it reports each completion. Only Close ends the call.
		_ = connection.Read(func(uintptr) (isDone bool) {
			notify()
			return false
		})
	}()
	return watchedQueue{queue, duplicate}, nil
}

func (q watchedQueue) Close() {
	_ = q.duplicate.Close() // It has no data to flush.
	q.ReadQueue.Close()
}
