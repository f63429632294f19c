package catalog

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropDistance is how far behind an access the pages are dropped again, by when their writeback has usually finished.
const dropDistance = 2 * maxCopyBufferCount * copyBufferSize

// streamedFile asks the kernel to keep little of a file in the page cache. The disk then
// works during the download, an export displaces no other file, and its verification reads the disk.
type streamedFile struct{ file *os.File }

func (f streamedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.dropPages(offset-dropDistance, offset+int64(len(p)))
	return f.file.WriteAt(p, offset)
}

func (f streamedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.dropPages(offset-dropDistance, offset-dropDistance/2)
	return f.file.ReadAt(p, offset)
}

// dropPages drops the clean pages in [start, end), and starts the writeback of the dirty ones.
func (f streamedFile) dropPages(start, end int64) {
	if start = max(start, 0); start < end {
		_ = unix.Fadvise(int(f.file.Fd()), start, end-start, unix.FADV_DONTNEED) // It is only a hint.
	}
}
