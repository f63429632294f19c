package shardstore_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// restartWithBadTable makes the table page of block unreadable, and returns an intact copy of the replica.
func (r *replica) restartWithBadTable(block uint64) (badDisk *badSectorDisk, peer *replica) {
	r.t.Helper()
	path, _, tableOffset := r.GetBlockLocation(testKey, block)
	return r.restartWithBadSector(path, tableOffset)
}

// restartWithBadBlock is restartWithBadTable for the content of block.
func (r *replica) restartWithBadBlock(block uint64) (badDisk *badSectorDisk, peer *replica) {
	r.t.Helper()
	path, blockOffset, _ := r.GetBlockLocation(testKey, block)
	return r.restartWithBadSector(path, blockOffset)
}

func (r *replica) restartWithBadSector(path string, offset int64) (badDisk *badSectorDisk, peer *replica) {
	r.t.Helper()
	require.NoError(r.t, r.Close())
	r.options.PageBlockCount = 0
	badDisk, peer = &badSectorDisk{FileSystem: r.fileSystem, path: path, offset: offset}, openReplica(r.t, r.fileSystem.Clone(), r.options)
	var err error
	r.Store, err = shardstore.Open(badDisk, "shards", r.options)
	require.NoError(r.t, err)
	return badDisk, peer
}

// foldWithPatches alternates folds and patches, as a node does.
func (r *replica) foldWithPatches(peer *replica) {
	r.t.Helper()
	for range 3 {
		_ = r.FoldAll()
		require.NoError(r.t, r.patchFrom(peer))
	}
	require.NoError(r.t, r.FoldAll())
}

func TestFoldReplacesBadTablePage(t *testing.T) {
	// The shard's first window ends with block 519.
	for _, block := range []int{12, 40, 519, 520, wideBlockCount - 1} {
		t.Run(fmt.Sprint("block ", block), func(t *testing.T) {
			r, history := createReplica(t, wideBlockCount)
			badDisk, peer := r.restartWithBadTable(uint64(block))
			commitToAll(t, history, block, r, peer)
			r.foldWithPatches(peer)
			require.True(t, badDisk.isRemapped.Load())
			r.restartOn(r.fileSystem.Crash())
			require.NoError(t, history.VerifyCurrent(r.Store))
		})
	}
}

// The older run file has deltas for half of the window, so a fold that leaves it cannot write those blocks.
func TestFoldReplacesBadTablePageBelowRunFiles(t *testing.T) {
	const blockCount = 24 * 1000
	r, history := createReplica(t, blockCount)
	r.options.FoldMode = shardstore.FoldToRunFiles
	r.restartOn(r.fileSystem.Kill())
	for range 2 {
		r.writeCommits(history, 1, append(listBlocks(12, 519, 2), listBlocks(520, blockCount, 1)...))
	}
	require.NoError(t, r.FoldAll())
	_, peer := r.restartWithBadTable(12)
	r.ReportCorruption(testKey.Name, 12)
	r.ReportCorruption(testKey.Name, 519)
	require.NoError(t, r.patchFrom(peer))
	r.foldWithPatches(peer)
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestAppendPassesBadTablePage(t *testing.T) {
	r, history := createReplica(t, 48)
	badDisk, peer := r.restartWithBadTable(12)
	history.Commit(200)
	require.NoError(t, history.WriteBatch(peer.Store, 1))
	require.NoError(t, history.WriteBatch(r.Store, 1))
	r.foldWithPatches(peer)
	require.True(t, badDisk.isRemapped.Load())
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestFailingFoldDoesNotGrowLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, 48)
		r.options.SegmentSize = 16 << 10
		r.restartOn(memdisk.New(memdisk.Options{}))
		require.NoError(t, history.WriteBatch(r.Store, 0))
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationWrite && strings.HasPrefix(operation.Path, fileDirectory) {
				return syscall.EIO
			}
			return nil
		})
		commitToAll(t, history, 13, r)
		const fenceCount = 8000 // Each takes a sector.
		for epoch := range uint64(fenceCount) {
			require.NoError(t, r.Fence("opened", 0, epoch+1))
			time.Sleep(time.Millisecond)
		}
		require.Less(t, r.fileSystem.GetUsedBytes(), uint64(fenceCount*r.fileSystem.GetSectorSize()/2))
		r.restartOn(r.fileSystem.Crash())
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}

// The fold needs the patch, so the patch must not wait for the memory that the fold would free.
func TestPatchPassesMemoryLimitForBlockedFold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, wideBlockCount)
		r.options.MemoryBudget, r.options.FoldMode = 16<<10, shardstore.FoldInPlace
		_, peer := r.restartWithBadTable(12)
		history.Commit(wideBlockCount, listBlocks(13, wideBlockCount, 1)...)
		require.NoError(t, history.WriteBatch(peer.Store, 1))
		require.ErrorIs(t, history.WriteBatch(r.Store, 1), wire.StatusOverloaded)

		// A patch of another window would only add to the memory.
		page, err := peer.ReadChanges(&wire.ReadChanges{Name: testKey.Name, Shard: testKey.Shard, FirstBlock: wideBlockCount - 1})
		require.NoError(t, err)
		require.ErrorIs(t, r.PatchBlocks(testKey, wideBlockCount-1, page), wire.StatusOverloaded)

		require.NoError(t, r.patchFrom(peer))
		require.NoError(t, history.WriteBatch(r.Store, 1))
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}

func TestBlockedFoldDoesNotStopOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, wideBlockCount)
		r.options.MemoryBudget, r.options.FoldMode = 16<<10, shardstore.FoldInPlace
		_, peer := r.restartWithBadTable(12)
		history.Commit(wideBlockCount, listBlocks(13, wideBlockCount, 1)...)
		require.NoError(t, history.WriteBatch(peer.Store, 1))
		require.ErrorIs(t, history.WriteBatch(r.Store, 1), wire.StatusOverloaded)

		other := shardtest.NewHistory(shardstore.Key{Name: "other", Shard: testKey.Shard}, testLayout, 2)
		other.Commit(48)
		require.NoError(t, other.WriteBatch(r.Store, 0))
		require.NoError(t, other.VerifyCurrent(r.Store))
	})
}

// No peer has the first and the last block of the damaged range, so the fold stays blocked, and repair repeats the patch.
func TestRepeatedPatchOfBlockedFoldIsLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, wideBlockCount)
		r.options.FoldMode = shardstore.FoldInPlace
		for _, block := range []uint64{12, 519} {
			path, blockOffset, _ := r.GetBlockLocation(testKey, block)
			require.NoError(t, r.fileSystem.FlipBit(path, blockOffset+4095))
		}
		_, peer := r.restartWithBadTable(12)
		commitToAll(t, history, 40, r, peer)
		repeatPatch := func() (unfoldedSize uint64) {
			require.Error(t, r.FoldAll())
			require.Error(t, r.patchFrom(peer))
			return r.getCounter("shard_unfolded_bytes")
		}
		repeatPatch()
		expectedSize := repeatPatch()
		for range 3 {
			require.Equal(t, expectedSize, repeatPatch())
		}

		for _, block := range []uint64{12, 519} {
			path, blockOffset, _ := peer.GetBlockLocation(testKey, block)
			require.NoError(t, peer.fileSystem.FlipBit(path, blockOffset+4095))
		}
		r.foldWithPatches(peer)
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}
