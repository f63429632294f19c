package archive

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// listForks takes the runs after a point by their first LSN. It yields each two runs that have different records at one LSN.
// The cluster has kept the one whose branch ends later.
func (r *markReader) listForks(ctx context.Context, entries []runEntry) iter.Seq2[runEntry, runEntry] {
	return func(yield func(lost, replacement runEntry) bool) {
		for index, first := range entries {
			for _, second := range entries[index+1:] {
				if second.previous.LSN >= first.last.LSN {
					break
				} else if !r.isFork(ctx, &first, &second) {
					continue
				}
				lost, replacement := first, second
				if r.findBranchEnd(ctx, entries, second) < r.findBranchEnd(ctx, entries, first) {
					lost, replacement = second, first
				}
				if !yield(lost, replacement) {
					return
				}
			}
		}
	}
}

// isFork takes two runs whose LSNs overlap. Only a late run repeats records under another timeline, which decides if one is damaged.
func (r *markReader) isFork(ctx context.Context, first, second *runEntry) bool {
	lsn := min(first.last.LSN, second.last.LSN)
	firstMark, secondMark := r.readMark(ctx, first, lsn), r.readMark(ctx, second, lsn)
	if firstMark == (Mark{}) || secondMark == (Mark{}) {
		return !first.isLate && !second.isLate && first.timelineID != second.timelineID
	}
	return firstMark != secondMark
}

// findBranchEnd returns the latest time of run and of the runs that follow it without a gap.
func (r *markReader) findBranchEnd(ctx context.Context, entries []runEntry, run runEntry) int64 {
	return max(run.lastTime, r.followToEnd(ctx, &Manifest{Position: wire.Position{LSN: run.last.LSN, Checksum: run.last.Checksum}}, entries).maxTime)
}

// findForkTime returns the time of the last record of a history that another has replaced, or zero.
func (r *markReader) findForkTime(ctx context.Context, entries []runEntry) (forkTime time.Time) {
	for lost, replacement := range r.listForks(ctx, entries) {
		if endTime := max(findLostHistoryEnd(entries, lost, replacement), r.findBranchEnd(ctx, entries, lost)); endTime > forkTime.UnixMicro() {
			forkTime = time.UnixMicro(endTime)
		}
	}
	return forkTime
}

// findLostHistoryEnd returns the time of the last record that continues lost. Before replacement, its own history has only lower LSNs than lost.last.
func findLostHistoryEnd(entries []runEntry, lost, replacement runEntry) int64 {
	endTime := lost.lastTime
	for _, entry := range entries {
		if entry.last.LSN >= lost.last.LSN && entry.lastTime < replacement.firstTime {
			endTime = max(endTime, entry.lastTime)
		}
	}
	return endTime
}

// skipEmptyForks passes the forks whose lost records change no block, such as those of an open and a close.
// It returns the mark at the last of them, or else start, and the runs from there on.
func (r *markReader) skipEmptyForks(ctx context.Context, start Mark, entries []runEntry) (Mark, []runEntry, error) {
	for lost, replacement := range r.listForks(ctx, entries) {
		if !r.hasMark(ctx, &lost, replacement.previous) || lost.lastTime >= replacement.firstTime {
			return start, entries, r.err
		}
		isEarlier := func(entry runEntry) bool { return entry.lastTime < replacement.firstTime }
		for _, entry := range entries {
			if !isEarlier(entry) {
				continue
			} else if hasPayload, err := r.archive.hasPayloadAfter(ctx, entry, replacement.previous.LSN); hasPayload || err != nil {
				return start, entries, err
			}
		}
		return r.skipEmptyForks(ctx, replacement.previous, slices.DeleteFunc(entries, isEarlier))
	}
	return start, entries, r.err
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
