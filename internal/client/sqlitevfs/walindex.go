package sqlitevfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
)

// https://www.sqlite.org/walformat.html#the_wal_index_file_format
const (
	restartSlots     slotSet = 0b1111 << 4 // The read slots from 1, which a restart of the WAL locks together.
	frameCountOffset         = 16
	indexHeadersSize         = 96 // Of both copies.

	exclusiveHolder = -1
)

// errBusy reports a lock that another connection of this process holds.
var errBusy = errors.New("the lock is held by another connection")

var errSnapshot = errors.New("sqlite3_snapshot_open is declined: old pages are kept only for open transactions")

func hasSlot(slots slotSet, slot int) bool { return slots>>slot&1 != 0 }

// walIndex is the memory that SQLite's connections share in WAL mode.
type walIndex struct {
	regions [][]byte
	pinner  runtime.Pinner // SQLite keeps pointers to the regions.
}

func (x *walIndex) releaseRegions() {
	x.pinner.Unpin()
	x.regions = nil
}

// lockSlots locks all of slots or none. The glue locks and unlocks single slots without the mutex.
func (w *sharedWAL) lockSlots(slots slotSet, isExclusive bool) bool {
	for slot := range indexSlotCount {
		if hasSlot(slots, slot) && !w.lockSlot(slot, isExclusive) {
			w.unlockSlots(slots & (1<<slot - 1))
			return false
		}
	}
	return true
}

func (w *sharedWAL) unlockSlots(slots slotSet) {
	for slot := range indexSlotCount {
		if hasSlot(slots, slot) {
			w.unlockSlot(slot)
		}
	}
}

// isExclusive reports whether each of slots has an exclusive lock.
func (w *sharedWAL) isExclusive(slots slotSet) bool {
	for slot := range indexSlotCount {
		if hasSlot(slots, slot) && w.getHolderCount(slot) != exclusiveHolder {
			return false
		}
	}
	return true
}

// isLockedByOthers looks at the write slot first. If that is free, the last commit is
// published, and any reader of an older snapshot has its lock already.
func (w *sharedWAL) isLockedByOthers(heldSlots slotSet) bool {
	for slot := range indexSlotCount {
		if count := w.getHolderCount(slot); count > 1 || count != 0 && !hasSlot(heldSlots, slot) {
			return true
		}
	}
	return false
}

// mapIndex returns the address of a region, which is zeroed when it is first mapped.
func (w *sharedWAL) mapIndex(regionIndex, size int) *byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.index.regions) <= regionIndex {
		region := make([]byte, size)
		w.index.pinner.Pin(&region[0])
		w.index.regions = append(w.index.regions, region)
	}
	return &w.index.regions[regionIndex][0]
}

// lockIndex checks the lease for a shared lock, which starts a read transaction. After
// it has taken its first lock of any kind, SQLite compares the index header with its own copy.
func (f *file) lockIndex(slots slotSet, isExclusive bool) (err error) {
	switch isFirstLock := f.wal.state.held_slots == 0; {
	case f.isInterrupted() && !isFirstLock:
		err = errInterrupted
	case !isFirstLock && isExclusive:
	case !isExclusive || f.isInterrupted():
		if isFirstLock {
			f.database.awaitHandover()
		}
		err = f.startTransaction()
	}
	if err != nil {
		return err
	}
	return f.wal.lockIndex(slots, isExclusive)
}

func (h *walHandle) lockIndex(slots slotSet, isExclusive bool) error {
	if !isExclusive && slots == checkpointSlot { // SQLite shares this lock only to open a saved snapshot.
		return errSnapshot
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.waitForDeferredCommitLocked()
	if h.isCheckpointStale && h.state.held_slots&checkpointSlot != 0 || !h.refreshIndexLocked() {
		return errBusy
	}
	if !isExclusive {
		slots &^= h.state.held_slots
	}
	if h.overlapsRestartAndCheckpointLocked(slots) || !h.lockSlots(slots, isExclusive) {
		return errBusy
	}
	h.state.held_slots |= slots
	return nil
}

// overlapsRestartAndCheckpointLocked reports whether a lock on slots would let one connection restart the WAL
// during another's checkpoint. SQLite 3.40 would then count new frames as backfilled, and read stale
// pages. A writer whose restart is refused appends instead.
func (h *walHandle) overlapsRestartAndCheckpointLocked(slots slotSet) bool {
	isHeldByAnother := func(others slotSet) bool { return h.state.held_slots&others == 0 && h.isExclusive(others) }
	return slots == restartSlots && isHeldByAnother(checkpointSlot) || slots == checkpointSlot && isHeldByAnother(restartSlots)
}

func (h *walHandle) unlockIndex(slots slotSet) (err error) {
	h.storeDeferredCommit()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slots &= h.state.held_slots
	if slots&writeSlot != 0 {
		err = h.checkPublishedLocked()
	}
	// A connection whose snapshot is stale also takes and releases this lock, but writes nothing.
	if slots&writeSlot != 0 && (h.state.has_written || h.state.is_publishing) {
		h.endWritingLocked()
		h.tryFoldLocked()
	}
	if slots&checkpointSlot != 0 {
		h.isCheckpointStale = false
		h.publishLockRulesLocked()
	}
	h.unlockSlots(slots)
	h.state.held_slots &^= slots
	h.hasRevokedSnapshot = h.hasRevokedSnapshot && h.state.held_slots != 0
	return err
}

// checkPublishedLocked makes the database fail if the index and the volume disagree about the last
// commit. SQLite abandons a transaction that the volume has committed when it runs out of memory.
func (h *walHandle) checkPublishedLocked() (err error) {
	if len(h.index.regions) == 0 {
		return nil
	}
	switch publishedCount := int(binary.NativeEndian.Uint32(h.index.regions[0][frameCountOffset:])); {
	case publishedCount > h.committedCount:
		err = fmt.Errorf("%w: %d WAL frames are published, and %d committed", errUnstoredCommit, publishedCount, h.committedCount)
		h.commitError = err
	case publishedCount < h.committedCount && bool(h.state.is_publishing):
		err = errAbandonedCommit
	default:
		return nil
	}
	h.database.setFailure(err)
	return err
}
