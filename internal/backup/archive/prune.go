package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
)

// abandonedLayerAge is the age from which a layer cannot get a manifest. It allows for clocks that differ by passTimeout.
const abandonedLayerAge = 2 * passTimeout

// Pruning is the result of Series.Prune.
type Pruning struct {
	// Name is the lock name, or empty if the series has no point.
	Name string
	// ObjectCount is the number of deleted objects.
	ObjectCount int
}

// prunePlan is the work of one prune of a series.
type prunePlan struct {
	// keepsDeletions is an input. It limits the plan to what precedes the first deletion, which needs no erasure record.
	keepsDeletions bool
	// name is that of Pruning.
	name string
	// keys is in the order in which the objects may be deleted.
	keys []string
	// oldest is the first point to retain, or nil. dropped has the points before it.
	oldest  *Manifest
	dropped []Point
	// pointNames is the listing of the point directory.
	pointNames []string
	// erasureTime is that of the latest deletion among oldest and dropped, or zero.
	erasureTime time.Time
	// straddling has the segments that may have records from both sides of oldest, if that has no older blocks.
	straddling []*logObject
}

// Prune deletes what no restore to cutoff or a later time needs. It skips a series whose
// name does not start with prefix. Every point that remains after an interruption is complete.
// It fails instead of deleting commits that the cluster may have lost.
func (s Series) Prune(ctx context.Context, cutoff time.Time, prefix string) (Pruning, error) {
	return s.pruneObjects(ctx, cutoff, prefix, false)
}

// PruneLostCommits is Prune that also deletes the commits that the cluster may have lost.
func (s Series) PruneLostCommits(ctx context.Context, cutoff time.Time, prefix string) (Pruning, error) {
	return s.pruneObjects(ctx, cutoff, prefix, true)
}

func (s Series) pruneObjects(ctx context.Context, cutoff time.Time, prefix string, discardsLost bool) (result Pruning, err error) {
	var plan prunePlan
	err = s.planPrune(ctx, cutoff, prefix, &plan)
	if result.Name = plan.name; err != nil {
		return result, err
	}
	if s.archive.probeErr != nil && len(plan.pointNames)%listPageSize == 0 && len(plan.keys) > 0 {
		return result, fmt.Errorf("the objects of series %s stay, because the listing of its points may be incomplete: %w", s.ID, s.archive.probeErr)
	}
	if len(plan.dropped) > 0 && !discardsLost {
		if err := s.checkLosses(ctx, &plan); err != nil {
			return result, err
		}
	}
	if err := s.verifySuccessor(ctx, plan.dropped, plan.oldest); err != nil {
		return result, s.ignoreIfPruned(ctx, Point{sequence: plan.oldest.sequence}, err)
	}
	if !plan.erasureTime.IsZero() {
		if err = s.recordErasure(ctx, plan.erasureTime); errors.Is(err, ErrWriteFailed) {
			result.ObjectCount, err = s.freeSpaceAndRecordErasure(ctx, cutoff, prefix, &plan)
		}
		if err != nil {
			return result, err
		}
	}
	deletedCount, err := s.archive.deleteObjects(ctx, plan.keys)
	result.ObjectCount += deletedCount
	for _, segment := range plan.straddling {
		if err == nil {
			if err = s.trimSegment(ctx, segment, plan.oldest); errors.Is(err, errRemoved) {
				err = nil
			}
		}
	}
	return result, err
}

// freeSpaceAndRecordErasure is for a storage that may be full. It deletes what precedes the first deletion, and removes that from plan.keys.
// Until the erasure is recorded, that point makes a restore to an earlier time fail; see explainMissingState.
func (s Series) freeSpaceAndRecordErasure(ctx context.Context, cutoff time.Time, prefix string, plan *prunePlan) (deletedCount int, err error) {
	partial := prunePlan{keepsDeletions: true}
	if err := s.planPrune(ctx, cutoff, prefix, &partial); err != nil {
		return 0, err
	}
	if deletedCount, err = s.archive.deleteObjects(ctx, partial.keys); err != nil {
		return deletedCount, err
	}
	slices.Sort(partial.keys)
	plan.keys = slices.DeleteFunc(plan.keys, func(key string) bool {
		_, isDeleted := slices.BinarySearch(partial.keys, key)
		return isDeleted
	})
	if err := s.recordErasure(ctx, plan.erasureTime); err != nil {
		return deletedCount, fmt.Errorf("the points before its first deletion are erased; the name and later points stay until a prune can write: %w", err)
	}
	return deletedCount, nil
}

