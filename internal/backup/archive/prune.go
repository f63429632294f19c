package archive

import (
	"context"
	"errors"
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

// Prune deletes what no restore to cutoff or a later time needs. It skips a series whose
// name does not start with prefix. Every point that remains after an interruption is complete.
func (s Series) Prune(ctx context.Context, cutoff time.Time, prefix string) (result Pruning, err error) {
	keys, err := s.listExpiredKeys(ctx, cutoff, prefix, &result)
	if err == nil {
		result.ObjectCount, err = s.archive.deleteObjects(ctx, keys)
	}
	return result, err
}

// listExpiredKeys returns them in the order in which they may be deleted, and sets result.Name.
func (s Series) listExpiredKeys(ctx context.Context, cutoff time.Time, prefix string, result *Pruning) (keys []string, err error) {
	// The layers and segments are listed first, so that none is judged by points that are older than the listing.
	layerNames, err := s.archive.listNames(ctx, s.getKey(layerDirectory, ""))
	if err != nil {
		return nil, err
	}
	segments, err := s.archive.listLogObjects(ctx, s.getKey(logDirectory, ""))
	if err != nil {
		return nil, err
	}
	pointNames, err := s.archive.listNames(ctx, s.getKey(pointDirectory, ""))
	if err != nil {
		return nil, err
	}
	points, err := s.resolvePoints(ctx, pointNames)
	if err != nil {
		return nil, err
	}
	// oldest is the first point to retain: the one that a restore to cutoff takes.
	var oldest, newest Point
	var usedLayers []layer
	if len(points) > 0 {
		points = points[max(countPointsUntil(points, cutoff), 1)-1:]
		oldest, newest = points[0], points[len(points)-1]
	}
	// Stalled writers can have added the first points under the numbers of pruned ones, on whose layers later points build.
	// Such a point is no predecessor of any other. So after the first real predecessor, no point uses another old layer.
	var previousID, oldestLSN uint64
	for _, point := range points {
		manifest, err := s.ReadManifest(ctx, point)
		if err != nil {
			return nil, s.ignoreIfPruned(ctx, point, err)
		} else if result.Name = manifest.Name; !strings.HasPrefix(result.Name, prefix) {
			return nil, nil
		}
		if point == oldest {
			oldestLSN = manifest.Position.LSN
		}
		if previousID != 0 && manifest.predecessorID == previousID {
			break
		}
		usedLayers, previousID = append(usedLayers, manifest.layers...), manifest.getID(point.sequence)
	}
	var oldestKeys []string
	for _, name := range slices.Backward(pointNames) {
		if point, _ := parsePointName(name); point.sequence != 0 && point.sequence < oldest.sequence {
			keys = append(keys, s.getKey(pointDirectory, name))
		} else if point.sequence == oldest.sequence {
			oldestKeys = append(oldestKeys, s.getKey(pointDirectory, name))
		}
	}
	for _, name := range layerNames {
		id, isValid := parseLayerID(name)
		isExpired := id.sequence <= oldest.sequence && !oldest.Time.After(cutoff) &&
			!slices.ContainsFunc(usedLayers, func(used layer) bool { return used.layerID == id })
		isAbandoned := id.sequence > newest.sequence && time.Since(time.Unix(id.startTime, 0)) > abandonedLayerAge
		if isValid && (isExpired || isAbandoned) {
			keys = append(keys, s.getKey(layerDirectory, name))
		}
	}
	for _, segment := range segments {
		if isSegmentExpired(segment, points, oldestLSN, cutoff) {
			keys = append(keys, segment.listDeletionOrder()...)
		}
	}
	if oldest.IsDeleted && !oldest.Time.After(cutoff) {
		keys = append(keys, oldestKeys...)
	}
	return keys, nil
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

// isSegmentExpired takes the retained points, and the LSN of the first.
func isSegmentExpired(segment *logObject, points []Point, oldestLSN uint64, cutoff time.Time) bool {
	lastTime := time.UnixMicro(segment.lastTime)
	if lastTime.After(cutoff) {
		return false
	} else if len(points) == 0 {
		return time.Since(lastTime) > abandonedLayerAge // The first pass may still be running.
	}
	// Records above oldestLSN that are much older than that point belong to a lost history.
	age := points[0].Time.Sub(lastTime)
	return age >= 0 && (points[0].IsDeleted || segment.tag <= oldestLSN) || age > abandonedLayerAge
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
