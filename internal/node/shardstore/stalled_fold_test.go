package shardstore_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The patch of a block of zeros is a small delta, which a fold prefers to divert or retain. The write of the blocks around it needs it.
func TestFoldWritesSmallPatch(t *testing.T) {
	badSectors := map[string]func(*replica, uint64) (*badSectorDisk, *replica){
		"table": (*replica).restartWithBadTable, "padding": (*replica).restartWithBadBlock,
	}
	for location, restart := range badSectors {
		for _, mode := range []shardstore.FoldMode{shardstore.FoldByCost, shardstore.FoldInPlace, shardstore.FoldToRunFiles} {
			t.Run(fmt.Sprintf("%s/mode %d", location, mode), func(t *testing.T) {
				r, history := createReplica(t, wideBlockCount)
				r.options.FoldMode = shardstore.FoldInPlace
				r.restartOn(r.fileSystem.Kill())
				history.CommitZeros(listBlocks(0, wideBlockCount, 1)...)
				require.NoError(t, history.WriteBatch(r.Store, 1))
				require.NoError(t, r.FoldAll())
				r.options.FoldMode = mode
				badDisk, peer := restart(r, 14)
				history.CommitLargeDeltas(wideBlockCount, 13, 15)
				require.NoError(t, history.WriteBatch(r.Store, 2))
				require.NoError(t, history.WriteBatch(peer.Store, 2))

				require.ErrorIs(t, r.FoldLargeDeltas(testKey), syscall.EIO)
				require.NoError(t, r.patchFrom(peer))
				require.NoError(t, r.FoldLargeDeltas(testKey))
				require.True(t, badDisk.isRemapped.Load())
				r.restartOn(r.fileSystem.Crash())
				require.NoError(t, history.VerifyCurrent(r.Store))
			})
		}
	}
}

func TestFoldPassesUnreadableBlockThatPeerHasCutOff(t *testing.T) {
	const badBlock = 300
	for _, growsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("grows again ", growsAgain), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, history := createReplica(t, wideBlockCount)
				r.options.MemoryBudget, r.options.FoldMode = 16<<10, shardstore.FoldInPlace
				_, peer := r.restartWithBadBlock(badBlock)
				history.Commit(wideBlockCount, listBlocks(0, wideBlockCount, 1)...)
				require.NoError(t, history.WriteParts(r.Store, history.CreateBatch(1, wideBlockCount)...))
				history.Commit(48, 13)
				require.NoError(t, history.WriteBatch(peer.Store, 1))
				require.ErrorIs(t, r.pullFrom(peer), wire.StatusOverloaded)

				require.ErrorIs(t, r.patchFrom(peer), wire.StatusCorrupt)
				require.NoError(t, r.FoldAll())
				require.Equal(t, history.GetLSN(), r.getState().MaxWrittenLSN)
				blocks, err := r.ReadBlocks(&wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, FirstBlock: badBlock, BlockCount: 1, MaxVersion: history.GetLSN()})
				require.NoError(t, err)
				require.Zero(t, blocks.Checksums[0], "the block must be lost, not a block of zeros")

				if growsAgain {
					history.Commit(wideBlockCount)
					require.NoError(t, history.WriteBatch(peer.Store, history.GetLSN()-1))
				}
				require.NoError(t, r.pullFrom(peer))
				require.NoError(t, r.patchFrom(peer))
				require.NoError(t, history.VerifyCurrent(r.Store))
			})
		})
	}
}

func TestBlockedWindowDoesNotStopItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, wideBlockCount)
		r.options.MemoryBudget = 16 << 10
		_, peer := r.restartWithBadTable(12)
		history.CommitLargeDeltas(wideBlockCount, listBlocks(13, wideBlockCount, 1)...)
		require.NoError(t, history.WriteBatch(peer.Store, 1))
		require.NoError(t, history.WriteBatch(r.Store, 1))

		require.NoError(t, r.patchFrom(peer))
		require.NoError(t, history.VerifyCurrent(r.Store))
		require.NoError(t, r.FoldAll())
		r.restartOn(r.fileSystem.Crash())
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}

// The unreadable window must grow in the shard file.
func TestBlockedWindowDoesNotStopAGrowingShard(t *testing.T) {
	for _, blockCount := range []int{96, wideBlockCount} {
		synctest.Test(t, func(t *testing.T) {
			r, history := createReplica(t, 48)
			r.options.MemoryBudget, r.options.BulkBlockCount = 16<<10, 1000
			_, peer := r.restartWithBadTable(12)
			history.CommitLargeDeltas(blockCount, 13)
			require.NoError(t, history.WriteBatch(peer.Store, 1))
			require.NoError(t, history.WriteBatch(r.Store, 1))
			synctest.Wait()
			crashed := openReplica(t, r.fileSystem.CloneDurable(), r.options)
			crashed.requireTruncation(false)
			require.NoError(t, history.VerifyCurrent(crashed.Store))

			require.NoError(t, r.patchFrom(peer))
			require.NoError(t, r.FoldAll())
			r.restartOn(r.fileSystem.Crash())
			require.NoError(t, history.VerifyCurrent(r.Store))
		})
	}
}

// The merge needs the deltas of the unreadable run file.
func TestKnownBugUnreadableRunFileStopsItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, wideBlockCount)
		r.options.MemoryBudget, r.options.FoldMode = 16<<10, shardstore.FoldToRunFiles
		require.NoError(t, r.FoldAll())
		r.restartOn(r.fileSystem.Crash())
		commitToAll(t, history, 13, r)
		require.NoError(t, r.FoldAll())
		badPath := r.ListRunPaths(testKey)[0]
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationRead && operation.Path == badPath {
				return syscall.EIO
			}
			return nil
		})
		history.CommitLargeDeltas(wideBlockCount, listBlocks(14, wideBlockCount, 1)...)
		knownbug.ExpectFailure(t, "an unreadable run file that no peer replaces stops the checkpoints of its shard", history.WriteBatch(r.Store, history.GetLSN()-1))
	})
}

