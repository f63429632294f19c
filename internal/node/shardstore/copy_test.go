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
)

// The parts of each shard span several segments and need a file, for which there is no space. The fences write several times the size of the log.
func TestFencesOnFullDiskPassShardsThatCannotFold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := lateFoldOptions
		options.SegmentSize, options.BulkBlockCount = 64<<10, 1000
		r := openReplica(t, memdisk.New(memdisk.Options{}), options)
		var histories []*shardtest.History
		for index := range uint64(3) {
			histories = append(histories, shardtest.NewHistory(shardstore.Key{Name: fmt.Sprint("small-", index)}, testLayout, index))
		}
		for blockCount := 1; blockCount <= 12; blockCount++ {
			for _, history := range histories {
				history.Commit(blockCount, 0)
				require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
			}
		}
		verifyShards := func(store *shardstore.Store) {
			for _, history := range histories {
				require.NoError(t, history.VerifyCurrent(store))
			}
		}
		synctest.Wait()
		r.fileSystem.SetCapacity(1)
		for epoch := uint64(1); epoch <= 1500; epoch++ {
			require.NoError(t, r.Fence("opened", 0, epoch), "epoch %d", epoch)
			if time.Sleep(10 * time.Millisecond); epoch%50 == 0 {
				r.restartOn(r.fileSystem.Crash())
				verifyShards(r.Store)
			}
		}
		require.NotZero(t, r.getCounter("shard_unfolded_bytes"))

		histories[0].Commit(0)
		require.NoError(t, histories[0].WriteBatch(r.Store, histories[0].GetLSN()-1))
		r.fileSystem.SetCapacity(0)
		time.Sleep(time.Hour)
		require.Zero(t, r.getCounter("shard_unfolded_bytes"))
		r.restartOn(r.fileSystem.Crash())
		verifyShards(r.Store)
	})
}
