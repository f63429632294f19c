package engine

import (
	"cmp"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// handler serves one engineabi.Operation.
type handler struct {
	errorCode int // For an error that has no code of its own.
	serve     func(*Session, Call) error
	// serveFile replaces serve if the handle is that of a main database file.
	serveFile func(*file, Call) error
}

func handleFile(errorCode int, serve func(*file, Call) error) handler {
	return handler{errorCode: errorCode, serveFile: serve}
}

var handlers = [engineabi.OperationCount]handler{
	engineabi.OpOpen: {errorCode: engineabi.SQLiteIOErr, serve: (*Session).openFile},
	engineabi.OpCopyLastError: {errorCode: engineabi.SQLiteIOErr, serve: func(_ *Session, c Call) error {
		c.setText(describeError(GetLastError()))
		return nil
	}},
	engineabi.OpSetLastError: {errorCode: engineabi.SQLiteIOErr, serve: func(_ *Session, c Call) error { return errors.New(c.getText()) }},
	engineabi.OpCloseDatabases: {errorCode: engineabi.SQLiteIOErr, serve: func(*Session, Call) error {
		processRegistry.closeDatabases()
		return nil
	}},
	engineabi.OpRefuseLocalCommit: {errorCode: engineabi.SQLiteIOErrFsync, serve: func(*Session, Call) error { return errTwoDatabases }},
	engineabi.OpRefusePagerLayout: {errorCode: engineabi.SQLiteIOErrLock, serve: func(*Session, Call) error { return errPagerLayout }},

	engineabi.OpOpenSpill:     {errorCode: engineabi.SQLiteIOErrWrite, serve: (*Session).openSpill},
	engineabi.OpCloseSpill:    {errorCode: engineabi.SQLiteIOErr, serve: (*Session).closeSpill},
	engineabi.OpReadSpill:     {errorCode: engineabi.SQLiteIOErrRead, serve: (*Session).readSpill},
	engineabi.OpWriteSpill:    {errorCode: engineabi.SQLiteIOErrWrite, serve: (*Session).writeSpill},
	engineabi.OpTruncateSpill: {errorCode: engineabi.SQLiteIOErrTruncate, serve: (*Session).truncateSpill},

	engineabi.OpClose: handleFile(engineabi.SQLiteIOErr, func(f *file, _ Call) error { return f.close() }),
	engineabi.OpRead: handleFile(engineabi.SQLiteIOErrRead, func(f *file, c Call) error {
		return f.finishRead(f.readBesidePass(c.Payload, c.Offset))
	}),
	engineabi.OpWrite: handleFile(engineabi.SQLiteIOErrWrite, func(f *file, c Call) error {
		if isUnjournaled := c.getFlag(); isUnjournaled {
			return f.discardOnError(errJournalOff)
		}
		return f.write(c.Payload, c.Offset)
	}),
	engineabi.OpTruncate: handleFile(engineabi.SQLiteIOErrTruncate, func(f *file, c Call) error { return f.truncate(c.Offset) }),
	engineabi.OpGetSize: handleFile(engineabi.SQLiteIOErrFstat, func(f *file, c Call) error {
		if err := f.ensureReading(); err != nil {
			return err
		}
		defer f.endUnlockedRead()
		c.Result = f.getSize()
		return f.continueTransaction()
	}),
	engineabi.OpCommit:           handleFile(engineabi.SQLiteIOErrFsync, func(f *file, c Call) error { return f.syncTransaction(engineabi.CommitMode(c.Argument), c.Offset) }),
	engineabi.OpConfirmCommit:    handleFile(engineabi.SQLiteIOErrFsync, confirmRollbackCommit),
	engineabi.OpConfirmWALCommit: handleFile(engineabi.SQLiteIOErrFsync, func(f *file, c Call) error { return f.wal.confirmCommit(c.getFlag()) }),
	engineabi.OpCheckSynced:      handleFile(engineabi.SQLiteIOErrFsync, func(f *file, _ Call) error { return f.checkSynced() }),
	engineabi.OpAwaitCommits:     handleFile(engineabi.SQLiteIOErrFsync, func(f *file, c Call) error { return f.endProvisionalReads(c.getFlag()) }),
	engineabi.OpAwaitSnapshot:    handleFile(engineabi.SQLiteIOErrRead, func(f *file, _ Call) error { return f.awaitSnapshot() }),
	engineabi.OpRevokeCommit: handleFile(engineabi.SQLiteIOErrFsync, func(f *file, c Call) error {
		f.wal.revokeCommit(c.getFlag())
		return nil
	}),
	engineabi.OpRefuseCommit:   handleFile(engineabi.SQLiteIOErrFsync, func(*file, Call) error { return errTwoDatabases }),
	engineabi.OpRefuseRollback: handleFile(engineabi.SQLiteIOErrFsync, func(f *file, _ Call) error { return f.discardOnError(errStoredCommit) }),
	engineabi.OpDiscardWrites: handleFile(engineabi.SQLiteIOErr, func(f *file, _ Call) error {
		f.discardTransaction()
		return nil
	}),
	engineabi.OpFailConnection: handleFile(engineabi.SQLiteIOErr, func(f *file, _ Call) error {
		f.failure = fmt.Errorf("a virtual table is unusable on this connection, expected a reopen: %s", describeError(f.lastError))
		processRegistry.failureCount.Add(1)
		return nil
	}),
	engineabi.OpCheckFailure: handleFile(engineabi.SQLiteIOErr, func(f *file, _ Call) error { return cmp.Or(f.database.checkHandover(), f.failure) }),
	engineabi.OpCheckLease: handleFile(engineabi.SQLiteIOErrLock, func(f *file, _ Call) error {
		if err := f.continueTransaction(); err != nil {
			return err
		}
		return f.database.CheckLease()
	}),
	engineabi.OpStartTransaction: handleFile(engineabi.SQLiteIOErrLock, func(f *file, c Call) error {
		f.hasLocked = true
		if err := f.awaitEarlierCommits(c.Argument&engineabi.StartAfterFailedCommit != 0); err != nil {
			return err
		}
		f.database.awaitHandover()
		err := f.startTransaction()
		if canReopen := c.Argument&engineabi.StartMayReopen != 0; err != nil && canReopen && errors.Is(f.database.checkHandover(), quorum.ErrTakenOver) {
			return errReopenNeeded
		}
		return err
	}),
	engineabi.OpCheckHandover: handleFile(engineabi.SQLiteIOErrLock, func(f *file, _ Call) error {
		return deferTakeover(f.database.checkHandover(), f.allowsReacquisition)
	}),
	engineabi.OpInvalidateCache: handleFile(engineabi.SQLiteIOErrLock, func(f *file, _ Call) error {
		f.isCacheStale = true
		return nil
	}),
	engineabi.OpEndTransaction: handleFile(engineabi.SQLiteIOErrLock, func(f *file, c Call) error { return f.endTransaction(c.getFlag()) }),
	engineabi.OpReportReads: handleFile(engineabi.SQLiteIOErr, func(f *file, _ Call) error {
		f.reportReads()
		return nil
	}),
	engineabi.OpRunAhead: handleFile(engineabi.SQLiteIOErr, runAhead),
	// This runs beside the connection's other calls, so it may not use the file's state.
	engineabi.OpReportScan: {errorCode: engineabi.SQLiteIOErr, serve: func(s *Session, c Call) error {
		blocks := unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(c.Payload))), len(c.Payload)/4)
		c.Result = int64(s.files.findValue(c.Handle).database.reportPrefetchedReads(blocks))
		return nil
	}},
	// Nor do these two, which leave NeedsEngine unchanged.
	engineabi.OpWaitForLock: {errorCode: engineabi.SQLiteIOErrLock, serve: func(s *Session, c Call) error {
		f := s.files.findValue(c.Handle)
		if f == nil {
			return errUnknownHandle
		}
		f.waitForLock(s.getContext(), c.Argument, time.Duration(c.Offset)*time.Microsecond)
		return nil
	}},
	engineabi.OpPassLock: {errorCode: engineabi.SQLiteIOErrLock, serve: func(s *Session, c Call) error {
		s.files.getValue(c.Handle).passLock()
		return nil
	}},
	engineabi.OpRunPragma: handleFile(engineabi.SQLiteError, func(f *file, c Call) error {
		name := c.getText()
		c.setText("") // It remains after a panic.
		text, err := f.runPragma(name)
		if err != nil {
			text = err.Error()
		}
		c.setText(text)
		return err
	}),
	engineabi.OpReportJournalOff: handleFile(engineabi.SQLiteWarning, func(*file, Call) error { return errJournalOff }),

	engineabi.OpOpenWAL: handleFile(engineabi.SQLiteIOErr, func(f *file, _ Call) error { return f.openWAL() }),
	engineabi.OpCloseWAL: handleFile(engineabi.SQLiteIOErr, func(f *file, c Call) error {
		c.Result = int64(f.closeWAL())
		return nil
	}),
	engineabi.OpReadWAL: handleFile(engineabi.SQLiteIOErrRead, func(f *file, c Call) error { return f.finishRead(f.readWAL(c.Payload, c.Offset)) }),
	engineabi.OpCountFrames: handleFile(engineabi.SQLiteIOErrRead, func(f *file, c Call) error {
		err := f.applyQueue()
		c.Result = int64(len(f.wal.framePages))
		return err
	}),
	engineabi.OpWriteWAL: handleFile(engineabi.SQLiteIOErrWrite, writeWAL),
	engineabi.OpRefuseWALWrite: handleFile(engineabi.SQLiteIOErrWrite, func(_ *file, c Call) error {
		return fmt.Errorf("%w: a write of %d bytes at WAL offset %d", errCallOrder, c.Argument, c.Offset)
	}),
	engineabi.OpRefuseSavedSnapshot: handleFile(engineabi.SQLiteIOErrShmLock, func(*file, Call) error { return errSavedSnapshot }),
	engineabi.OpLockIndex: handleFile(engineabi.SQLiteIOErrShmLock, func(f *file, c Call) error {
		readMark, err := f.lockIndex(c.Argument)
		c.Result = int64(readMark)
		return err
	}),
	engineabi.OpUnlockIndex: handleFile(engineabi.SQLiteIOErrShmLock, func(f *file, c Call) error { return f.unlockIndex(c.Argument, uint32(c.Offset)) }),
}

func confirmRollbackCommit(f *file, _ Call) error {
	if err := f.checkSynced(); err != nil {
		return err
	}
	if f.state.WriteCount == 0 && f.state.UsesGroupCommit {
		return f.awaitPendingCommits(f.mayGroup())
	}
	if isGrouped, err := f.tryGroupQueue(); isGrouped {
		return f.discardOnError(err)
	}
	return f.finishSerialCommit(f.commit())
}

func writeWAL(f *file, c Call) error {
	if err := f.continueTransaction(); err != nil {
		f.dropQueue()
		return err
	}
	if c.Frame == (engineabi.FrameHeader{}) {
		// From SQLite 3.55 on, this call can also be the first after a rollback to a savepoint. The queue then has frames that are rolled back.
		return f.wal.storeFrame(c.Payload, c.Offset, 0)
	}
	if err := f.drainQueue(); err != nil {
		return err
	}
	return f.wal.appendFrame(c.Frame, c.Payload, c.Offset, engineabi.CommitMode(c.Argument))
}
