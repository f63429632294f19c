package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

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
	// forkTime is zero, or the time of the last record that a record of a later timeline has replaced.
	forkTime time.Time
}

// FindTip returns nil if the series has no intact state, or the cluster, which has listed position, cannot have lost one. It precedes the scan of the database.
func (w *Writer) FindTip(ctx context.Context, logs *LogReader, position wire.Position, history *placement.History) (*Tip, error) {
	newest := w.Newest
	if newest == nil || !newest.Position.Exists || history.GetPosition().TimelineID == newest.history.TimelineID && (position.LSN == 0 || position.LSN >= newest.Position.LSN) {
		return nil, nil //nolint:nilnil // No tip is the usual result.
	}
	var tip *Tip
	afterLSN := newest.Position.LSN
	_, err := logs.useLog(ctx, w.series, &afterLSN, math.MaxInt64, func(entries []runEntry) error {
		finder := w.series.followToEnd(ctx, newest, entries)
		tip = &Tip{Time: finder.getEndTime(), mark: finder.mark, history: newest.history, timelineID: newest.history.TimelineID, forkTime: findForkTime(entries, newest)}
		if index := slices.IndexFunc(entries, func(entry runEntry) bool { return entry.last == tip.mark }); index >= 0 {
			tip.timelineID = entries[index].timelineID
		}
		return finder.err
	})
	return tip, err
}

// findForkTime takes the runs after point by their first LSN. Only a late run repeats records under another timeline.
func findForkTime(entries []runEntry, point *Manifest) (forkTime time.Time) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry runEntry) bool {
		return entry.isLate || point.hasLostRecord(entry.timelineID, entry.lastTime)
	})
	for index, first := range entries {
		for _, second := range entries[index+1:] {
			if second.previous.LSN >= first.last.LSN {
				break
			}
			if lostTime := time.UnixMicro(min(first.lastTime, second.lastTime)); first.timelineID != second.timelineID && lostTime.After(forkTime) {
				forkTime = lostTime
			}
		}
	}
	return forkTime
}

// FindLossTime returns zero if the state at position descends from t, and otherwise the time of the last commit that it may lack.
func (t *Tip) FindLossTime(position wire.Position, history *placement.History) time.Time {
	switch {
	case t == nil:
		return time.Time{}
	case !t.forkTime.IsZero():
		return t.forkTime
	case t.mark == GetMark(position):
		return time.Time{}
	case t.mark.LSN >= position.LSN, !IsLosslessSince(history, t.history) && t.timelineID != history.GetPosition().TimelineID:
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
		if manifest, err := s.ReadManifest(ctx, points[index]); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		} else if err == nil && manifest.lossTime != 0 {
			return fmt.Errorf("%s, and they stay until `picket backup prune --discard-lost`", DescribeLoss(time.UnixMicro(manifest.lossTime)))
		}
	}
	return nil
}
