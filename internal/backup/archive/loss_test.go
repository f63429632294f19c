package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// findConfirmedLossTime runs a whole pass.
func (f *logFixture) findConfirmedLossTime(series Series) time.Time {
	time.Sleep(time.Second)
	writer, err := series.OpenWriter(f.Context())
	require.NoError(f, err)
	tip, err := writer.FindTip(f.Context(), series.NewLogReader())
	require.NoError(f, err)
	writer.CheckLoss(f.Context(), tip, f.database, func(use func(*os.File) error) error {
		file, err := os.Create(filepath.Join(f.TempDir(), "compared"))
		require.NoError(f, err)
		return errors.Join(use(file), file.Close())
	})
	_, err = writer.AddState(f.Context(), testName, f.database, false)
	require.NoError(f, err)
	return writer.LossTime
}

// appendBarrier commits a record without a payload, as an open does.
func (f *logFixture) appendBarrier(epoch uint64) []wire.TimedRecord {
	time.Sleep(time.Second)
	record := wire.Record{Position: f.database.position, PreviousChecksum: f.database.position.Checksum, OriginEpoch: epoch}
	record.LSN++
	record.Checksum = record.ComputeChecksum()
	f.database.position = record.Position
	return []wire.TimedRecord{{Record: record, Time: time.Now().UnixMicro()}}
}

// runHistoryTest starts with a point at tick 10 of timeline 7.
func runHistoryTest(t *testing.T, test func(*logFixture)) {
	runLogTest(t, nil, func(f *logFixture) {
		f.database.history = *buildHistory(10)
		f.changeByte()
		f.addPoint()
		test(f)
	})
}

// recordTick stores a later position of timeline 7, and then starts another timeline at tick 30. So a tick from 30 on is lost.
func (f *logFixture) recordTick(tick uint64) {
	for _, recorded := range []uint64{11, tick} {
		require.NoError(f, f.series.archive.RecordHistory(f.Context(), buildHistory(recorded)))
	}
	require.Len(f, f.listLogKeys(observationDirectory), 1)
	f.database.history = *buildHistory(50, placement.Timeline{ID: 8, FirstTick: 30})
	require.NoError(f, f.series.archive.RecordHistory(f.Context(), f.database.GetHistory()))
}

func TestLossIsFoundAfterTheDatabaseHasPassedTheLostLSNs(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		runHistoryTest(t, func(f *logFixture) {
			f.storeBundle(f.commitRecords(1))
			survivor := f.database
			f.storeBundle(f.commitRecords(2))
			expected, tick := int64(0), uint64(29)
			if isRestored {
				f.database, expected, tick = survivor, time.Now().UnixMicro(), 30
			}
			f.recordTick(tick)
			f.commitRecords(5)
			require.Equal(f, expected, max(f.findConfirmedLossTime(f.series).UnixMicro(), 0))

			// The lost position does not concern the commits after the new point.
			f.storeBundle(f.commitRecords(1))
			f.database.history = *buildHistory(70, placement.Timeline{ID: 8, FirstTick: 30}, placement.Timeline{ID: 9, FirstTick: 60})
			f.commitRecords(1)
			require.Zero(f, f.findConfirmedLossTime(f.series))
		})
	}
}

func TestUnreadableLogObjectHidesNoLoss(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		runHistoryTest(t, func(f *logFixture) {
			survivor := f.database
			f.storeBundle(f.commitRecords(2))
			expected, tick := int64(0), uint64(29)
			if isRestored {
				f.database, expected, tick = survivor, time.Now().UnixMicro(), 30
			}
			f.recordTick(tick)
			require.Equal(f, expected, max(f.findConfirmedLossTime(f.hideObject(f.listLogKeys(logDirectory)[0])).UnixMicro(), 0))
		})
	}
}

func TestLostRecordsWithoutPayloadAreNoLoss(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ hasLostPoint, hasFork bool }{"log": {}, "point": {hasLostPoint: true}, "fork": {hasFork: true}} {
		for _, losesCommit := range []bool{false, true} {
			runHistoryTest(t, func(f *logFixture) {
				records := f.commitRecords(2)
				survivor := f.database
				if records = append(records, f.appendBarrier(4)...); losesCommit {
					records = append(records, f.commitRecords(1)...)
				}
				if f.storeBundle(append(records, f.appendBarrier(5)...)); c.hasLostPoint {
					f.addPoint()
				}
				f.database = survivor
				if f.recordTick(30); c.hasFork {
					f.storeBundle(f.appendBarrier(6))
					f.storeBundle(f.commitRecords(3))
				}
				require.Equal(f, losesCommit, !f.findConfirmedLossTime(f.series).IsZero(), name)
				f.commitRecords(1)
				require.Zero(f, f.findConfirmedLossTime(f.series), name)
				_, err := f.series.Prune(f.Context(), time.Now(), "")
				require.Equal(f, losesCommit, err != nil, "%s: %v", name, err)
			})
		}
	}
}

