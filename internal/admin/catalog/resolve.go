package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
)

// listConflictingCommits returns the IDs of the commits that dispute names.
func listConflictingCommits(dispute *commitlog.DisputeError) (ids []string) {
	for _, checksum := range dispute.Checksums {
		ids = append(ids, fmt.Sprintf("%016x", checksum))
	}
	return ids
}

// listPossibleCommits is listConflictingCommits without those that the shards prove to have failed. dispute may be nil.
func (c *Catalog) listPossibleCommits(ctx context.Context, name string, dispute *commitlog.DisputeError) (ids []string) {
	if dispute == nil {
		return nil
	}
	defer c.client.KeepDisputedRecord(0)
	for index, id := range listConflictingCommits(dispute) {
		if !errors.Is(c.checkCommitFitsShards(ctx, name, dispute, dispute.Checksums[index]), ErrFailedCommit) {
			ids = append(ids, id)
		}
	}
	return ids
}

// SelectCommit makes this catalog read the database called name with commitID, which is one of its Damage.ConflictingCommits.
// It stores nothing. It wraps ErrFailedCommit if the state after that commit no longer exists.
func (c *Catalog) SelectCommit(ctx context.Context, name, commitID string) error {
	dispute, checksum, err := c.findConflictingCommit(ctx, name, commitID)
	if err != nil {
		return err
	}
	if err := c.checkCommitFitsShards(ctx, name, dispute, checksum); err != nil {
		c.client.KeepDisputedRecord(0)
		return fmt.Errorf("select commit %s among %v of database %q: %w", commitID, listConflictingCommits(dispute), name, err)
	}
	c.client.KeepDisputedRecord(checksum)
	return nil
}

func (c *Catalog) findConflictingCommit(ctx context.Context, name, commitID string) (dispute *commitlog.DisputeError, checksum uint64, err error) {
	if err := (Reference{Name: name}).ValidateNames(); err != nil {
		return nil, 0, err
	}
	if _, err := c.client.FetchMap(ctx); err != nil {
		return nil, 0, err
	}
	_, err = c.client.VerifyLog(ctx, name, 0)
	if err == nil {
		return nil, 0, fmt.Errorf("database %q has no conflicting commits", name)
	}
	dispute, isDispute := errors.AsType[*commitlog.DisputeError](err)
	if !isDispute {
		return nil, 0, err
	}
	ids := listConflictingCommits(dispute)
	index := slices.Index(ids, commitID)
	if index < 0 {
		return nil, 0, fmt.Errorf("commit %q of database %q, expected one of %v", commitID, name, ids)
	}
	return dispute, dispute.Checksums[index], nil
}

// ResolveConflict keeps commitID, and discards the other conflicting commits of the database called name for good.
func (c *Catalog) ResolveConflict(ctx context.Context, name, commitID string) error {
	if _, _, err := c.findConflictingCommit(ctx, name, commitID); err != nil {
		return err
	}
	openDatabase := func() error {
		return c.runWithVolume(ctx, name, quorum.OpenOptions{Creates: true, DefersCreation: true}, func(*volume.Volume) error { return nil })
	}
	// This open fails, but only after the end of the clones' lease. No batch then follows the check of the shards.
	if err := openDatabase(); err != nil && !errors.Is(err, commitlog.ErrBrokenChain) {
		return err
	}
	if err := c.SelectCommit(ctx, name, commitID); err != nil {
		return err
	}
	return openDatabase()
}
