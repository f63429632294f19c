package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// A log object that is lost together with its marker would look like a gap. So each point says how far
// the log of its predecessor has reached, and the bucket must have a record at each LSN up to there.
// After the newest point, a run that follows a stored record shows the same.

// logEnd is the last record that has followed a point without a gap, or one that the bucket has lost. The zero value says nothing.
type logEnd struct {
	lsn uint64
	// time is in microseconds since the Unix epoch.
	time int64
}

// StoredLog says that the bucket has had a record at each LSN after Start and up to Last. The zero value says nothing.
type StoredLog struct {
	Start, Last Mark
	// LastTime is that of the record at Last.
	LastTime time.Time
}

// ExtendLogEnd follows FindTip. If the bucket has lost the end of stored, the next point is then the evidence of that loss.
func (w *Writer) ExtendLogEnd(stored StoredLog) {
	// Records from before the scan of Newest can belong to a lost history, which a prune deletes.
	if w.logEnd.lsn != 0 && w.logEnd.lsn < stored.Last.LSN && GetMark(w.Newest.Position) == stored.Start && stored.LastTime.After(w.Newest.GetScanTime()) {
		w.logEnd = logEnd{stored.Last.LSN, stored.LastTime.UnixMicro()}
	}
}

// getLogEnd returns that of m, if successor has it. successor may be nil.
func (m *Manifest) getLogEnd(successor *Manifest) logEnd {
	if successor == nil || successor.predecessorID == 0 || successor.predecessorID != m.getID(m.sequence) {
		return logEnd{}
	}
	return successor.predecessorLogEnd
}

// checkLogEnd wraps ErrDamaged if no run has one of the records after afterLSN and up to lastLSN. They are at most at end.
// A damaged object may have the record, and its readers report that themselves.
func (r *LogReader) checkLogEnd(ctx context.Context, s Series, afterLSN, lastLSN uint64, end logEnd) error {
	if afterLSN >= min(lastLSN, end.lsn) {
		return nil
	}
	coveredLSN := afterLSN
	// A regrouping can delay the time of a record, by appending it to a later copy of its predecessor.
	for _, maxTime := range []int64{end.time, math.MaxInt64} {
		damagedObjects, err := r.useLog(ctx, s, &coveredLSN, maxTime, func(entries []runEntry) error {
			for index := 0; index < len(entries) && entries[index].previous.LSN <= coveredLSN; index++ {
				coveredLSN = max(coveredLSN, entries[index].last.LSN)
			}
			return nil
		})
		if err != nil || coveredLSN >= min(lastLSN, end.lsn) || len(damagedObjects) > 0 {
			return err
		}
	}
	return fmt.Errorf("%w: %s has lost the record at LSN %d, of a log that had reached %s",
		ErrDamaged, s.getKey(logDirectory, ""), coveredLSN+1, FormatTime(time.UnixMicro(end.time)))
}

// findLostRecord takes the LSN at which the log after point ends. It returns zero unless the bucket has lost the record before the next run.
func (r *LogReader) findLostRecord(ctx context.Context, s Series, point *Manifest, lastLSN uint64) (lost logEnd, err error) {
	_, err = r.useLog(ctx, s, &lastLSN, math.MaxInt64, func(entries []runEntry) error {
		index := slices.IndexFunc(entries, func(entry runEntry) bool { return !point.hasLostRecord(entry.timelineID, entry.lastTime) })
		if lost = (logEnd{}); index >= 0 && entries[index].previous.LSN > lastLSN && entries[index].followsStored {
			lost = logEnd{entries[index].previous.LSN, entries[index].firstTime}
		}
		return nil
	})
	if err != nil || lost == (logEnd{}) {
		return logEnd{}, err
	}
	// A listing is not atomic, so only one that starts after the run has been seen must have its predecessor.
	if err := s.NewLogReader().checkLogEnd(ctx, s, lost.lsn-1, lost.lsn, lost); !errors.Is(err, ErrDamaged) {
		return logEnd{}, err
	}
	return lost, nil
}

func hasRunAfter(entries []runEntry, lsn uint64) bool {
	return len(entries) > 0 && entries[len(entries)-1].previous.LSN > lsn
}

// verifyLogEnds takes the ascending manifests of s. It returns an error in problems for each whose log has lost an object.
func (s Series) verifyLogEnds(ctx context.Context, manifests []*Manifest) (problems []error, err error) {
	// The bundles concern all series, and few logs of earlier points are still there.
	segmentReader := &LogReader{archive: s.archive, idPrefix: s.ID, bundles: &logIndex{}}
	for index := 1; index < len(manifests); index++ {
		point := manifests[index-1]
		end := point.getLogEnd(manifests[index])
		if err = segmentReader.checkLogEnd(ctx, s, point.Position.LSN, end.lsn, end); errors.Is(err, ErrDamaged) {
			err = s.NewLogReader().checkLogEnd(ctx, s, point.Position.LSN, end.lsn, end)
		}
		if errors.Is(err, ErrDamaged) {
			// A prune deletes a point before its log.
			if _, readErr := s.ReadManifest(ctx, Point{sequence: point.sequence}); readErr == nil {
				problems = append(problems, err)
			} else if !errors.Is(readErr, ErrDamaged) {
				return problems, readErr
			}
		} else if err != nil {
			return problems, err
		}
	}
	return problems, nil
}
