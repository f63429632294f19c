package catalog

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// uncachedFile leaves nothing in the page cache. The disk then works during
// the download, an export displaces no other file, and its verification reads the disk.
type uncachedFile struct{ file *os.File }

func (f uncachedFile) WriteAt(p []byte, offset int64) (int, error) {
	count, err := f.file.WriteAt(p, offset)
	if err != nil {
		return count, err
	}
	// A later fsync would not report an error that this call has returned.
	if err := unix.SyncFileRange(int(f.file.Fd()), offset, int64(count), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
		return 0, &fs.PathError{Op: "sync_file_range", Path: f.file.Name(), Err: err}
	}
	f.dropPages(offset, count)
	return count, nil
}

func (f uncachedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.dropPages(offset, len(p))
	return f.file.ReadAt(p, offset)
}

func (f uncachedFile) dropPages(offset int64, size int) {
	_ = unix.Fadvise(int(f.file.Fd()), offset, int64(size), unix.FADV_DONTNEED) // It is only a hint.
}
