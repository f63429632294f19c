package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const testWriter = "service"

// logFixture commits once a second. It needs the clock of synctest.
type logFixture struct {
	*fixture
	// states has the database after each commit, by its time in seconds.
	states map[int64]memorySource
}

func runLogTest(t *testing.T, secret []byte, test func(*logFixture)) {
	newFixture(t, nil) // The channels of the shared compressors must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		f := &logFixture{newFixture(t, secret), map[int64]memorySource{}}
		f.addPoint()
		test(f)
	})
}

func (f *logFixture) addPoint() {
	time.Sleep(time.Second)
	f.runPass(false)
	f.states[time.Now().Unix()] = f.database
}

// commitRecords changes random bytes, and sometimes the size.
func (f *logFixture) commitRecords(count int) (records []wire.TimedRecord) {
	for range count {
		time.Sleep(time.Second)
		previous, blockCount := f.database, len(f.database.content)/blockSize
		if f.random.IntN(4) == 0 {
			blockCount = 1 + f.random.IntN(2*extentBlockCount)
		}
		f.resizeDatabase(blockCount * blockSize)
		f.database.content[f.random.IntN(blockCount*blockSize)]++
		payload := []byte{byte(wire.RecordDeltas)}
		for index := range uint64(blockCount) {
			content := f.database.content[index*blockSize:][:blockSize]
			if checksum := delta.ComputeChecksum(testChecksumSeed, index, content); index*blockSize >= previous.position.Size {
				payload = delta.AppendWholeBlock(payload, index, checksum, content)
			} else if old := previous.content[index*blockSize:][:blockSize]; string(old) != string(content) {
				payload = delta.AppendDifferenceWithCopies(payload, index, checksum, old, content)
			}
		}
		record := wire.Record{Position: f.database.position, PreviousChecksum: previous.position.Checksum, OriginEpoch: 3, Payload: payload}
		record.Checksum = record.ComputeChecksum()
		require.NoError(f, ValidateRecord(&record))
		f.database.position = record.Position
		f.states[time.Now().Unix()] = f.database
		records = append(records, wire.TimedRecord{Record: record, Time: time.Now().UnixMicro()})
	}
	return records
}

// storeBundle stores records for another series too.
func (f *logFixture) storeBundle(records []wire.TimedRecord) {
	var runs []Run
	a := f.series.archive
	for _, series := range []Series{a.GetSeries("other"), f.series} {
		runs = append(runs, AppendRuns(nil, Run{SeriesID: series.ID, TimelineID: f.database.history.GetPosition().TimelineID, Records: records})...)
	}
	require.NoError(f, a.WriteBundle(f.Context(), a.EncodeBundle(testWriter, runs)))
}

func (f *logFixture) tryRegroup(series Series) error {
	spool, err := os.Create(filepath.Join(f.TempDir(), "spool"))
	require.NoError(f, err)
	return errors.Join(series.archive.Regroup(f.Context(), Regrouping{Writer: testWriter, Spool: spool, SpoolSize: 1 << 20}), spool.Close())
}

// tryRestore requires that a result is the state that the database had at its stated time, which it returns in seconds.
func (f *logFixture) tryRestore(series Series, limit int64) (int64, error) {
	state, err := series.NewLogReader().FindState(f.Context(), series, new(time.Unix(limit, 0)))
	if err != nil {
		return 0, err
	}
	file, err := os.Create(filepath.Join(f.TempDir(), "restored"))
	require.NoError(f, err)
	if err := errors.Join(state.Extract(f.Context(), file, func(int64) {}), file.Close()); err != nil {
		return 0, err
	}
	content, err := os.ReadFile(file.Name())
	require.NoError(f, err)
	require.Equal(f, f.states[state.Time.Unix()].position, state.Position)
	require.True(f, string(f.states[state.Time.Unix()].content) == string(content), "content at %v", state.Time)
	return state.Time.Unix(), nil
}

func (f *logFixture) expectRestore(limit, expectedTime int64) {
	f.Helper()
	actualTime, err := f.tryRestore(f.series, limit)
	require.NoError(f, err)
	require.Equal(f, expectedTime, actualTime)
}

