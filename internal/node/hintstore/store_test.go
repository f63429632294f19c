package hintstore

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const segmentSize = 16 << 10

func loadStore(t *testing.T, fileSystem *memdisk.FileSystem) *Store {
	store := New(fileSystem, placement.Layout{GroupCount: 1, StripeBlockCount: 1, ShardCount: 1})
	require.NoError(t, store.Load("hints", wal.Options{SegmentSize: segmentSize}))
	t.Cleanup(func() { _ = store.Close() }) // It fails after a crash.
	return store
}

func createHint(name string, target uint64, partIndex uint32, isLast bool) *wire.Hint {
	return &wire.Hint{Name: name, Epoch: 1, Part: wire.ShardPart{
		Base: target - 1, Target: target, StreamID: target, Index: partIndex, IsLast: isLast, Deltas: bytes.Repeat([]byte{byte(partIndex + 1)}, segmentSize/4),
	}}
}

func TestHintSurvivesCompactionAndPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		store, parts := loadStore(t, fileSystem), []*wire.Hint{createHint("kept", 1000, 0, false), createHint("kept", 1000, 1, true)}
		for _, part := range parts {
			require.NoError(t, store.WriteHint(part))
			for version := range uint64(100) {
				require.NoError(t, store.WriteHint(createHint("dropped", version+1, 0, true)))
				store.DropHints(0, func(shardstore.Key) uint64 { return version + 1 })
				synctest.Wait()
			}
		}
		require.Less(t, store.log.Load().GetStatistics().UsedBytes, uint64(10*segmentSize))
		store = loadStore(t, fileSystem.Crash())
		for _, expected := range parts {
			actual, err := store.ReadHint(&wire.ReadHint{Name: "kept", Version: 999, PartIndex: expected.Part.Index})
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestOnlyCompleteBatchesAreListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := loadStore(t, memdisk.New(memdisk.Options{}))
		for _, target := range []uint64{5, 2, 3, 3} {
			require.NoError(t, store.WriteHint(createHint("db", target, 0, true)))
		}
		require.NoError(t, store.WriteHint(createHint("db", 4, 0, false)))
		require.ErrorIs(t, store.WriteHint(createHint("db", 4, 2, true)), wire.StatusOutOfSequence)
		require.Equal(t, []wire.HintRange{{Name: "db", Base: 1, Target: 3}, {Name: "db", Base: 4, Target: 5}}, store.ListRanges(0))
		_, err := store.ReadHint(&wire.ReadHint{Name: "db", Version: 3})
		require.ErrorIs(t, err, wire.StatusNotFound)

		time.Sleep(2 * incompleteBatchTimeout)
		store.DropHints(0, func(shardstore.Key) uint64 { return 3 })
		require.Equal(t, 1, store.GetUsage(0)[shardstore.Key{Name: "db"}].BatchCount)
	})
}

func TestFailedReadKeepsHint(t *testing.T) {
	fileSystem, expected := memdisk.New(memdisk.Options{}), createHint("db", 2, 0, true)
	require.NoError(t, loadStore(t, fileSystem).WriteHint(expected))
	fileSystem = fileSystem.Crash()
	store, request := loadStore(t, fileSystem), &wire.ReadHint{Name: "db", Version: 1}
	fileSystem.SetFaultHook(func(memdisk.Operation) error { return syscall.EIO })
	_, err := store.ReadHint(request)
	fileSystem.SetFaultHook(nil)
	require.ErrorIs(t, err, syscall.EIO)
	actual, err := store.ReadHint(request)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
