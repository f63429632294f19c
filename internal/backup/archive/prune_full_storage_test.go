package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// refuseWrites is the hook of a bucket above its quota.
func refuseWrites(operation, _ string) error {
	if operation == "create" {
		return syscall.ENOSPC
	}
	return nil
}

func (f *fixture) countLayerObjects() int {
	return len(slices.DeleteFunc(f.listKeys(), func(key string) bool { return !strings.Contains(key, "/"+layerDirectory+"/") }))
}

// checkNoSilentOmission takes the points before a prune. A restore of all databases omits a series only for ErrNoPoint.
func (f *fixture) checkNoSilentOmission(points []Point) {
	for _, point := range points {
		if _, err := f.restoreState(&point.Time); !point.IsDeleted && errors.Is(err, ErrNoPoint) {
			require.ErrorContains(f, f.series.archive.CheckErasures(f.Context(), point.Time), "before the retention")
		}
	}
}

func TestPruneOnAFullDiskErasesADeletedDatabase(t *testing.T) {
	for _, kinds := range []string{"bid", "bidbid"} {
		f := newFixture(t, nil)
		f.addPoints(kinds)
		points, objectCount := f.listPoints(), len(f.listKeys())
		result, err := f.hookSeries(func(operation, key string) error {
			if len(f.listKeys()) < objectCount {
				return nil
			}
			return refuseWrites(operation, key)
		}).Prune(t.Context(), time.Now(), "")
		require.NoError(t, err)
		require.Equal(t, objectCount-1, result.ObjectCount)
		require.Len(t, f.listKeys(), 2, "expected the descriptor and the erasure record")
		f.checkNoSilentOmission(points)
	}
}

func TestPruneWithoutWritesDeletesTheBlocksOfADeletedDatabase(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("bid")
	points := f.listPoints()
	_, err := f.hookSeries(refuseWrites).Prune(t.Context(), time.Now(), "")
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Zero(t, f.countLayerObjects())
	require.Equal(t, points[2:], f.listPoints())

	// A snapshot exists before its first point.
	_, err = f.restoreState(new(points[0].Time.Add(-time.Microsecond)))
	require.ErrorContains(t, err, "before the retention")
	for _, limit := range []*time.Time{nil, &points[2].Time} {
		_, err = f.restoreState(limit)
		require.ErrorIs(t, err, ErrNoPoint)
	}
}

func TestInterruptedPruneOnAFullDiskHidesNoErasure(t *testing.T) {
	for _, kinds := range []string{"bid", "bidbi", "bdbd"} {
		for _, refusedWriteCount := range []int64{1, 2} {
			for _, interrupt := range []func(*fixture) error{killProcess, func(f *fixture) error {
				f.pruneUntil(time.Now())
				f.addPoints("ii")
				return nil
			}} {
				interruptAtEachOperation(t, kinds, func(f *fixture, series Series) {
					points := f.listPoints()
					var writeCount atomic.Int64
					series.archive.objects = hookedBucket{series.archive.objects, func(operation, key string) error {
						if operation == "create" && strings.HasPrefix(key, erasureDirectory) && writeCount.Add(1) <= refusedWriteCount {
							return errInjected
						}
						return nil
					}}
					pruneAll(f, series)
					f.checkNoSilentOmission(points)
				}, interrupt)
			}
		}
	}
}

// Only the erasure record can replace the first deletion as the evidence of the earlier database.
func TestKnownBugPruneWithoutWritesStopsAtTheFirstDeletion(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("bdbd")
	_, err := f.hookSeries(refuseWrites).Prune(t.Context(), time.Now(), "")
	require.ErrorIs(t, err, syscall.ENOSPC)
	var violation error
	if objectCount := f.countLayerObjects(); objectCount > 0 {
		violation = fmt.Errorf("%d objects of expired layers remain, expected 0", objectCount)
	}
	knownbug.ExpectFailure(t, "a prune that cannot write keeps the expired points of a reused name", violation)
}
