package sqlitevfs

// #cgo CFLAGS: -Wall
// #include "glue.h"
import "C"

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	lockNone      = C.ABI_LOCK_NONE
	lockExclusive = C.ABI_LOCK_EXCLUSIVE

	// SQLite reads the change counter only at the start of a transaction. With nolock=1, no lock precedes that.
	changeCounterOffset = C.CHANGE_COUNTER_OFFSET

	interiorIndexPageType = C.INTERIOR_INDEX_PAGE
	interiorTablePageType = C.INTERIOR_TABLE_PAGE
	minPageSize           = C.MIN_PAGE_SIZE

	writeSlot      slotSet = 1 << C.WRITE_SLOT
	checkpointSlot slotSet = 1 << C.CHECKPOINT_SLOT
	indexSlotCount         = C.ABI_SHM_NLOCK

	commitNow        commitMode = C.COMMIT_NOW
	commitDeferred   commitMode = C.COMMIT_DEFERRED
	commitRefused    commitMode = C.COMMIT_REFUSED
	commitMisordered commitMode = C.COMMIT_MISORDERED

	unknownSizeLimit = C.UNKNOWN_SIZE_LIMIT

	walHeaderSize   = C.WAL_HEADER_SIZE
	frameHeaderSize = C.WAL_FRAME_HEADER_SIZE
)

// requestError marks an invalid name, parameter or configuration.
type requestError struct{ error }

func (e requestError) Unwrap() error { return e.error }

// GetOpenResultCode returns the SQLite result code for an error of Acquire.
// SQLITE_CANTOPEN is not the default, because an application takes it for a missing database.
func GetOpenResultCode(err error) int {
	_, isRequestError := errors.AsType[requestError](err)
	switch {
	case errors.Is(err, quorum.ErrLocked):
		return C.ABI_BUSY
	case errors.Is(err, transport.ErrUntrusted): // A configuration error, which a retry does not cure.
		return C.ABI_CANTOPEN
	case errors.Is(err, quorum.ErrUnavailable), errors.Is(err, quorum.ErrFailed):
		return int(getResultCode(err, C.ABI_IOERR))
	case isRequestError, errors.Is(err, errInheritedVFS), errors.Is(err, quorum.ErrNotFound),
		errors.Is(err, wire.StatusDenied), errors.Is(err, wire.StatusInvalid),
		errors.Is(err, transport.ErrIncompatible), errors.Is(err, placement.ErrUnknownClusterVersion):
		return C.ABI_CANTOPEN
	default:
		return int(getResultCode(err, C.ABI_IOERR))
	}
}

// getResultCode never returns SQLITE_BUSY, after which SQLite would continue a
// transaction that the VFS has discarded.
func getResultCode(err error, defaultCode C.int) C.int {
	switch {
	case errors.Is(err, quorum.ErrFailed), errors.Is(err, quorum.ErrUnknownOutcome): // SQLITE_FULL would mean that nothing was committed.
		return defaultCode
	case wire.IsDiskFullError(err), errors.Is(err, volume.ErrTooLarge):
		return C.ABI_FULL
	case errors.Is(err, volume.ErrCorrupt), errors.Is(err, spillfile.ErrCorrupt):
		return C.ABI_IOERR_DATA
	default:
		return defaultCode
	}
}

// openFiles holds the value of each picket_file's handle.
var openFiles handleTable[file]

// handler serves one picket_operation.
type handler struct {
	errorCode C.int // For an error that has no code of its own.
	serve     func(*request) error
	// serveFile replaces serve if the handle is that of a main database file.
	serveFile func(*file, *request) error
}

func handleFile(errorCode C.int, serve func(*file, *request) error) handler {
	return handler{errorCode: errorCode, serveFile: serve}
}

