package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxCloneAttemptCount bounds the attempts of a clone. One fails if replicas lose their pins, as in a restart.
	maxCloneAttemptCount = 6
	// forkOnlyAttemptCount is the number of attempts that copy no shard. A replica also misses a fork if a checkpoint has overtaken its pin.
	forkOnlyAttemptCount = 3
)

// ErrNameInUse reports that the destination of a clone, or the label of a new snapshot, exists.
var ErrNameInUse = errors.New("already exists")

// CloneDatabase creates the database destination with the content of source, whose blocks it shares, and returns
// its size in bytes. The clone has every commit that was acknowledged before the call, and appears whole or not at all.
func (c *Catalog) CloneDatabase(ctx context.Context, source Reference, destination string) (int64, error) {
	return c.createClone(ctx, source, Reference{Name: destination})
}

func (c *Catalog) createClone(ctx context.Context, source, destination Reference) (size int64, err error) {
	if err := cmp.Or(source.ValidateNames(), destination.ValidateNames()); err != nil {
		return 0, err
	}
	// These checks spare the destination an open, which would wait for a live owner.
	if _, err := c.client.DescribeDatabase(ctx, source.GetLockName()); err != nil {
		return 0, source.explainNotFound(err)
	}
	if state, err := c.client.DescribeDatabase(ctx, destination.GetLockName()); err == nil && state.Checkpoint.Exists || source == destination {
		return 0, fmt.Errorf("%v %w", destination, ErrNameInUse)
	}
	mayHoldSpace := false
	err = c.runWithVolume(ctx, destination.GetLockName(), quorum.OpenOptions{Creates: true, DefersCreation: true}, func(clone *volume.Volume) error {
		if clone.Exists() {
			return fmt.Errorf("%v %w", destination, ErrNameInUse)
		}
		if destination.Label != "" {
			if err := c.excludeDeleter(ctx, destination.Name); err != nil {
				return err
			}
		}
		mayHoldSpace = true
		load, err := c.stageClone(ctx, source, clone)
		if err == nil {
			err = load.Commit()
		}
		size = clone.GetSize()
		return err
	})
	if err != nil && mayHoldSpace {
		c.discardFailedUpload(ctx, destination.GetLockName())
	}
	return size, err
}

func (c *Catalog) stageClone(ctx context.Context, source Reference, clone *volume.Volume) (load *volume.BulkLoad, err error) {
	for attemptIndex := range maxCloneAttemptCount {
		err = c.runWithSource(ctx, source, func(content *volume.Volume) (err error) {
			load, err = clone.StageClone(ctx, content, attemptIndex >= forkOnlyAttemptCount)
			return err
		})
		if !errors.Is(err, wire.StatusOutOfSequence) && !errors.Is(err, quorum.ErrPinLost) && !errors.Is(err, volume.ErrForkIncomplete) {
			break
		}
	}
	return load, err
}

// runWithSource calls read with one committed state of source.
func (c *Catalog) runWithSource(ctx context.Context, source Reference, read func(*volume.Volume) error) error {
	database, err := c.volumes.OpenReader(ctx, source.GetLockName())
	if err != nil {
		return source.explainNotFound(err)
	}
	if _, err = database.BeginRead(ctx); err == nil {
		err = read(database)
	}
	return errors.Join(source.explainNotFound(err), database.Close(ctx))
}
