package engine

import (
	"errors"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// requestError marks an invalid name, parameter or configuration.
type requestError struct{ error }

func (e requestError) Unwrap() error { return e.error }

// GetOpenResultCode returns the SQLite result code for an error of Acquire.
// SQLITE_CANTOPEN is not the default, because an application takes it for a missing database.
func GetOpenResultCode(err error) int {
	_, isRequestError := errors.AsType[requestError](err)
	switch {
	case errors.Is(err, errReopenRefused):
		return engineabi.SQLiteError
	case errors.Is(err, quorum.ErrLocked), errors.Is(err, errBusy):
		return engineabi.SQLiteBusy
	case errors.Is(err, transport.ErrUntrusted): // A configuration error, which a retry does not cure.
		return engineabi.SQLiteCantOpen
	case errors.Is(err, quorum.ErrUnavailable), errors.Is(err, quorum.ErrFailed):
		return getResultCode(err, engineabi.SQLiteIOErr)
	case isRequestError, errors.Is(err, errInheritedVFS), errors.Is(err, quorum.ErrNotFound),
		errors.Is(err, quorum.ErrSuspended), errors.Is(err, wire.StatusDenied), errors.Is(err, wire.StatusInvalid),
		errors.Is(err, transport.ErrIncompatible), errors.Is(err, placement.ErrUnknownClusterVersion):
		return engineabi.SQLiteCantOpen
	default:
		return getResultCode(err, engineabi.SQLiteIOErr)
	}
}

// getResultCode never returns SQLITE_BUSY, after which SQLite would continue a
// transaction that the VFS has discarded.
func getResultCode(err error, defaultCode int) int {
	switch {
	case errors.Is(err, quorum.ErrFailed), errors.Is(err, quorum.ErrUnknownOutcome): // SQLITE_FULL would mean that nothing was committed.
		return defaultCode
	case wire.IsDiskFullError(err), errors.Is(err, volume.ErrTooLarge), errors.Is(err, wire.StatusSizeLimit):
		return engineabi.SQLiteFull
	case errors.Is(err, volume.ErrCorrupt), errors.Is(err, spillfile.ErrCorrupt):
		return engineabi.SQLiteIOErrData
	default:
		return defaultCode
	}
}