// expectIntervals takes the start and the end of each, in seconds since origin.
func (f *logFixture) expectIntervals(origin int64, expected ...int64) {
	f.Helper()
	intervals, err := f.series.NewLogReader().ListIntervals(f.Context(), f.series, f.listPoints())
	require.NoError(f, err)
	var actual []int64
	for _, interval := range intervals {
		actual = append(actual, interval.Time.Unix()-origin, interval.EndTime.Unix()-origin)
	}
	require.Equal(f, expected, actual)
}

func (f *logFixture) listLogKeys(directory string) []string {
	return slices.DeleteFunc(f.listKeys(), func(key string) bool {
		return !strings.HasPrefix(key, directory) || strings.HasSuffix(key, markerSuffix)
	})
}

func TestEverySecondIsRestoredAfterRegroupingsAndPrunes(t *testing.T) {
	t.Parallel()
	runLogTest(t, testSecret, func(f *logFixture) {
		start := time.Now().Unix()
		for round := range 3 {
			records := f.commitRecords(4)
			f.addPoint()
			records = append(records, f.commitRecords(5)...)
			f.storeBundle(records[6:])
			f.storeBundle(slices.Concat(records[3:7], records[:5]))
			if round < 2 {
				require.NoError(f, f.tryRegroup(f.series))
			}
		}
		require.Len(f, f.listLogKeys(logDirectory), 2)
		f.expectIntervals(start, 0, 30)
		for limit := start; limit <= start+30; limit++ {
			_, err := f.series.Prune(f.Context(), time.Unix(limit, 0), "")
			require.NoError(f, err)
			f.expectRestore(limit, limit)
		}
		require.Empty(f, f.listLogKeys(f.series.getKey(logDirectory, "")))

		for stateTime, source := range f.states {
			state, err := f.series.NewLogReader().FindState(f.Context(), f.series, new(time.Unix(start+28, 0)))
			require.NoError(f, err)
			isEqual, err := state.MatchesSource(f.Context(), source, f.useTemporaryFile)
			require.NoError(f, err)
			require.Equal(f, stateTime == start+28, isEqual)
		}
	})
}

func TestRestoreWithinAGapTakesTheStateBeforeIt(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		start := time.Now().Unix()
		f.storeBundle(slices.Delete(f.commitRecords(5), 2, 3))
		f.addPoint()
		f.storeBundle(f.commitRecords(2))
		recovered := f.commitRecords(2)
		for index := range recovered {
			recovered[index].Time, recovered[index].IsLate = time.Now().UnixMicro(), true
		}
		f.storeBundle(append(recovered, f.commitRecords(1)...))
		for limit, expected := range []int64{0, 1, 2, 2, 2, 2, 6, 7, 8, 8, 10, 11} {
			f.expectRestore(start+int64(limit), start+expected)
		}
		f.expectIntervals(start, 0, 2, 6, 8, 10, 11)
	})
}

func TestLostCommitsAreNotReplayedAfterTheLoss(t *testing.T) {
	t.Parallel()
	for _, hasPointAfterLoss := range []bool{false, true} {
		runLogTest(t, nil, func(f *logFixture) {
			f.storeBundle(f.commitRecords(2))
			survivor := f.database
			f.storeBundle(f.commitRecords(3))
			lossTime := time.Now().Unix()
			f.database = survivor
			f.database.history = placement.History{Tick: 9, Timelines: []placement.Timeline{{ID: 5, FirstTick: 9, IsRecovery: true}}}
			if hasPointAfterLoss {
				time.Sleep(time.Second)
				f.runPass(true)
				f.states[lossTime+1] = f.database
				f.expectRestore(lossTime+1, lossTime+1)
			}
			f.storeBundle(f.commitRecords(2))
			f.expectRestore(time.Now().Unix(), time.Now().Unix())
			f.expectRestore(lossTime, lossTime)
		})
	}
}