// verifySuccessor fails unless successor is as intact as the dropped points. The layers that it shares with the first of them cannot
// make a difference, so each layer is read once in its life.
func (s Series) verifySuccessor(ctx context.Context, dropped []Point, successor *Manifest) error {
	if len(dropped) == 0 {
		return nil
	}
	layers := slices.Clone(successor.layers)
	if first, err := s.ReadManifest(ctx, dropped[0]); err == nil {
		layers = slices.DeleteFunc(layers, func(added layer) bool { return slices.Contains(first.layers, added) })
	}
	if err := s.verifyLayers(ctx, layers); err != nil {
		return fmt.Errorf("the points before %s stay until an intact one replaces them: %w", FormatTime(successor.Time), err)
	}
	return nil
}

// planPrune sets only plan.name if the series is to be skipped.
func (s Series) planPrune(ctx context.Context, cutoff time.Time, prefix string, plan *prunePlan) error {
	// The layers and segments are listed first, so that none is judged by points that are older than the listing.
	layerNames, err := s.archive.listNames(ctx, s.getKey(layerDirectory, ""))
	if err != nil {
		return err
	}
	segments, err := s.archive.listLogObjects(ctx, s.getKey(logDirectory, ""))
	if err != nil {
		return err
	}
	pointNames, err := s.archive.listNames(ctx, s.getKey(pointDirectory, ""))
	if err != nil {
		return err
	}
	points, err := s.resolvePoints(ctx, pointNames)
	if err != nil {
		return err
	}
	// oldest is the first point to retain: the one that a restore to cutoff takes.
	var oldest, newest Point
	var dropped []Point
	expiredCount := countPointsUntil(points, cutoff)
	if plan.keepsDeletions {
		if expiredCount = slices.IndexFunc(points[:expiredCount], func(point Point) bool { return point.IsDeleted }) + 1; expiredCount == 0 {
			return nil // A concurrent prune has erased it.
		}
	}
	if len(points) > 0 {
		index := max(expiredCount, 1) - 1
		dropped, points, oldest, newest = points[:index], points[index:], points[index], points[len(points)-1]
	}
	// Stalled writers can have added the first points under the numbers of pruned ones, on whose layers later points build.
	// Such a point is no predecessor of any other. So after the first real predecessor, no point uses another old layer.
	var usedLayers []layer
	var oldestManifest *Manifest
	var previousID uint64
	for _, point := range points {
		manifest, err := s.ReadManifest(ctx, point)
		if err != nil {
			return s.ignoreIfPruned(ctx, point, err)
		} else if plan.name = manifest.Name; !strings.HasPrefix(plan.name, prefix) {
			return nil
		}
		if oldestManifest = cmp.Or(oldestManifest, manifest); previousID != 0 && manifest.predecessorID == previousID {
			break
		}
		usedLayers, previousID = append(usedLayers, manifest.layers...), manifest.getID(point.sequence)
	}
	plan.oldest, plan.dropped, plan.pointNames = oldestManifest, dropped, pointNames
	for _, point := range append(slices.Clone(dropped), oldest) {
		if point.IsDeleted && !point.Time.After(cutoff) {
			plan.erasureTime = point.Time
		}
	}
	var oldestKeys, erasureKeys []string
	for _, name := range slices.Backward(pointNames) {
		erasureTime := s.getSnapshotErasureRecord().parseTime(name)
		switch point, _ := parsePointName(name); {
		case !erasureTime.IsZero() && (len(points) == 0 || !oldest.Time.Before(erasureTime)):
			erasureKeys = append(erasureKeys, s.getKey(pointDirectory, name))
		case strings.HasPrefix(name, reservationName) && (len(points) > 0 || s.isReservationAbandoned(ctx)), point.sequence != 0 && point.sequence < oldest.sequence:
			plan.keys = append(plan.keys, s.getKey(pointDirectory, name))
		case point.sequence == oldest.sequence:
			oldestKeys = append(oldestKeys, s.getKey(pointDirectory, name))
		}
	}
	plan.keys = append(plan.keys, erasureKeys...)
	for _, name := range layerNames {
		id, isValid := parseLayerID(name)
		isExpired := id.sequence <= oldest.sequence && !oldest.Time.After(cutoff) &&
			!slices.ContainsFunc(usedLayers, func(used layer) bool { return used.layerID == id })
		isAbandoned := id.sequence > newest.sequence && time.Since(time.Unix(id.startTime, 0)) > abandonedLayerAge
		if isValid && (isExpired || isAbandoned) {
			plan.keys = append(plan.keys, s.getKey(layerDirectory, name))
		}
	}
	for _, segment := range segments {
		isObsolete := isSegmentExpired(segment, plan.oldest, cutoff)
		if !isObsolete && segment.hasMarker && !segment.hasContent {
			if isObsolete, err = s.archive.hasReceipt(ctx, segment); err != nil {
				return err
			}
		}
		if isObsolete {
			plan.keys = append(plan.keys, segment.listDeletionOrder()...)
		} else if plan.oldest != nil && len(plan.oldest.layers) <= 1 && !oldest.Time.After(cutoff) && segment.hasMarker && segment.firstTime < plan.oldest.GetScanTime().UnixMicro() {
			plan.straddling = append(plan.straddling, segment)
		}
	}
	if oldest.IsDeleted && !oldest.Time.After(cutoff) && !plan.keepsDeletions {
		plan.keys = append(plan.keys, oldestKeys...)
	}
	return nil
}

