package engine

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// maxRetainedFrameCount bounds the frames that readers keep in the WAL before a commit, and so each connection's WAL index.
	maxRetainedFrameCount = 1 << 15
	// maxFrameCount keeps each frame count a valid read mark. Only a writer that never ends its read transaction reaches it.
	maxFrameCount = engineabi.NoReadMark - 1
)

var (
	errFrameLimit      = fmt.Errorf("the connection has written %d WAL frames beside a running statement: reset that statement", maxFrameCount)
	errAbandonedCommit = fmt.Errorf("%w: SQLite reported an error, such as SQLITE_NOMEM, for a commit that is stored", quorum.ErrFailed)
	errRevokedSnapshot = errors.New("the statement has outlasted a failed commit: reset it")
)

// checkWriter asserts that the connection has the write lock, and that its snapshot is the head.
func (h *walHandle) checkWriter() error {
	writer, headNumber := h.database.locks.WALWriter.Load(), h.database.state.CommitNumber.Load()
	if h.file.isInterrupted() { // A failed group publishes a head beside the writer.
		return errInterrupted
	}
	if writer != engineabi.EncodeReservedLock(h.state.Holder) || h.state.Snapshot.CommitNumber != headNumber {
		return fmt.Errorf("%w: connection %d writes after commit %d, but the lock word is %d and the last commit %d",
			errCallOrder, h.state.Holder, h.state.Snapshot.CommitNumber, writer, headNumber)
	}
	return nil
}

// advanceSnapshotLocked moves the writer's transaction to the head that it has published.
func (h *walHandle) advanceSnapshotLocked(head engineabi.Snapshot) {
	h.state.Snapshot = head
	h.claims.CommitNumber.Store(head.CommitNumber)
}

// getNextSnapshot returns the result of committing the frames, with a database of size bytes.
func (h *walHandle) getNextSnapshot(size int64) engineabi.Snapshot {
	previous := h.state.Snapshot
	return engineabi.Snapshot{CommitNumber: previous.CommitNumber + 1, Size: size, FrameCount: previous.FrameCount + uint32(len(h.framePages)), PageSize: uint32(h.pageSize)}
}

// prepareHead returns the head to publish for snapshot, the result of a commit. It restarts a WAL that SQLite cannot restart.
// No reader needs its frames, and the writer keeps its own frame count until its next read transaction.
func (h *walHandle) prepareHead(snapshot engineabi.Snapshot) engineabi.Snapshot {
	d := h.database
	if h.state.Snapshot.FrameCount >= maxRetainedFrameCount || snapshot.FrameCount >= restartFrameCount && d.hasPendingCommits() {
		snapshot.FrameCount = 0
		d.state.BackfillCount.Store(0)
	}
	return snapshot
}

// commit makes the frames durable, with a database of size bytes, and then visible to the other connections.
func (h *walHandle) commit(size int64) error {
	if err := cmp.Or(h.file.getFailure(), h.file.checkWriteCount(h.file.appliedCount), h.file.announceCommit(), h.checkWriter()); err != nil {
		return err
	}
	if isGrouped, err := h.tryGroupFrames(size); isGrouped {
		return err
	}
	if err := h.file.awaitPendingCommits(false); err != nil {
		return err
	}
	return h.file.finishSerialCommit(h.commitSerially(size))
}

