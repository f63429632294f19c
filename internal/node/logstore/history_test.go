package logstore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// historyFixture is a store whose Options.BeginWrite returns current.
type historyFixture struct {
	*testing.T
	fileSystem *memdisk.FileSystem
	store      *Store
	current    atomic.Pointer[placement.History]
}

func newHistoryFixture(t *testing.T, fileSystem *memdisk.FileSystem) *historyFixture {
	f := &historyFixture{T: t, fileSystem: fileSystem}
	var err error
	f.store, err = Open(fileSystem, "locks", Options{SegmentSize: testSegmentSize, BeginWrite: f.current.Load})
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.store.Close() }) // It fails after a simulated crash.
	return f
}

func createHistory(tick uint64) *placement.History {
	return &placement.History{Tick: tick, Timelines: []placement.Timeline{{ID: 0xa, FirstTick: 1}}, Signature: ^tick}
}

func (f *historyFixture) readDurableHistory() *placement.History {
	return openStore(f, f.fileSystem.CloneDurable()).GetHistory()
}

func TestHistorySharesTheFlushOfTheNextRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHistoryFixture(t, memdisk.New(memdisk.Options{}))
		database, _, _, _ := createIdleDatabase(t, f.store)
		waitForErasure()
		var syncCount atomic.Int64
		f.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationSync {
				syncCount.Add(1)
			}
			return nil
		})
		f.current.Store(createHistory(90))
		createCommitter(t, f.store)(database.PutRecord(1, createRecord(2, 1, 100)))
		require.Equal(t, createHistory(90), f.readDurableHistory())
		require.EqualValues(t, 1, syncCount.Load())

		location := f.store.history.location
		createCommitter(t, f.store)(database.PutRecord(1, createRecord(3, 1, 100)))
		require.Equal(t, location, f.store.history.location, "an unchanged history needs no entry")
	})
}

func TestStoreHistoryNeedsABusyLog(t *testing.T) {
	f := newHistoryFixture(t, memdisk.New(memdisk.Options{}))
	f.current.Store(createHistory(90))
	for generation := range uint64(minBusyEntryCount + 1) {
		createCommitter(t, f.store)(f.store.SetCatchUpGeneration(0, generation+1))
	}
	for index, expected := range []error{nil, errIdleLog} {
		f.current.Store(createHistory(91 + uint64(index)))
		require.ErrorIs(t, f.store.StoreHistory(), expected)
		require.ErrorIs(t, f.store.StoreHistory(), expected, "an unchanged history")
		require.Equal(t, createHistory(91), f.readDurableHistory())
	}
}

// The record with LSN n is written under tick n.
func TestNoRecordSurvivesACrashWithoutItsHistory(t *testing.T) {
	for seed := range uint64(20) {
		for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
			synctest.Test(t, func(t *testing.T) {
				f := newHistoryFixture(t, memdisk.New(memdisk.Options{Seed: seed}))
				database := f.store.CreateDatabase("a", 0)
				waitUntilIdle()
				var crashed *memdisk.FileSystem
				crashed, isInjected = memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(f.fileSystem, faultIndex, func() {
					for lsn := uint64(1); lsn <= 3; lsn++ {
						f.current.Store(createHistory(lsn))
						if putOrdinaryRecord(database, 1, createRecord(lsn, 1, 1000)) != nil {
							return
						}
					}
				})
				restarted := openStore(t, crashed)
				_, _, last := restarted.CreateDatabase("a", 0).GetState()
				require.True(t, isInjected || last.LSN == 3)
				if last.LSN > 0 {
					require.NotNil(t, restarted.GetHistory())
					require.GreaterOrEqual(t, restarted.GetHistory().Tick, last.LSN)
				}
			})
		}
	}
}

// The restarted process is not registered, so BeginWrite returns nil during its compactions.
func TestHistorySurvivesReplayAndCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHistoryFixture(t, memdisk.New(memdisk.Options{}))
		for tick := uint64(1); tick <= 3; tick++ {
			f.current.Store(createHistory(tick))
			createCommitter(t, f.store)(f.store.SetCatchUpGeneration(0, tick))
		}
		for _, fixture := range []*historyFixture{f, newHistoryFixture(t, f.fileSystem.CloneDurable())} {
			cycleLogs(t, fixture.store)
			waitForErasure()
			require.Equal(t, createHistory(3), fixture.readDurableHistory())
			require.LessOrEqual(t, fixture.fileSystem.GetUsedBytes(), uint64(22*testSegmentSize), "a history entry retains the first segment")
		}
	})
}

func TestChunkLogGetsNoHistoryEntry(t *testing.T) {
	f := newHistoryFixture(t, memdisk.New(memdisk.Options{}))
	database, _, _, _ := createIdleDatabase(t, f.store)
	f.current.Store(createHistory(90))
	require.NoError(t, database.PutChunk(wire.ChunkID{LSN: 3}, []byte("chunk")))
	require.Nil(t, f.readDurableHistory())
}

// Release 0.2.1 cannot replay an entry of kindHistory.
func TestTimeline0GetsNoHistoryEntry(t *testing.T) {
	f := newHistoryFixture(t, memdisk.New(memdisk.Options{}))
	f.current.Store(&placement.History{Tick: 90})
	createIdleDatabase(t, f.store)
	require.Nil(t, f.readDurableHistory())
}
