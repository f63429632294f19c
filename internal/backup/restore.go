package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// RestoreFile writes state to a SQLite file, which appears complete and durable or not at all.
func RestoreFile(ctx context.Context, state State, path string, overwrites bool, progress *catalog.Progress) error {
	progress.AddTotal(state.GetDownloadSize())
	return catalog.WriteDatabaseFile(path, overwrites, func(file *os.File) error {
		return state.Extract(ctx, file, progress.AddCompleted)
	})
}

// Restorer restores states into a cluster. It extracts and verifies each in a temporary file, and then loads that in one commit.
type Restorer struct {
	Catalog  *catalog.Catalog
	Progress *catalog.Progress
	// Overwrites allows the replacement of a database that is not empty.
	Overwrites bool
	// SkipsRestored skips a database that already has the state's content.
	SkipsRestored bool
	// Report is called concurrently, once for each state.
	Report func(state State, isSkipped bool, err error)

	temporarySize  int64
	temporarySpace *semaphore.Weighted
}

// RestoreAll restores the plans in parallel. Its error means that none was tried.
func (r *Restorer) RestoreAll(ctx context.Context, plans []Plan) error {
	// A cluster that cannot be reached would cost each database a timeout.
	if err := r.Catalog.CheckReachable(ctx); err != nil {
		return err
	}
	var err error
	if r.temporarySize, err = measureTemporarySpace(); err != nil {
		return err
	}
	r.temporarySpace = semaphore.NewWeighted(r.temporarySize)
	for _, plan := range plans {
		for _, state := range plan {
			r.Progress.AddTotal(state.countWork())
		}
	}
	MapInParallel(plans, func(plan Plan) error {
		isSkipped, databaseErr := r.restoreState(ctx, plan[0], false)
		r.Report(plan[0], isSkipped, databaseErr)
		for _, snapshot := range plan[1:] {
			if databaseErr != nil {
				snapshot.Err = errors.New("its database has not been restored")
			}
			isSkipped, err := r.restoreState(ctx, snapshot, !r.SkipsRestored)
			r.Report(snapshot, isSkipped, err)
		}
		return databaseErr
	})
	return nil
}

func (s State) countWork() int64 {
	if s.Err != nil {
		return 0
	}
	return s.GetDownloadSize() + catalog.LoadPassCount*int64(s.Position.Size)
}

// restoreState fails for a snapshot whose label has other content in the cluster, unless skipsUsedLabel.
func (r *Restorer) restoreState(ctx context.Context, state State, skipsUsedLabel bool) (isSkipped bool, err error) {
	if err := errors.Join(state.Err, ctx.Err()); err != nil {
		return false, err
	}
	if isSkipped, err = r.checkDestination(ctx, state, skipsUsedLabel); isSkipped || err != nil {
		r.Progress.AddCompleted(state.countWork())
		return isSkipped, err
	}
	size := int64(state.Position.Size)
	return false, r.useTemporaryFile(ctx, state, func(file *os.File) error {
		if err := state.Extract(ctx, file, r.Progress.AddCompleted); err != nil {
			return err
		}
		finalSize := int64(state.Position.Size)
		r.Progress.AddTotal(catalog.LoadPassCount * (finalSize - size))
		return r.Catalog.LoadContent(ctx, state.Destination, io.NewSectionReader(file, 0, finalSize), r.Overwrites, r.Progress)
	})
}

// useTemporaryFile calls use with an empty file, once the directory has room to extract state.
func (r *Restorer) useTemporaryFile(ctx context.Context, state State, use func(*os.File) error) error {
	maxSize, err := state.FindMaxSize(ctx)
	if err != nil {
		return err
	}
	reservedSize := min(int64(maxSize), r.temporarySize)
	if err := r.temporarySpace.Acquire(ctx, reservedSize); err != nil {
		return err
	}
	defer r.temporarySpace.Release(reservedSize)
	return useTemporaryFile(use)
}

// checkDestination spares a refused or repeated restore its load. It takes no
// lease, so applications may already use the databases that an interrupted command has restored.
func (r *Restorer) checkDestination(ctx context.Context, state State, skipsUsedLabel bool) (isSkipped bool, err error) {
	err = r.Catalog.ScanBlocks(ctx, state.Destination, func(current volume.BlockScanner) (err error) {
		isSnapshot := state.Destination.Label != ""
		if isSkipped = isSnapshot && skipsUsedLabel; !isSkipped && (isSnapshot || r.SkipsRestored) {
			isSkipped, err = state.MatchesSource(ctx, current, func(use func(*os.File) error) error { return r.useTemporaryFile(ctx, state, use) })
		}
		if err == nil && !isSkipped && isSnapshot {
			return errors.New("the cluster has a snapshot with that label and other content; delete it first, or use --to")
		}
		if size := current.GetSize(); err == nil && !isSkipped && size > 0 {
			err = fmt.Errorf("%w: %v has %d bytes", catalog.ErrExists, state.Destination, size)
		}
		return err
	})
	// An overwrite needs none of the old blocks, which may be lost.
	if errors.Is(err, quorum.ErrNotFound) || r.Overwrites && (errors.Is(err, catalog.ErrExists) || errors.Is(err, volume.ErrCorrupt)) {
		return false, nil
	}
	return isSkipped, err
}
