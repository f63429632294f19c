// Package catalog lists, imports, exports, clones and deletes whole databases, and manages their snapshots.
package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ErrExists reports a destination that an import or export would overwrite.
var ErrExists = errors.New("the destination exists")

// Catalog is the set of databases that a client configuration gives access to. It is safe for concurrent use.
type Catalog struct {
	client  *quorum.Client
	volumes *volume.Manager
	// evictsOwners is set by EnableTakeover.
	evictsOwners bool
}

// Connect returns the catalog of the configured cluster. It contacts no server yet.
func Connect(configuration *config.Client) (*Catalog, error) {
	client, err := quorum.Connect(configuration, nil)
	if err != nil {
		return nil, err
	}
	client.DeprioritizeTransfers()
	client.AllowAdministration()
	options := volume.Options{MemoryBudget: int64(configuration.MemoryBudgetMiB) << 20}
	return New(client, volume.NewManager(client, options)), nil
}

// New returns the catalog that client reaches. volumes must use client.
func New(client *quorum.Client, volumes *volume.Manager) *Catalog {
	return &Catalog{client: client, volumes: volumes}
}

// Close closes the connections.
func (c *Catalog) Close() {
	c.volumes.Close()
	c.client.Close()
}

// EnableTakeover makes loads, restores and deletions evict the owner of their database, instead of failing. It must precede them.
func (c *Catalog) EnableTakeover() { c.evictsOwners = true }

// runWithVolume holds the lease of a database for the duration of action. It
// waits out a dead owner, and wraps quorum.ErrLocked for a live one.
func (c *Catalog) runWithVolume(ctx context.Context, name string, options quorum.OpenOptions, action func(*volume.Volume) error) error {
	// An open with a timeout is only an attempt, and a snapshot's owner is another command.
	if c.evictsOwners && options.LockTimeout == nil && ParseLockName(name).Label == "" {
		options.EvictsOwner = quorum.SelectAnyOwner
	}
	database, err := c.volumes.Open(ctx, name, options)
	if err != nil {
		return err
	}
	// An error of Close loses no commit, so it does not change the result of action.
	defer func() { _ = database.Close(ctx) }()
	return action(database)
}

// deleteName deletes a database or a snapshot, if prepare succeeds while it can have no other owner.
// The argument of prepare fails once another owner may have opened name, as after a pause of this process.
func (c *Catalog) deleteName(ctx context.Context, name string, prepare func(checkNoOwner func() error) error) error {
	state, err := c.client.DescribeDatabase(ctx, name)
	if err != nil && !errors.Is(err, quorum.ErrNotFound) {
		return err
	}
	options := quorum.OpenOptions{Creates: state.Last.Exists || isIncomplete(state) || state.RequiredLSN > 0, DefersCreation: true, AnnouncesDeletion: true}
	isOpen := false
	err = c.runWithVolume(ctx, name, options, func(database *volume.Volume) error {
		isOpen = true
		if err := prepare(database.CheckLease); err != nil {
			return err
		}
		return database.Delete(ctx)
	})
	if isOpen || !errors.Is(err, commitlog.ErrBrokenChain) {
		return err
	}
	// The next open commits the deletion itself. No owner can open a broken log, so prepare needs no lease.
	// Another delete can replace that log, and then stores a checkpoint.
	isStillBroken := func(current wire.LockState) bool { return current.Checkpoint.LSN <= state.Checkpoint.LSN }
	if err := prepare(func() error { return c.checkState(ctx, name, isStillBroken) }); err != nil {
		return err
	}
	options.DeletesBrokenLog, options.BrokenLogEnd = true, max(state.Last.LSN, state.Checkpoint.LSN)
	return c.runWithVolume(ctx, name, options, func(database *volume.Volume) error { return database.Delete(ctx) })
}

// checkState fails unless isExpected accepts the state of name, which may have no database.
func (c *Catalog) checkState(ctx context.Context, name string, isExpected func(wire.LockState) bool) error {
	current, err := c.client.DescribeDatabase(ctx, name)
	if err != nil && !errors.Is(err, quorum.ErrNotFound) {
		return err
	}
	if !isExpected(current) {
		return fmt.Errorf("another process has changed %q during the delete", name)
	}
	return nil
}
