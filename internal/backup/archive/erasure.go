package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// An erased series leaves no trace of its name. So that a restore to an earlier time does not omit it
// silently, an empty object has the time of the latest deletion whose database or snapshot has been erased.
// The series of a database has one for its own snapshots, because other names can have a shorter retention.
const (
	erasureDirectory      = "erased"
	snapshotErasurePrefix = "snapshot-erasure-"
)

// erasureRecord is the objects whose names are namePrefix and a time. kind names what has been erased.
type erasureRecord struct {
	archive                     *Archive
	kind, directory, namePrefix string
}

func (a *Archive) getErasureRecord(isSnapshot bool) erasureRecord {
	kind := "databases"
	if isSnapshot {
		kind = "snapshots"
	}
	return erasureRecord{a, kind, path.Join(erasureDirectory, kind), ""}
}

func (s Series) getSnapshotErasureRecord() erasureRecord {
	return erasureRecord{s.archive, "snapshots", s.getKey(pointDirectory, ""), snapshotErasurePrefix}
}

// parseTime returns zero unless name belongs to r.
func (r erasureRecord) parseTime(name string) time.Time {
	if digits, hasPrefix := strings.CutPrefix(name, r.namePrefix); hasPrefix {
		if microseconds, err := strconv.ParseUint(digits, 16, 63); err == nil {
			return time.UnixMicro(int64(microseconds))
		}
	}
	return time.Time{}
}

// listObjects returns the ascending keys, and the time of the last one or zero.
func (r erasureRecord) listObjects(ctx context.Context) (keys []string, latestTime time.Time, err error) {
	names, err := r.archive.listNames(ctx, r.directory)
	for _, name := range names {
		if erasureTime := r.parseTime(name); !erasureTime.IsZero() {
			keys, latestTime = append(keys, path.Join(r.directory, name)), erasureTime
		}
	}
	return keys, latestTime, err
}

func (r erasureRecord) advanceTime(ctx context.Context, deletionTime time.Time) error {
	keys, latestTime, err := r.listObjects(ctx)
	if err != nil || !deletionTime.After(latestTime) {
		return err
	}
	key := path.Join(r.directory, fmt.Sprintf("%s%016x", r.namePrefix, deletionTime.UnixMicro()))
	if err := ignoreExisting(r.archive.writeObject(ctx, key, nil)); err != nil {
		return err
	}
	_, err = r.archive.deleteObjects(ctx, keys)
	return err
}

func (r erasureRecord) checkLimit(ctx context.Context, limit time.Time) error {
	_, latestTime, err := r.listObjects(ctx)
	if err == nil && limit.Before(latestTime) {
		return fmt.Errorf("that time is before the retention: a prune has erased %s that existed until %s, so the backup may lack some of that time", r.kind, FormatTime(latestTime))
	}
	return err
}

// recordErasure precedes the removal of the points of s that record a deletion up to deletionTime.
func (s Series) recordErasure(ctx context.Context, deletionTime time.Time) error {
	databaseID, _, isSnapshot := strings.Cut(s.ID, "-")
	if err := s.archive.getErasureRecord(isSnapshot).advanceTime(ctx, deletionTime); err != nil || !isSnapshot {
		return err
	}
	// Only a state from before deletionTime can lack the snapshot.
	database := s.archive.GetSeriesByID(databaseID)
	points, err := database.ListPoints(ctx)
	if err != nil || len(points) == 0 || !points[0].Time.Before(deletionTime) {
		return err
	}
	return database.getSnapshotErasureRecord().advanceTime(ctx, deletionTime)
}

// CheckErasures fails if a prune has erased a database or snapshot that may have existed at limit. It follows the listings of a restore.
func (a *Archive) CheckErasures(ctx context.Context, limit time.Time) error {
	return cmp.Or(a.getErasureRecord(false).checkLimit(ctx, limit), a.getErasureRecord(true).checkLimit(ctx, limit))
}

// CheckSnapshotErasures is CheckErasures for the snapshots of s.
func (s Series) CheckSnapshotErasures(ctx context.Context, limit time.Time) error {
	return s.getSnapshotErasureRecord().checkLimit(ctx, limit)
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
		runs, isTrimmed = AppendRuns(runs, Run{SeriesID: s.ID, TimelineID: entry.timelineID, Records: kept, FollowsStored: entry.followsStored && len(kept) == len(records)}), isTrimmed || len(kept) < len(records)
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
