// Package disk is the file system interface of a storage node.
package disk

import "io"

// Alignment is the required alignment of the offset, size and memory of I/O on a file opened with OpenDirect.
const Alignment = 4096

// OpenFlags modify FileSystem.OpenFile.
type OpenFlags uint8

const (
	// OpenCreate creates the file if it does not exist.
	OpenCreate OpenFlags = 1 << iota
	// OpenDirect bypasses the page cache, and makes each write durable before it returns.
	OpenDirect
)

// FileSystem is one directory tree. Paths are relative to its root. A missing
// file is reported as fs.ErrNotExist, and a full disk as syscall.ENOSPC.
type FileSystem interface {
	// OpenFile opens path for reading and writing.
	OpenFile(path string, flags OpenFlags) (File, error)
	RemoveFile(path string) error
	RenameFile(oldPath, newPath string) error
	// CreateDirectory durably creates path and its parents, if they do not exist.
	CreateDirectory(path string) error
	// ListDirectory returns the sorted names in path.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes the creations, renames and removals in path durable.
	SyncDirectory(path string) error
	// GetSpace returns the size and the free space of the disk in bytes.
	GetSpace() (capacity, available uint64, err error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	GetSize() (int64, error)
	Truncate(size int64) error
	// Sync makes the content and the size durable.
	Sync() error
}
