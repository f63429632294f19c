package shardstore_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestBatchAbortsTransfer(t *testing.T) {
	peer, history := createReplica(t, 48)
	r := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
	transfer := r.StartTransfer(testKey)
	_, err := transferFrom(peer.Store, transfer, 1)
	require.NoError(t, err)
	commitToAll(t, history, 12, peer)
	require.NoError(t, history.WriteBatch(r.Store, 0))
	commitToAll(t, history, 13, peer)
	_, err = transferFrom(peer.Store, transfer, 10)
	require.ErrorIs(t, err, wire.StatusOutOfSequence)
}

func TestTransferAbortsOnlyStalledBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, peer, history := createPair(t, 48)
		commitToAll(t, history, 12, peer)
		history.Commit(48, 12, 13)
		parts := history.CreateBatch(1, 1)
		require.NoError(t, history.WriteParts(r.Store, parts[0]))
		require.ErrorIs(t, r.pullFrom(peer), wire.StatusOutOfSequence)
		time.Sleep(time.Minute)
		// The transfer replaces the batch's block 12 by an older one.
		require.NoError(t, r.pullFrom(peer))
		require.ErrorIs(t, history.WriteParts(r.Store, parts[1]), wire.StatusOutOfSequence)
		require.NoError(t, history.WriteParts(r.Store, parts...))
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}

func TestTransferCopiesOnlyChangedBlocks(t *testing.T) {
	r, peer, history := createPair(t, 1200)
	commitToAll(t, history, 13, peer)
	require.NoError(t, peer.FoldAll())
	commitToAll(t, history, 1190, peer)
	page, err := peer.ReadChanges(r.StartTransfer(testKey).GetRequest())
	if err != nil || !page.IsLastPage || len(page.Deltas)/4096 != 2 {
		t.Fatalf("ReadChanges returned %d bytes, %v; expected one page of 2 blocks", len(page.Deltas), err)
	}
	require.NoError(t, r.pullFrom(peer))
	require.NoError(t, history.VerifyCurrent(r.Store))
	require.ErrorIs(t, r.pullFrom(peer), wire.StatusShardAhead)
}

func TestTransferDoesNotSkipLostBlocksOfSource(t *testing.T) {
	r, peer, history := createPair(t, 48)
	history.Commit(48, 13, 14)
	require.NoError(t, history.WriteBatch(peer.Store, 1))
	require.NoError(t, peer.FoldAll())
	path, blockOffset, _ := peer.GetBlockLocation(testKey, 13)
	_, _, tableOffset := peer.GetBlockLocation(testKey, 14)
	require.NoError(t, peer.fileSystem.FlipBit(path, blockOffset))
	require.NoError(t, peer.fileSystem.FlipBit(path, tableOffset+8))
	require.NoError(t, r.pullFrom(peer))
	if block, _ := r.FindDamage(testKey, 0); block != 13 {
		t.Errorf("first damaged block = %d, expected 13", block)
	}
	r.requireLostBlocks(history, 13, 14)
	require.ErrorIs(t, r.patchFrom(peer), wire.StatusCorrupt)
}

func TestTransferFromShrinkingSourceEndsAtCompleteVersion(t *testing.T) {
	for _, blockCounts := range [][]int{{40}, {0}, {40, 120}} {
		peer, history := createReplica(t, 120)
		r := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
		transfer := r.StartTransfer(testKey)
		for _, blockCount := range blockCounts {
			_, err := transferFrom(peer.Store, transfer, 1)
			require.NoError(t, err)
			history.Commit(blockCount)
			require.NoError(t, history.WriteBatch(peer.Store, history.GetLSN()-1))
			_, err = transferFrom(peer.Store, transfer, 1)
			require.NoError(t, err)
		}
		_, err := transferFrom(peer.Store, transfer, 100)
		require.NoError(t, err)
		require.GreaterOrEqual(t, r.getState().AppliedLSN, uint64(2))
		r.requireLostBlocks(history)
	}
}

func TestDropShardIsDurable(t *testing.T) {
	r, history := createReplica(t, 48)
	commitToAll(t, history, 12, r)
	require.ErrorIs(t, r.DropShard(testKey, 1), wire.StatusShardAhead)
	require.NoError(t, r.DropShard(testKey, 2))
	r.restartOn(r.fileSystem.CloneDurable())
	path, _, _ := r.GetBlockLocation(testKey, 12)
	if groups, paths := r.ListGroups(), r.fileSystem.ListFiles(); len(groups) > 0 || slices.Contains(paths, path) {
		t.Fatalf("groups %v and files %v remain after a drop", groups, paths)
	}
	require.NoError(t, history.WriteBatch(r.Store, 0))
	r.restartOn(r.fileSystem.Crash())
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestFileOfDroppedReplicaIsStale(t *testing.T) {
	r, peer, history := createPair(t, 48)
	require.NoError(t, r.DropShard(testKey, 1))
	history.Commit(48, 12)
	require.NoError(t, history.WriteBatch(r.Store, 0))
	path, _, _ := r.GetBlockLocation(testKey, 12)
	copyFile(t, peer.fileSystem, r.fileSystem, path)
	_, err := history.VerifyReplica(r.Store)
	require.ErrorIs(t, err, wire.StatusCorrupt)
}

func TestCopyDividesAPageIntoDiskRequestsThatShareAFlush(t *testing.T) {
	t.Parallel()
	const requestsPerPage = 8
	options, history := shardstore.Options{Layout: testLayout, SegmentSize: 1 << 20}, shardtest.NewHistory(testKey, testLayout, 1)
	peer, r := openReplica(t, memdisk.New(memdisk.Options{}), options), openReplica(t, memdisk.New(memdisk.Options{}), options)
	history.Commit(504)
	require.NoError(t, history.WriteParts(peer.Store, history.CreateBatch(0, 252)...))
	counts := map[memdisk.OperationKind]*atomic.Int64{memdisk.OperationRead: {}, memdisk.OperationWrite: {}, memdisk.OperationSync: {}}
	countOperation := func(operation memdisk.Operation) error {
		if count := counts[operation.Kind]; count != nil && strings.HasPrefix(operation.Path, "shards/files/") {
			count.Add(1)
		}
		return nil
	}
	peer.fileSystem.SetFaultHook(countOperation)
	r.fileSystem.SetFaultHook(countOperation)
	require.NoError(t, r.pullFrom(peer))
	require.InDelta(t, requestsPerPage+2, counts[memdisk.OperationRead].Load(), 1, "reads of the blocks, the table and the header")
	require.InDelta(t, requestsPerPage+2, counts[memdisk.OperationWrite].Load(), 1, "writes of the blocks, the table and the header")
	require.EqualValues(t, 1, counts[memdisk.OperationSync].Load(), "flushes of the shard file")
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestScrubbingDividesAWindowIntoDiskRequests(t *testing.T) {
	t.Parallel()
	const requestsPerWindow = 8
	history := shardtest.NewHistory(testKey, testLayout, 1)
	r := openReplica(t, memdisk.New(memdisk.Options{}), shardstore.Options{Layout: testLayout, SegmentSize: 1 << 20})
	history.Commit(504)
	require.NoError(t, history.WriteParts(r.Store, history.CreateBatch(0, 252)...))
	var readCount atomic.Int64
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationRead {
			readCount.Add(1)
		}
		return nil
	})
	_, _, err := r.VerifyBlocks(testKey, 0)
	require.NoError(t, err)
	require.InDelta(t, requestsPerWindow+2, readCount.Load(), 1, "reads of the blocks, the table and the header")
}
