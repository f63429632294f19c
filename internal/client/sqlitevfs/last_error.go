package sqlitevfs

// #include "open.h"
import "C"

import (
	"errors"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

var errLiteralURI = errors.New("SQLite has taken a name with vfs=picket for the path of a local file: start it with file:, and enable URIs " +
	"(SQLITE_OPEN_URI in C, uri=True in Python, SQLITE_USE_URI=1 for better-sqlite3)")

// processError is an error with the number of opens that literal_uri.c had refused before it.
type processError struct {
	err             error
	literalURICount C.uint64_t
}

var lastProcessError atomic.Value

// GetLastError returns the most recent error of any database in the process, or nil.
func GetLastError() error {
	last, _ := lastProcessError.Load().(processError)
	if last.literalURICount != C.picket_get_literal_uri_count() {
		return errLiteralURI
	}
	return last.err
}

// setLastError also logs err, because most hosts show only SQLite's result code. An owned or missing database is an ordinary answer.
func setLastError(err error) error {
	if !errors.Is(err, quorum.ErrLocked) && !errors.Is(err, quorum.ErrNotFound) {
		getLogger().Warn("operation failed", "error", err)
	}
	lastProcessError.Store(processError{err, C.picket_get_literal_uri_count()})
	return err
}
