package shardstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func TestPartsOfBusyStoreShareOneFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount = 8
		r := openReplica(t, memdisk.New(memdisk.Options{}), shardstore.Options{Layout: benchmarkLayout, SegmentSize: 1 << 20})
		var writers []*shardWriter
		for index := range writerCount {
			writers = append(writers, newShardWriter(index))
			require.NoError(t, writers[index].loadBlocks(r.Store, 1))
		}
		initialCount := r.getCounter("shard_log_flushes")
		var group errgroup.Group
		for _, writer := range writers {
			group.Go(func() error { return writer.writeBlocks(r.Store, []uint64{0}, 1, 1) })
			time.Sleep(100 * time.Microsecond)
		}
		require.NoError(t, group.Wait())
		require.Equal(t, initialCount+1, r.getCounter("shard_log_flushes"))
		r.restartOn(r.fileSystem.CloneDurable())
		for _, writer := range writers {
			state, _ := r.GetState(shardstore.Key{Name: writer.name})
			require.Equal(t, writer.version, state.AppliedLSN)
		}
	})
}

func TestPartsOfLoneDatabaseAreNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, 48)
		start := time.Now()
		for range 3 {
			commitToAll(t, history, 12, r)
		}
		require.Zero(t, time.Since(start))
	})
}
