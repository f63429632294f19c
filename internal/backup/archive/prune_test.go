package archive

import (
	"errors"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// interruptAtEachOperation repeats a scenario, and calls interrupt before another bucket operation of run each time.
func interruptAtEachOperation(t *testing.T, initialPoints string, run func(*fixture, Series), interrupt func(*fixture) error) {
	for operationNumber := int64(1); ; operationNumber++ {
		f := newFixture(t, nil)
		f.addPoints(initialPoints)
		var operationCount atomic.Int64
		var hasFailed atomic.Bool
		run(f, f.hookSeries(func(string, string) error {
			if operationCount.Add(1) == operationNumber {
				hasFailed.Store(interrupt(f) != nil)
			}
			if hasFailed.Load() {
				return errInjected
			}
			return nil
		}))
		f.checkAllPoints()

		// Nothing outlasts the database.
		f.addPoints("id")
		f.pruneUntil(time.Now())
		keys := f.listKeys()
		require.Equal(t, []string{f.series.archive.getErasureRecord(false).directory, descriptorKey}, append([]string{path.Dir(keys[0])}, keys[1:]...))
		if operationCount.Load() < operationNumber {
			return
		}
	}
}

func killProcess(*fixture) error { return errInjected }

func pruneAll(f *fixture, series Series) {
	if _, err := series.Prune(f.Context(), time.Now(), ""); !errors.Is(err, errInjected) {
		require.NoError(f, err)
	}
}

func changeAndRunPass(f *fixture, series Series) {
	f.changeByte()
	if _, err := f.tryPass(series, false); !errors.Is(err, errInjected) && !errors.Is(err, ErrConflict) {
		require.NoError(f, err)
	}
}

func TestKilledPassOrPruneLeavesCompletePoints(t *testing.T) {
	for _, points := range []string{"", "bibi", "bid"} {
		interruptAtEachOperation(t, points, changeAndRunPass, killProcess)
		interruptAtEachOperation(t, points, pruneAll, killProcess)
	}
}

func TestPassBesideOtherPassesAndPrunes(t *testing.T) {
	for _, points := range []string{"", "bi", "bid"} {
		for _, competingPoints := range []string{"", "i", "b", "bb", "id"} {
			interruptAtEachOperation(t, points, changeAndRunPass, func(f *fixture) error {
				cutoff := time.Now()
				f.addPoints(competingPoints)
				f.pruneUntil(cutoff)
				return nil
			})
		}
	}
}

func TestPassThatStallsBeyondTheRetentionDamagesNoRetainedPoint(t *testing.T) {
	for _, points := range []string{"", "bi", "bid"} {
		for _, competingPoints := range []string{"", "i", "b", "ii", "bb"} {
			interruptAtEachOperation(t, points, func(f *fixture, series Series) {
				changeAndRunPass(f, series)
				// Without a competing point, the stalled one has not expired.
				if competingPoints != "" {
					f.pruneUntil(time.Now())
				}
			}, func(f *fixture) error {
				f.addPoints(competingPoints)
				f.pruneUntil(time.Now())
				return nil
			})
		}
	}
}

func TestPruneBesidePassesAndOtherPrunes(t *testing.T) {
	for _, points := range []string{"bibi", "bid"} {
		interruptAtEachOperation(t, points, pruneAll, func(f *fixture) error {
			f.pruneUntil(time.Now())
			f.addPoints("iiii")
			return nil
		})
	}
}

func TestVerifyBesidePruneReportsNoDamage(t *testing.T) {
	interruptAtEachOperation(t, "bibi", func(f *fixture, series Series) {
		verified, err := series.Verify(f.Context())
		require.NoError(t, errors.Join(append(verified.Problems, err)...))
	}, func(f *fixture) error {
		f.pruneUntil(time.Now())
		return nil
	})
}

func TestDeletedDatabaseStaysForTheRetention(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("bid")
	points := f.listPoints()
	f.pruneUntil(points[2].Time.Add(-time.Microsecond))
	_, err := f.series.Prune(t.Context(), time.Now(), "other/")
	require.NoError(t, err)
	manifest, err := f.restoreState(nil)
	require.NoError(t, err)
	require.Equal(t, points[1].Time, manifest.Time)

	_, err = f.restoreState(&points[0].Time)
	require.ErrorContains(t, err, "before the retention")
	require.NotErrorIs(t, err, ErrNoPoint, "a restore of all databases would omit this one")
	_, err = f.restoreState(new(points[0].Time.Add(-time.Microsecond)))
	require.ErrorIs(t, err, ErrNoPoint)

	f.pruneUntil(points[2].Time)
	all, err := f.series.archive.ListSeries(t.Context())
	require.NoError(t, err)
	require.Empty(t, all)
}

func TestPruneDeletesOnlyOldLayersWithoutAPoint(t *testing.T) {
	f := newFixture(t, nil)
	recentKey := f.series.getPartKey(layerID{1, time.Now().Add(-passTimeout).Unix(), 1}, 0)
	for _, key := range []string{recentKey, f.series.getPartKey(layerID{1, time.Now().Add(-abandonedLayerAge).Unix() - 1, 1}, 0)} {
		require.NoError(t, f.series.archive.writeValue(t.Context(), key, &part{}))
	}
	f.pruneUntil(time.Now())
	require.Equal(t, []string{descriptorKey, recentKey}, f.listKeys())
}

// A prune with a short retention frees the sequence number of the stalled pass, and one with a long retention retains its point.
func TestStalledPassesMakeNoPruneDeleteALayerInUse(t *testing.T) {
	for stalledCount := 1; stalledCount <= 4; stalledCount++ {
		f := newFixture(t, nil)
		f.addPoints("b")
		var stallTimes []time.Time
		// Each pass stalls before its manifest, while a competing pass takes its number and the next pass starts.
		var runStalledPass func()
		runStalledPass = func() {
			points := f.listPoints()
			manifestKey := f.series.getManifestKey(points[len(points)-1].sequence + 1)
			f.changeByte()
			_, err := f.tryPass(f.hookSeries(func(operation, key string) error {
				if operation != "create" || key != manifestKey {
					return nil
				}
				stallTimes = append(stallTimes, time.Now())
				if f.addPoints("i"); len(stallTimes) < stalledCount {
					runStalledPass()
				} else {
					f.addPoints("i")
					f.pruneUntil(time.Now())
				}
				return nil
			}), stalledCount > 1) // A base names none of the layers that are in use.
			require.NoError(t, err)
		}
		runStalledPass()
		f.pruneUntil(stallTimes[0])
		_, err := f.restoreState(nil)
		require.NoError(t, err, "%d stalled passes", stalledCount)
	}
}
