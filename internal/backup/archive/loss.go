package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// After a restore of disks or an accepted loss, the backup can have the only copy of some commits. The first point after them says so,
// and a prune does not pass that point until the operator allows it, or deletes the database.

// Tip is the newest state of a series at some time.
type Tip struct {
	Time time.Time
	mark Mark
	// history is that of the newest point, and timelineID that of the last record, or else of that point.
	history    placement.HistoryPosition
	timelineID uint64
	// forkTime is zero, or the time of the last record of a history that a later timeline has replaced.
	forkTime time.Time
}

// FindTip returns nil if the series has no intact state, or if position, which the cluster has listed, is unknown and the timeline is unchanged.
// It precedes the scan of the database. A position that equals that of the newest point excludes no loss, because the log can continue after it.
func (w *Writer) FindTip(ctx context.Context, logs *LogReader, position wire.Position, history *placement.History) (*Tip, error) {
	newest := w.Newest
	if newest == nil || !newest.Position.Exists || history.GetPosition().TimelineID == newest.history.TimelineID && position.LSN == 0 {
		return nil, nil //nolint:nilnil // No tip is a valid result.
	}
	return logs.findTip(ctx, w.series, newest, math.MaxInt64)
}

// findTip follows the runs of s that end before endTime, from point on.
func (r *LogReader) findTip(ctx context.Context, s Series, point *Manifest, endTime int64) (tip *Tip, err error) {
	afterLSN := point.Position.LSN
	_, err = r.useLog(ctx, s, &afterLSN, endTime, func(entries []runEntry) error {
		entries = slices.DeleteFunc(entries, func(entry runEntry) bool {
			return entry.lastTime >= endTime || point.hasLostRecord(entry.timelineID, entry.lastTime)
		})
		finder := s.followToEnd(ctx, point, entries)
		tip = &Tip{Time: finder.getEndTime(), mark: finder.mark, history: point.history, timelineID: point.history.TimelineID, forkTime: findForkTime(entries)}
		if index := slices.IndexFunc(entries, func(entry runEntry) bool { return entry.last == tip.mark }); index >= 0 {
			tip.timelineID = entries[index].timelineID
		}
		return finder.err
	})
	return tip, err
}

// findForkTime takes the runs after a point by their first LSN. Only a late run repeats records under another timeline.
func findForkTime(entries []runEntry) (forkTime time.Time) {
	for index, first := range entries {
		for _, second := range entries[index+1:] {
			if second.previous.LSN >= first.last.LSN {
				break
			} else if first.isLate || second.isLate || first.timelineID == second.timelineID {
				continue
			}
			lost, replacement := first, second
			if second.lastTime < first.lastTime {
				lost, replacement = second, first
			}
			if endTime := findLostHistoryEnd(entries, lost, replacement); endTime.After(forkTime) {
				forkTime = endTime
			}
		}
	}
	return forkTime
}

// findLostHistoryEnd returns the time of the last record that continues lost. Before replacement, its own history has only lower LSNs than lost.last.
func findLostHistoryEnd(entries []runEntry, lost, replacement runEntry) time.Time {
	endTime := lost.lastTime
	for _, entry := range entries {
		if entry.last.LSN >= lost.last.LSN && entry.lastTime < replacement.firstTime {
			endTime = max(endTime, entry.lastTime)
		}
	}
	return time.UnixMicro(endTime)
}

// FindLossTime returns zero if the state at position descends from t, and otherwise the time of the last commit that it may lack.
func (t *Tip) FindLossTime(position wire.Position, history *placement.History) time.Time {
	if t == nil {
		return time.Time{}
	}
	return t.compareState(position, !IsLosslessSince(history, t.history) && t.timelineID != history.GetPosition().TimelineID)
}

// compareState is FindLossTime. hasHistoryLoss says that the cluster's history shows a loss that can concern t.
func (t *Tip) compareState(position wire.Position, hasHistoryLoss bool) time.Time {
	switch {
	case !t.forkTime.IsZero():
		return t.forkTime
	case t.mark == GetMark(position):
		return time.Time{}
	case t.mark.LSN >= position.LSN, hasHistoryLoss:
		return t.Time
	}
	return time.Time{}
}

// DescribeLoss returns the notice for a result of Tip.FindLossTime.
func DescribeLoss(lossTime time.Time) string {
	return fmt.Sprintf("the cluster may have lost commits that the backup has; `picket backup restore --at %s` returns them", FormatTime(lossTime))
}

// checkLosses fails if dropped, the points before successor, may have the only copy of a commit.
func (s Series) checkLosses(ctx context.Context, dropped []Point, successor *Manifest) error {
	points := append(slices.Clone(dropped), Point{successor.summarize(), successor.sequence})
	for index := len(points) - 1; index > 0 && !points[index].IsDeleted; index-- {
		switch lossTime, err := s.readLossTime(ctx, points[index-1], points[index]); {
		case errors.Is(err, bucket.ErrUnreadable):
			// The manifest may be intact, and a later prune may read it.
			return fmt.Errorf("%w; it may record lost commits, so the earlier points stay until it is readable, or until `picket backup prune --discard-lost`", err)
		case err != nil && !errors.Is(err, ErrDamaged):
			return err
		case !lossTime.IsZero():
			return fmt.Errorf("%s, and they stay until `picket backup prune --discard-lost`", DescribeLoss(lossTime))
		}
	}
	return nil
}

// readLossTime returns the result of Tip.FindLossTime for point. If its writer could not read the manifest of previous, it compares the two itself.
func (s Series) readLossTime(ctx context.Context, previous, point Point) (time.Time, error) {
	manifest, err := s.ReadManifest(ctx, point)
	switch {
	case err != nil:
		return time.Time{}, err
	case manifest.lossTime != 0:
		return time.UnixMicro(manifest.lossTime), nil
	case manifest.predecessorID != 0 || previous.IsDeleted || !manifest.StartsLog():
		return time.Time{}, nil
	}
	predecessor, err := s.ReadManifest(ctx, previous)
	if err != nil {
		return time.Time{}, err
	}
	tip, err := s.NewLogReader().findTip(ctx, s, predecessor, manifest.scanTime)
	if err != nil {
		return time.Time{}, err
	}
	return tip.compareState(manifest.Position, false), nil
}
