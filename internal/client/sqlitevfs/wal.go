package sqlitevfs

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// sharedWAL is the WAL of a database, from its first handle to its last.
//
// Every transaction is committed to the volume before another connection can
// see it, so the volume is ahead of the main file that readers with older
// snapshots expect. That file, the base, is the volume overlaid with pre-images.
//
// Whenever no other connection holds a snapshot, the frames are folded: the
// base advances to the latest commit, and pre-images and frame contents are
// dropped. SQLite reads only a page's latest frame within its snapshot, so a
// folded frame has the base's content. Memory therefore does not grow with the
// interval between SQLite's checkpoints. Nothing recovers this WAL, and it
// keeps no checksums.
type sharedWAL struct {
	database *Database

	mutex       sync.Mutex
	handleCount int
	index       walIndex
	shared      walState
	published   sync.Cond
	deferred    *deferredCommit
	// isCheckpointStale is set if the running checkpoint may have read the index header of a revoked commit.
	isCheckpointStale bool
	// isIndexStale is set while the index header lacks a commit that SQLite has rolled back.
	isIndexStale bool

	// The fields below change only while the connection that changes them excludes other writers.
	pageSize       int64
	framePages     []uint32 // The zero-based page index of each frame.
	foldedCount    int
	committedCount int
	frames         pageStore // The contents of the frames from foldedCount.
	preImages      pageStore
	preImageSlots  map[uint32]uint32 // By page index.
	latestSize     int64             // The database size in the latest commit.
	retainedSize   int64             // The largest database size in any snapshot.
}

// walHandle is one connection's use of a sharedWAL.
type walHandle struct {
	*sharedWAL
	state  walHandleState
	pinner runtime.Pinner
	page   []byte // Scratch space for commits.
	// stream, unless it is nil, has the pages of all uncommitted frames, and frames has none of them.
	stream      *volume.Transaction
	hasDeferred bool // The deferred commit is this handle's.
	// hasRevokedSnapshot lasts from revokeCommit to the release of the read lock.
	hasRevokedSnapshot bool
	commitError        error // Of the last commit, if SQLite has not received it yet.
}

func (w *sharedWAL) openHandle() *walHandle {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for state := getAtomic(&w.shared.open_state); state.CompareAndSwap(opensBlocked, opensWaiting) || state.Load() == opensWaiting; {
		w.published.Wait()
	}
	if w.handleCount == 0 {
		w.latestSize = w.database.volume.GetSize()
		w.retainedSize = w.latestSize
		w.publishCountsLocked()
	}
	w.handleCount++
	handle := &walHandle{sharedWAL: w, state: walHandleState{shared: &w.shared}}
	handle.pinner.Pin(handle)
	return handle
}

func (h *walHandle) close() {
	h.pinner.Unpin()
	h.endDeferredCommit(errClosed)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unlockSlots(h.state.held_slots)
	h.endWritingLocked()
	h.handleCount--
	if h.handleCount == 0 {
		h.resetLocked()
		h.index.releaseRegions()
		h.framePages, h.isIndexStale = nil, false
		h.publishLockRulesLocked()
	}
}

func (h *walHandle) isPageOffset(offset int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isPage := h.findFrameLocked(offset)
	return isPage
}

// isUncommitted reports whether the byte before end in the WAL file follows the committed frames.
func (h *walHandle) isUncommitted(end int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return end > walHeaderSize+int64(h.committedCount)*(frameHeaderSize+h.pageSize)
}

// endWritingLocked precedes the release of the lock that excludes other writers.
func (h *walHandle) endWritingLocked() {
	h.state.has_written = false
	h.discardStream()
	if h.state.is_publishing {
		h.state.is_publishing = false
		getAtomic(&h.shared.open_state).Store(opensAllowed)
		h.published.Broadcast()
	}
}

func (w *sharedWAL) foldLocked() {
	w.foldedCount, w.retainedSize = w.committedCount, w.latestSize
	w.publishCountsLocked()
	w.frames.reset()
	w.preImages.reset()
	if len(w.preImageSlots) > maxStoreChunkCount {
		w.preImageSlots = nil // Clearing takes time in proportion to the capacity.
	}
	clear(w.preImageSlots)
}

// tryFoldLocked folds unless another connection holds a snapshot or is
// checkpointing. h has no uncommitted frames and no stale snapshot.
// A reader that is about to take its lock checks the index again afterwards.
func (h *walHandle) tryFoldLocked() bool {
	if h.isLockedByOthers(h.state.held_slots) {
		return false
	}
	h.foldLocked()
	return true
}

func (w *sharedWAL) resetLocked() {
	w.retractFramesLocked()
	w.committedCount = 0
	w.framePages = w.framePages[:0]
	w.foldLocked()
}

