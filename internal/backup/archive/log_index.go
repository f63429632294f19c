package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// requestConcurrency is the number of small requests that one operation has in flight.
	requestConcurrency = 32
	// maxReadAttemptCount bounds the regroupings that can interrupt one reader.
	maxReadAttemptCount = 16
)

// runInParallel calls task for the indexes below count, limit at a time, and starts none after an error.
func runInParallel(ctx context.Context, limit, count int, task func(ctx context.Context, index int) error) error {
	tasks, taskCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(limit)
	for index := 0; index < count && taskCtx.Err() == nil; index++ {
		tasks.Go(func() error { return task(taskCtx, index) })
	}
	return cmp.Or(tasks.Wait(), ctx.Err())
}

// damagedObject is a log object whose directory cannot be read.
type damagedObject struct {
	*logObject
	err error
}

// logIndex is the directories of some log objects.
type logIndex struct {
	// entries is indexed by the ID of the series.
	entries map[string][]runEntry
	damaged []damagedObject
	// isRemoved is indexed by the key of a log object.
	isRemoved map[string]bool
}

// readLogIndex takes objects that a listing of parent has shown, and keeps the entries whose series ID starts with idPrefix.
// It omits an object only if a second listing confirms its removal.
func (a *Archive) readLogIndex(ctx context.Context, parent string, objects []*logObject, idPrefix string) (*logIndex, error) {
	index := &logIndex{entries: map[string][]runEntry{}, isRemoved: map[string]bool{}}
	var mutex sync.Mutex
	err := runInParallel(ctx, requestConcurrency, len(objects), func(ctx context.Context, objectIndex int) error {
		directory, err := a.readDirectory(ctx, objects[objectIndex])
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range directory.entries {
			if strings.HasPrefix(entry.seriesID, idPrefix) {
				index.entries[entry.seriesID] = append(index.entries[entry.seriesID], entry)
			}
		}
		switch {
		case errors.Is(err, ErrDamaged):
			index.damaged = append(index.damaged, damagedObject{objects[objectIndex], err})
		case errors.Is(err, errRemoved):
			// A marker alone was already obsolete at the listing.
			if object := objects[objectIndex]; object.hasContent {
				index.isRemoved[object.key] = true
			}
		default:
			return err
		}
		return nil
	})
	if err != nil || len(index.isRemoved) == 0 {
		return index, err
	}
	remaining, err := a.listLogObjects(ctx, parent)
	for _, object := range remaining {
		if object.hasContent && index.isRemoved[object.key] {
			return index, fmt.Errorf("the bucket lists the object %s, but answers a read of it with \"not found\"", object.key)
		}
	}
	return index, err
}

// LogReader finds the records of series, and reads the directories of the bundles only once for all of them.
// It sees every record that was stored before its first use. It is safe for concurrent use.
type LogReader struct {
	archive  *Archive
	idPrefix string

	mutex   sync.Mutex
	bundles *logIndex
	// observations is nil until they have been listed.
	observations *[]observation
}

// NewLogReader returns a reader for all series.
func (a *Archive) NewLogReader() *LogReader { return &LogReader{archive: a} }

// NewLogReader returns a reader for s and its snapshots.
func (s Series) NewLogReader() *LogReader { return &LogReader{archive: s.archive, idPrefix: s.ID} }

// getBundles reads the bundles if the reader has none yet, or still has outdated.
func (r *LogReader) getBundles(ctx context.Context, outdated *logIndex) (*logIndex, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bundles != nil && r.bundles != outdated {
		return r.bundles, nil
	}
	objects, err := r.archive.listLogObjects(ctx, logDirectory)
	if err != nil {
		return nil, err
	}
	bundles, err := r.archive.readLogIndex(ctx, logDirectory, objects, r.idPrefix)
	if err == nil {
		r.bundles = bundles
	}
	return bundles, err
}

// seriesLog is the runs of one series by their first LSN, and the damaged objects that may have had more.
type seriesLog struct {
	entries []runEntry
	damaged []damagedObject
	bundles *logIndex
}

// useLog passes the result of readLog to use, and repeats both while use fails with errRemoved. use may advance afterLSN.
func (r *LogReader) useLog(ctx context.Context, s Series, afterLSN *uint64, maxTime int64, use func([]runEntry) error) (_ []damagedObject, err error) {
	var log seriesLog
	for range maxReadAttemptCount {
		if log, err = r.readLog(ctx, s, *afterLSN, maxTime, log.bundles); err == nil {
			err = use(log.entries)
		}
		if !errors.Is(err, errRemoved) {
			break
		}
	}
	return log.damaged, err
}

// readLog omits the runs that end at or below afterLSN, or start after maxTime. outdated is seriesLog.bundles of a result that has led to errRemoved, or nil.
func (r *LogReader) readLog(ctx context.Context, s Series, afterLSN uint64, maxTime int64, outdated *logIndex) (log seriesLog, err error) {
	// A regrouping creates segments and then deletes bundles, so this order misses no record.
	if log.bundles, err = r.getBundles(ctx, outdated); err != nil {
		return log, err
	}
	objects, err := s.archive.listLogObjects(ctx, s.getKey(logDirectory, ""))
	if err != nil {
		return log, err
	}
	objects = slices.DeleteFunc(objects, func(object *logObject) bool { return object.tag <= afterLSN || object.firstTime > maxTime })
	segments, err := s.archive.readLogIndex(ctx, s.getKey(logDirectory, ""), objects, s.ID)
	if err == nil && len(segments.isRemoved) > 0 {
		err = errRemoved // A prune may have replaced it with a shorter one.
	}
	log.damaged = slices.Concat(segments.damaged, log.bundles.damaged)
	log.entries = slices.DeleteFunc(slices.Concat(segments.entries[s.ID], log.bundles.entries[s.ID]), func(entry runEntry) bool {
		return entry.last.LSN <= afterLSN || entry.firstTime > maxTime
	})
	sortEntries(log.entries)
	return log, err
}

func sortEntries(entries []runEntry) {
	slices.SortFunc(entries, func(a, b runEntry) int {
		return cmp.Or(cmp.Compare(a.previous.LSN, b.previous.LSN), cmp.Compare(a.firstTime, b.firstTime))
	})
}
