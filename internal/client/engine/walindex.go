package engine

import "github.com/pumice-fleetworks/picket/internal/client/engineabi"

// A checkpoint has no pages to copy, because the volume has every commit. It only advances the backfill count, after which a writer
// restarts the WAL, and that bounds each connection's WAL index. Readers block both steps exactly when they would on a local
// file, so that PRAGMA wal_checkpoint and sqlite3_wal_hook give the same answers, and the blocking modes wait for the same readers.
// Beyond maxRetainedFrameCount, a commit restarts the WAL despite them.

// findReadMarksLocked summarizes the read transactions of the connections other than f.
func (f *file) findReadMarksLocked() (lowestMark int32, hasMainFileReader bool) {
	lowestMark = engineabi.NoReadMark
	for other := range f.database.connections.listFilesLocked {
		switch mark := other.claims.ReadMark.Load(); {
		case other == f:
		case mark == engineabi.MainFileMark:
			hasMainFileReader = true
		default:
			lowestMark = min(lowestMark, mark)
		}
	}
	return lowestMark, hasMainFileReader
}

// checkIndexLock returns an error if the state of f forbids an exclusive lock on slot.
func (f *file) checkIndexLock(slot int32) error {
	switch {
	case f.isInterrupted() && slot == engineabi.CheckpointSlot:
		return f.startTransaction()
	case f.isInterrupted():
		return errInterrupted
	case slot == engineabi.MainFileSlot:
		return f.database.GetFailure() // A checkpoint never waits for the cluster.
	default:
		return nil
	}
}

// lockIndex serves OpLockIndex. The glue itself takes the lock on WriteSlot afterwards.
func (f *file) lockIndex(slot int32) (lowestMark int32, err error) {
	if err := f.checkIndexLock(slot); err != nil {
		return 0, err
	}
	connections := &f.database.connections
	connections.mutex.Lock()
	defer connections.mutex.Unlock()
	lowestMark, hasMainFileReader := f.findReadMarksLocked()
	isBusy := false
	switch slot {
	case engineabi.WriteSlot:
	case engineabi.CheckpointSlot:
		if isBusy = connections.checkpointer != nil; !isBusy {
			connections.checkpointer = f
		}
	case engineabi.MainFileSlot:
		isBusy = hasMainFileReader
	case engineabi.RestartSlots:
		isBusy = lowestMark != engineabi.NoReadMark || f.database.hasPendingCommits() || f.isInterrupted()
	default:
		isBusy = int64(lowestMark) < int64(f.state.Snapshot.FrameCount)
	}
	if isBusy {
		return 0, errBusy
	}
	return lowestMark, nil
}

// unlockIndex serves OpUnlockIndex.
func (f *file) unlockIndex(slot int32, frameCount uint32) error {
	f.endOutage(true)
	if slot == engineabi.WriteSlot {
		f.dropQueue() // SQLite has rolled these frames back.
		return f.wal.endWriting(frameCount)
	}
	d := f.database
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	switch slot {
	case engineabi.CheckpointSlot:
		d.connections.checkpointer = nil
		d.dropUnusedVersionsLocked()
	case engineabi.MainFileSlot:
		d.state.BackfillCount.Store(frameCount)
	case engineabi.RestartSlots:
		if err := f.wal.checkWriter(); err != nil {
			return err
		}
		f.wal.advanceSnapshotLocked(d.publishEmptyWALLocked())
	}
	return nil
}
