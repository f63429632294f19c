package picket

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// Owner is the process that holds the lease of a database.
type Owner struct {
	// Address is the owner_address parameter of the connection that took the lease, or empty.
	Address   string
	Host      string
	ProcessID int
}

func convertOwner(locked *quorum.LockedError) Owner {
	return Owner{Address: locked.Owner.Address, Host: locked.Owner.Host, ProcessID: locked.Owner.ProcessID}
}

// GetOwner returns the owner of the database that dataSourceName names, which may be this process.
// It returns nil if the database has no owner or does not exist. It takes one round trip, and no lease.
func GetOwner(ctx context.Context, dataSourceName string) (*Owner, error) {
	request, _, err := parseDataSourceName(dataSourceName)
	var locked *quorum.LockedError
	if err == nil {
		locked, err = engine.FindOwner(ctx, request)
	}
	if err != nil {
		return nil, fmt.Errorf("picket: get the owner of %q: %w", dataSourceName, err)
	}
	if locked == nil {
		return nil, nil
	}
	return new(convertOwner(locked)), nil
}

// LockedError is the error of an open while another process owns the database. It also matches a sqlite3.Error with SQLITE_BUSY.
type LockedError struct {
	// Owner is the zero value if the other process was still taking the lease.
	Owner
	cause error
}

func (e *LockedError) Error() string { return e.cause.Error() }

// Unwrap returns the error with the result code.
func (e *LockedError) Unwrap() error { return e.cause }

// convertOpenError adds the result code and the owner to an error of engine.Acquire.
func convertOpenError(err error) error {
	err = addResultCode(err, engine.GetOpenResultCode(err))
	if locked, hasOwner := errors.AsType[*quorum.LockedError](err); hasOwner {
		return &LockedError{convertOwner(locked), err}
	}
	if errors.Is(err, quorum.ErrLocked) {
		return &LockedError{cause: err}
	}
	return err
}
