// Package catalog lists, imports, exports, clones and deletes whole databases, and manages their snapshots.
package catalog

import (
	"context"
	"errors"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// ErrExists reports a destination that an import or export would overwrite.
var ErrExists = errors.New("the destination exists")

// Catalog is the set of databases that a client configuration gives access to. It is safe for concurrent use.
type Catalog struct {
	client  *quorum.Client
	volumes *volume.Manager
}

// Connect returns the catalog of the configured cluster. It contacts no server yet.
func Connect(configuration *config.Client) (*Catalog, error) {
	client, err := quorum.Connect(configuration, nil)
	if err != nil {
		return nil, err
	}
	client.DeprioritizeTransfers()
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

// runWithVolume holds the lease of a database for the duration of action. It
// waits out a dead owner, and wraps quorum.ErrLocked for a live one.
func (c *Catalog) runWithVolume(ctx context.Context, name string, options quorum.OpenOptions, action func(*volume.Volume) error) error {
	database, err := c.volumes.Open(ctx, name, options)
	if err != nil {
		return err
	}
	// An error of Close loses no commit, so it does not change the result of action.
	defer func() { _ = database.Close(ctx) }()
	return action(database)
}

// deleteName deletes a database or a snapshot, if prepare succeeds under its lease.
func (c *Catalog) deleteName(ctx context.Context, name string, prepare func() error) error {
	state, err := c.client.DescribeDatabase(ctx, name)
	if err != nil && !errors.Is(err, quorum.ErrNotFound) {
		return err
	}
	// Records that follow a lost move would otherwise outlive the delete.
	knownLSN, err := c.client.FindHighestLSN(ctx, name)
	if err != nil {
		return err
	}
	options := quorum.OpenOptions{
		Creates: state.Last.Exists || isIncomplete(state) || knownLSN > state.Last.LSN+1, DefersCreation: true, DeletesBrokenLog: true, KnownLSN: knownLSN,
	}
	return c.runWithVolume(ctx, name, options, func(database *volume.Volume) error {
		if err := prepare(); err != nil {
			return err
		}
		return database.Delete(ctx)
	})
}
