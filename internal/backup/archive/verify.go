package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Verification is the result of Series.Verify.
type Verification struct {
	// Name is the lock name, or empty if no manifest is intact.
	Name       string
	PointCount int
	// Problems has an error for each damaged manifest and segment, and for the first damaged object of each layer.
	Problems []error
}

// Verify reads every object that a point needs, once. Its error means that the check is incomplete.
func (s Series) Verify(ctx context.Context) (result Verification, err error) {
	points, err := s.ListPoints(ctx)
	if err != nil {
		return result, err
	}
	if err := s.checkConsecutive(ctx, points); err != nil {
		result.Problems = append(result.Problems, err)
	}
	layerErrors := map[layerID]error{}
	// manifests omits the deletions of allManifests.
	var manifests, allManifests []*Manifest
	for pointIndex, point := range points {
		manifest, err := s.ReadManifest(ctx, point)
		errs := []error{err}
		if err == nil && !point.IsDeleted {
			manifests = append(manifests, manifest)
		}
		if err == nil {
			result.Name, allManifests = manifest.Name, append(allManifests, manifest)
			for _, used := range manifest.layers {
				if _, isVerified := layerErrors[used.layerID]; !isVerified {
					layerErrors[used.layerID] = s.verifyLayer(ctx, used)
				}
				errs = append(errs, layerErrors[used.layerID])
			}
		}
		if cmp.Or(errs...) == nil && pointIndex == len(points)-1 && !point.IsDeleted {
			errs = append(errs, manifest.verifyDigest(ctx, s.mergeIndexes(manifest.layers)))
		}
		for _, err := range errs {
			if err != nil && !errors.Is(err, ErrDamaged) {
				return result, err
			} else if !slices.Contains(result.Problems, err) && s.ignoreIfPruned(ctx, point, err) != nil {
				result.Problems = append(result.Problems, err)
			}
		}
		result.PointCount++
	}
	problems, err := s.archive.verifyLogObjects(ctx, s.getKey(logDirectory, ""), 1, func(segment *logObject) bool {
		// A repeated request can create the marker of a segment that has expired.
		return !segment.hasContent && (len(manifests) == 0 || manifests[0].supersedesRecords(segment.tag, segment.lastTime))
	})
	if result.Problems = append(result.Problems, problems...); err != nil {
		return result, err
	}
	problems, err = s.verifyLogEnds(ctx, allManifests)
	result.Problems = append(result.Problems, problems...)
	return result, err
}

// VerifyNewestLog finds what Series.Verify cannot: an object after the newest point that is lost together with its marker.
func (r *LogReader) VerifyNewestLog(ctx context.Context, s Series) error {
	audit, err := r.AuditSeries(ctx, s, false)
	// Series.Verify checks the points, which a concurrent prune can delete.
	if errors.Is(err, ErrConflict) || audit.NeedsBase {
		return nil
	}
	return cmp.Or(err, audit.Damage)
}

// VerifyBundles returns an error in problems for each damaged bundle. err means that the check is incomplete.
// It precedes Series.Verify, because a regrouping moves records to the series.
func (a *Archive) VerifyBundles(ctx context.Context) (problems []error, err error) {
	return a.verifyLogObjects(ctx, logDirectory, regroupConcurrency, func(*logObject) bool { return false })
}

func (a *Archive) verifyLogObjects(ctx context.Context, parent string, concurrency int, isSkipped func(*logObject) bool) (problems []error, err error) {
	objects, err := a.listLogObjects(ctx, parent)
	if err != nil {
		return nil, err
	}
	objects = slices.DeleteFunc(objects, isSkipped)
	problems = make([]error, len(objects))
	err = runInParallel(ctx, concurrency, len(objects), func(ctx context.Context, index int) error {
		if _, _, err := a.readLogObject(ctx, objects[index]); errors.Is(err, ErrDamaged) {
			problems[index] = err
		} else if !errors.Is(err, errRemoved) {
			return err
		}
		return nil
	})
	return slices.DeleteFunc(problems, func(problem error) bool { return problem == nil }), err
}

func (s Series) verifyLayers(ctx context.Context, layers []layer) error {
	for _, verified := range layers {
		if err := s.verifyLayer(ctx, verified); err != nil {
			return err
		}
	}
	return nil
}

func (s Series) verifyLayer(ctx context.Context, verified layer) error {
	for indexOffset := uint64(0); indexOffset < verified.storedBlockCount; indexOffset += indexBlockCount {
		expected, err := s.readIndex(ctx, verified, indexOffset)
		if err != nil {
			return err
		}
		tasks, ctx := errgroup.WithContext(ctx)
		for first := 0; first < len(expected.blocks); first += partBlockCount {
			s.archive.startPartTask(ctx, tasks, func() error {
				var stored part
				key, end := s.getPartKey(verified.layerID, indexOffset+uint64(first)), min(first+partBlockCount, len(expected.blocks))
				if err := s.archive.readValue(ctx, key, &stored); err != nil {
					return err
				}
				if !slices.Equal(stored.blocks, expected.blocks[first:end]) || !slices.Equal(stored.computeDigests(verified.hash), expected.digests[first:end]) {
					return fmt.Errorf("%w: object %s has other blocks than its index", ErrDamaged, key)
				}
				return nil
			})
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
	}
	return nil
}