// PruneUnusedLog deletes the segments up to cutoff if the series has no point. The database must have been
// absent at some time since cutoff, so that no running pass needs them. Prune waits for abandonedLayerAge instead.
func (s Series) PruneUnusedLog(ctx context.Context, cutoff time.Time) error {
	if sequence, err := s.findNewestSequence(ctx); sequence != 0 || err != nil {
		return err
	}
	segments, err := s.archive.listLogObjects(ctx, s.getKey(logDirectory, ""))
	for _, segment := range segments {
		if err == nil && segment.lastTime <= cutoff.UnixMicro() {
			_, err = s.archive.deleteObjects(ctx, segment.listDeletionOrder())
		}
	}
	return err
}

// isSegmentExpired takes the first retained point, or nil if the series has none.
func isSegmentExpired(segment *logObject, oldest *Manifest, cutoff time.Time) bool {
	lastTime := time.UnixMicro(segment.lastTime)
	if lastTime.After(cutoff) {
		return false
	} else if oldest == nil {
		return time.Since(lastTime) > abandonedLayerAge // The first pass may still be running.
	}
	// Records above the LSN of oldest that are much older than that point belong to a lost history.
	return oldest.supersedesRecords(segment.tag, segment.lastTime) || oldest.Time.Sub(lastTime) > abandonedLayerAge
}

// supersedesRecords reports whether no restore from m or a later point needs a record up to maxLSN and maxTime.
func (m *Manifest) supersedesRecords(maxLSN uint64, maxTime int64) bool {
	return maxTime <= m.Time.UnixMicro() && (!m.Position.Exists || maxLSN <= m.Position.LSN)
}

// ignoreIfPruned returns readErr, unless a concurrent prune has deleted point and so explains it.
func (s Series) ignoreIfPruned(ctx context.Context, point Point, readErr error) error {
	if errors.Is(readErr, bucket.ErrNotFound) {
		if points, err := s.ListPoints(ctx); err == nil && (len(points) == 0 || points[0].sequence > point.sequence) {
			return nil
		}
	}
	return readErr
}
