package archive

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// listForks takes the runs after a point by their first LSN. It yields each run whose LSNs a later timeline has used again,
// with the run of that timeline. Only a late run repeats records under another timeline.
func listForks(entries []runEntry) iter.Seq2[runEntry, runEntry] {
	return func(yield func(lost, replacement runEntry) bool) {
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
				if !yield(lost, replacement) {
					return
				}
			}
		}
	}
}

// findForkTime returns the time of the last record of a history that a later timeline has replaced, or zero.
func findForkTime(entries []runEntry) (forkTime time.Time) {
	for lost, replacement := range listForks(entries) {
		if endTime := findLostHistoryEnd(entries, lost, replacement); endTime.After(forkTime) {
			forkTime = endTime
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

// skipEmptyForks passes the forks whose lost records change no block, such as those of an open and a close.
// It returns the mark at the last of them, or else start, and the runs from there on.
func (a *Archive) skipEmptyForks(ctx context.Context, start Mark, entries []runEntry) (Mark, []runEntry, error) {
	for lost, replacement := range listForks(entries) {
		finder := intervalFinder{archive: a}
		if !finder.hasMark(ctx, &lost, replacement.previous) || lost.lastTime >= replacement.firstTime {
			return start, entries, finder.err
		}
		isEarlier := func(entry runEntry) bool { return entry.lastTime < replacement.firstTime }
		for _, entry := range entries {
			if !isEarlier(entry) {
				continue
			} else if hasPayload, err := a.hasPayloadAfter(ctx, entry, replacement.previous.LSN); hasPayload || err != nil {
				return start, entries, err
			}
		}
		return a.skipEmptyForks(ctx, replacement.previous, slices.DeleteFunc(entries, isEarlier))
	}
	return start, entries, nil
}

// hasPayloadAfter reports whether a record of entry above lsn may change a block.
func (a *Archive) hasPayloadAfter(ctx context.Context, entry runEntry, lsn uint64) (bool, error) {
	emptySize := (entry.last.LSN - entry.previous.LSN) * uint64(new(wire.TimedRecord).EstimateSize())
	if entry.last.LSN <= lsn || uint64(entry.recordSize) == emptySize {
		return false, nil
	} else if entry.previous.LSN >= lsn {
		return true, nil
	}
	records, err := a.readRun(ctx, &entry)
	if errors.Is(err, ErrDamaged) {
		return true, nil
	}
	return slices.ContainsFunc(records, func(record wire.TimedRecord) bool { return record.LSN > lsn && len(record.Payload) > 0 }), err
}
