package shardstore_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestWriteBufferCoalescesDeltasOfOneBlock(t *testing.T) {
	const partCount, maxPartSize = 300, 160
	r, history := createReplica(t, 48)
	for range partCount {
		commitToAll(t, history, 12, r)
	}
	require.Less(t, r.getCounter("shard_unfolded_bytes"), uint64(partCount*maxPartSize))
	r.restartOn(r.fileSystem.Crash())
	require.Less(t, r.getCounter("shard_unfolded_bytes"), uint64(partCount*maxPartSize))
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestCoalescedDeltasKeepTheirStamps(t *testing.T) {
	r, history := createReplica(t, 48)
	for block := 12; block < 24; block++ {
		commitToAll(t, history, block, r)
		page, err := r.ReadChanges(&wire.ReadChanges{Name: testKey.Name, Shard: testKey.Shard, Since: history.GetLSN() - 1, FirstBlock: uint64(max(block-5, 12))})
		require.NoError(t, err)
		changed, rest, err := delta.ParseBlock(page.Deltas)
		require.NoError(t, err)
		require.EqualValues(t, block, changed.Index)
		require.Empty(t, rest)
	}
}

// The replay coalesces the parts that arrived during a fold with the folded ones, before it reads of the fold.
func TestRestartKeepsPartsThatArrivedDuringFold(t *testing.T) {
	for laterCount := range 12 {
		r, history := createReplica(t, 48)
		commitToAll(t, history, 36, r)
		commitToAll(t, history, 37, r)
		path, _, _ := r.GetBlockLocation(testKey, 12)
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			for ; operation == (memdisk.Operation{Kind: memdisk.OperationSync, Path: path}) && laterCount > 0; laterCount-- {
				commitToAll(t, history, 12+laterCount, r)
			}
			return nil
		})
		require.NoError(t, r.FoldAll())
		r.restartOn(r.fileSystem.Crash())
		require.NoError(t, history.VerifyCurrent(r.Store))
		require.NoError(t, r.FoldAll())
		require.Zero(t, r.getCounter("shard_unfolded_bytes"))
		require.NoError(t, history.VerifyCurrent(r.Store))
	}
}

func TestStoreRefusesRequestsUntilItIsRecovered(t *testing.T) {
	r, history := createReplica(t, 48)
	commitToAll(t, history, 12, r)
	fileSystem := r.fileSystem.Crash()
	aborted, err := shardstore.New(fileSystem, "shards", r.options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, aborted.Recover(ctx, false), context.Canceled)

	require.Empty(t, aborted.ListGroups())
	_, err = aborted.ReadBlocks(createPointRead(history))
	require.ErrorIs(t, err, shardstore.ErrRecovering)
	require.ErrorIs(t, aborted.Fence(testKey.Name, testKey.Shard, 9), shardstore.ErrRecovering)
	require.NoError(t, aborted.Close())
	r.restartOn(fileSystem)
	require.NoError(t, history.VerifyCurrent(r.Store))
}

// Each merge takes more than twice as long as a writer may wait.
func TestWriterAdvancesDuringLongMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 4096
		options := shardstore.Options{Layout: benchmarkLayout, MemoryBudget: 256 << 10, FoldMode: shardstore.FoldInPlace}
		r, writer := openReplica(t, memdisk.New(memdisk.Options{}), options), newShardWriter(0)
		require.NoError(t, writer.loadBlocks(r.Store, blockCount))
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationSync && strings.HasPrefix(operation.Path, "shards/files/") {
				time.Sleep(time.Second / 2)
			}
			return nil
		})
		start := time.Now()
		for r.getCounter("shard_folds") < 2 {
			require.NoError(t, writer.writeBlocks(r.Store, []uint64{writer.random.Uint64N(blockCount)}, blockCount, blockCount))
			require.Less(t, r.getCounter("shard_unfolded_bytes"), uint64(2*options.MemoryBudget+4096))
		}
		require.Greater(t, time.Since(start), 20*time.Second)
	})
}

// With a buffer below the size of a log segment, the same few shards were folded after each of their parts.
func TestEquallyBusyShardsAreFoldedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, blockCount, partsPerBudget = 32, 64, 8
		r := openReplica(t, memdisk.New(memdisk.Options{}), shardstore.Options{
			Layout: benchmarkLayout, MemoryBudget: shardCount * partsPerBudget * 2 * changedSize, FoldMode: shardstore.FoldToRunFiles,
		})
		var writers []*shardWriter
		for index := range shardCount {
			writers = append(writers, newShardWriter(index))
			require.NoError(t, writers[index].loadBlocks(r.Store, blockCount))
		}
		for block := range uint64(blockCount) {
			for _, writer := range writers {
				require.NoError(t, writer.writeBlocks(r.Store, []uint64{block}, blockCount, blockCount))
				synctest.Wait()
			}
		}
		require.Less(t, r.getCounter("shard_folds"), uint64(shardCount*blockCount/partsPerBudget))
	})
}

func TestAppendedBlocksSkipNearlyFullBuffer(t *testing.T) {
	const shardCount, blockCount, appendedCount = 16, 64, 8
	r := openReplica(t, memdisk.New(memdisk.Options{}), shardstore.Options{Layout: benchmarkLayout, MemoryBudget: 256 << 10})
	var writer *shardWriter
	for index := range shardCount {
		writer = newShardWriter(index)
		require.NoError(t, writer.loadBlocks(r.Store, blockCount))
		for block := uint64(0); r.getCounter("shard_unfolded_bytes") < uint64(index+1)*13<<10; block++ {
			require.NoError(t, writer.writeBlocks(r.Store, []uint64{block}, blockCount, blockCount))
		}
	}
	var appended []uint64
	for index := range uint64(appendedCount) {
		appended = append(appended, blockCount+index)
	}
	initialSize := r.getCounter("shard_unfolded_bytes")
	require.NoError(t, writer.writeBlocks(r.Store, appended, blockCount, blockCount+appendedCount))
	require.Equal(t, initialSize, r.getCounter("shard_unfolded_bytes"))
}
