package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestDamagedBundleStaysWhileARestoreNeedsIt(t *testing.T) {
	t.Parallel()
	// These offsets from the end and the start are in a run and in the directory.
	for _, offset := range []int{-20, 20} {
		runLogTest(t, nil, func(f *logFixture) {
			f.storeBundle(f.commitRecords(2))
			path := filepath.Join(f.directory, f.listLogKeys(logDirectory)[0])
			content, err := os.ReadFile(path)
			require.NoError(f, err)
			content[(offset+len(content))%len(content)] ^= 1
			require.NoError(f, os.WriteFile(path, content, 0o600))
			regroupExpired := func() error {
				spool, err := os.Create(filepath.Join(f.TempDir(), "spool"))
				require.NoError(f, err)
				return errors.Join(f.series.archive.Regroup(f.Context(), Regrouping{Cutoff: time.Now(), ExpiryTime: time.Now(), Spool: spool}), spool.Close())
			}
			require.ErrorIs(f, regroupExpired(), ErrDamaged)
			_, err = f.tryRestore(f.series, time.Now().Unix())
			require.ErrorIs(f, err, ErrDamaged)

			f.addPoint()
			require.ErrorIs(f, regroupExpired(), ErrDamaged, "the earlier point is still retained")
			f.pruneUntil(time.Now())
			require.NoError(f, regroupExpired())
			require.Empty(f, f.listLogKeys(logDirectory))
		})
	}
}

func TestPruneErasesTheRecordsBeforeABaseFromALaterSegment(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		f.storeBundle(f.commitRecords(2))
		time.Sleep(time.Second)
		f.runPass(true)
		basePosition := f.database.position
		f.storeBundle(f.commitRecords(2))
		require.NoError(f, f.tryRegroup(f.series))
		f.pruneUntil(time.Now())
		log, err := f.series.NewLogReader().readLog(f.Context(), f.series, 0, time.Now().UnixMicro(), nil)
		require.NoError(f, err)
		require.Equal(f, GetMark(basePosition), log.entries[0].previous)
		f.expectRestore(time.Now().Unix(), time.Now().Unix())
	})
}

func TestRestoreFailsBeforePointsThatAClockHasPostdated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addPoints("b")
	writer, err := f.series.OpenWriter(t.Context())
	require.NoError(t, err)
	postdated := *writer.Newest
	postdated.Time = postdated.Time.Add(time.Hour)
	require.NoError(t, writer.commitPoint(t.Context(), &postdated))
	earlierTime := time.Now()
	time.Sleep(time.Microsecond)
	f.addPoints("i")
	_, err = f.restoreState(new(time.Now()))
	require.ErrorContains(t, err, "a clock was ahead")
	for _, limit := range []*time.Time{nil, &earlierTime} {
		_, err = f.restoreState(limit)
		require.NoError(t, err)
	}
}

func (f *logFixture) findLossTime() time.Time {
	writer, err := f.series.OpenWriter(f.Context())
	require.NoError(f, err)
	tip, err := writer.FindTip(f.Context(), f.series.NewLogReader())
	require.NoError(f, err)
	return tip.FindLossTime(f.database.position, f.database.GetHistory())
}

func TestOnlyARollbackOrAForkCountsAsALoss(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rollsBack   bool
		recordCount int
	}{{false, 0}, {false, 4}, {true, 0}, {true, 4}} {
		runLogTest(t, nil, func(f *logFixture) {
			f.storeBundle(f.commitRecords(1))
			survivor := f.database
			f.storeBundle(f.commitRecords(2))
			var expected int64
			if c.rollsBack {
				f.database, expected = survivor, time.Now().UnixMicro()
			}
			f.database.history = placement.History{Tick: 9, Timelines: []placement.Timeline{{ID: 5, FirstTick: 9}}}
			if c.recordCount > 0 {
				f.storeBundle(f.commitRecords(c.recordCount))
			}
			require.Equal(f, expected, max(f.findLossTime().UnixMicro(), 0), "%+v", c)
		})
	}
}

func TestMaxSizeIncludesGrowthInTheLog(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		for pointSize := f.database.position.Size; f.database.position.Size <= pointSize; {
			f.storeBundle(f.commitRecords(1))
		}
		state, err := f.series.NewLogReader().FindState(f.Context(), f.series, nil)
		require.NoError(f, err)
		maxSize, err := state.FindMaxSize(f.Context())
		require.NoError(f, err)
		require.Equal(f, f.database.position.Size, maxSize)
	})
}

func TestRepeatedMarkerOfAPrunedSegmentIsNoDamage(t *testing.T) {
	t.Parallel()
	// The prune rewrites the segment if it has records after the base, and deletes it otherwise.
	for laterCount := range 2 {
		runLogTest(t, nil, func(f *logFixture) {
			records := f.commitRecords(1)
			time.Sleep(time.Second)
			f.runPass(true)
			f.states[time.Now().Unix()] = f.database
			f.storeBundle(append(records, f.commitRecords(laterCount)...))
			require.NoError(f, f.tryRegroup(f.series))
			markerKey := f.listLogKeys(f.series.getKey(logDirectory, ""))[0] + markerSuffix
			f.pruneUntil(time.Now())
			require.NoError(f, f.series.archive.writeObject(f.Context(), markerKey, nil))
			f.expectRestore(time.Now().Unix(), time.Now().Unix())
			verified, err := f.series.Verify(f.Context())
			require.NoError(f, errors.Join(append(verified.Problems, err)...))
			f.pruneUntil(time.Now())
			require.NotContains(f, f.listKeys(), markerKey)
		})
	}
}

// The disks are newer than the point, so the history shows only an election. No service has stored the commits that follow the loss.
func TestLossIsFoundAfterTheDatabaseHasPassedItsLSN(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		survivor := f.database
		f.storeBundle(f.commitRecords(1))
		f.database = survivor
		f.database.history = placement.History{Tick: 9, Timelines: []placement.Timeline{{ID: 5, FirstTick: 9}}}
		f.commitRecords(2)
		var violation error
		if f.findLossTime().IsZero() {
			violation = errors.New("the next point is not marked, so the lost commit expires with the retention")
		}
		knownbug.ExpectFailure(f, "the backup misses a loss that the database has overtaken", violation)
	})
}

func TestRestoreReportsTheLossOfABundleAndItsMarker(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		f.storeBundle(f.commitRecords(2))
		require.NoError(f, os.RemoveAll(filepath.Join(f.directory, logDirectory)))
		var violation error
		if _, err := f.tryRestore(f.series, time.Now().Unix()); err == nil {
			violation = errors.New("the restore returns the state before the bundle, expected an error")
		}
		knownbug.ExpectFailure(f, "a log object that is lost with its marker counts as a gap", violation)
	})
}
