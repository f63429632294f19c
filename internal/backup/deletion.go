package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// deleterTimeout bounds the wait for a delete that has removed a snapshot, and not yet its database.
	deleterTimeout      = time.Minute
	deleterPollInterval = 100 * time.Millisecond
)

// recordSnapshotDeletions precedes the first point of a reused name, so that no state of it has the snapshots of the deleted database.
func (c *Copier) recordSnapshotDeletions(ctx context.Context, database archive.Series) error {
	stored, err := c.Archive.ListSeries(ctx)
	if err != nil {
		return err
	}
	for _, series := range slices.DeleteFunc(stored, func(series archive.Series) bool { return !series.IsSnapshotOf(database) }) {
		writer, err := series.OpenWriter(ctx)
		if err == nil && writer.NewestIntact != nil && writer.NewestIntact.Position.Exists {
			_, err = c.recordDeletion(ctx, writer)
		}
		// These errors mean that the snapshot exists, that another pass has added its point, or that it does not count as deleted.
		if err != nil && !errors.Is(err, archive.ErrConflict) && !errors.Is(err, archive.ErrLost) {
			return err
		}
	}
	return nil
}

func (c *Copier) recordDeletion(ctx context.Context, writer *archive.Writer) (archive.Upload, error) {
	state, err := c.Catalog.FetchLockState(ctx, writer.NewestIntact.Name)
	if err == nil {
		return archive.Upload{}, archive.ErrConflict // The name has been reused since the scan.
	} else if !errors.Is(err, quorum.ErrNotFound) {
		return archive.Upload{}, err
	}
	// Only `snapshot delete` reports a time.
	if name := writer.NewestIntact.Name; placement.GetDatabaseName(name) != name && writer.DeletionTime.IsZero() {
		if err := c.recordDatabaseDeletion(ctx, placement.GetDatabaseName(name)); err != nil {
			return archive.Upload{}, fmt.Errorf("its database: %w", err)
		}
	}
	history, err := c.Catalog.FetchHistory(ctx)
	if err != nil {
		return archive.Upload{}, err
	}
	return writer.AddDeletion(ctx, state, history)
}

// recordDatabaseDeletion precedes the deletion of one of its snapshots, and does nothing if the database exists.
// So the last state of a missing database keeps its snapshots, also if the database does not count as deleted.
func (c *Copier) recordDatabaseDeletion(ctx context.Context, name string) error {
	state, err := c.Catalog.FetchLockState(ctx, name)
	for startTime := time.Now(); err == nil && quorum.IsLeasedToDeleter(state); {
		if time.Since(startTime) > deleterTimeout {
			return fmt.Errorf("its delete has not ended within %v", deleterTimeout)
		} else if err = clock.Sleep(ctx, deleterPollInterval); err == nil {
			state, err = c.Catalog.FetchLockState(ctx, name)
		}
	}
	if !errors.Is(err, quorum.ErrNotFound) {
		return err
	}
	series := c.Archive.GetSeries(name)
	writer, err := series.OpenWriter(ctx)
	if err != nil || writer.NewestIntact == nil || !writer.NewestIntact.Position.Exists {
		return err
	}
	if _, err = writer.FindTip(ctx, series.NewLogReader()); err == nil {
		_, err = c.recordDeletion(ctx, writer)
	}
	return err
}
