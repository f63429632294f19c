// Package disk is the file system interface of a storage node and of the client's disk cache.
package disk

import (
	"io"
	"time"
	"unsafe"
)

const (
	// Alignment is the largest sector size. Direct I/O that is aligned to it works on every disk.
	Alignment = 4096
	// MinSectorSize is the smallest sector size.
	MinSectorSize = 512
	// MaxBackgroundIOSize bounds the requests of background work, because those of transactions queue behind one; see journal/commit-tail.md.
	MaxBackgroundIOSize = 128 << 10
)

// AllocateAligned returns size zero bytes at an address that is a multiple of Alignment.
func AllocateAligned(size int) []byte {
	buffer := make([]byte, size+Alignment)
	offset := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % Alignment)
	return buffer[offset : offset+size : offset+size]
}

// OpenFlags modify FileSystem.OpenFile.
type OpenFlags uint8

const (
	// OpenCreate creates the file if it does not exist.
	OpenCreate OpenFlags = 1 << iota
	// OpenDirect bypasses the page cache, and makes each write durable before it returns.
	// The offset, size and memory of all I/O must be aligned to the sector size.
	OpenDirect
	// OpenRandom disables the kernel's read-ahead.
	OpenRandom
	// OpenUncached makes reads add nothing to the page cache, from Linux 6.14 on and if the file system can.
	OpenUncached
	// OpenUnbuffered bypasses the page cache if the file system can. Unlike with OpenDirect, a write needs a Sync.
	// The offset, size and memory of all I/O must be aligned to the sector size. A read may extend beyond the end of the file.
	OpenUnbuffered
)

// FileSystem is one directory tree. Paths are relative to its root. A missing
// file is reported as fs.ErrNotExist, and a full disk as syscall.ENOSPC or syscall.EDQUOT.
type FileSystem interface {
	// OpenFile opens path for reading and writing.
	OpenFile(path string, flags OpenFlags) (File, error)
	RemoveFile(path string) error
	RenameFile(oldPath, newPath string) error
	// CreateDirectory durably creates path and its parents, if they do not exist.
	CreateDirectory(path string) error
	// ListDirectory returns the sorted names in path.
	ListDirectory(path string) ([]string, error)
	// GetChangeTime returns when the content or the metadata of a file last changed. No program can set that time.
	GetChangeTime(path string) (time.Time, error)
	// SyncDirectory makes the creations, renames and removals in path durable.
	SyncDirectory(path string) error
	// GetSpace returns the size and the free space of the disk in bytes.
	GetSpace() (capacity, available uint64, err error)
	// GetSectorSize returns the unit that the disk writes without touching adjacent bytes.
	GetSectorSize() int
	// CanShareBlocks reports whether a copy or a snapshot can share the blocks of a file, whose overwrites then need new space.
	CanShareBlocks() bool
	// OpenReadQueue returns a queue for reads of this tree's files. notify must not block; see ReadQueue.GetDescriptor.
	OpenReadQueue(notify func()) ReadQueue
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// ReadCachedAt is ReadAt that fails instead of waiting for the disk. It may start the read from the disk.
	// It reports errors.ErrUnsupported if the file has OpenUnbuffered, or the file system cannot tell.
	ReadCachedAt(p []byte, offset int64) (int, error)
	// IsLinked reports whether the file is open, and has been neither removed nor replaced by a rename.
	IsLinked() bool
	// GetDescriptor returns the descriptor, which is valid until Close, or -1 for a simulated file.
	GetDescriptor() int
	GetSize() (int64, error)
	// GetAllocatedSize returns the disk space of the file, which excludes its holes.
	GetAllocatedSize() (int64, error)
	Truncate(size int64) error
	// Allocate extends the file to at least size bytes, and reserves disk space for all of them that no other file shares, if the file system can.
	Allocate(size int64) error
	// PunchHole frees the space of a range, which then reads as zeros. It does not change the size.
	PunchHole(offset, size int64) error
	// Sync makes the content and the size durable.
	Sync() error
}
