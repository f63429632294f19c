package sqlitevfs

// #cgo CFLAGS: -Wall
// #include <stdlib.h>
// #include "glue.h"
import "C"

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/panics"
	"github.com/pumice-fleetworks/picket/internal/quorum"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/volume"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	lockNone      lockLevel = C.ABI_LOCK_NONE
	lockShared    lockLevel = C.ABI_LOCK_SHARED
	lockReserved  lockLevel = C.ABI_LOCK_RESERVED
	lockPending   lockLevel = C.ABI_LOCK_PENDING
	lockExclusive lockLevel = C.ABI_LOCK_EXCLUSIVE

	indexSlotCount = C.ABI_SHM_NLOCK

	commitNow      commitMode = C.COMMIT_NOW
	commitDeferred commitMode = C.COMMIT_DEFERRED
	commitRefused  commitMode = C.COMMIT_REFUSED

	walHeaderSize   = C.WAL_HEADER_SIZE
	frameHeaderSize = C.WAL_FRAME_HEADER_SIZE
)

// GetOpenResultCode returns the SQLite result code for an error of Acquire.
func GetOpenResultCode(err error) int {
	switch {
	case errors.Is(err, quorum.ErrLocked):
		return C.ABI_BUSY
	case errors.Is(err, transport.ErrUntrusted): // A configuration error, which a retry does not cure.
		return C.ABI_CANTOPEN
	case errors.Is(err, quorum.ErrUnavailable), errors.Is(err, quorum.ErrFailed):
		return int(getResultCode(err, C.ABI_IOERR))
	default:
		return C.ABI_CANTOPEN
	}
}

// getResultCode never returns SQLITE_BUSY, after which SQLite would continue a
// transaction that the VFS has discarded.
func getResultCode(err error, defaultCode C.int) C.int {
	switch {
	case errors.Is(err, quorum.ErrFailed):
		return defaultCode
	case wire.IsDiskFullError(err), errors.Is(err, volume.ErrTooLarge):
		return C.ABI_FULL
	case errors.Is(err, volume.ErrCorrupt):
		return C.ABI_IOERR_DATA
	default:
		return defaultCode
	}
}

// openFile is the value of a picket_file's handle.
type openFile struct {
	file
	vfs *C.picket_vfs
}

var openFiles handleTable[openFile]

// logError splits a long message at spaces, because the sqlite3_log of SQLite 3.40 truncates it to 209 bytes.
func logError(vfs *C.picket_vfs, code C.int, err error) {
	const maxPartSize = 200
	for text := err.Error(); text != ""; {
		size := min(len(text), maxPartSize)
		if space := strings.LastIndexByte(text[:size], ' '); size < len(text) && space > 0 {
			size = space + 1
		}
		part := C.CString(text[:size])
		C.picket_log(vfs, code, part)
		C.free(unsafe.Pointer(part))
		text = text[size:]
	}
}

func (f *openFile) reportError(code C.int, err error) {
	f.lastError, f.lastErrorTime = f.database.recordError(err), time.Now()
	logError(f.vfs, code, f.lastError)
}

// callFile runs operation and translates its error or panic to a result code.
func callFile(handle C.uintptr_t, defaultCode C.int, operation func(*openFile) error) (code C.int) {
	f := openFiles.getValue(uintptr(handle))
	defer panics.Recover(func(err error) {
		code = defaultCode
		f.reportError(code, fmt.Errorf("%w: %w", quorum.ErrFailed, err))
	})
	switch err := operation(f); {
	case err == nil:
		return C.ABI_OK
	case errors.Is(err, errBusy):
		return C.ABI_BUSY
	case errors.Is(err, errRecentOutage):
		return defaultCode
	case isShortRead(err):
		return C.ABI_IOERR_SHORT_READ
	default:
		code = getResultCode(err, defaultCode)
		f.reportError(code, err)
		return code
	}
}

func getBytes(data unsafe.Pointer, size C.int) []byte {
	return unsafe.Slice((*byte)(data), size)
}

func convertBool(value bool) C.int {
	if value {
		return 1
	}
	return 0
}

