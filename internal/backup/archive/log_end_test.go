package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func (f *logFixture) loseLogObject(key string) {
	for _, suffix := range []string{"", markerSuffix} {
		require.NoError(f, os.Remove(filepath.Join(f.directory, key+suffix)))
	}
}

func TestLogObjectThatIsLostWithItsMarkerIsDamage(t *testing.T) {
	t.Parallel()
	for index, directory := range []string{logDirectory, seriesDirectory} {
		runLogTest(t, nil, func(f *logFixture) {
			start := time.Now().Unix()
			for range 2 {
				if f.storeBundle(f.commitRecords(2)); directory == seriesDirectory {
					require.NoError(f, f.tryRegroup(f.series))
				}
			}
			f.commitRecords(2)
			require.Zero(f, f.findConfirmedLossTime(f.series))
			f.expectRestore(start+6, start+4)
			verification, err := f.series.Verify(f.Context())
			require.NoError(f, err)
			require.Empty(f, verification.Problems, "a gap is no damage")

			if directory == seriesDirectory {
				directory = f.series.getKey(logDirectory, "")
			}
			f.loseLogObject(f.listLogKeys(directory)[index])
			lastIntactTime := start + 2*int64(index)
			f.expectRestore(lastIntactTime, lastIntactTime)
			_, err = f.tryRestore(f.series, lastIntactTime+1)
			require.ErrorIs(f, err, ErrDamaged)
			verification, err = f.series.Verify(f.Context())
			require.NoError(f, err)
			require.Len(f, verification.Problems, 1)
		})
	}
}

// The bucket is then exactly what it was before that object.
func TestKnownBugLostEndOfTheNewestLogLooksLikeAGap(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		f.storeBundle(f.commitRecords(2))
		f.loseLogObject(f.listLogKeys(logDirectory)[0])
		var violation error
		if _, err := f.tryRestore(f.series, time.Now().Unix()); err == nil {
			violation = errors.New("the restore has succeeded without the last commits")
		}
		knownbug.ExpectFailure(f, "a lost log object looks like a gap", violation)
	})
}

func TestLostLogObjectOfADeletedDatabaseIsDamage(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		f.storeBundle(f.commitRecords(2))
		writer := f.openWriter()
		_, err := writer.FindTip(f.Context(), f.series.NewLogReader())
		require.NoError(f, err)
		_, err = writer.AddDeletion(f.Context(), wire.LockState{Last: wire.Position{LSN: f.database.position.LSN + 1}}, f.database.GetHistory())
		require.NoError(f, err)
		f.loseLogObject(f.listLogKeys(logDirectory)[0])
		state, err := f.series.NewLogReader().FindState(f.Context(), f.series, nil)
		require.NoError(f, err)
		require.ErrorIs(f, state.walkLog(f.Context(), func(*wire.Record) error { return nil }), ErrDamaged)
		verification, err := f.series.Verify(f.Context())
		require.NoError(f, err)
		require.Len(f, verification.Problems, 1)
	})
}

func (f *logFixture) storeSuccessor(records []wire.TimedRecord) {
	a := f.series.archive
	require.NoError(f, a.WriteBundle(f.Context(), a.EncodeBundle(testWriter, AppendRuns(nil, Run{SeriesID: f.series.ID, Records: records, FollowsStored: true}))))
}

func TestLostLogObjectAfterTheNewestPointIsDamage(t *testing.T) {
	t.Parallel()
	for _, isRegrouped := range []bool{false, true} {
		runLogTest(t, nil, func(f *logFixture) {
			start, directory := time.Now().Unix(), logDirectory
			for range 3 {
				if f.storeSuccessor(f.commitRecords(2)); isRegrouped {
					require.NoError(f, f.tryRegroup(f.series))
					directory = f.series.getKey(logDirectory, "")
				}
			}
			f.expectRestore(start+3, start+3)
			f.loseLogObject(f.listLogKeys(directory)[1])
			audit, err := f.series.NewLogReader().AuditSeries(f.Context(), f.series, true)
			require.NoError(f, err)
			require.ErrorIs(f, audit.Damage, ErrDamaged)
			require.ErrorIs(f, f.series.NewLogReader().VerifyNewestLog(f.Context(), f.series), ErrDamaged)
			// The next point keeps the evidence.
			for range 2 {
				f.expectRestore(start+1, start+1)
				f.expectRestore(start+2, start+2)
				_, err := f.tryRestore(f.series, start+3)
				require.ErrorIs(f, err, ErrDamaged)
				require.Zero(f, f.findConfirmedLossTime(f.series))
			}
			verification, err := f.series.Verify(f.Context())
			require.NoError(f, err)
			require.Len(f, verification.Problems, 1)
		})
	}
}

func TestListingThatMissesAConcurrentBundleShowsNoDamage(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		first := f.commitRecords(1)
		f.storeSuccessor(f.commitRecords(1))
		logs := f.series.NewLogReader()
		_, err := logs.getBundles(f.Context(), nil)
		require.NoError(f, err)
		f.storeBundle(first)
		audit, err := logs.AuditSeries(f.Context(), f.series, false)
		require.NoError(f, errors.Join(err, audit.Damage))
	})
}

func TestNextPointStoresTheLogEndThatItsServiceKnows(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		isLost, isDamage bool
		changeStoredLog  func(*StoredLog)
	}{
		"intact":          {false, false, func(*StoredLog) {}},
		"lost":            {true, true, func(*StoredLog) {}},
		"other point":     {true, false, func(stored *StoredLog) { stored.Start.Checksum++ }},
		"before the scan": {true, false, func(stored *StoredLog) { stored.LastTime = stored.LastTime.Add(-time.Hour) }},
	} {
		runLogTest(t, nil, func(f *logFixture) {
			stored := StoredLog{Start: GetMark(f.database.position)}
			// The pass can use a listing that precedes the upload.
			logs := f.series.NewLogReader()
			_, err := logs.getBundles(f.Context(), nil)
			require.NoError(f, err)
			f.storeBundle(f.commitRecords(2))
			stored.Last, stored.LastTime = GetMark(f.database.position), time.Now()
			commitTime := time.Now().Unix()
			if c.changeStoredLog(&stored); c.isLost {
				f.loseLogObject(f.listLogKeys(logDirectory)[0])
			}
			f.commitRecords(1)
			writer := f.openWriter()
			_, err = writer.FindTip(f.Context(), logs)
			require.NoError(f, err)
			writer.ExtendLogEnd(stored)
			_, err = writer.AddState(f.Context(), testName, f.database, false)
			require.NoError(f, err)

			_, err = f.tryRestore(f.series, commitTime)
			require.Equal(f, c.isDamage, err != nil, "%s: %v", name, err)
			verification, err := f.series.Verify(f.Context())
			require.NoError(f, err)
			require.Equal(f, c.isDamage, len(verification.Problems) > 0, name)
		})
	}
}
