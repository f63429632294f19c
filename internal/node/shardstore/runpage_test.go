package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestPointReadTransfersOnePageOfRunFile(t *testing.T) {
	r, history, _ := createRunFiles(t)
	fileSystem := &countingFileSystem{FileSystem: r.fileSystem.Clone()}
	store, err := shardstore.Open(fileSystem, "shards", r.options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	fileSystem.reads.size.Store(0)
	request := createPointRead(history)
	for request.FirstBlock = range uint64(wideBlockCount) {
		if testLayout.GetShard(request.FirstBlock) == testKey.Shard {
			require.NotNil(t, store.ReadPointBlocks(request))
		}
	}
	require.Less(t, fileSystem.reads.size.Load()/(wideBlockCount/2), int64(placement.BlockSize*9/4))
}

func TestMergeWritesBackLargeDeltaOfSparseWindow(t *testing.T) {
	r, history := createReplica(t, wideBlockCount)
	r.writeCommits(history, 1, listBlocks(12, wideBlockCount, 1))
	r.writeCommits(history, 100, []int{12})
	initialSize := r.getCounter("shard_file_written_bytes")
	require.NoError(t, r.FoldAll())
	// These are block 12, its table page and the header.
	require.EqualValues(t, 3*placement.BlockSize, r.getCounter("shard_file_written_bytes")-initialSize)
	r.requireCurrent(history)
}

func TestPartWithCopiesIsRejected(t *testing.T) {
	r, history := createReplica(t, 48)
	part := &wire.ShardPart{Base: 1, Target: 2, IsLast: true, BlockCount: 48}
	part.Deltas = delta.AppendBlock(nil, delta.Block{Index: 12, Checksum: 1, Ranges: []byte{0, 1, 0, 0, 20, 2}})
	require.ErrorContains(t, history.WriteParts(r.Store, part), "has copies")
}
