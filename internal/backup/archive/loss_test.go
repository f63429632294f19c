package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func (f *logFixture) startTimeline(id uint64) {
	f.database.history = placement.History{Tick: 9, Timelines: []placement.Timeline{{ID: id, FirstTick: 9}}}
}

// addPointAfterLoss requires that the pass finds a loss, and that the next one does not.
func (f *logFixture) addPointAfterLoss() {
	time.Sleep(time.Second)
	writer := f.openWriter()
	writer.LossTime = f.findLossTime()
	require.NotZero(f, writer.LossTime)
	upload, err := writer.AddState(f.Context(), testName, f.database, false)
	require.NoError(f, err)
	require.NotEqual(f, Unchanged, upload)
	f.states[time.Now().Unix()] = f.database
	require.Zero(f, f.findLossTime())
}

// hideNewestManifest returns the series in a bucket that cannot read that object.
func (f *logFixture) hideNewestManifest() Series {
	manifestKey := f.series.getManifestKey(f.openWriter().newestSequence)
	return f.hookSeries(func(operation, key string) error {
		if operation == "read" && key == manifestKey {
			return bucket.ErrUnreadable
		}
		return nil
	})
}

func TestRollbackToTheNewestPointIsRecordedAsALoss(t *testing.T) {
	t.Parallel()
	for _, changesTimeline := range []bool{false, true} {
		runLogTest(t, nil, func(f *logFixture) {
			survivor := f.database
			f.storeBundle(f.commitRecords(2))
			lossTime := time.Now()
			if f.database = survivor; changesTimeline {
				f.startTimeline(5)
			}
			f.addPointAfterLoss()
			_, err := f.series.Prune(f.Context(), time.Now(), "")
			require.ErrorContains(f, err, DescribeLoss(lossTime))
			f.expectRestore(lossTime.Unix(), lossTime.Unix())
			f.expectRestore(time.Now().Unix(), time.Now().Unix())
		})
	}
}

func TestLossTimeIsTheEndOfTheLostHistory(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		survivor := f.database
		// Both the lost history and its replacement span an election.
		for _, timelineID := range []uint64{3, 3, 4, 4} {
			f.startTimeline(timelineID)
			f.storeBundle(f.commitRecords(2))
		}
		lossTime := time.Now()
		f.database = survivor
		for _, timelineID := range []uint64{5, 6, 6} {
			f.startTimeline(timelineID)
			f.storeBundle(f.commitRecords(1))
			require.Equal(f, lossTime.UnixMicro(), f.findLossTime().UnixMicro())
		}
		f.expectRestore(lossTime.Unix(), lossTime.Unix())
	})
}

func TestPruneDoesNotPassAnUnreadableManifest(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		survivor := f.database
		f.changeByte()
		f.addPoint()
		f.database = survivor
		f.addPointAfterLoss()
		failing := f.hideNewestManifest()
		f.changeByte()
		f.addPoint()
		keys := f.listKeys()
		_, err := failing.Prune(f.Context(), time.Now(), "")
		require.ErrorIs(f, err, bucket.ErrUnreadable)
		require.Equal(f, keys, f.listKeys())
		_, err = failing.PruneLostCommits(f.Context(), time.Now(), "")
		require.NoError(f, err)
		require.Len(f, f.listPoints(), 1)
	})
}

func TestPruneFindsTheLossThatAnUnreadableManifestHasHiddenFromAPass(t *testing.T) {
	t.Parallel()
	for _, rollsBack := range []bool{false, true} {
		runLogTest(t, nil, func(f *logFixture) {
			survivor := f.database
			f.storeBundle(f.commitRecords(2))
			lossTime := time.Now()
			if rollsBack {
				f.database = survivor
			}
			time.Sleep(time.Second)
			_, err := f.tryPass(f.hideNewestManifest(), false)
			require.NoError(f, err)
			f.storeBundle(f.commitRecords(3))
			if _, err = f.series.Prune(f.Context(), time.Now(), ""); rollsBack {
				require.ErrorContains(f, err, DescribeLoss(lossTime))
			} else {
				require.NoError(f, err)
			}
		})
	}
}
