package engine

import (
	"errors"
	"math/bits"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

// Every worker of a database can write its lock table, and can end at any instruction. Only a connection's own process writes its Claims.
// So no commit depends on the table alone, and the engine releases each lock that its holder does not claim.

var errConcurrentReader = errors.New("another process has damaged the table of locks, and a connection is still reading: repeat the transaction")

// discardWrites discards what f has not committed, in either journal mode.
func (f *file) discardWrites() {
	if f.discardTransaction(); f.wal != nil {
		f.wal.discardFrames()
	}
	f.database.remoteWriter.CompareAndSwap(f, nil)
}

// abortTransaction is discardWrites that then releases all locks of f.
func (f *file) abortTransaction() {
	f.discardWrites()
	f.endRead()
	f.claims.CommitNumber.Store(0)
	f.claims.Level.Store(engineabi.SQLiteLockNone)
	if f.wal != nil {
		f.closeWAL()
	}
	d := f.database
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	if d.connections.checkpointer == f {
		d.connections.checkpointer = nil
	}
	f.clearLockWordsLocked()
	d.locks.Readers.RemoveHolder(f.state.Holder)
	d.grantLocksLocked(&f.waiter)
}

// clearLockWordsLocked releases the write lock of either journal mode, if f has it.
func (f *file) clearLockWordsLocked() {
	d := f.database
	d.remoteWriter.CompareAndSwap(f, nil)
	for _, word := range []*atomic.Uint32{&d.locks.Writer, &d.locks.WALWriter} {
		if lock := word.Load(); lock/engineabi.HolderUnit == f.state.Holder {
			word.CompareAndSwap(lock, 0)
		}
	}
}

// excludeReaders precedes a worker's commit in a rollback mode. The caller clears IsCommitting after that commit.
// Each side announces itself before it checks for the other.
func (f *file) excludeReaders() error {
	d := f.database
	d.state.IsCommitting.Store(1)
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	for other := range d.connections.listFilesLocked {
		if other != f && other.claims.Level.Load() != engineabi.SQLiteLockNone && other.hasValidToken() {
			return errConcurrentReader
		}
	}
	return nil
}

// repairLocks reports whether it has released a lock.
func (d *Database) repairLocks() (hasChanged bool) {
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	for _, word := range []*atomic.Uint32{&d.locks.Writer, &d.locks.WALWriter} {
		lock := word.Load()
		level, isWAL := max(lock%engineabi.HolderUnit, engineabi.SQLiteLockReserved), word == &d.locks.WALWriter
		if lock != 0 && d.isUnclaimedLocked(lock/engineabi.HolderUnit, level, isWAL, func() bool { return word.Load() == lock }) {
			hasChanged = word.CompareAndSwap(lock, 0) || hasChanged
		}
	}
	for index := range (d.state.HolderCount.Load() + engineabi.HoldersPerWord - 1) / engineabi.HoldersPerWord {
		word := &d.locks.Readers[index]
		for remaining := word.Load(); remaining != 0; remaining &= remaining - 1 {
			bit := uint32(bits.TrailingZeros64(remaining))
			if d.isUnclaimedLocked(index*engineabi.HoldersPerWord+bit, engineabi.SQLiteLockShared, false, func() bool { return word.Load()>>bit&1 != 0 }) {
				word.And(^(uint64(1) << bit))
				hasChanged = true
			}
		}
	}
	if hasChanged {
		d.grantLocksLocked(nil)
	}
	return hasChanged
}

// isUnclaimedLocked reports whether isInTable was true at an instant at which holder did not claim the lock.
func (d *Database) isUnclaimedLocked(holder, level uint32, isWAL bool, isInTable func() bool) bool {
	files := d.connections.filesByHolder
	if int(holder) >= len(files) || files[holder] == nil {
		return true
	}
	claims := files[holder].claims
	heldLevel := claims.HeldLevel.Load()
	isClaimed := heldLevel%engineabi.HolderUnit >= level
	if isWAL {
		isClaimed = claims.CommitNumber.Load() != 0
	}
	return !isClaimed && isInTable() && claims.HeldLevel.Load() == heldLevel
}