var handlers = [C.OPERATION_COUNT]handler{
	C.OP_OPEN: {errorCode: C.ABI_IOERR, serve: openFile},
	C.OP_COPY_LAST_ERROR: {errorCode: C.ABI_IOERR, serve: func(r *request) error {
		r.setText(describeError(GetLastError()))
		return nil
	}},
	C.OP_CLOSE_DATABASES: {errorCode: C.ABI_IOERR, serve: func(*request) error {
		processRegistry.closeDatabases()
		return nil
	}},
	C.OP_REFUSE_LOCAL_COMMIT: {errorCode: C.ABI_IOERR_FSYNC, serve: func(*request) error { return errTwoDatabases }},
	C.OP_REFUSE_PAGER_LAYOUT: {errorCode: C.ABI_IOERR_LOCK, serve: func(*request) error { return errPagerLayout }},

	C.OP_OPEN_SPILL:     {errorCode: C.ABI_IOERR_WRITE, serve: openSpill},
	C.OP_CLOSE_SPILL:    {errorCode: C.ABI_IOERR, serve: closeSpill},
	C.OP_READ_SPILL:     {errorCode: C.ABI_IOERR_READ, serve: readSpill},
	C.OP_WRITE_SPILL:    {errorCode: C.ABI_IOERR_WRITE, serve: writeSpill},
	C.OP_TRUNCATE_SPILL: {errorCode: C.ABI_IOERR_TRUNCATE, serve: truncateSpill},

	C.OP_CLOSE: handleFile(C.ABI_IOERR, func(f *file, r *request) error {
		defer openFiles.removeValue(uintptr(r.call.handle))
		return f.close()
	}),
	C.OP_READ: handleFile(C.ABI_IOERR_READ, func(f *file, r *request) error {
		return f.finishRead(f.read(r.getOutput(), r.getOffset()))
	}),
	C.OP_WRITE: handleFile(C.ABI_IOERR_WRITE, func(f *file, r *request) error {
		if isUnjournaled := r.getFlag(); isUnjournaled {
			return f.discardOnError(errJournalOff)
		}
		return f.write(r.getData(), r.getOffset())
	}),
	C.OP_TRUNCATE: handleFile(C.ABI_IOERR_TRUNCATE, func(f *file, r *request) error { return f.truncate(r.getOffset()) }),
	C.OP_GET_SIZE: handleFile(C.ABI_IOERR_FSTAT, func(f *file, r *request) error {
		if err := f.ensureReading(); err != nil {
			return err
		}
		defer f.endUnlockedRead()
		setOutput(r, f.getSize())
		if f.wal != nil && f.wal.state.is_backfilling {
			return f.database.GetFailure() // A checkpoint never waits for the cluster.
		}
		return f.continueTransaction()
	}),
	C.OP_COMMIT:             handleFile(C.ABI_IOERR_FSYNC, func(f *file, r *request) error { return f.syncTransaction(commitMode(r.call.argument), r.getOffset()) }),
	C.OP_CONFIRM_COMMIT:     handleFile(C.ABI_IOERR_FSYNC, confirmRollbackCommit),
	C.OP_CONFIRM_WAL_COMMIT: handleFile(C.ABI_IOERR_FSYNC, func(f *file, r *request) error { return f.wal.confirmCommit(r.getFlag()) }),
	C.OP_CHECK_SYNCED:       handleFile(C.ABI_IOERR_FSYNC, func(f *file, _ *request) error { return f.checkSynced() }),
	C.OP_REVOKE_COMMIT: handleFile(C.ABI_IOERR_FSYNC, func(f *file, _ *request) error {
		f.wal.revokeCommit()
		return nil
	}),
	C.OP_REFUSE_COMMIT:   handleFile(C.ABI_IOERR_FSYNC, func(*file, *request) error { return errTwoDatabases }),
	C.OP_REFUSE_ROLLBACK: handleFile(C.ABI_IOERR_FSYNC, func(f *file, _ *request) error { return f.discardOnError(errStoredCommit) }),
	C.OP_DISCARD_WRITES: handleFile(C.ABI_IOERR, func(f *file, _ *request) error {
		f.discardTransaction()
		return nil
	}),
	C.OP_FAIL_CONNECTION: handleFile(C.ABI_IOERR, func(f *file, _ *request) error {
		f.failure = fmt.Errorf("a virtual table is unusable on this connection, expected a reopen: %s", describeError(f.lastError))
		processRegistry.failureCount.Add(1)
		return nil
	}),
	C.OP_CHECK_FAILURE: handleFile(C.ABI_IOERR, func(f *file, _ *request) error { return f.getFailure() }),
	C.OP_CHECK_LEASE: handleFile(C.ABI_IOERR_LOCK, func(f *file, _ *request) error {
		f.hasLocked = true
		f.database.awaitHandover()
		return f.startTransaction()
	}),
	C.OP_CHECK_HANDOVER: handleFile(C.ABI_IOERR_LOCK, func(f *file, _ *request) error { return f.database.checkHandover() }),
	C.OP_INVALIDATE_CACHE: handleFile(C.ABI_IOERR_LOCK, func(f *file, _ *request) error {
		f.isCacheStale = true
		return nil
	}),
	C.OP_END_TRANSACTION: handleFile(C.ABI_IOERR_LOCK, func(f *file, r *request) error { return f.endTransaction(r.getFlag()) }),
	C.OP_REPORT_READS: handleFile(C.ABI_IOERR, func(f *file, _ *request) error {
		f.reportReads()
		return nil
	}),
	// This runs beside the connection's other calls, so it may not use the file's state.
	C.OP_REPORT_SCAN: {errorCode: C.ABI_IOERR, serve: func(r *request) error {
		blocks := unsafe.Slice((*C.uint32_t)(r.call.data), r.call.size)
		setOutput(r, openFiles.getValue(uintptr(r.call.handle)).database.reportPrefetchedReads(blocks))
		return nil
	}},
	C.OP_RUN_PRAGMA: handleFile(C.ABI_ERROR, func(f *file, r *request) error {
		text, err := f.runPragma(r.getText())
		if err != nil {
			text = err.Error()
		}
		r.setText(text)
		return err
	}),
	C.OP_REPORT_JOURNAL_OFF: handleFile(C.ABI_ERROR, func(f *file, r *request) error {
		r.reportError(f, C.ABI_WARNING, errJournalOff)
		return nil
	}),

	C.OP_OPEN_WAL: handleFile(C.ABI_IOERR, func(f *file, r *request) error {
		if err := f.openWAL(); err != nil {
			return err
		}
		setOutput(r, uintptr(unsafe.Pointer(&f.wal.state)))
		return nil
	}),
	C.OP_CLOSE_WAL: handleFile(C.ABI_IOERR, func(f *file, _ *request) error {
		wal := f.wal
		// SQLite leaves WAL mode without validating its page cache, and the commits of that mode have not raised the change counter.
		f.wal, f.isCacheStale = nil, true
		f.dropQueue()
		wal.close()
		return nil
	}),
	C.OP_READ_WAL: handleFile(C.ABI_IOERR_READ, func(f *file, r *request) error {
		return f.finishRead(f.readWAL(r.getOutput(), r.getOffset()))
	}),
	C.OP_COUNT_FRAMES: handleFile(C.ABI_IOERR_READ, func(f *file, r *request) error {
		err := f.applyQueue()
		setOutput(r, int64(f.wal.countReadableFrames()))
		return err
	}),
	C.OP_WRITE_WAL: handleFile(C.ABI_IOERR_WRITE, writeWAL),
	C.OP_REFUSE_WAL_WRITE: handleFile(C.ABI_IOERR_WRITE, func(_ *file, r *request) error {
		return fmt.Errorf("%w: a write of %d bytes at WAL offset %d", errCallOrder, r.call.size, r.getOffset())
	}),
	C.OP_SET_BACKFILLING: handleFile(C.ABI_IOERR, func(f *file, r *request) error {
		f.wal.state.is_backfilling = C.bool(r.getFlag())
		return nil
	}),
	C.OP_MAP_INDEX: handleFile(C.ABI_IOERR_SHMMAP, func(f *file, r *request) error {
		setOutput(r, uintptr(unsafe.Pointer(f.wal.mapIndex(int(r.call.offset), int(r.call.size)))))
		return nil
	}),
	C.OP_LOCK_INDEX: handleFile(C.ABI_IOERR_SHMLOCK, func(f *file, r *request) error {
		slots := slotSet(1<<r.call.size-1) << r.call.offset
		if r.call.argument&C.ABI_SHM_UNLOCK != 0 {
			keepsReadLock := r.call.argument&C.ABI_SHM_EXCLUSIVE != 0
			if !keepsReadLock {
				f.endRead()
			}
			f.endOutage(keepsReadLock)
			return f.wal.unlockIndex(slots)
		}
		return f.lockIndex(slots, r.call.argument&C.ABI_SHM_EXCLUSIVE != 0)
	}),
}

// openFile sets the result code itself, because an open has codes of its own.
func openFile(r *request) error {
	switch database, err := acquireForFile((*C.picket_open_request)(r.call.data)); {
	case errors.Is(err, errRoleUnknown):
		r.code = C.ABI_NOTFOUND
	case err != nil:
		r.code = C.int(GetOpenResultCode(err))
		r.logError(r.code, err)
	default:
		f := &file{database: database}
		setOutput(r, f.pinState(openFiles.addValue(f)))
	}
	return nil
}

func confirmRollbackCommit(f *file, _ *request) error {
	if err := f.checkSynced(); err != nil {
		return err
	}
	return f.commit()
}

func writeWAL(f *file, r *request) error {
	if err := f.continueTransaction(); err != nil {
		f.dropQueue()
		return err
	}
	if r.getOffset() > 0 && r.call.frame_header == nil {
		return f.rewriteFrame(r.getData(), r.getOffset())
	}
	switch err := f.drainQueue(); {
	case err != nil:
		return err
	case r.getOffset() == 0:
		return f.wal.restartLog(r.getData())
	default:
		return f.wal.appendFrame(getBytes(r.call.frame_header, frameHeaderSize), r.getData(), r.getOffset(), commitMode(r.call.argument))
	}
}
