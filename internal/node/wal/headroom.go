package wal

import (
	"errors"
	"path"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

// A reflink copy or a snapshot can share the blocks of the log's files at any time, and an overwrite then needs new space.
// So no flush and no manifest of a running log fails for lack of space: it takes some from the headroom, or waits for it.

const (
	headroomName = "headroom"
	// The headroom has headroomSegmentCount segments, up to maxHeadroomSize bytes, and is freed in headroomStepCount steps. Other writers can take what a step leaves.
	headroomSegmentCount = 3
	maxHeadroomSize      = 12 << 20
	headroomStepCount    = 48
)

// headroom is a file that is allocated and never written, so that a reflink copy does not share its space.
type headroom struct {
	// file is nil unless the file system can share blocks.
	file     disk.File
	fullSize int64

	mutex sync.Mutex
	size  int64
}

// openHeadroom also succeeds on a full disk, with what is left of the file.
func (l *Log) openHeadroom() (err error) {
	h, fileSystem := &l.headroom, l.pool.fileSystem
	if h.fullSize = int64(min(headroomSegmentCount*l.segmentSize, maxHeadroomSize)); !fileSystem.CanShareBlocks() {
		return nil
	}
	if h.file, err = fileSystem.OpenFile(path.Join(l.pool.directory, headroomName), disk.OpenCreate); durable.IsDiskFullError(err) {
		return nil
	} else if err != nil {
		return err
	}
	// A copy of the file has its size, but not its space.
	if h.size, err = h.file.GetAllocatedSize(); err == nil {
		h.allocateSpace(fileSystem)
	}
	return err
}

// allocateSpace restores the headroom if that leaves as much space available, and reports whether the disk has had that space.
func (h *headroom) allocateSpace(fileSystem disk.FileSystem) bool {
	if _, available, err := fileSystem.GetSpace(); err != nil || available < 2*uint64(h.fullSize) {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.file != nil && h.size < h.fullSize {
		if h.file.Allocate(h.fullSize) != nil {
			return false
		}
		h.size = h.fullSize
	}
	return true
}

// releaseStep frees a part of the headroom, and reports whether there was one.
func (h *headroom) releaseStep() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	size := max(h.size-max(h.fullSize/headroomStepCount, disk.Alignment), 0)
	if h.size == 0 || h.file.Truncate(size) != nil {
		return false
	}
	h.size = size
	return true
}

func (h *headroom) close() error {
	if h.file == nil {
		return nil
	}
	return h.file.Close()
}

// restoreHeadroom ends the refusal of appends once the disk has space.
func (l *Log) restoreHeadroom() {
	if l.headroom.file != nil || l.hasLostReserve.Load() {
		if l.headroom.allocateSpace(l.pool.fileSystem) {
			l.hasLostReserve.Store(false)
		}
	}
}

// overwriteExtent writes to space that the log has allocated. It reports a full disk only during Open and Close, which must not wait.
func (l *Log) overwriteExtent(part extent) error {
	for {
		_, err := part.file.WriteAt(part.data, part.offset)
		if !durable.IsDiskFullError(err) {
			return err
		}
		if !l.hasLostReserve.Swap(true) {
			l.options.Logger.Warn("disk is full, and the log's files need new space for an overwrite: delete copies or snapshots that share their blocks", "error", err)
			channels.Notify(l.maintenanceSignal)
		}
		if l.headroom.releaseStep() {
			continue
		}
		if waitErr := l.awaitSpace(); waitErr != nil {
			return errors.Join(err, waitErr)
		}
	}
}

var errCannotWait = errors.New("the log has no headroom left: free some disk space")

// awaitSpace refuses all appends for retryInterval.
func (l *Log) awaitSpace() error {
	l.mutex.Lock()
	canWait := l.isRunning && !l.isClosed
	l.mutex.Unlock()
	if !canWait {
		return errCannotWait
	}
	l.blockedWriteCount.Add(1)
	defer l.blockedWriteCount.Add(-1)
	select {
	case <-time.After(retryInterval):
		return nil
	case <-l.stopped:
		return errCannotWait
	}
}

// lacksHeadroom reports whether an append of the priority must be refused, so that the headroom remains for deletes and the opens before them.
func (l *Log) lacksHeadroom(level priority) bool {
	return l.hasLostReserve.Load() && (level == priorityNormal || level == priorityCopy) || l.blockedWriteCount.Load() > 0
}
