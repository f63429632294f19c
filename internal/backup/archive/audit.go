package archive

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Audit describes what a restore of the newest state of a series would do.
type Audit struct {
	// Mark and Time are those of the state that it would reach. They are zero if the series has no point.
	Mark Mark
	Time time.Time
	// DeletionTime is that of State.
	DeletionTime time.Time
	// Damage is nil, or the error with which it would fail.
	Damage error
	// NeedsBase says that Damage concerns the point, so that an increment would not end it.
	NeedsBase bool
}

// AuditSeries plans a restore from the bucket alone. With readsContent it downloads and checks the
// blocks and records too. It wraps ErrConflict if a prune has deleted the point meanwhile.
func (r *LogReader) AuditSeries(ctx context.Context, s Series, readsContent bool) (audit Audit, err error) {
	state, err := r.FindState(ctx, s, nil)
	switch {
	case errors.Is(err, ErrNoPoint):
		return audit, nil
	case errors.Is(err, ErrDamaged):
		return Audit{Damage: err, NeedsBase: true}, nil
	case err != nil:
		return audit, err
	}
	if readsContent {
		err = s.verifyLayers(ctx, state.manifest.layers)
		if audit.NeedsBase = err != nil; err == nil {
			err = state.walkLog(ctx, func(*wire.Record) error { return nil })
		}
	} else {
		err = state.FollowDirectories(ctx)
	}
	audit.Mark, audit.Time, audit.DeletionTime = GetMark(state.Position), state.Time, state.DeletionTime
	if !errors.Is(err, ErrDamaged) {
		return audit, err
	}
	audit.Damage = err
	if points, err := s.ListPoints(ctx); err != nil || len(points) == 0 || points[0].sequence > state.manifest.sequence {
		return audit, cmp.Or(err, ErrConflict)
	}
	return audit, nil
}

// FollowDirectories sets s.Time, and the LSN and checksum of s.Position, to those of the end of the log. s must have no time limit.
// It reads only the runs within which the point lies or another run ends.
func (s *State) FollowDirectories(ctx context.Context) error {
	if s.Position, s.Time = s.manifest.Position, s.manifest.Time; !s.manifest.StartsLog() {
		return nil
	}
	var finder *intervalFinder
	damagedObjects, err := s.logs.useLog(ctx, s.series, &s.Position.LSN, math.MaxInt64, func(entries []runEntry) error {
		finder = s.series.archive.newMarkReader().followToEnd(ctx, s.manifest, entries)
		return finder.err
	})
	if err != nil {
		return err
	}
	s.Position.LSN, s.Position.Checksum, s.Time = finder.mark.LSN, finder.mark.Checksum, finder.getEndTime()
	if err := s.checkDamagedObjects(damagedObjects); err != nil || s.hasSuccessor {
		return err
	}
	return s.checkNextRecord(ctx, hasRunAfter(finder.entries, s.Position.LSN))
}

// listCost is the number of reads that cost as much as a listing.
const listCost = 5

// LimitReads returns the same archive, with buffers of its own. It calls awaitTurn with the cost of each read or listing, in reads.
func (a *Archive) LimitReads(awaitTurn func(ctx context.Context, cost int) error) *Archive {
	limited := *a
	limited.objects, limited.partSlots = limitedBucket{a.objects, awaitTurn}, semaphore.NewWeighted(2)
	return &limited
}

type limitedBucket struct {
	bucket.Bucket
	awaitTurn func(ctx context.Context, cost int) error
}

func (b limitedBucket) ReadObject(ctx context.Context, key string) ([]byte, error) {
	if err := b.awaitTurn(ctx, 1); err != nil {
		return nil, err
	}
	return b.Bucket.ReadObject(ctx, key)
}

func (b limitedBucket) ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	if err := b.awaitTurn(ctx, 1); err != nil {
		return nil, err
	}
	return b.Bucket.ReadRange(ctx, key, offset, size)
}

func (b limitedBucket) ListDirectory(ctx context.Context, directory string, pageSize int) iter.Seq2[string, error] {
	if err := b.awaitTurn(ctx, listCost); err != nil {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	return b.Bucket.ListDirectory(ctx, directory, pageSize)
}