func TestDamagedLogObjectFailsTheRestoreAndTheVerification(t *testing.T) {
	t.Parallel()
	runLogTest(t, testSecret, func(f *logFixture) {
		start := time.Now().Unix()
		for round := range 4 {
			if f.storeBundle(f.commitRecords(2)); round < 2 {
				require.NoError(f, f.tryRegroup(f.series))
			}
		}
		keys := slices.Concat(f.listLogKeys(f.series.getKey(logDirectory, "")), f.listLogKeys(logDirectory))
		require.Len(f, keys, 4)
		for index, key := range keys {
			path := filepath.Join(f.directory, key)
			intact, err := os.ReadFile(path)
			require.NoError(f, err)
			flipBit := func(offset int) []byte {
				return slices.Concat(intact[:offset], []byte{intact[offset] ^ 1}, intact[offset+1:])
			}
			for _, damaged := range [][]byte{nil, {}, intact[:len(intact)-1], flipBit(20), flipBit(len(intact) - 20)} {
				if require.NoError(f, os.Remove(path)); damaged != nil {
					require.NoError(f, os.WriteFile(path, damaged, 0o600))
				}
				_, err := f.tryRestore(f.series, start+100)
				require.ErrorIs(f, err, ErrDamaged)
				require.ErrorContains(f, err, key)
				f.expectRestore(start+2*int64(index), start+2*int64(index))
				problems, err := f.series.archive.VerifyBundles(f.Context())
				require.NoError(f, err)
				result, err := f.series.Verify(f.Context())
				require.NoError(f, err)
				require.ErrorContains(f, errors.Join(append(problems, result.Problems...)...), key)
				require.NoError(f, os.WriteFile(path, intact, 0o600))
			}
		}
		require.NoError(f, os.Truncate(filepath.Join(f.directory, keys[2]), 10))
		require.ErrorIs(f, f.tryRegroup(f.series), ErrDamaged)
		require.Equal(f, keys[2:3], f.listLogKeys(logDirectory))
		f.addPoint()
		f.expectRestore(start+100, time.Now().Unix())
	})
}

// runAtEachOperation gives test a series that calls interruption before one bucket operation, for each of them in turn.
func runAtEachOperation(t *testing.T, interruption func(*logFixture) error, test func(*logFixture, Series)) {
	for operationIndex, isReached := int64(1), true; isReached; operationIndex++ {
		runLogTest(t, nil, func(f *logFixture) {
			f.storeBundle(f.commitRecords(1))
			f.storeBundle(f.commitRecords(1))
			var operationCount atomic.Int64
			test(f, f.hookSeries(func(string, string) error {
				if operationCount.Add(1) != operationIndex {
					return nil
				}
				return interruption(f)
			}))
			isReached = operationCount.Load() >= operationIndex
		})
	}
}

func TestRestoreBesideARegroupingMissesNoRecord(t *testing.T) {
	t.Parallel()
	runAtEachOperation(t, func(f *logFixture) error { return f.tryRegroup(f.series) }, func(f *logFixture, series Series) {
		restoredTime, err := f.tryRestore(series, time.Now().Unix())
		require.NoError(f, err)
		require.Equal(f, time.Now().Unix(), restoredTime)
	})
}

func TestInterruptedOrConcurrentRegroupingLosesNoRecord(t *testing.T) {
	t.Parallel()
	for _, interruption := range []func(*logFixture) error{func(*logFixture) error { return errInjected }, func(f *logFixture) error { return f.tryRegroup(f.series) }} {
		runAtEachOperation(t, interruption, func(f *logFixture, series Series) {
			require.NotErrorIs(f, f.tryRegroup(series), ErrDamaged)
			f.expectRestore(time.Now().Unix(), time.Now().Unix())
			time.Sleep(abandonedBundleAge)
			require.NoError(f, f.tryRegroup(f.series))
			require.Empty(f, f.listLogKeys(logDirectory))
		})
	}
}

func TestPruneKeepsTheLogOfARunningFirstPass(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		f.storeBundle(f.commitRecords(1))
		require.NoError(f, f.tryRegroup(f.series))
		other := f.series.archive.GetSeries("other")
		result, err := other.Prune(f.Context(), time.Now(), "")
		require.NoError(f, err)
		require.Zero(f, result.ObjectCount)
		require.NoError(f, errors.Join(other.PruneUnusedLog(f.Context(), time.Now()), f.series.PruneUnusedLog(f.Context(), time.Now())))
		require.Empty(f, f.listLogKeys(other.getKey(logDirectory, "")))
		f.expectRestore(time.Now().Unix(), time.Now().Unix())
	})
}
