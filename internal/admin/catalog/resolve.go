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

// listConflictingCommits returns the IDs of the commits that a commitlog.DisputeError in err names.
func listConflictingCommits(err error) (ids []string) {
	if dispute, isDispute := errors.AsType[*commitlog.DisputeError](err); isDispute {
		for _, checksum := range dispute.Checksums {
			ids = append(ids, fmt.Sprintf("%016x", checksum))
		}
	}
	return ids
}

// SelectCommit makes this catalog read the database called name with commitID, which is one of its Damage.ConflictingCommits. It stores nothing.
func (c *Catalog) SelectCommit(ctx context.Context, name, commitID string) error {
	if err := (Reference{Name: name}).ValidateNames(); err != nil {
		return err
	}
	if _, err := c.client.FetchMap(ctx); err != nil {
		return err
	}
	_, err := c.client.VerifyLog(ctx, name, 0)
	if err == nil {
		return fmt.Errorf("database %q has no conflicting commits", name)
	}
	dispute, isDispute := errors.AsType[*commitlog.DisputeError](err)
	if !isDispute {
		return err
	}
	ids := listConflictingCommits(dispute)
	index := slices.Index(ids, commitID)
	if index < 0 {
		return fmt.Errorf("commit %q of database %q, expected one of %v", commitID, name, ids)
	}
	c.client.KeepDisputedRecord(dispute.Checksums[index])
	return nil
}

// ResolveConflict keeps commitID, and discards the other conflicting commits of the database called name for good.
func (c *Catalog) ResolveConflict(ctx context.Context, name, commitID string) error {
	if err := c.SelectCommit(ctx, name, commitID); err != nil {
		return err
	}
	return c.runWithVolume(ctx, name, quorum.OpenOptions{Creates: true, DefersCreation: true}, func(*volume.Volume) error { return nil })
}
