package shardstore_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// TestFoldPaceFollowsMemoryPressure measures, in simulated time, the share of a fold that is spent in flushes.
func TestFoldPaceFollowsMemoryPressure(t *testing.T) {
	for _, test := range []struct {
		name               string
		budgetShare        float64
		minShare, maxShare float64
	}{
		{"below the budget", 0.5, 0.005, 0.02},
		{"above the budget", 1.2, 0.05, 0.2},
		{"near the limit", 1.45, 0.8, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, history := createReplica(t, 2400)
				var scatteredBlocks []int
				for block := 12; block < 2400; block += 24 {
					scatteredBlocks = append(scatteredBlocks, block)
				}
				history.Commit(2400, scatteredBlocks...)
				parts := history.CreateBatch(1, len(scatteredBlocks))
				r.options.MemoryBudget = int64(float64(len(parts[0].Deltas)) * 1.1 / test.budgetShare)
				r.options.FoldMode = shardstore.FoldInPlace
				r.restartOn(r.fileSystem.Kill())

				path, _, _ := r.GetBlockLocation(testKey, 12)
				var flushCount atomic.Int64
				r.fileSystem.SetLatency(time.Millisecond)
				r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
					if operation == (memdisk.Operation{Kind: memdisk.OperationSync, Path: path}) {
						flushCount.Add(1)
					}
					return nil
				})
				foldCount := r.getCounter("shard_folds")
				require.NoError(t, history.WriteParts(r.Store, parts...))
				start := time.Now()
				// Above the budget the store folds by itself. FoldAll would race with that fold, and if it
				// lost, add a second one for the retained deltas, at the pace below the budget.
				if test.budgetShare < 1 {
					require.NoError(t, r.FoldAll())
				}
				for r.getCounter("shard_folds") == foldCount {
					time.Sleep(time.Millisecond / 10)
				}
				share := float64(flushCount.Load()) * float64(time.Millisecond) / float64(time.Since(start))
				if flushCount.Load() < 10 || share < test.minShare || share > test.maxShare {
					t.Errorf("%d flushes took a share of %.3f, expected at least 10 and a share in [%g, %g]",
						flushCount.Load(), share, test.minShare, test.maxShare)
				}
				require.NoError(t, r.FoldAll())
				require.NoError(t, history.VerifyCurrent(r.Store))
			})
		})
	}
}
