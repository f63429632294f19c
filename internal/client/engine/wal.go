package engine

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/pagestore"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// walHandle is the WAL of one connection. It has only the frames of the running write transaction: a commit moves them to the volume,
// and every later read of those pages is one of the main file at a snapshot. The WAL index is private too, and is kept by the
// glue. Nothing recovers this WAL, so it has no checksums. See journal/private-wal-index.md.
type walHandle struct {
	file     *file
	database *Database
	state    *engineabi.FileState
	claims   *engineabi.Claims

	pageSize int64
	// framePages has the zero-based page index of each frame that follows those of state.Snapshot.
	framePages []uint32
	frames     *pagestore.Buffer
	// stream, unless it is nil, has the pages of all those frames, and frames has none of them.
	stream  *volume.Transaction
	scratch []byte

	// deferredSize is the database size in bytes of a commit with CommitDeferred that is not stored yet, or 0.
	deferredSize int64
	// hasRevokedSnapshot means that SQLite counts a commit that is not stored among those of its snapshot. It ends with the read lock.
	hasRevokedSnapshot bool
	// commitError is that of the last commit, if SQLite has not received it yet.
	commitError error
}

// openWAL may start a transaction, because SQLite discards its page cache next.
func (f *file) openWAL() error {
	err := f.applyQueue()
	if err == nil && f.isInterrupted() {
		err = f.startTransaction()
	}
	if err != nil {
		return err
	}
	d := f.database
	d.connections.unversionedCommitMutex.Lock()
	defer d.connections.unversionedCommitMutex.Unlock()
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	// To leave WAL mode, SQLite changes page 1 in a rollback mode, under a lock that does not exclude commits in WAL mode. So a WAL is not opened
	// beside a reserved lock, and the glue refuses that lock if a WAL has been open since the shared lock. Each side announces itself before it checks.
	d.state.WALOpenCount.Add(1)
	isFirst := d.countWALConnections() == 1 // Its head would replace that of the pending commits of a rollback mode.
	if writer := d.locks.Writer.Load(); writer != 0 && writer/engineabi.HolderUnit != f.state.Holder || isFirst && len(d.groups) > 0 {
		d.state.WALCloseCount.Add(1)
		return errBusy
	}
	if isFirst {
		d.publishEmptyWALLocked()
	}
	f.state.Snapshot = engineabi.Snapshot{}
	f.wal, f.isCacheStale = &walHandle{file: f, database: d, state: &f.state, claims: f.claims, frames: pagestore.NewBuffer(findSpillDirectory)}, false
	return nil
}

func (f *file) closeWAL() (closeCount uint32) {
	f.dropQueue()
	f.wal.discardFrames()
	d := f.database
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	// SQLite leaves WAL mode without validating its page cache, and the commits of that mode have not raised the change counter.
	f.wal, f.isCacheStale = nil, true
	d.dropUnusedVersionsLocked()
	return d.state.WALCloseCount.Add(1)
}

func (f *file) readWAL(page []byte, offset int64) error {
	if err := f.applyQueue(); err != nil {
		return err
	}
	if err := f.checkLease(); err != nil {
		return err
	}
	f.reportReads()
	err := f.wal.readFrame(page, offset)
	f.announceChildren(page)
	return err
}

func (h *walHandle) getScratch(size int64) []byte {
	h.scratch = slices.Grow(h.scratch[:0], int(size))[:size]
	return h.scratch
}

// findFrame returns the index in framePages, which must be below indexLimit, of the frame whose page is at offset in the WAL file.
func (h *walHandle) findFrame(page []byte, offset int64, indexLimit int) (frameIndex int, err error) {
	frameSize := engineabi.WALFrameHeaderSize + h.pageSize
	distance := offset - engineabi.WALHeaderSize - engineabi.WALFrameHeaderSize - int64(h.state.Snapshot.FrameCount)*frameSize
	if int64(len(page)) != h.pageSize || distance < 0 || distance%frameSize != 0 || distance/frameSize >= int64(indexLimit) {
		return 0, fmt.Errorf("%w: an access to %d bytes at WAL offset %d, with page size %d, %d committed frames and %d others",
			errCallOrder, len(page), offset, h.pageSize, h.state.Snapshot.FrameCount, len(h.framePages))
	}
	return int(distance / frameSize), nil
}

func (h *walHandle) readFrame(page []byte, offset int64) error {
	frameIndex, err := h.findFrame(page, offset, len(h.framePages))
	if err == nil {
		err = h.endStream()
	}
	if err != nil {
		return err
	}
	return h.frames.ReadBytes(page, int64(frameIndex)*h.pageSize)
}

// appendFrame stores a frame, dropping any rolled-back frames at or after it, and commits if it is a commit frame.
func (h *walHandle) appendFrame(header engineabi.FrameHeader, page []byte, offset int64, mode engineabi.CommitMode) error {
	if err := h.storeFrame(page, offset, header.PageNumber); err != nil {
		return err
	}
	h.commitError = nil
	switch size := int64(header.CommitPageCount) * h.pageSize; {
	case size == 0:
		return nil
	case getRefusal(mode) != nil:
		return getRefusal(mode)
	case mode == engineabi.CommitDeferred:
		h.deferredSize = size
		return nil
	default:
		return h.commit(size)
	}
}

// storeFrame appends a frame, or with a pageNumber of 0 replaces the page of an uncommitted one.
func (h *walHandle) storeFrame(page []byte, offset int64, pageNumber uint32) error {
	if err := h.file.admitWriter(); err != nil {
		return err
	}
	if len(h.framePages) == 0 {
		h.pageSize = int64(len(page))
	}
	frameIndex, err := h.findFrame(page, offset, len(h.framePages)+1)
	if err != nil {
		return err
	}
	if int64(h.state.Snapshot.FrameCount)+int64(frameIndex) >= maxFrameCount {
		return errFrameLimit
	}
	h.state.HasFrames = true
	if pageNumber != 0 && h.streamFrame(page, frameIndex, pageNumber-1) {
		return nil
	}
	if err := h.endStream(); err != nil {
		return err
	}
	if pageNumber != 0 {
		h.framePages = append(h.framePages[:frameIndex], pageNumber-1)
	}
	return h.frames.WriteBytes(page, int64(frameIndex)*h.pageSize)
}

func (h *walHandle) discardFrames() {
	const maxRetainedCapacity = 4096
	h.discardStream()
	h.frames.Reset()
	h.state.WriteCount, h.file.appliedCount = 0, 0
	if h.framePages, h.state.HasFrames = h.framePages[:0], false; cap(h.framePages) > maxRetainedCapacity {
		h.framePages = nil
	}
}