//export picketOpen
func picketOpen(vfs *C.picket_vfs, request *C.picket_open_request, handle *C.uintptr_t) (code C.int) {
	defer panics.Recover(func(err error) {
		code = C.ABI_IOERR
		logError(vfs, code, err)
	})
	database, err := acquireForFile(vfs, request)
	if errors.Is(err, errRoleUnknown) {
		return C.ABI_NOTFOUND
	}
	if err != nil {
		code = C.int(GetOpenResultCode(err))
		logError(vfs, code, err)
		return code
	}
	*handle = C.uintptr_t(openFiles.addValue(&openFile{file: file{database: database}, vfs: vfs}))
	return C.ABI_OK
}

//export picketClose
func picketClose(handle C.uintptr_t) C.int {
	defer openFiles.removeValue(uintptr(handle))
	return callFile(handle, C.ABI_IOERR, (*openFile).close)
}

//export picketRead
func picketRead(handle C.uintptr_t, data unsafe.Pointer, size C.int, offset C.abi_int64) C.int {
	return callFile(handle, C.ABI_IOERR_READ, func(f *openFile) error {
		return f.countReadFailure(f.read(getBytes(data, size), int64(offset)))
	})
}

//export picketWrite
func picketWrite(handle C.uintptr_t, data unsafe.Pointer, size C.int, offset C.abi_int64, isUnjournaled C.bool) C.int {
	return callFile(handle, C.ABI_IOERR_WRITE, func(f *openFile) error {
		if isUnjournaled {
			return f.discardOnError(errJournalOff)
		}
		return f.write(getBytes(data, size), int64(offset))
	})
}

//export picketTruncate
func picketTruncate(handle C.uintptr_t, size C.abi_int64) C.int {
	return callFile(handle, C.ABI_IOERR_TRUNCATE, func(f *openFile) error { return f.truncate(int64(size)) })
}

//export picketGetSize
func picketGetSize(handle C.uintptr_t, size *C.abi_int64) C.int {
	return callFile(handle, C.ABI_IOERR_FSTAT, func(f *openFile) error {
		*size = C.abi_int64(f.getSize())
		return f.database.GetFailure()
	})
}

//export picketCommit
func picketCommit(handle C.uintptr_t, mode C.picket_commit_mode) C.int {
	return callFile(handle, C.ABI_IOERR_FSYNC, func(f *openFile) error { return f.commit(commitMode(mode)) })
}

// picketConfirmCommit stores a deferred commit, or else the truncation that follows
// a shrinking commit. That commit is durable already, so a failure is only reported.
//
//export picketConfirmCommit
func picketConfirmCommit(handle C.uintptr_t, isDeferred C.bool) C.int {
	return callFile(handle, C.ABI_IOERR_FSYNC, func(f *openFile) error {
		if err := f.checkSynced(); err != nil {
			return err
		}
		err := f.commit(commitNow)
		if err != nil && !isDeferred {
			f.reportError(C.ABI_IOERR_TRUNCATE, err)
			return nil
		}
		return err
	})
}

//export picketConfirmWALCommit
func picketConfirmWALCommit(handle C.uintptr_t, hasPartialFrame C.bool) C.int {
	return callFile(handle, C.ABI_IOERR_FSYNC, func(f *openFile) error { return f.wal.confirmCommit(bool(hasPartialFrame)) })
}

//export picketCheckSynced
func picketCheckSynced(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR_FSYNC, (*openFile).checkSynced)
}

//export picketRevokeCommit
func picketRevokeCommit(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR_FSYNC, func(f *openFile) error {
		f.wal.endDeferredCommit(errTwoDatabases)
		return errTwoDatabases
	})
}

//export picketRefuseCommit
func picketRefuseCommit(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR_FSYNC, func(*openFile) error { return errTwoDatabases })
}

//export picketRefuseLocalCommit
func picketRefuseLocalCommit(vfs *C.picket_vfs) C.int {
	logError(vfs, C.ABI_IOERR_FSYNC, setLastError(errTwoDatabases))
	return C.ABI_IOERR_FSYNC
}

//export picketRefuseWALWrite
func picketRefuseWALWrite(handle C.uintptr_t, size C.int, offset C.abi_int64) C.int {
	return callFile(handle, C.ABI_IOERR_WRITE, func(*openFile) error {
		return fmt.Errorf("%w: a write of %d bytes at WAL offset %d", errCallOrder, size, offset)
	})
}

//export picketGetLockLevel
func picketGetLockLevel(handle C.uintptr_t, level *C.int) C.int {
	return callFile(handle, C.ABI_IOERR_LOCK, func(f *openFile) error {
		*level = C.int(f.level)
		return nil
	})
}

