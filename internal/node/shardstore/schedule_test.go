package shardstore_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Shards of one block fill the memory budget, and each one takes three flushes to fold.
func TestSmallShardsDoNotDelayLargeWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBudget, flushLatency, rewriteCount = 8 << 20, 10 * time.Millisecond, 20
		r := openReplica(t, memdisk.New(memdisk.Options{}), shardstore.Options{Layout: benchmarkLayout, MemoryBudget: memoryBudget})
		blocks := make([]uint64, 1<<20/placement.BlockSize)
		for index := range blocks {
			blocks[index] = uint64(index)
		}
		writer, blockCount := newShardWriter(0), uint64(len(blocks))
		require.NoError(t, writer.loadBlocks(r.Store, blockCount))
		for index := 0; r.getCounter("shard_unfolded_bytes") < memoryBudget*31/32; index++ {
			small := shardtest.NewHistory(shardstore.Key{Name: fmt.Sprint("small-", index)}, benchmarkLayout, 1)
			small.Commit(1)
			require.NoError(t, small.WriteBatch(r.Store, 0))
		}
		r.fileSystem.SetLatency(flushLatency)
		start := time.Now()
		for range rewriteCount {
			require.NoError(t, writer.writeBlocks(r.Store, blocks, 0, blockCount))
		}
		t.Logf("%d rewrites took %v", rewriteCount, time.Since(start))
		require.Less(t, time.Since(start), rewriteCount*20*flushLatency)
	})
}

// A fold flushes the shard's header by itself, so the log keeps a sector of padding for each shard.
func TestIdleStoreWithManyShardsStopsFolding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 300
		r := openReplica(t, memdisk.New(memdisk.Options{SectorSize: 4096}), shardstore.Options{Layout: benchmarkLayout, SegmentSize: 32 << 10})
		r.fileSystem.SetLatency(10 * time.Millisecond)
		for index := range shardCount {
			require.NoError(t, newShardWriter(index).writeBlocks(r.Store, []uint64{0}, 0, 1))
		}
		time.Sleep(time.Minute)
		expected := r.getCounter("shard_folds")
		require.Positive(t, expected)
		time.Sleep(time.Minute)
		require.Equal(t, expected, r.getCounter("shard_folds"))
	})
}
