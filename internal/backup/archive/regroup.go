package archive

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// regroupConcurrency is the number of log objects that a regrouping or a verification has in memory.
	regroupConcurrency = 8
	// abandonedBundleAge is the age from which a bundle without a marker is no longer expected to get one.
	abandonedBundleAge = 10 * time.Minute
)

// Regrouping moves the records of bundles into the segments of their series. Any number may run at once, and be
// interrupted: each deletes a bundle only after it has stored all of its records again, and readers ignore duplicates.
type Regrouping struct {
	// Writer selects all bundles of one service. Cutoff selects every bundle that has a record up to that time.
	Writer string
	Cutoff time.Time
	// ExpiryTime is the start of the retention. A damaged bundle stays until it ends before that time, and no retained point needs it.
	ExpiryTime time.Time
	// Spool is a temporary file for the bundles, which stay encrypted. It exceeds SpoolSize by at most regroupConcurrency bundles.
	Spool     *os.File
	SpoolSize int64
	// AwaitTurn, unless it is nil, is called before the segments of each series are written.
	AwaitTurn func(context.Context) error
	// ReportDamage, unless it is nil, gets the time of the last record of each damaged bundle.
	ReportDamage func(time.Time)
}

// spool is the bundles in Regrouping.Spool.
type spool struct {
	Regrouping
	archive *Archive

	mutex   sync.Mutex
	size    int64
	offsets map[*logObject]int64
	entries map[string][]runEntry
	// postponed has the bundles that did not fit.
	postponed []*logObject
	// obsolete has the bundles that may be deleted once the segments are stored.
	obsolete   []*logObject
	damageErrs []error
}

// Regroup wraps ErrDamaged if it has skipped a damaged bundle.
func (a *Archive) Regroup(ctx context.Context, options Regrouping) error {
	bundles, err := a.listLogObjects(ctx, logDirectory)
	bundles = slices.DeleteFunc(bundles, func(bundle *logObject) bool {
		// A marker that is created after the deletion would report a loss.
		isUnfinished := !bundle.hasMarker && time.Since(time.UnixMicro(bundle.lastTime)) < abandonedBundleAge
		isOnlyMarker := bundle.hasMarker && !bundle.hasContent
		return isUnfinished || !isOnlyMarker && bundle.tag != xxh3.HashString(options.Writer) && bundle.firstTime > options.Cutoff.UnixMicro()
	})
	var damageErrs []error
	for err == nil && len(bundles) > 0 {
		s := &spool{Regrouping: options, archive: a, offsets: map[*logObject]int64{}, entries: map[string][]runEntry{}}
		err = s.moveRecords(ctx, bundles)
		bundles, damageErrs = s.postponed, append(damageErrs, s.damageErrs...)
	}
	if err == nil {
		err = a.pruneReceipts(ctx)
	}
	return errors.Join(append(damageErrs, err)...)
}

func (s *spool) moveRecords(ctx context.Context, bundles []*logObject) error {
	if err := runInParallel(ctx, regroupConcurrency, len(bundles), func(ctx context.Context, index int) error { return s.addBundle(ctx, bundles[index]) }); err != nil {
		return err
	}
	ids := slices.Sorted(maps.Keys(s.entries))
	if err := runInParallel(ctx, regroupConcurrency, len(ids), func(ctx context.Context, index int) error { return s.writeSegments(ctx, Series{s.archive, ids[index]}) }); err != nil {
		return err
	}
	if len(s.obsolete) == 0 {
		return nil
	} else if err := s.archive.writeReceipt(ctx, s.obsolete); err != nil {
		return err
	}
	return runInParallel(ctx, regroupConcurrency, len(s.obsolete), func(ctx context.Context, index int) error {
		_, err := s.archive.deleteObjects(ctx, s.obsolete[index].listDeletionOrder())
		return err
	})
}

