package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListLockStates is quorum.Client.ListLockStates, without a deletion that a takeover can discard.
func (c *Catalog) ListLockStates(ctx context.Context) ([]wire.LockState, error) {
	states, err := c.client.ListLockStates(ctx)
	if err != nil {
		return nil, err
	}
	return states, c.client.DecideExistence(ctx, states)
}

// ScanBlocks calls scan with a state of source that has every commit that was acknowledged before the call.
// It takes no lease, and wraps quorum.ErrNotFound if source does not exist.
func (c *Catalog) ScanBlocks(ctx context.Context, source Reference, scan func(volume.BlockScanner) error) error {
	return c.runWithSource(ctx, source, func(database *volume.Volume) error { return scan(volume.NewBlockScanner(database)) })
}

// CheckReachable fails unless a server answers.
func (c *Catalog) CheckReachable(ctx context.Context) error {
	_, err := c.client.FetchMap(ctx)
	return err
}

// FollowServers is quorum.Client.FollowServers.
func (c *Catalog) FollowServers(configPath string) { c.client.FollowServers(configPath) }

// FetchHistory asks a server for the cluster's history.
func (c *Catalog) FetchHistory(ctx context.Context) (*placement.History, error) {
	if err := c.CheckReachable(ctx); err != nil {
		return nil, err
	}
	return c.client.GetHistory(), nil
}

// GetHistory returns the latest history that a server has announced.
func (c *Catalog) GetHistory() *placement.History { return c.client.GetHistory() }

// FetchLockState is quorum.Client.DescribeDatabase, without a deletion that a takeover can discard.
func (c *Catalog) FetchLockState(ctx context.Context, lockName string) (wire.LockState, error) {
	state, err := c.client.DescribeDatabase(ctx, lockName)
	if err != nil && !errors.Is(err, quorum.ErrNotFound) {
		return state, err
	}
	states := []wire.LockState{state}
	if err = c.client.DecideExistence(ctx, states); err == nil && !states[0].Last.Exists {
		err = fmt.Errorf("describe %q: %w", lockName, quorum.ErrNotFound)
	}
	return states[0], err
}

// AnnounceBackup is quorum.Client.AnnounceBackup.
func (c *Catalog) AnnounceBackup(ctx context.Context, describeService func(nodeAddress string) (wire.BackupService, error)) ([][]byte, error) {
	return c.client.AnnounceBackup(ctx, describeService)
}

// FetchNodeTimes is quorum.Client.FetchNodeTimes.
func (c *Catalog) FetchNodeTimes(ctx context.Context) ([]time.Time, error) {
	return c.client.FetchNodeTimes(ctx)
}

// RunWithLease holds the lease of name, without creating a database, for the duration of action. The argument
// of action fails while the lease is not valid. It wraps quorum.ErrLocked at once if name has an owner.
func (c *Catalog) RunWithLease(ctx context.Context, name string, action func(checkLease func() error) error) error {
	options := quorum.OpenOptions{Creates: true, DefersCreation: true, LockTimeout: new(time.Duration(0))}
	return c.runWithVolume(ctx, name, options, func(held *volume.Volume) error {
		// Without a tombstone, the name of a killed holder would look like an interrupted import.
		if !held.Exists() {
			if err := held.Delete(ctx); err != nil {
				return err
			}
		}
		return action(held.CheckLease)
	})
}
