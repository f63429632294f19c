package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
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
	// state has the newest point, and the time and the mark of the end of the log after it.
	state State
	// timelineID is that of the last record, or else of the point.
	timelineID uint64
	// logEnd is zero if state follows a fork.
	logEnd logEnd
	// forkTime is the result of findForkTime.
	forkTime time.Time
	// unreadableTime is zero, or the end of the log objects that may continue state, and that the storage cannot read.
	unreadableTime time.Time
	// hasPayload says that a record after the point may change a block.
	hasPayload bool
	// observedPositions are those of the cluster's history that a service has stored since the point.
	observedPositions []placement.HistoryPosition
}

// FindTip returns nil if the series has no intact state. It also gives the next point the end of the log.
// It precedes the scan of the database. A position that equals that of the newest point excludes no loss, because the log can continue after it.
func (w *Writer) FindTip(ctx context.Context, logs *LogReader) (*Tip, error) {
	newest := w.Newest
	if newest == nil || !newest.Position.Exists {
		return nil, nil //nolint:nilnil // No tip is a valid result.
	}
	tip, err := logs.findTip(ctx, w.series, newest, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	if w.logEnd = tip.logEnd; tip.hasPayload || !tip.unreadableTime.IsZero() {
		tip.observedPositions, err = logs.getObservations(ctx, newest.scanTime)
	}
	return tip, err
}

// findTip follows the runs of s that end before endTime, from point on.
func (r *LogReader) findTip(ctx context.Context, s Series, point *Manifest, endTime int64) (*Tip, error) {
	var tip Tip
	afterLSN, hasGap := point.Position.LSN, false
	damagedObjects, err := r.useLog(ctx, s, &afterLSN, endTime, func(entries []runEntry) error {
		entries = slices.DeleteFunc(entries, func(entry runEntry) bool {
			return entry.lastTime >= endTime || point.hasLostRecord(entry.timelineID, entry.lastTime)
		})
		tip = Tip{state: State{series: s, logs: r, manifest: point}, timelineID: point.history.TimelineID}
		for index := 0; index < len(entries) && !tip.hasPayload; index++ {
			var err error
			if tip.hasPayload, err = s.archive.hasPayloadAfter(ctx, entries[index], point.Position.LSN); err != nil {
				return err
			}
		}
		marks := s.archive.newMarkReader()
		mark, entries, err := marks.skipEmptyForks(ctx, GetMark(point.Position), entries)
		if err != nil {
			return err
		}
		start := *point
		start.Position.LSN, start.Position.Checksum = mark.LSN, mark.Checksum
		finder := marks.followToEnd(ctx, &start, entries)
		tip.state.Position.LSN, tip.state.Position.Checksum, tip.state.Time, tip.forkTime = finder.mark.LSN, finder.mark.Checksum, finder.getEndTime(), marks.findForkTime(ctx, entries)
		if mark == GetMark(point.Position) {
			tip.logEnd, hasGap = logEnd{finder.mark.LSN, finder.maxTime}, hasRunAfter(entries, finder.mark.LSN)
		}
		if index := slices.IndexFunc(entries, func(entry runEntry) bool { return entry.last == finder.mark }); index >= 0 {
			tip.timelineID = entries[index].timelineID
		}
		return finder.err
	})
	if err != nil {
		return nil, err
	}
	if hasGap {
		lost, err := r.findLostRecord(ctx, s, point, tip.logEnd.lsn)
		if err != nil {
			return nil, err
		}
		tip.logEnd = cmp.Or(lost, tip.logEnd)
	}
	for _, damaged := range damagedObjects {
		if lastTime := time.UnixMicro(damaged.lastTime); errors.Is(damaged.err, bucket.ErrUnreadable) && damaged.lastTime >= tip.state.getMinNextTime() && lastTime.After(tip.unreadableTime) {
			tip.unreadableTime = lastTime
		}
	}
	return &tip, nil
}

// FindLossTime returns zero if the state at position descends from t, and otherwise the time of the last commit that it may lack.
func (t *Tip) FindLossTime(position wire.Position, history *placement.History) time.Time {
	if t == nil {
		return time.Time{}
	}
	// A record of the current timeline follows every loss.
	hasHistoryLoss := t.timelineID != history.GetPosition().TimelineID && (!IsLosslessSince(history, t.state.manifest.history) ||
		slices.ContainsFunc(t.observedPositions, func(observed placement.HistoryPosition) bool { return !history.CoversPosition(observed) }))
	if hasHistoryLoss && !t.unreadableTime.IsZero() {
		return t.unreadableTime
	}
	return t.compareState(position, hasHistoryLoss)
}

// compareState is FindLossTime. hasHistoryLoss says that the cluster's history shows a loss that can concern t.
func (t *Tip) compareState(position wire.Position, hasHistoryLoss bool) time.Time {
	switch {
	case !t.forkTime.IsZero():
		return t.forkTime
	case GetMark(t.state.Position) == GetMark(position):
		return time.Time{}
	case t.state.Position.LSN >= position.LSN, hasHistoryLoss:
		return t.state.Time
	}
	return time.Time{}
}

// CheckLoss sets LossTime for source, which w adds next. Records that change no block are no commits,
// so a source with the content of tip has lost none. useTemporaryFile is that of State.MatchesSource.
func (w *Writer) CheckLoss(ctx context.Context, tip *Tip, source Source, useTemporaryFile func(use func(*os.File) error) error) {
	if w.LossTime = tip.FindLossTime(source.GetPosition(), source.GetHistory()); w.LossTime.IsZero() || !tip.forkTime.IsZero() || w.LossTime.Equal(tip.unreadableTime) {
		return
	}
	state := tip.state
	state.maxTime = state.Time.UnixMicro()
	// A comparison that fails leaves the notice, and does not prevent the point.
	if isEqual, err := state.MatchesSource(ctx, source, useTemporaryFile); err == nil && isEqual && GetMark(state.Position) == GetMark(tip.state.Position) {
		// A new point ends the lost records, which a later pass could not tell from commits.
		w.LossTime, w.LogStartTime = time.Time{}, time.Now()
	}
}

// DescribeLoss returns the notice for a result of Tip.FindLossTime.
func DescribeLoss(lossTime time.Time) string {
	return fmt.Sprintf("the cluster may have lost commits that the backup has; `picket backup restore --at %s` returns them", FormatTime(lossTime))
}
