package sqlitevfs

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

var errAbandonedCommit = fmt.Errorf("%w: SQLite reported an error, such as SQLITE_NOMEM, for a commit that is stored", quorum.ErrFailed)

// commit makes the uncommitted frames durable, before SQLite publishes them in the index.
func (h *walHandle) commit(size int64) error {
	h.database.commitMutex.Lock()
	defer h.database.commitMutex.Unlock()
	if err := h.database.GetFailure(); err != nil {
		return err
	}
	isShared := h.beginPublishing(size)
	transaction, err := h.collectFrames(size, isShared)
	if err != nil {
		return err
	}
	if transaction.GetSize() != size {
		if err := transaction.Truncate(size); err != nil {
			transaction.Rollback()
			return err
		}
	}
	if err := h.database.commitLocked(transaction); err != nil {
		if commit := h.database.interruptTransactionsLocked(err); commit != nil {
			commit.walSize = size
		}
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.committedCount = len(h.framePages)
	h.latestSize, h.retainedSize = size, max(size, h.retainedSize)
	h.publishCountsLocked()
	if !isShared {
		h.stream = nil
		h.foldLocked()
	}
	// The next transaction folds a few frames, which saves a call at the release of the write lock.
	h.state.has_written = h.getFrameOffset(h.committedCount) > chunkSize
	return nil
}

// confirmCommit returns nil only if the commit that SQLite is about to report is stored.
func (h *walHandle) confirmCommit(hasPartialFrame bool) error {
	if hasPartialFrame {
		return errUnstoredCommit
	}
	h.storeDeferredCommit()
	err := h.commitError
	h.commitError = nil
	return err
}

// beginPublishing reports whether other connections can read during the commit.
// Otherwise the commit needs no pre-images, and new connections wait for it.
func (h *walHandle) beginPublishing(size int64) (isShared bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.state.is_publishing = true
	h.publishFramesLocked()
	if size < h.database.volume.GetSize() {
		h.publishTruncationLocked()
	}
	if h.handleCount > 1 {
		return true
	}
	getAtomic(&h.shared.open_state).CompareAndSwap(opensAllowed, opensBlocked)
	return false
}

// collectFrames returns a transaction with the pages of the uncommitted frames.
func (h *walHandle) collectFrames(size int64, isShared bool) (*volume.Transaction, error) {
	if h.stream != nil && !isShared {
		return h.stream, nil
	}
	if err := h.endStream(); err != nil {
		return nil, err
	}
	transaction := h.database.volume.Begin()
	if err := h.copyFrames(transaction, size, isShared); err != nil {
		transaction.Rollback()
		return nil, err
	}
	return transaction, nil
}

func (h *walHandle) getScratchPage() []byte {
	h.page = slices.Grow(h.page[:0], int(h.pageSize))[:h.pageSize]
	return h.page
}

func (h *walHandle) copyFrames(transaction *volume.Transaction, size int64, isShared bool) error {
	// The truncated pages leave the volume in this commit, because they can hold rows that secure_delete has not overwritten.
	for offset := size; isShared && offset < h.database.volume.GetSize(); offset += h.pageSize {
		if err := h.savePreImage(uint32(offset / h.pageSize)); err != nil {
			return err
		}
	}
	for frameIndex := h.committedCount; frameIndex < len(h.framePages); frameIndex++ {
		pageIndex := h.framePages[frameIndex]
		offset := int64(pageIndex) * h.pageSize
		if offset >= size {
			continue
		}
		if isShared && offset < h.retainedSize {
			if err := h.savePreImage(pageIndex); err != nil {
				return err
			}
		}
		page, err := h.frames.viewBytes(h.getScratchPage(), h.getFrameOffset(frameIndex))
		if err != nil {
			return err
		}
		if _, err := transaction.WriteAt(page, offset); err != nil {
			return err
		}
	}
	return nil
}

func (h *walHandle) savePreImage(pageIndex uint32) error {
	if _, exists := h.preImageSlots[pageIndex]; exists {
		return nil
	}
	page := h.getScratchPage()
	if err := readPadded(h.database.volume, page, int64(pageIndex)*h.pageSize); err != nil && !isShortRead(err) {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slot := uint32(len(h.preImageSlots))
	if err := h.preImages.write(page, int64(slot)*h.pageSize); err != nil {
		return err
	}
	if h.preImageSlots == nil {
		h.preImageSlots = map[uint32]uint32{}
	}
	h.preImageSlots[pageIndex] = slot
	return nil
}

// finishBackfill handles the truncation that ends a complete checkpoint.
func (h *walHandle) finishBackfill() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tryFoldLocked()
}