//export picketDiscardWrites
func picketDiscardWrites(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR, func(f *openFile) error {
		f.discardTransaction()
		return nil
	})
}

//export picketCheckFailure
func picketCheckFailure(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR, (*openFile).checkFailure)
}

//export picketLock
func picketLock(handle C.uintptr_t, level C.int) C.int {
	return callFile(handle, C.ABI_IOERR_LOCK, func(f *openFile) error { return f.lock(lockLevel(level)) })
}

//export picketUnlock
func picketUnlock(handle C.uintptr_t, level C.int) C.int {
	return callFile(handle, C.ABI_IOERR_LOCK, func(f *openFile) error { return f.unlock(lockLevel(level)) })
}

//export picketCheckReservedLock
func picketCheckReservedLock(handle C.uintptr_t, isReserved *C.int) C.int {
	return callFile(handle, C.ABI_IOERR_LOCK, func(f *openFile) error {
		*isReserved = convertBool(f.database.locks.isReserved())
		return nil
	})
}

//export picketRunPragma
func picketRunPragma(handle C.uintptr_t, name *C.char, result **C.char) C.int {
	return callFile(handle, C.ABI_ERROR, func(f *openFile) error {
		text, err := f.runPragma(C.GoString(name))
		if err != nil {
			text = err.Error()
		}
		*result = C.CString(text)
		return err
	})
}

//export picketReportJournalOff
func picketReportJournalOff(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_ERROR, func(f *openFile) error {
		f.reportError(C.ABI_WARNING, errJournalOff)
		return nil
	})
}

//export picketOpenWAL
func picketOpenWAL(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR, func(f *openFile) error {
		f.wal = f.database.wal.openHandle()
		return nil
	})
}

//export picketCloseWAL
func picketCloseWAL(handle C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR, func(f *openFile) error {
		wal := f.wal
		f.wal = nil
		wal.close()
		return nil
	})
}

//export picketReadWAL
func picketReadWAL(handle C.uintptr_t, data unsafe.Pointer, size C.int, offset C.abi_int64) C.int {
	return callFile(handle, C.ABI_IOERR_READ, func(f *openFile) error {
		return f.countReadFailure(f.readWAL(getBytes(data, size), int64(offset)))
	})
}

//export picketWriteWAL
func picketWriteWAL(handle C.uintptr_t, header, data unsafe.Pointer, size C.int, offset C.abi_int64, mode C.picket_commit_mode) C.int {
	return callFile(handle, C.ABI_IOERR_WRITE, func(f *openFile) error {
		switch {
		case offset == 0:
			return f.wal.restartLog(getBytes(data, size))
		case header == nil:
			return f.wal.rewriteFrame(getBytes(data, size), int64(offset))
		default:
			return f.wal.appendFrame(getBytes(header, frameHeaderSize), getBytes(data, size), int64(offset), commitMode(mode))
		}
	})
}

//export picketSetBackfilling
func picketSetBackfilling(handle C.uintptr_t, isBackfilling C.bool) C.int {
	return callFile(handle, C.ABI_IOERR, func(f *openFile) error {
		f.wal.isBackfilling = bool(isBackfilling)
		return nil
	})
}

//export picketMapIndex
func picketMapIndex(handle C.uintptr_t, region, size C.int, address *C.uintptr_t) C.int {
	return callFile(handle, C.ABI_IOERR_SHMMAP, func(f *openFile) error {
		*address = C.uintptr_t(uintptr(unsafe.Pointer(f.wal.mapIndex(int(region), int(size)))))
		return nil
	})
}

//export picketLockIndex
func picketLockIndex(handle C.uintptr_t, firstSlot, slotCount, flags C.int) C.int {
	return callFile(handle, C.ABI_IOERR_SHMLOCK, func(f *openFile) error {
		slots := slotSet(1<<slotCount-1) << firstSlot
		if flags&C.ABI_SHM_UNLOCK != 0 {
			return f.wal.unlockIndex(slots)
		}
		return f.wal.lockIndex(slots, flags&C.ABI_SHM_EXCLUSIVE != 0)
	})
}

//export picketCopyLastError
func picketCopyLastError() *C.char {
	return C.CString(describeError(GetLastError()))
}

//export picketCloseDatabases
func picketCloseDatabases() {
	processRegistry.closeDatabases()
}
