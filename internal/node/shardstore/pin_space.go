package shardstore

import (
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// checkUnreservedSpace is walwire.CheckUnreservedSpace for a write, which outranks pins.
func (s *Store) checkUnreservedSpace(size uint64) error {
	s.ReclaimPinnedSpace(size)
	return walwire.CheckUnreservedSpace(s.fileSystem, size)
}

// ReclaimPinnedSpace shrinks the undo file until size more bytes fit beside the space that is reserved for logs.
// It ends the oldest pins of the shards with the most saved blocks, and none if the whole file is too small for that.
func (s *Store) ReclaimPinnedSpace(size uint64) {
	t := &s.pins
	t.mutex.Lock()
	hasUndoFile := t.undo.file != nil
	t.mutex.Unlock()
	if !hasUndoFile {
		return
	}
	// The space that another call is freeing must not end further pins.
	t.reclaimLock.acquire()
	defer t.reclaimLock.release()
	capacity, available, err := s.fileSystem.GetSpace()
	required := disk.GetReservedSpace(capacity) + size
	if err == nil && available < required && t.releasePages(int64((required-available+blockSize-1)/blockSize)) {
		s.options.Logger.Warn("the disk is full: blocks that are kept for pins give way to a write", "missing_bytes", required-available)
		s.eraseFreePages()
	}
}

// releasePages ends pins until pageCount pages of the undo file await their erasure. It reports false if that is impossible.
func (t *pinTable) releasePages(pageCount int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	u := &t.undo
	if u.pageCount-int64(u.erasedCount) < pageCount {
		return false
	}
	for int64(len(u.freePages)-u.erasedCount) < pageCount && len(t.versions) > 0 {
		key := t.findLargestShardLocked()
		if t.countSavedBlocksLocked(key) == 0 {
			break // The remaining pages are being written or erased.
		}
		t.removeOldestVersionLocked(key)
	}
	return true
}
