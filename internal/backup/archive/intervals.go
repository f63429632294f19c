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
		finder = intervalFinder{markReader: s.archive.newMarkReader(), entries: entries}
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

// intervalFinder is logWalk for the directories of runs.
type intervalFinder struct {
	*markReader
	entries   []runEntry
	intervals []Interval
	// mark is the end of the branch with the latest record, or else the start. maxTime is the time of that record.
	mark    Mark
	maxTime int64
	// passed has the runs that followRuns has reached, by their last mark.
	passed map[Mark]*runEntry
}

// followToEnd follows entries from the point start to the first gap of each branch.
func (r *markReader) followToEnd(ctx context.Context, start *Manifest, entries []runEntry) *intervalFinder {
	finder := &intervalFinder{markReader: r, entries: entries, intervals: []Interval{{EndTime: start.Time}}}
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
	startMark := GetMark(start.Position)
	f.mark, f.maxTime, f.passed = startMark, 0, map[Mark]*runEntry{}
	if startMark == GetMark(next.Position) || f.followBranch(ctx, start, next, f.findNextRun(ctx, start, f.entries, startMark)) {
		return true
	}
	// A run precedes those that branch off it, so one iteration finds all branches.
	for index := range f.entries {
		run := &f.entries[index]
		if run.last.LSN <= startMark.LSN || f.passed[run.last] != nil || run.firstTime >= next.Time.UnixMicro() || start.hasLostRecord(run.timelineID, run.lastTime) {
			continue
		}
		isAttached := f.hasMark(ctx, run, startMark) || run.previous.LSN > startMark.LSN && f.hasPassed(ctx, run.previous)
		if isAttached && !f.hasPassed(ctx, run.last) && f.followBranch(ctx, start, next, run) {
			return true
		}
	}
	return false
}

func (f *intervalFinder) hasPassed(ctx context.Context, mark Mark) bool {
	if f.passed[mark] != nil {
		return true
	}
	for _, run := range f.passed {
		if f.hasMark(ctx, run, mark) {
			return true
		}
	}
	return false
}

// followBranch is followRuns for run, which may be nil, and one sequence of its successors.
func (f *intervalFinder) followBranch(ctx context.Context, start, next *Manifest, run *runEntry) bool {
	var branchTime int64
	for entries := f.entries; run != nil && (!run.isLate || run.lastTime < next.Time.UnixMicro()); run = f.findNextRun(ctx, start, entries, run.last) {
		lastTime := time.UnixMicro(min(run.lastTime, next.Time.UnixMicro())).UTC()
		if run.isLate && lastTime.After(f.getEndTime()) {
			f.intervals = append(f.intervals, Interval{Summary: Summary{Time: lastTime}})
		}
		if f.extendInterval(lastTime, run.databaseSize); next.Position.Exists && f.hasMark(ctx, run, GetMark(next.Position)) {
			return true
		}
		if f.passed[run.last], branchTime = run, max(branchTime, run.lastTime); branchTime >= f.maxTime {
			f.mark, f.maxTime = run.last, branchTime
		}
		for len(entries) > 0 && entries[0].last.LSN <= run.last.LSN {
			entries = entries[1:]
		}
	}
	return false
}

// findNextRun returns one of entries that has a record after mark, if possible one that is not late, or else nil.
func (f *intervalFinder) findNextRun(ctx context.Context, start *Manifest, entries []runEntry, mark Mark) (run *runEntry) {
	for index := 0; index < len(entries) && entries[index].previous.LSN <= mark.LSN && (run == nil || run.isLate); index++ {
		if entry := &entries[index]; entry.last.LSN > mark.LSN && !start.hasLostRecord(entry.timelineID, entry.lastTime) && f.hasMark(ctx, entry, mark) {
			run = entry
		}
	}
	return run
}