func TestLossOutlastsItsManifest(t *testing.T) {
	t.Parallel()
	for _, losesSummary := range []bool{false, true} {
		runLogTest(t, nil, func(f *logFixture) {
			survivor := f.database
			f.storeBundle(f.commitRecords(2))
			lossTime := time.Now()
			f.database = survivor
			f.addPointAfterLoss()
			point := f.listPoints()[1]
			f.changeByte()
			f.addPoint()
			require.NoError(f, os.Remove(filepath.Join(f.directory, f.series.getManifestKey(point.sequence))))
			if losesSummary {
				require.NoError(f, os.Remove(filepath.Join(f.directory, f.series.getSummaryKey(point))))
			}
			_, err := f.series.Prune(f.Context(), time.Now(), "")
			require.ErrorContains(f, err, DescribeLoss(lossTime))
		})
	}
}

// pruneUnreadablePoint adds a point that the storage cannot read, calls change, adds another point, and prunes the earlier ones.
func (f *logFixture) pruneUnreadablePoint(change func()) error {
	f.changeByte()
	f.addPoint()
	failing := f.hideNewestManifest()
	change()
	require.Zero(f, f.findConfirmedLossTime(failing))
	_, err := failing.Prune(f.Context(), time.Now(), "")
	return err
}

func TestUnreadableManifestStopsNoPruneWithinATimeline(t *testing.T) {
	t.Parallel()
	runHistoryTest(t, func(f *logFixture) {
		require.NoError(f, f.pruneUnreadablePoint(f.changeByte))
		require.Len(f, f.listPoints(), 1)
	})
}

// An election and a restore of disks look alike without the manifest, and the point may have the only copy of some commits.
func TestKnownBugUnreadableManifestBeforeAnElectionStopsPrunes(t *testing.T) {
	t.Parallel()
	runHistoryTest(t, func(f *logFixture) {
		knownbug.ExpectFailure(f, "an unreadable manifest keeps expired points", f.pruneUnreadablePoint(func() { f.recordTick(29) }))
	})
}

func TestKnownBugLostCommitsOutlastTheRetention(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		survivor := f.database
		f.storeBundle(f.commitRecords(1))
		f.database = survivor
		f.addPointAfterLoss()
		f.runPass(true)
		_, err := f.series.Prune(f.Context(), time.Now(), "")
		knownbug.ExpectFailure(f, "rows before a loss stay although a full copy has outlived the retention", err)
	})
}

// No record links the new state to the log, so it may or may not descend from the last logged commit.
func TestKnownBugChangeAfterARestoreOfDisksCountsAsALoss(t *testing.T) {
	t.Parallel()
	runHistoryTest(t, func(f *logFixture) {
		f.storeBundle(f.commitRecords(1))
		f.recordTick(30)
		f.commitRecords(1)
		var violation error
		if lossTime := f.findConfirmedLossTime(f.series); !lossTime.IsZero() {
			violation = errors.New(DescribeLoss(lossTime))
		}
		knownbug.ExpectFailure(f, "a false notice of a loss", violation)
	})
}

func TestKnownBugLossBeforeTheNextHistoryPositionIsMissed(t *testing.T) {
	t.Parallel()
	runHistoryTest(t, func(f *logFixture) {
		survivor := f.database
		f.storeBundle(f.commitRecords(1))
		f.database = survivor
		f.recordTick(29)
		f.commitRecords(2)
		var violation error
		if f.findConfirmedLossTime(f.series).IsZero() {
			violation = errors.New("the pass has found no loss")
		}
		knownbug.ExpectFailure(f, "the backup misses the loss of the last seconds", violation)
	})
}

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
	return f.hideObject(f.series.getManifestKey(f.openWriter().newestSequence))
}

func (f *logFixture) hideObject(hiddenKey string) Series {
	return f.hookSeries(func(operation, key string) error {
		if operation == "read" && key == hiddenKey {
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
		require.ErrorContains(f, err, "may have lost commits that the backup has")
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
