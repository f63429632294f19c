package archive

import (
	"context"
	"errors"
	"math"
	"time"
)

// Interval is a period in which each committed state can be restored. Time is its start, and Size that of its last state.
// If the database has changed between EndTime and the next interval, the backup lacks those states.
type Interval struct {
	Summary
	EndTime time.Time `json:"end_time"`
}

// ListIntervals returns those that start at points, which must be the newest points of s. Beside
// manifests and directories, it reads only the runs within which a point lies or another run ends.
func (r *LogReader) ListIntervals(ctx context.Context, s Series, points []Point) ([]Interval, error) {
	manifests := make([]*Manifest, len(points))
	err := runInParallel(ctx, requestConcurrency, len(points), func(ctx context.Context, index int) (err error) {
		if manifests[index], err = s.ReadManifest(ctx, points[index]); errors.Is(err, ErrDamaged) {
			manifests[index], err = &Manifest{Time: points[index].Time}, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	minLSN := uint64(math.MaxUint64)
	for _, manifest := range manifests {
		if manifest.StartsLog() {
			minLSN = min(minLSN, manifest.Position.LSN)
		}
	}
	var finder intervalFinder
	_, err = r.useLog(ctx, s, &minLSN, math.MaxInt64, func(entries []runEntry) error {
		finder = intervalFinder{archive: s.archive, entries: entries}
		isReached := false
		for index, point := range points {
			if isReached {
				finder.extendInterval(point.Time, point.Size)
			} else {
				finder.intervals = append(finder.intervals, Interval{point.Summary, point.Time})
			}
			next := &Manifest{Time: time.UnixMicro(math.MaxInt64)}
			if index+1 < len(points) {
				next = manifests[index+1]
			}
			isReached = manifests[index].StartsLog() && finder.followRuns(ctx, manifests[index], next)
		}
		return finder.err
	})
	return finder.intervals, err
}

type intervalFinder struct {
	archive   *Archive
	entries   []runEntry
	intervals []Interval
	// mark is the end of the last run that followRuns has passed, or else its start.
	mark Mark
	// maxTime is the latest time of the runs that followRuns has passed.
	maxTime int64
	// err is the first failure of hasMark.
	err error
}

// followToEnd follows entries from the point start to the first gap.
func (s Series) followToEnd(ctx context.Context, start *Manifest, entries []runEntry) *intervalFinder {
	finder := &intervalFinder{archive: s.archive, entries: entries, intervals: []Interval{{EndTime: start.Time}}}
	finder.followRuns(ctx, start, &Manifest{Time: time.UnixMicro(math.MaxInt64)})
	return finder
}

func (f *intervalFinder) getEndTime() time.Time { return f.intervals[len(f.intervals)-1].EndTime }

func (f *intervalFinder) extendInterval(endTime time.Time, size uint64) {
	if last := &f.intervals[len(f.intervals)-1]; !endTime.Before(last.EndTime) {
		last.EndTime, last.Size = endTime, size
	}
}

// followRuns extends the intervals from the point start, and reports whether the log leads to the point next.
func (f *intervalFinder) followRuns(ctx context.Context, start, next *Manifest) bool {
	entries, mark, nextMark := f.entries, GetMark(start.Position), GetMark(next.Position)
	for f.mark = mark; mark != nextMark; f.mark = mark {
		for len(entries) > 0 && entries[0].last.LSN <= mark.LSN {
			entries = entries[1:]
		}
		var run *runEntry
		for index := 0; index < len(entries) && entries[index].previous.LSN <= mark.LSN && (run == nil || run.isLate); index++ {
			if entry := &entries[index]; entry.last.LSN > mark.LSN && !start.hasLostRecord(entry.timelineID, entry.lastTime) && f.hasMark(ctx, entry, mark) {
				run = entry
			}
		}
		if run == nil || run.isLate && run.lastTime >= next.Time.UnixMicro() {
			return false
		}
		lastTime := time.UnixMicro(min(run.lastTime, next.Time.UnixMicro())).UTC()
		if run.isLate && lastTime.After(f.getEndTime()) {
			f.intervals = append(f.intervals, Interval{Summary: Summary{Time: lastTime}})
		}
		if f.extendInterval(lastTime, run.databaseSize); next.Position.Exists && f.hasMark(ctx, run, nextMark) {
			return true
		}
		mark, f.maxTime = run.last, max(f.maxTime, run.lastTime)
	}
	return true
}

// hasMark reports whether mark precedes the run, or is that of one of its records.
func (f *intervalFinder) hasMark(ctx context.Context, entry *runEntry, mark Mark) bool {
	if mark.LSN <= entry.previous.LSN || mark.LSN >= entry.last.LSN || f.err != nil {
		return mark == entry.previous || mark == entry.last
	}
	records, err := f.archive.readRun(ctx, entry)
	if !errors.Is(err, ErrDamaged) {
		f.err = err
	}
	return err == nil && records[mark.LSN-entry.previous.LSN-1].Checksum == mark.Checksum
}