// restartLog handles a write of the WAL header. SQLite has backfilled every earlier frame.
func (h *walHandle) restartLog(header []byte) error {
	if len(header) != walHeaderSize {
		return fmt.Errorf("the WAL header has %d bytes, expected %d", len(header), walHeaderSize)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pageSize = int64(binary.BigEndian.Uint32(header[8:]))
	h.resetLocked()
	return nil
}

// findFrameLocked returns the index of the frame whose page starts at offset in the WAL file.
func (w *sharedWAL) findFrameLocked(offset int64) (frameIndex int, isPage bool) {
	offset -= walHeaderSize + frameHeaderSize
	frameSize := w.pageSize + frameHeaderSize
	return int(offset / frameSize), offset >= 0 && offset%frameSize == 0
}

func (w *sharedWAL) getFrameOffset(frameIndex int) int64 {
	return int64(frameIndex-w.foldedCount) * w.pageSize
}

// appendFrame stores a frame, dropping any rolled-back frames at or after it, and commits if it is a commit frame.
func (h *walHandle) appendFrame(header, page []byte, offset int64, mode commitMode) error {
	pageIndex := binary.BigEndian.Uint32(header) - 1
	if err := h.storeFrame(page, offset, &pageIndex); err != nil {
		return err
	}
	h.commitError = nil
	switch size := int64(binary.BigEndian.Uint32(header[4:])) * h.pageSize; {
	case size == 0:
		return nil
	case mode.getRefusal() != nil:
		return mode.getRefusal()
	case mode == commitDeferred:
		h.deferCommit(size)
		return nil
	default:
		return h.commit(size)
	}
}

// rewriteFrame replaces the page of an uncommitted frame.
func (h *walHandle) rewriteFrame(page []byte, offset int64) error {
	return h.storeFrame(page, offset, nil)
}

func (h *walHandle) storeFrame(page []byte, offset int64, appendedPageIndex *uint32) error {
	if appendedPageIndex != nil && h.streamFrame(page, offset, *appendedPageIndex) {
		return nil
	}
	if err := h.endStream(); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	frameIndex, isPage := h.findFrameLocked(offset)
	if !isPage || int64(len(page)) != h.pageSize || frameIndex < h.committedCount || frameIndex > len(h.framePages) {
		return fmt.Errorf("%w: a write of %d bytes at WAL offset %d, with page size %d and %d of %d frames committed",
			errCallOrder, len(page), offset, h.pageSize, h.committedCount, len(h.framePages))
	}
	h.state.has_written = true
	if appendedPageIndex != nil {
		h.framePages = append(h.framePages[:frameIndex], *appendedPageIndex)
	}
	return h.frames.write(page, h.getFrameOffset(frameIndex))
}

// read handles a read of the WAL file.
func (h *walHandle) read(data []byte, offset int64) error {
	if h.isStreamedPage(offset) {
		if err := h.endStream(); err != nil {
			return err
		}
	}
	baseOffset, isFolded, err := h.readFrame(data, offset)
	h.state.is_frame_folded = sharedBool(isFolded)
	if !isFolded || bool(h.state.is_backfilling) {
		return err
	}
	// A growing transaction can read the frame of a page that an earlier one truncated. Its content is unused.
	if err := h.readBase(data, baseOffset); !isShortRead(err) {
		return err
	}
	return nil
}

func (w *sharedWAL) readFrame(data []byte, offset int64) (baseOffset int64, isFolded bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	frameIndex, isPage := w.findFrameLocked(offset)
	switch {
	case !isPage: // SQLite is recomputing checksums.
		clear(data)
		return 0, false, nil
	case frameIndex >= len(w.framePages):
		return 0, false, fmt.Errorf("%w: a read of WAL frame %d, expected one below %d", errCallOrder, frameIndex, len(w.framePages))
	case frameIndex < w.foldedCount:
		return int64(w.framePages[frameIndex]) * w.pageSize, true, nil
	default:
		return 0, false, w.frames.read(data, w.getFrameOffset(frameIndex))
	}
}

// readBase handles a read of the main file. It reads the volume first, because
// a concurrent commit saves a page's pre-image before it changes the volume.
func (w *sharedWAL) readBase(data []byte, offset int64) error {
	volumeError := readPadded(w.database.volume, data, offset)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	needsVolume := len(w.preImageSlots) == 0
	for len(data) > 0 && len(w.preImageSlots) > 0 {
		pageOffset := offset % w.pageSize
		size := min(int64(len(data)), w.pageSize-pageOffset)
		if slot, exists := w.preImageSlots[uint32(offset/w.pageSize)]; !exists {
			needsVolume = true
		} else if err := w.preImages.read(data[:size], int64(slot)*w.pageSize+pageOffset); err != nil {
			return err
		}
		data, offset = data[size:], offset+size
	}
	if needsVolume {
		return volumeError
	}
	return nil
}

// backfillPage handles a checkpoint's write to the main file. A page without a pre-image is current already.
func (h *walHandle) backfillPage(page []byte, offset int64) error {
	if !h.state.is_backfilling {
		return fmt.Errorf("%w: a write at database offset %d in WAL mode, outside a checkpoint", errCallOrder, offset)
	}
	if h.state.is_frame_folded {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if slot, exists := h.preImageSlots[uint32(offset/h.pageSize)]; exists {
		return h.preImages.write(page, int64(slot)*h.pageSize)
	}
	return nil
}
