package wal

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

// A sparse copy of the directory has lost the space of its segment files. A flush that finds no space blocks the log, so no append is accepted into a hole.

// restoreSpace allocates the holes and the shared blocks of a file that has just been opened. On a full disk it leaves that to the appends.
func (f *segmentFile) restoreSpace(fileSize uint64) error {
	err := f.Allocate(int64(fileSize))
	if !durable.IsDiskFullError(err) {
		return err
	}
	// A full file system may also refuse to allocate a file without holes.
	allocatedSize, err := f.GetAllocatedSize()
	if uint64(allocatedSize) < fileSize {
		f.unallocatedSize = fileSize
	}
	return err
}

// allocateHolesLocked gives disk space to the positions from the pending batch to end, which are prepared.
func (l *Log) allocateHolesLocked(end uint64) error {
	for number := l.pending.start / l.segmentSize; number*l.segmentSize < end; number++ {
		file, size := &l.segments[number-l.firstSegment].file, min(alignUp(end, disk.Alignment)-number*l.segmentSize, l.segmentSize)
		if size <= l.segmentSize-file.unallocatedSize {
			continue
		}
		if err := file.Allocate(int64(size)); err != nil {
			return fmt.Errorf("%w: allocate %d bytes of %s: %w", ErrFull, size, l.pool.getPath(file.number), err)
		}
		file.unallocatedSize = l.segmentSize - size
	}
	return nil
}
