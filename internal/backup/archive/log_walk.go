package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// readAheadSize bounds the bytes of the runs that a walk reads at once.
const readAheadSize = 32 << 20

// logWalk follows the checksum chain from a point. Runs may overlap, repeat each other, and belong to different histories.
type logWalk struct {
	*State
	visit func(*wire.Record) error
	// unread and loaded are the runs that the walk has not passed, by their first LSN.
	unread []runEntry
	loaded []loadedRun
	// branchTimes has the results of findBranchTime, by the mark of the record.
	branchTimes map[Mark]int64
}

type loadedRun struct {
	*runEntry
	records []wire.TimedRecord
	// damageErr matters only if the walk needs a record that no other run has.
	damageErr error
}

// walkLog passes each record after the point to visit, up to the first gap or the time limit, and sets s.Position and s.Time.
func (s *State) walkLog(ctx context.Context, visit func(*wire.Record) error) error {
	if s.Position, s.Time = s.manifest.Position, s.manifest.Time; !s.manifest.StartsLog() {
		return nil
	}
	var lastEntries []runEntry
	damagedObjects, err := s.logs.useLog(ctx, s.series, &s.Position.LSN, s.maxTime, func(entries []runEntry) error {
		lastEntries = entries
		return (&logWalk{State: s, visit: visit, unread: entries, branchTimes: map[Mark]int64{}}).visitRecords(ctx)
	})
	if err != nil {
		return err
	}
	if err := s.checkDamagedObjects(damagedObjects); err != nil {
		return err
	}
	// A prune deletes a point before the log that follows it.
	lossErr := s.checkNextRecord(ctx, s.maxTime != math.MaxInt64 || hasRunAfter(lastEntries, s.Position.LSN))
	if _, err := s.series.ReadManifest(ctx, Point{sequence: s.manifest.sequence}); err != nil {
		return fmt.Errorf("the restore point may have expired meanwhile: %w", err)
	}
	return lossErr
}

// checkNextRecord fails if the bucket has lost the record after s.Position, unless the time limit excludes that.
func (s *State) checkNextRecord(ctx context.Context, mayHaveLaterRuns bool) (err error) {
	if s.maxTime <= s.Time.UnixMicro() {
		return nil
	}
	end := s.logEnd
	if mayHaveLaterRuns && !s.hasSuccessor {
		if end, err = s.logs.findLostRecord(ctx, s.series, s.manifest, s.Position.LSN); err != nil {
			return err
		}
	}
	err = s.logs.checkLogEnd(ctx, s.series, s.Position.LSN, s.Position.LSN+1, end)
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w; set --at to at most %s", err, FormatTime(s.Time))
	}
	return err
}

// checkDamagedObjects fails if one of them may have the record after s.Position.
func (s *State) checkDamagedObjects(damagedObjects []damagedObject) error {
	for _, damaged := range damagedObjects {
		isAfterDeletion := !s.DeletionTime.IsZero() && damaged.firstTime > s.DeletionTime.UnixMicro()
		if !isAfterDeletion && damaged.firstTime <= s.maxTime && damaged.lastTime >= s.getMinNextTime() {
			return fmt.Errorf("%w; it may have commits from %s on, so set --at to an earlier time", damaged.err, FormatTime(time.UnixMicro(damaged.firstTime)))
		}
	}
	return nil
}

// getMinNextTime returns a lower bound of the time of the record after s.Position.
func (s *State) getMinNextTime() int64 {
	if s.Time.Equal(s.manifest.Time) {
		return s.manifest.scanTime
	}
	return s.Time.UnixMicro()
}

func (w *logWalk) visitRecords(ctx context.Context) error {
	for {
		for len(w.unread) > 0 && w.unread[0].previous.LSN <= w.Position.LSN {
			if err := w.loadRuns(ctx); err != nil {
				return err
			}
		}
		record, err := w.findNextRecord(ctx)
		if record == nil {
			return err
		}
		if err := w.visit(&record.Record); err != nil {
			return err
		}
		if w.Position = record.Position; record.Time > w.Time.UnixMicro() {
			w.Time = time.UnixMicro(record.Time).UTC()
		}
	}
}

func (w *logWalk) loadRuns(ctx context.Context) error {
	var added []loadedRun
	for size := 0; len(w.unread) > 0 && size < readAheadSize; w.unread = w.unread[1:] {
		added, size = append(added, loadedRun{runEntry: &w.unread[0]}), size+int(w.unread[0].recordSize)
	}
	err := runInParallel(ctx, requestConcurrency, len(added), func(ctx context.Context, index int) (err error) {
		run := &added[index]
		if run.records, err = w.series.archive.readRun(ctx, run.runEntry); errors.Is(err, ErrDamaged) {
			run.damageErr, err = err, nil
		}
		return err
	})
	w.loaded = slices.Concat(w.loaded, added)
	return err
}

// findNextRecord returns nil at the end of the walk. Two different records follow one state only
// if the cluster has lost or discarded one. It has continued from the other, whose branch therefore ends later.
func (w *logWalk) findNextRecord(ctx context.Context) (next *wire.TimedRecord, err error) {
	records, damageErr := w.listNextRecords()
	if len(records) == 0 {
		return nil, damageErr
	} else if len(records) == 1 {
		return records[0], nil
	}
	var latestTime int64
	for _, record := range records {
		branchTime, err := w.findBranchTime(ctx, record)
		if err != nil {
			return nil, err
		} else if branchTime >= latestTime {
			next, latestTime = record, branchTime
		}
	}
	return next, nil
}

// findBranchTime returns the time of the state in which a walk through record ends.
func (w *logWalk) findBranchTime(ctx context.Context, record *wire.TimedRecord) (int64, error) {
	mark := GetMark(record.Position)
	if branchTime, isKnown := w.branchTimes[mark]; isKnown {
		return branchTime, nil
	}
	branch, state := *w, *w.State
	state.Position, state.Time = record.Position, time.UnixMicro(record.Time)
	branch.State, branch.visit = &state, func(*wire.Record) error { return nil }
	err := branch.visitRecords(ctx)
	w.branchTimes[mark] = state.Time.UnixMicro()
	return w.branchTimes[mark], err
}

// listNextRecords returns the earliest copy of each record that follows the state.
func (w *logWalk) listNextRecords() (records []*wire.TimedRecord, damageErr error) {
	for len(w.loaded) > 0 && w.loaded[0].last.LSN <= w.Position.LSN {
		w.loaded = w.loaded[1:]
	}
	for _, run := range w.loaded {
		if run.previous.LSN > w.Position.LSN {
			break
		}
		if run.last.LSN <= w.Position.LSN {
			continue
		} else if run.damageErr != nil {
			damageErr = run.damageErr
			continue
		}
		record := &run.records[w.Position.LSN-run.previous.LSN]
		if record.PreviousChecksum != w.Position.Checksum || record.Time > w.maxTime || w.manifest.hasLostRecord(run.timelineID, record.Time) {
			continue
		}
		if index := slices.IndexFunc(records, func(other *wire.TimedRecord) bool { return other.Checksum == record.Checksum }); index < 0 {
			records = append(records, record)
		} else if record.Time < records[index].Time {
			records[index] = record
		}
	}
	return records, damageErr
}
