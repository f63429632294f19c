// Package engine implements SQLite's main database file on top of volumes: its transactions, locks and snapshots.
//
// Only that file is stored in the cluster. A rollback journal or a WAL belongs to one connection, disappears with its handle,
// and is never needed for recovery. The connections to a database share a Database, which holds the lease.
//
// The glue, which is the C code of package sqlitevfs, receives SQLite's callbacks. It reaches the engine only
// through package engineabi and a transport, which calls a Session. The engine itself needs no cgo.
package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

// Session has the files that one process has opened. Its zero value is ready for use.
type Session struct {
	files handleTable[file]
	// spillFiles holds the parts of journals and temporary files that the glue does not keep in memory.
	spillFiles handleTable[spillfile.File]
	// cancelableOpens maps the openIDParameter of each running open to its context.CancelFunc.
	cancelableOpens sync.Map
	// worker is nil if that process is this one.
	worker *Worker
}

func (s *Session) getContext() context.Context {
	if s.worker != nil {
		return s.worker.ctx
	}
	return context.Background()
}

// Call is a message with the memory that it refers to. Nothing else may change that memory during ServeCall.
type Call struct {
	*engineabi.Message
	Payload []byte
	// Queue is the file's write queue, or a copy: the engine only reads it. It has at least FileState.QueueSize bytes.
	Queue []byte
	// State is the memory for the FileState of a worker's OpOpen.
	State *engineabi.FileState
	// Coroutine is nil, or the caller of ServeCall. It parks while a commit waits for its quorum, and must not block after the call.
	Coroutine *coroutine.Coroutine
}

func (c Call) getFlag() bool { return c.Argument != 0 }

func (c Call) getText() string {
	text, _, _ := bytes.Cut(c.Payload, []byte{0})
	return string(text)
}

// setText stores text with a final NUL, truncated to the payload's size.
func (c Call) setText(text string) { c.Payload[copy(c.Payload[:len(c.Payload)-1], text)] = 0 }

// Reply is the outcome of a Call.
type Reply struct {
	// Code is a result code of SQLite.
	Code int
	// Cause is nil, or the error to log with Code.
	Cause error
}

// EncodeLog stores Cause in buffer, in parts that end in a NUL.
// It splits a long text at spaces, because the sqlite3_log of SQLite 3.40 truncates it to 209 bytes.
func (r Reply) EncodeLog(buffer []byte) (size int) {
	const maxPartSize = 200
	text, log := r.Cause.Error(), buffer[:0]
	for text != "" && len(log)+maxPartSize < len(buffer) {
		size := min(len(text), maxPartSize)
		if space := strings.LastIndexByte(text[:size], ' '); size < len(text) && space > 0 {
			size = space + 1
		}
		log = append(append(log, text[:size]...), 0)
		text = text[size:]
	}
	return len(log)
}

// SharedMemory is what a transport makes accessible to the glue, from OpOpen to OpClose.
type SharedMemory struct {
	File     *engineabi.FileState
	Database *engineabi.DatabaseState
	Locks    *engineabi.LockTable
	Cache    *blockcache.SharedIndex
}

// GetSharedMemory takes the result of an OpOpen.
func (s *Session) GetSharedMemory(handle uint32) SharedMemory {
	f := s.files.getValue(handle)
	return SharedMemory{&f.state, f.database.state, f.database.locks, f.database.getCache().GetSharedIndex()}
}

// ServeCall runs c, which can block, and translates its error or panic. Calls of different files may overlap.
func (s *Session) ServeCall(c Call) (reply Reply) {
	var f *file
	errorCode := engineabi.SQLiteIOErr
	defer panics.Recover(func(err error) {
		reply = convertError(f, errorCode, fmt.Errorf("%w: %w", quorum.ErrFailed, err))
	})
	selected := &handlers[c.Operation]
	if errorCode = selected.errorCode; selected.serveFile == nil {
		return convertError(nil, errorCode, selected.serve(s, c))
	}
	f = s.files.getValue(c.Handle)
	if c.Operation == engineabi.OpClose {
		defer s.files.removeValue(c.Handle)
	}
	f.queue, f.caller = c.Queue, c.Coroutine
	reply = convertError(f, errorCode, selected.serveFile(f, c))
	f.queue, f.caller = nil, nil
	f.publishState(reply.Code != engineabi.SQLiteOK)
	return reply
}

// convertError records err, unless it is nil or an ordinary answer. f is nil unless the call concerns a main database file.
func convertError(f *file, defaultCode int, err error) Reply {
	if err == nil {
		return Reply{}
	}
	switch failedOpen, isOpenError := errors.AsType[openError](err); {
	case isOpenError && errors.Is(failedOpen.error, errRoleUnknown), errors.Is(err, errUnknownHandle), errors.Is(err, errReopenNeeded):
		return Reply{Code: engineabi.SQLiteNotFound}
	case isOpenError && errors.Is(failedOpen.error, errCancellationServed):
		return Reply{Code: engineabi.SQLiteCantOpen}
	case isOpenError:
		return Reply{GetOpenResultCode(failedOpen.error), failedOpen.error}
	case errors.Is(err, errBusy):
		return Reply{Code: engineabi.SQLiteBusy}
	case errors.Is(err, errRecentOutage):
		return Reply{Code: defaultCode}
	case isShortRead(err):
		return Reply{Code: engineabi.SQLiteIOErrShortRead}
	case f == nil:
		return Reply{getResultCode(err, defaultCode), setLastError(err)}
	default:
		if errors.Is(err, context.Canceled) && f.getContext().Err() != nil && !errors.Is(err, quorum.ErrUnknownOutcome) && !errors.Is(err, quorum.ErrFailed) {
			err = errSessionEnded
		}
		if err = f.database.explainClose(err); f.sharedState != nil && (errors.Is(err, errCallOrder) || errors.Is(err, errAbandonedCommit)) {
			// The fault is in one worker, so the chain omits ErrFailed.
			f.failure = errors.New(err.Error())
			err = f.discardOnError(f.failure)
		}
		f.lastError = f.database.recordError(err)
		f.recordOutage(err)
		return Reply{getResultCode(err, defaultCode), f.lastError}
	}
}
