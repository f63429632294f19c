package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// An erased series leaves no trace of its name. So that a restore to an earlier time does not omit it
// silently, an empty object has the time of the latest deletion whose database or snapshot has been erased.
const erasureDirectory = "erased"

func getErasureDirectory(isSnapshot bool) string {
	if isSnapshot {
		return path.Join(erasureDirectory, "snapshots")
	}
	return path.Join(erasureDirectory, "databases")
}

// listErasures returns the ascending keys, and the time of the last one or zero.
func (a *Archive) listErasures(ctx context.Context, isSnapshot bool) (keys []string, latestTime time.Time, err error) {
	names, err := a.listNames(ctx, getErasureDirectory(isSnapshot))
	for _, name := range names {
		if microseconds, err := strconv.ParseUint(name, 16, 63); err == nil {
			keys, latestTime = append(keys, path.Join(getErasureDirectory(isSnapshot), name)), time.UnixMicro(int64(microseconds))
		}
	}
	return keys, latestTime, err
}

// recordErasure precedes the erasure of the states of s before deletionTime.
func (s Series) recordErasure(ctx context.Context, deletionTime time.Time) error {
	keys, latestTime, err := s.archive.listErasures(ctx, s.IsSnapshot())
	if err != nil || !deletionTime.After(latestTime) {
		return err
	}
	key := path.Join(getErasureDirectory(s.IsSnapshot()), fmt.Sprintf("%016x", deletionTime.UnixMicro()))
	if err := ignoreExisting(s.archive.writeObject(ctx, key, nil)); err != nil {
		return err
	}
	_, err = s.archive.deleteObjects(ctx, keys)
	return err
}

// CheckErasures fails if a prune has erased a snapshot, or else a database, that may have existed at limit. It follows the listings of a restore.
func (a *Archive) CheckErasures(ctx context.Context, isSnapshot bool, limit time.Time) error {
	_, latestTime, err := a.listErasures(ctx, isSnapshot)
	if err == nil && limit.Before(latestTime) {
		return fmt.Errorf("that time is before the retention: a prune has erased %s that existed until %s, so the backup may lack some of that time",
			path.Base(getErasureDirectory(isSnapshot)), FormatTime(latestTime))
	}
	return err
}

// trimSegment replaces segment with one that lacks the records that oldest, the first retained point, has superseded.
func (s Series) trimSegment(ctx context.Context, segment *logObject, oldest *Manifest) error {
	directory, stored, err := s.archive.readLogObject(ctx, segment)
	if err != nil {
		return err
	}
	var runs []Run
	isTrimmed := false
	for index := range directory.entries {
		entry := &directory.entries[index]
		if uint64(entry.offset)+uint64(entry.storedSize) > uint64(len(stored)) {
			return describeDamage(segment.key, errWrongChecksum)
		}
		records, err := s.archive.decodeRun(entry, stored[entry.offset:][:entry.storedSize])
		if err != nil {
			return err
		}
		kept := slices.DeleteFunc(records, func(record wire.TimedRecord) bool { return oldest.supersedesRecords(record.LSN, record.Time) })
		runs, isTrimmed = AppendRuns(runs, Run{SeriesID: s.ID, TimelineID: entry.timelineID, Records: kept}), isTrimmed || len(kept) < len(records)
	}
	if !isTrimmed {
		return nil
	}
	if len(runs) > 0 {
		if err := s.archive.WriteBundle(ctx, s.archive.encodeLogObject(s.getKey(logDirectory, ""), segment.tag, runs)); err != nil {
			return err
		}
	}
	if err := s.archive.writeReceipt(ctx, []*logObject{segment}); err != nil {
		return err
	}
	_, err = s.archive.deleteObjects(ctx, segment.listDeletionOrder())
	return err
}