// The fold has no space for a run file, in which it could keep the deltas of the unreadable window.
func TestKnownBugUnreadableBlockOnFullDiskStopsItsShard(t *testing.T) {
	writeBatch := func(t *testing.T, hasBadTable, isDiskFull bool) error {
		r, history := createReplica(t, wideBlockCount)
		r.options.MemoryBudget = 16 << 10
		if r.restartOn(r.fileSystem.Kill()); hasBadTable {
			r.restartWithBadTable(12)
		}
		if isDiskFull {
			r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes())
		}
		history.CommitLargeDeltas(wideBlockCount, listBlocks(13, wideBlockCount, 1)...)
		return history.WriteBatch(r.Store, 1)
	}
	synctest.Test(t, func(t *testing.T) { require.NoError(t, writeBatch(t, true, false)) })
	synctest.Test(t, func(t *testing.T) { require.NoError(t, writeBatch(t, false, true)) })
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "on a full disk, an unreadable block that no peer replaces stops the checkpoints of its shard", writeBatch(t, true, true))
	})
}

func TestKnownBugUnreadableImageFilePreventsOpen(t *testing.T) {
	r, source := createForkSource(t, forkBlockCount)
	r.requireFork(source, "clone")
	require.NoError(t, r.Close())
	paths := r.fileSystem.ListFiles()
	index := slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".image") })
	require.GreaterOrEqual(t, index, 0, "no image among %v", paths)
	store, err := shardstore.Open(&badSectorDisk{FileSystem: r.fileSystem, path: paths[index]}, "shards", r.options)
	if err == nil {
		require.NoError(t, store.Close())
	} else {
		require.ErrorIs(t, err, syscall.EIO)
	}
	knownbug.ExpectFailure(t, "a bad sector in an image file keeps its node from starting", err)
}

// createStalledShard fills the write buffer with a new shard whose file cannot be written.
func (r *replica) createStalledShard(name string) (*shardtest.History, error) {
	history := shardtest.NewHistory(shardstore.Key{Name: name, Shard: testKey.Shard}, testLayout, 1)
	history.CommitLargeDeltas(15) // Three blocks are too few to skip the log.
	err := history.WriteBatch(r.Store, 0)
	synctest.Wait()
	return history, err
}

func TestStalledShardsLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := lateFoldOptions
		options.MemoryBudget = 4 << 10
		r, history := openReplica(t, memdisk.New(memdisk.Options{}), options), shardtest.NewHistory(testKey, testLayout, 1)
		writablePath, _, _ := r.GetBlockLocation(testKey, 12)
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationWrite && strings.HasPrefix(operation.Path, fileDirectory) && !strings.HasPrefix(operation.Path, writablePath) {
				return syscall.EIO
			}
			return nil
		})
		history.Commit(wideBlockCount)
		var stalled *shardtest.History
		for index := range shardstore.MaxStalledShardCount {
			var err error
			stalled, err = r.createStalledShard(fmt.Sprint("stalled-", index))
			require.NoError(t, err)
			for range 3 {
				history.CommitLargeDeltas(wideBlockCount, listBlocks(0, 100, 1)...)
				require.NoError(t, history.WriteBatch(r.Store, r.getState().AppliedLSN))
			}
		}
		require.NoError(t, history.VerifyCurrent(r.Store))

		// The memory is bounded both for each stalled shard and for their number.
		stalled.Commit(15, 13)
		require.ErrorIs(t, stalled.WriteBatch(r.Store, 1), wire.StatusOverloaded)
		_, err := r.createStalledShard("last")
		require.NoError(t, err)
		_, err = r.createStalledShard("refused")
		require.ErrorIs(t, err, wire.StatusOverloaded)
		history.CommitLargeDeltas(wideBlockCount, listBlocks(0, 100, 1)...)
		knownbug.ExpectFailure(t, "more than eight stalled shards stop the checkpoints of all others", history.WriteBatch(r.Store, r.getState().AppliedLSN))

		r.fileSystem.SetFaultHook(nil)
		require.NoError(t, stalled.WriteBatch(r.Store, 1))
		require.NoError(t, stalled.VerifyCurrent(r.Store))
		require.NoError(t, r.FoldAll())
		require.Zero(t, r.GetStalledSize())
	})
}

// The union of the block's deltas is whole, but it lacks the change in the unreadable page.
func TestMergeKeepsUnreadableDeltaAboveWholeOne(t *testing.T) {
	const badBlock = 12
	r, history := createReplica(t, wideBlockCount)
	r.options.FoldMode = shardstore.FoldToRunFiles
	r.restartOn(r.fileSystem.Kill())
	history.CommitZeros(badBlock)
	r.writeCommits(history, 1, listBlocks(13, wideBlockCount, 1))
	require.NoError(t, r.FoldAll())
	r.writeCommits(history, 1, []int{badBlock})
	require.NoError(t, r.FoldAll())
	paths := r.ListRunPaths(testKey)
	require.Len(t, paths, 2)
	r.writeCommits(history, 1, listBlocks(13, wideBlockCount, 1))

	// The verification caches the index of each run file.
	r.restartOn(r.fileSystem.Kill())
	require.NoError(t, history.VerifyCurrent(r.Store))
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationRead && operation.Path == paths[1] {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, r.FoldAll(), syscall.EIO)
	r.fileSystem.SetFaultHook(nil)
	require.NoError(t, r.FoldAll())
	require.NoError(t, history.VerifyCurrent(r.Store))
}
