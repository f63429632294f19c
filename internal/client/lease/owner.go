package lease

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// errUnknownLease is ErrLocked without a known owner; see wire.LockList.RemainingUnknownLease.
var errUnknownLease = fmt.Errorf("%w, or may be: its nodes have restarted, and await the end of any earlier lease", ErrLocked)

// LockedError is ErrLocked with the lock of the owner.
type LockedError struct{ wire.Lock }

func (e *LockedError) Error() string {
	if e.Owner == (wire.Owner{Address: e.Owner.Address}) && e.Owner.Address != "" {
		return fmt.Sprintf("%v: it is being moved, epoch %d, address %q", ErrLocked, e.Epoch, e.Owner.Address)
	}
	text := fmt.Sprintf("%v: process %d on %q, epoch %d", ErrLocked, e.Owner.ProcessID, e.Owner.Host, e.Epoch)
	if e.Owner.Address != "" {
		text += fmt.Sprintf(", address %q", e.Owner.Address)
	}
	return text
}

// Unwrap returns ErrLocked.
func (*LockedError) Unwrap() error { return ErrLocked }

// FindOwner returns the owner that would refuse an open of the database called name now, or nil. It has no side effects.
func (m *Manager) FindOwner(ctx context.Context, name string) (*LockedError, error) {
	l, watcher := m.NewLease(name, false), m.NewWatcher()
	err := m.client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		_, err := watcher.probeOwner(ctx, l, view)
		return err
	})
	if locked, isLocked := errors.AsType[*LockedError](err); isLocked {
		return locked, nil
	}
	if errors.Is(err, errUnknownLease) || errors.Is(err, wire.ErrSuspended) {
		return nil, nil
	}
	return nil, err
}
