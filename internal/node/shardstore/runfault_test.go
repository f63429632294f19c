package shardstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// The killed fold writes in place, and can leave an unflushed generation. The next one writes only a run file.
func TestPowerLossAfterKilledFoldKeepsReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
			r, history := createReplica(t, wideBlockCount)
			r.writeCommits(history, 1, []int{12})
			synctest.Wait()
			var survivor *memdisk.FileSystem
			survivor, isInjected = memdisk.Injector{Stop: (*memdisk.FileSystem).Kill}.RunWithFault(r.fileSystem, faultIndex, func() { _ = r.FoldAll() })
			require.Empty(t, listRunFiles(t, survivor))
			r.restartOn(survivor)
			r.writeCommits(history, 1, listBlocks(12, wideBlockCount, 3))
			require.NoError(t, r.FoldAll())
			require.Len(t, r.ListRunPaths(testKey), 1)
			r.restartOn(r.fileSystem.CloneDurable())
			r.requireCurrent(history)
		}
	})
}

func TestMergeLeavesReservedSpaceToLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history, _ := createRunFiles(t)
		r.writeCommits(history, 1, listBlocks(0, wideBlockCount, 1))
		synctest.Wait()
		usedSize := r.fileSystem.GetUsedBytes()
		capacity := usedSize
		for capacity-usedSize < disk.GetReservedSpace(capacity) {
			capacity += 4096
		}
		r.fileSystem.SetCapacity(capacity)
		var isReserveUsed atomic.Bool
		r.fileSystem.SetFaultHook(func(memdisk.Operation) error {
			if r.fileSystem.GetUsedBytes()+disk.GetReservedSpace(capacity) > capacity {
				isReserveUsed.Store(true)
			}
			return nil
		})
		require.NoError(t, r.FoldAll())
		require.False(t, isReserveUsed.Load())
		r.requireCurrent(history)
	})
}

func TestFailedReadAheadOfMergeKeepsIntactChunks(t *testing.T) {
	r, history, paths := createRunFiles(t)
	r.writeCommits(history, 4, listBlocks(0, wideBlockCount, 1))
	var hasFailed atomic.Bool
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationRead && strings.HasSuffix(operation.Path, paths[0]) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	require.NoError(t, r.FoldAll())
	require.True(t, hasFailed.Load())
	require.Zero(t, r.getCounter("shard_lost_blocks"))
	r.requireCurrent(history)
}