func (h *walHandle) commitSerially(size int64) error {
	d := h.database
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	// A sole connection saves no versions. Otherwise its VACUUM would download and spill the whole database.
	// Another one can open the WAL until the record is ready, which takes long at a write rate.
	commitNumber, savesVersions, excludesOpens := h.state.Snapshot.CommitNumber+1, d.countWALConnections() > 1, false
	defer func() {
		if excludesOpens {
			d.connections.unversionedCommitMutex.Unlock()
		}
	}()
	prepareRecord := func() error {
		if savesVersions {
			return nil
		}
		d.connections.unversionedCommitMutex.Lock()
		if excludesOpens = d.countWALConnections() == 1; excludesOpens {
			return nil
		}
		d.connections.unversionedCommitMutex.Unlock()
		savesVersions = true
		return h.prepareChanges(commitNumber, size, true)
	}
	err := h.prepareChanges(commitNumber, size, savesVersions)
	if err == nil {
		err = h.storeFrames(size, prepareRecord)
	}
	if err != nil {
		d.versions.DropFailedCommit(commitNumber)
		return err
	}
	snapshot := h.getNextSnapshot(size)
	h.discardFrames()
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	snapshot.CommitNumber = d.publishHeadLocked(h.prepareHead(snapshot)).CommitNumber
	h.advanceSnapshotLocked(snapshot)
	if savesVersions {
		d.dropUnusedVersionsLocked()
	}
	return nil
}

func (h *walHandle) prepareChanges(commitNumber uint64, size int64, savesVersions bool) error {
	scratch := h.getScratch(placement.BlockSize)
	for _, pageIndex := range h.framePages {
		offset := int64(pageIndex) * h.pageSize
		if err := h.database.prepareChange(commitNumber, offset, offset+h.pageSize, savesVersions, scratch); err != nil {
			return err
		}
	}
	if previousSize := h.database.volume.GetSize(); size < previousSize {
		// The truncated pages leave the volume in this commit, because they can hold rows that secure_delete has not overwritten.
		return h.database.prepareChange(commitNumber, size, previousSize, savesVersions, scratch)
	}
	return nil
}

// storeFrames commits the frames to the volume.
func (h *walHandle) storeFrames(size int64, prepareRecord func() error) (err error) {
	transaction := h.stream
	if transaction == nil {
		transaction = h.database.volume.Begin()
		err = h.copyFrames(transaction, size)
	}
	if err == nil && transaction.GetSize() != size {
		err = transaction.Truncate(size)
	}
	if err != nil {
		transaction.Rollback()
		return err
	}
	transaction.SetPreparation(prepareRecord)
	return h.file.commitLocked(transaction)
}

func (h *walHandle) copyFrames(transaction *volume.Transaction, size int64) error {
	for frameIndex, pageIndex := range h.framePages {
		offset := int64(pageIndex) * h.pageSize
		if offset >= size {
			continue
		}
		page, err := h.frames.ViewBytes(h.getScratch(h.pageSize), int64(frameIndex)*h.pageSize)
		if err != nil {
			return err
		}
		if _, err := transaction.WriteAt(page, offset); err != nil {
			return err
		}
	}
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

// storeDeferredCommit leaves an error for confirmCommit, because SQLite ignores that of an unlock.
func (h *walHandle) storeDeferredCommit() (hasFailed bool) {
	size := h.deferredSize
	if size == 0 {
		return false
	}
	h.deferredSize, h.commitError = 0, errUnstoredCommit // The error remains after a panic.
	h.commitError = h.commit(size)
	return h.commitError != nil
}

// revokeCommit follows SQLite's rollback of the deferred commit. If that is in the WAL index, the rollback has kept it in the connection's snapshot.
func (h *walHandle) revokeCommit(isIndexed bool) {
	if h.deferredSize > 0 {
		h.deferredSize, h.hasRevokedSnapshot = 0, isIndexed
	}
}

// endWriting precedes the release of the write lock. It fails if the WAL index and the volume disagree about
// the last commit: SQLite abandons a transaction that the volume has committed when it runs out of memory.
func (h *walHandle) endWriting(indexedFrameCount uint32) error {
	defer h.discardFrames()
	if hasFailed := h.storeDeferredCommit(); hasFailed {
		h.hasRevokedSnapshot = true
	}
	switch committedCount := h.state.Snapshot.FrameCount; {
	case indexedFrameCount < committedCount:
		return errAbandonedCommit
	case indexedFrameCount > committedCount && !h.hasRevokedSnapshot:
		h.commitError = fmt.Errorf("%w: %d WAL frames are published, and %d committed", errUnstoredCommit, indexedFrameCount, committedCount)
		return h.commitError
	default:
		return nil
	}
}
