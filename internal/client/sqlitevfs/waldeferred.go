package sqlitevfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

var errRevokedSnapshot = errors.New("the statement has outlasted a failed commit: reset it")

// deferredCommit is a commit frame that is not stored until SQLite can no longer roll back. SQLite publishes it in the index
// meanwhile, so the other connections wait for the outcome before they take any lock. See commit.c.
type deferredCommit struct {
	size int64
	// indexHeader precedes the commit.
	indexHeader []byte
}

func (h *walHandle) deferCommit(size int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.deferred, h.hasDeferred = &deferredCommit{size, slices.Clone(h.index.regions[0][:indexHeadersSize])}, true
	h.publishLockRulesLocked()
}

func (h *walHandle) waitForDeferredCommitLocked() {
	for h.deferred != nil && !h.hasDeferred {
		h.published.Wait()
	}
}

// storeDeferredCommit leaves an error for confirmCommit, because SQLite ignores that of an unlock.
func (h *walHandle) storeDeferredCommit() {
	if !h.hasDeferred {
		return
	}
	h.commitError = errUnstoredCommit // It remains after a panic.
	defer func() { h.endDeferredCommit(h.commitError) }()
	h.commitError = h.commit(h.deferred.size)
}

// endDeferredCommit revokes the commit unless cause is nil. SQLite reads the end of the log from
// the index header, so it then treats the frames as those of any other rolled-back transaction.
func (h *walHandle) endDeferredCommit(cause error) {
	if !h.hasDeferred {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if cause != nil {
		copy(h.index.regions[0], h.deferred.indexHeader)
		h.isCheckpointStale = h.isExclusive(checkpointSlot)
	}
	h.deferred, h.hasDeferred = nil, false
	h.publishLockRulesLocked()
	h.published.Broadcast()
}

// revokeCommit follows SQLite's rollback of the deferred commit. If that is published, the rollback has kept it in the connection's snapshot.
func (h *walHandle) revokeCommit() {
	if !h.hasDeferred {
		return
	}
	h.mutex.Lock()
	header, region := h.deferred.indexHeader, h.index.regions[0]
	if h.hasRevokedSnapshot = !bytes.Equal(header, region[:indexHeadersSize]); h.hasRevokedSnapshot {
		// The change counter passes the revoked commit's, so that no later header equals the connection's copy.
		copy(header[indexChangeCounterOffset:][:4], region[indexChangeCounterOffset:])
		raiseChangeCounter(header, binary.NativeEndian.Uint32(header[indexPageCountOffset:]))
	}
	h.mutex.Unlock()
	h.endDeferredCommit(errRevokedSnapshot)
}
