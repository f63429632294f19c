package engine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

// ownerCheckInterval applies once an open's lock timeout has ended while no other process had the lease.
const ownerCheckInterval = time.Second

func (d *Database) hasOpenEnded() bool {
	select {
	case <-d.opened:
		return true
	default:
		return false
	}
}

func (d *Database) isOpened() bool { return d.hasOpenEnded() && d.openError == nil }

// awaitPendingOpen returns nil when another connection's open of d has ended, or is sure to end in time. From lockTimeout
// after startTime on, it fails if that open is waiting for another process or configuration. A nil lockTimeout is the default one.
func (d *Database) awaitPendingOpen(ctx context.Context, lockTimeout *time.Duration, startTime time.Time) error {
	manager := d.key.manager
	if d.hasOpenEnded() || lockTimeout == nil && !d.hasLockTimeout {
		return nil
	}
	if lockTimeout == nil {
		if _, err := manager.FindOwner(ctx, d.key.name); err != nil { // The default needs the cluster map.
			return err
		}
		lockTimeout = new(manager.GetDefaultLockTimeout())
	}
	hostName, _ := os.Hostname()
	for delay := *lockTimeout - time.Since(startTime); ; delay = ownerCheckInterval {
		select {
		case <-d.opened:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
		switch locked, err := manager.FindOwner(ctx, d.key.name); {
		case d.hasOpenEnded():
			return nil
		case err != nil:
			return err
		case locked != nil && (locked.Owner.ProcessID != os.Getpid() || locked.Owner.Host != hostName || d.isLockedByOtherManager(locked)):
			return locked
		}
	}
}

// isLockedByOtherManager reports whether this process has the lease in locked for another configuration.
func (d *Database) isLockedByOtherManager(locked *quorum.LockedError) bool {
	return slices.ContainsFunc(processRegistry.listOpenedDatabases(), func(other *Database) bool {
		return other.key.name == d.key.name && other.key.manager != d.key.manager && !other.isReader && other.volume.GetOwnerToken() == locked.Owner.Token
	})
}

// addContextError makes err match the error of ctx, if that has ended.
func addContextError(ctx context.Context, err error) error {
	if contextErr := ctx.Err(); contextErr != nil && !errors.Is(err, contextErr) {
		return fmt.Errorf("%w: %w", contextErr, err)
	}
	return err
}

// runWithContext returns the result of operation, or an error that names subject when ctx ends. operation must take a bounded time.
func runWithContext(ctx context.Context, subject string, operation func() error) error {
	if ctx.Done() == nil {
		return operation()
	}
	result := make(chan error, 1)
	go func() {
		defer panics.Recover(func(err error) { result <- err })
		result <- operation()
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("wait for %s: %w", subject, ctx.Err())
	}
}
