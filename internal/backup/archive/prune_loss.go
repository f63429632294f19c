package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
)

// lossMarkerFormat is the name of an empty object that repeats Manifest.lossTime, so that the damage of
// a manifest neither hides a loss from a prune nor stops one. It has the inverted sequence number and the time.
const lossMarkerFormat = "%016x.lost-%d"

func (s Series) getLossMarkerKey(sequence uint64, lossTime int64) string {
	return s.getKey(pointDirectory, fmt.Sprintf(lossMarkerFormat, ^sequence, lossTime))
}

// findMarkedLossTime returns that of a point after previous and up to point, or zero. Such a point may be missing.
func findMarkedLossTime(pointNames []string, previous, point Point) time.Time {
	for _, name := range pointNames {
		var inverted uint64
		var lossTime int64
		if _, err := fmt.Sscanf(name, lossMarkerFormat, &inverted, &lossTime); err == nil && previous.sequence < ^inverted && ^inverted <= point.sequence {
			return time.UnixMicro(lossTime)
		}
	}
	return time.Time{}
}

// checkLosses fails if plan.dropped may have the only copy of a commit.
func (s Series) checkLosses(ctx context.Context, plan *prunePlan) (err error) {
	points := append(slices.Clone(plan.dropped), Point{plan.oldest.summarize(), plan.oldest.sequence})
	markerNames := slices.DeleteFunc(slices.Clone(plan.pointNames), func(name string) bool {
		_, isComplete := parsePointName(name)
		return isComplete
	})
	logs := s.archive.NewLogReader()
	for index := len(points) - 1; index > 0 && !points[index].IsDeleted; index-- {
		lossTime := findMarkedLossTime(markerNames, points[index-1], points[index])
		if lossTime.IsZero() {
			if lossTime, err = s.readLossTime(ctx, logs, points[:index], points[index]); err != nil {
				return err
			}
		}
		if !lossTime.IsZero() {
			return fmt.Errorf("%s, and they stay until `picket backup prune --discard-lost`", DescribeLoss(lossTime))
		}
	}
	return nil
}

// readLossTime returns Writer.LossTime of point. If its writer could not read the manifest of the last of earlier, it compares the two itself.
func (s Series) readLossTime(ctx context.Context, logs *LogReader, earlier []Point, point Point) (time.Time, error) {
	previous := earlier[len(earlier)-1]
	manifest, err := s.ReadManifest(ctx, point)
	switch {
	case err != nil:
		return time.Time{}, ignoreDamage(err)
	case manifest.lossTime != 0:
		return time.UnixMicro(manifest.lossTime), nil
	case previous.IsDeleted || !manifest.StartsLog():
		return time.Time{}, nil
	}
	predecessor, err := s.ReadManifest(ctx, previous)
	if manifest.predecessorID != 0 {
		var forkTime time.Time
		if err == nil {
			forkTime, err = logs.findForkBetween(ctx, s, predecessor, manifest)
		}
		return forkTime, ignoreDamage(err)
	}
	if errors.Is(err, bucket.ErrUnreadable) && !s.hasPointOnTimeline(ctx, earlier[:len(earlier)-1], manifest.history.TimelineID) {
		// The manifest may be intact, and a later prune may read it.
		return time.Time{}, fmt.Errorf("%w; that point may have lost commits, so it stays until it is readable, or until `picket backup prune --discard-lost`", err)
	} else if err != nil {
		return time.Time{}, ignoreDamage(err)
	}
	tip, err := logs.findTip(ctx, s, predecessor, manifest.scanTime)
	if err != nil {
		return time.Time{}, ignoreDamage(err)
	}
	return tip.compareState(manifest.Position, false), nil
}

// findForkBetween returns the time of the last commit that the cluster has replaced between two points, or zero.
// The writer of point has missed that fork if the kept record was stored after the start of its pass.
func (r *LogReader) findForkBetween(ctx context.Context, s Series, predecessor, point *Manifest) (forkTime time.Time, _ error) {
	afterLSN := predecessor.Position.LSN
	_, err := r.useLog(ctx, s, &afterLSN, point.Time.Add(MaxClockSkew).UnixMicro(), func(entries []runEntry) error {
		entries = slices.DeleteFunc(entries, func(entry runEntry) bool {
			return entry.previous.LSN >= point.Position.LSN || predecessor.hasLostRecord(entry.timelineID, entry.lastTime)
		})
		marks := s.archive.newMarkReader()
		_, entries, err := marks.skipEmptyForks(ctx, GetMark(predecessor.Position), entries)
		if err != nil {
			return err
		}
		// A later fork is the concern of a later point.
		if forkTime = marks.findForkTime(ctx, entries); forkTime.After(point.Time) {
			forkTime = time.Time{}
		}
		return marks.err
	})
	return forkTime, err
}

// hasPointOnTimeline reports whether the last readable of points has timelineID. Each loss starts a timeline, so none has followed that point.
func (s Series) hasPointOnTimeline(ctx context.Context, points []Point, timelineID uint64) bool {
	for _, point := range slices.Backward(points) {
		if manifest, err := s.ReadManifest(ctx, point); err == nil {
			return !point.IsDeleted && manifest.history.TimelineID == timelineID
		}
	}
	return false
}

func ignoreDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}