func (s *spool) tryPostpone(bundle *logObject) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.size > s.SpoolSize {
		s.postponed = append(s.postponed, bundle)
	}
	return s.size > s.SpoolSize
}

func (s *spool) addBundle(ctx context.Context, bundle *logObject) error {
	if s.tryPostpone(bundle) {
		return nil
	}
	directory, runs, err := s.archive.readLogObject(ctx, bundle)
	switch {
	case errors.Is(err, ErrDamaged):
		return s.skipDamagedBundle(ctx, bundle, directory, err)
	case errors.Is(err, errRemoved) && !bundle.hasContent:
		_, err = s.archive.deleteObjects(ctx, []string{bundle.key + markerSuffix})
		return err
	case errors.Is(err, errRemoved):
		return nil
	case err != nil:
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range directory.entries {
		s.entries[entry.seriesID] = append(s.entries[entry.seriesID], entry)
	}
	s.offsets[bundle], s.size, s.obsolete = s.size, s.size+int64(len(runs)), append(s.obsolete, bundle)
	_, err = s.Spool.WriteAt(runs, s.offsets[bundle])
	return err
}

// skipDamagedBundle keeps bundle, and with it its intact runs and the evidence of the damage, until no restore can need it.
// directory has no entry if it is damaged too.
func (s *spool) skipDamagedBundle(ctx context.Context, bundle *logObject, directory runDirectory, damageErr error) (err error) {
	isObsolete := bundle.lastTime <= s.ExpiryTime.UnixMicro()
	var affected []Series
	for _, entry := range directory.entries {
		affected = append(affected, Series{s.archive, entry.seriesID})
	}
	if isObsolete && len(affected) == 0 {
		if affected, err = s.archive.ListSeries(ctx); err != nil {
			return err
		}
	}
	for index := 0; index < len(affected) && isObsolete; index++ {
		if isObsolete, err = affected[index].startsAfter(ctx, bundle.lastTime); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isObsolete {
		s.obsolete = append(s.obsolete, bundle)
		return nil
	}
	if s.damageErrs = append(s.damageErrs, damageErr); s.ReportDamage != nil {
		s.ReportDamage(time.UnixMicro(bundle.lastTime))
	}
	return nil
}

// startsAfter reports whether no restore of s replays a record from up to recordTime.
func (s Series) startsAfter(ctx context.Context, recordTime int64) (bool, error) {
	points, err := s.ListPoints(ctx)
	index := slices.IndexFunc(points, func(point Point) bool { return !point.IsDeleted })
	if index < 0 {
		return err == nil, err
	}
	oldest, err := s.ReadManifest(ctx, points[index])
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return err == nil && oldest.GetScanTime().UnixMicro() > recordTime, err
}

func (s *spool) writeSegments(ctx context.Context, series Series) error {
	if s.AwaitTurn != nil {
		if err := s.AwaitTurn(ctx); err != nil {
			return err
		}
	}
	entries := s.entries[series.ID]
	for sortEntries(entries); len(entries) > 0; {
		var runs []Run
		var maxLSN uint64
		for size := 0; len(entries) > 0; entries = entries[1:] {
			entry := &entries[0]
			if size += int(entry.recordSize) + runOverhead; size > MaxLogObjectSize && len(runs) > 0 {
				break
			}
			stored := make([]byte, entry.storedSize)
			if _, err := s.Spool.ReadAt(stored, s.offsets[entry.object]+int64(entry.offset)); err != nil {
				return err
			}
			records, err := s.archive.decodeRun(entry, stored)
			if err != nil {
				return err
			}
			runs, maxLSN = AppendRuns(runs, Run{SeriesID: series.ID, TimelineID: entry.timelineID, Records: records, FollowsStored: entry.followsStored}), max(maxLSN, entry.last.LSN)
		}
		if err := s.archive.WriteBundle(ctx, s.archive.encodeLogObject(series.getKey(logDirectory, ""), maxLSN, runs)); err != nil {
			return err
		}
	}
	return nil
}
