package engine

import (
	"errors"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

var errLiteralURI = errors.New("SQLite has taken a name with vfs=picket for the path of a local file: start it with file:, and enable URIs " +
	"(SQLITE_OPEN_URI in C, uri=True in Python, SQLITE_USE_URI=1 for better-sqlite3)")

// processError is an error with the number of opens that the glue had refused before it.
type processError struct {
	err             error
	literalURICount uint64
}

var lastProcessError atomic.Value

// GetLastError returns the most recent error of any database in the process, or nil.
func GetLastError() error {
	last, _ := lastProcessError.Load().(processError)
	if last.literalURICount != host.CountLiteralURIs() {
		return errLiteralURI
	}
	return last.err
}

// setLastError also logs err, because most hosts show only SQLite's result code. A missing database is an ordinary answer.
func setLastError(err error) error {
	if errors.Is(err, quorum.ErrLocked) {
		getLockLogger().Warn("operation failed", "error", err)
	} else if !errors.Is(err, quorum.ErrNotFound) {
		GetLogger().Warn("operation failed", "error", err)
	}
	lastProcessError.Store(processError{err, host.CountLiteralURIs()})
	return err
}
