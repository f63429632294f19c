package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// expectNewestState requires that a restore, the list and both audits reach the current state of the database.
func (f *logFixture) expectNewestState(origin int64) {
	f.Helper()
	now := time.Now().Unix()
	f.expectRestore(now, now)
	f.expectIntervals(origin, 0, now-origin)
	for _, readsContent := range []bool{false, true} {
		audit, err := f.series.NewLogReader().AuditSeries(f.Context(), f.series, readsContent)
		require.NoError(f, err)
		require.Equal(f, GetMark(f.database.position), audit.Mark)
	}
}

// `db resolve` keeps one of two logged commits, within one timeline.
func TestReadersFollowTheKeptOneOfTwoCommits(t *testing.T) {
	t.Parallel()
	for _, keptIndex := range []int{0, 1} {
		for _, isRegrouped := range []bool{false, true} {
			t.Run(fmt.Sprint(keptIndex, ",", isRegrouped), func(t *testing.T) {
				runLogTest(t, nil, func(f *logFixture) {
					origin, common := time.Now().Unix(), f.commitRecords(2)
					parent := f.database
					var rivals []memorySource
					for range 2 {
						f.database = parent
						f.storeBundle(slices.Concat(common, f.commitRecords(1)))
						rivals = append(rivals, f.database)
					}
					f.database = rivals[keptIndex]
					f.storeBundle(f.commitRecords(2))
					if f.storeBundle(f.commitRecords(1)); isRegrouped {
						require.NoError(f, f.tryRegroup(f.series))
					}
					f.expectNewestState(origin)
					lossTime := origin + 4 - int64(keptIndex)
					require.Equal(f, lossTime, f.findConfirmedLossTime(f.series).Unix())
					f.expectRestore(lossTime, lossTime)
				})
			})
		}
	}
}

func markLate(records []wire.TimedRecord) []wire.TimedRecord {
	records = slices.Clone(records)
	for index := range records {
		records[index].IsLate = true
	}
	return records
}

// Records are late if they have waited over a minute for a service.
func TestLossOfLateRecordsIsFound(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		runHistoryTest(t, func(f *logFixture) {
			survivor := f.database
			records := f.commitRecords(2)
			f.storeBundle(markLate(records))
			expected := int64(0)
			if f.recordTick(29); isRestored {
				survivor.history = f.database.history
				f.database, expected = survivor, time.Now().UnixMicro()
			} else {
				f.storeBundle(markLate(records[:1])) // A new owner repeats what it has recovered.
			}
			f.storeBundle(f.commitRecords(3))
			require.Equal(f, expected, max(f.findConfirmedLossTime(f.series).UnixMicro(), 0))
		})
	}
}

// addPointAfterResolution returns the time of a logged commit that `db resolve` has discarded, and the records of the kept branch, which no bundle has.
func (f *logFixture) addPointAfterResolution() (lossTime time.Time, kept []wire.TimedRecord) {
	parent := f.database
	f.storeBundle(f.commitRecords(1))
	f.database, lossTime = parent, time.Now()
	kept = f.commitRecords(2)
	f.findConfirmedLossTime(f.series)
	return lossTime, kept
}

func TestPruneFindsAForkThatWasStoredAfterThePass(t *testing.T) {
	t.Parallel()
	for _, isRegrouped := range []bool{false, true} {
		runLogTest(t, nil, func(f *logFixture) {
			lossTime, kept := f.addPointAfterResolution()
			if f.storeBundle(slices.Concat(kept, f.commitRecords(100))); isRegrouped {
				require.NoError(f, f.tryRegroup(f.series))
			}
			_, err := f.series.Prune(f.Context(), time.Now(), "")
			require.ErrorContains(f, err, DescribeLoss(lossTime))
			f.expectRestore(lossTime.Unix(), lossTime.Unix())
			_, err = f.series.PruneLostCommits(f.Context(), time.Now(), "")
			require.NoError(f, err)
			f.addPoint()
			f.pruneUntil(time.Now())
		})
	}
}

// The log then looks like one with a gap.
func TestKnownBugResolutionWithoutAServiceHidesTheDiscardedCommit(t *testing.T) {
	t.Parallel()
	var failure error
	runLogTest(t, nil, func(f *logFixture) {
		lossTime, _ := f.addPointAfterResolution()
		if _, err := f.series.Prune(f.Context(), time.Now(), ""); err == nil {
			failure = fmt.Errorf("the prune has deleted the commit of %s", FormatTime(lossTime))
		}
	})
	knownbug.ExpectFailure(t, "a prune deletes a commit that `db resolve` has discarded while no service ran", failure)
}
