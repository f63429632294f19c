package shardstore_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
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

// New parts, copies, folds and power losses alternate. The log can grow, and the shard files only at times.
func TestCopiedPartsSurviveRandomHistories(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			options, random := lateFoldOptions, rand.New(rand.NewPCG(seed, 0))
			options.SegmentSize, options.BulkBlockCount = 16<<10, 1000
			r := openReplica(t, memdisk.New(memdisk.Options{Seed: seed}), options)
			var hasSpace atomic.Bool
			refuseFiles := func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationWrite && strings.HasPrefix(operation.Path, "shards/files") && !hasSpace.Load() {
					return syscall.ENOSPC
				}
				return nil
			}
			r.fileSystem.SetFaultHook(refuseFiles)
			history := shardtest.NewHistory(shardstore.Key{Name: "small"}, testLayout, seed)
			history.Commit(6)
			require.NoError(t, history.WriteBatch(r.Store, 0))
			for epoch := uint64(1); epoch <= 2000; epoch++ {
				require.NoError(t, r.Fence("opened", 0, epoch))
				switch choice := random.IntN(200); {
				case choice < 6:
					history.CommitRandomly(6)
					require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
				case choice < 10:
					crashed := r.fileSystem.Crash()
					crashed.SetFaultHook(refuseFiles)
					r.restartOn(crashed)
					require.NoError(t, history.VerifyCurrent(r.Store), "seed %d, epoch %d", seed, epoch)
				case choice < 15:
					hasSpace.Store(choice == 10)
				}
			}
			require.NoError(t, history.VerifyCurrent(r.Store))
		})
	}
}
