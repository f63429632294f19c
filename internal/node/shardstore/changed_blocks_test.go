package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestRebuiltReplicaListsOnlyChangedBlocks(t *testing.T) {
	const blockCount = 2 * 3 * 256 // testKey has three windows.
	source, history := createReplica(t, blockCount)
	source.options.PageBlockCount = 0
	source.restartOn(source.fileSystem.Crash())
	since := history.GetLSN()
	source.writeCommits(history, 1, []int{12, 612})
	rebuilt := openReplica(t, memdisk.New(memdisk.Options{}), source.options)
	require.NoError(t, rebuilt.pullFrom(source))
	require.NoError(t, rebuilt.FoldAll())
	countReads := func() int64 {
		readCount := rebuilt.countOperations(memdisk.OperationRead, fileDirectory)
		blocks, err := history.ListChangedBlocks(rebuilt.Store, since)
		require.NoError(t, err)
		require.Equal(t, []uint64{12, 612}, blocks)
		return readCount.Load()
	}
	const changedReadCount = 3 // The file's header, and the tables of two windows.
	require.EqualValues(t, changedReadCount, countReads())
	rebuilt.restartOn(rebuilt.fileSystem.Crash())
	require.Greater(t, countReads(), int64(changedReadCount))
	require.EqualValues(t, changedReadCount, countReads(), "reads of the second search after a restart")
}

func TestChangedBlocksNeedTheVersionAndIncludeThoseBeyondIt(t *testing.T) {
	r, history := createReplica(t, 13)
	request := wire.ListChangedBlocks{Route: wire.Route{Name: testKey.Name}, Shard: testKey.Shard, Since: history.GetLSN(), FirstBlock: 12, EndBlock: 15, MinVersion: history.GetLSN()}
	page, err := r.ListChangedBlocks(&request)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 1}, page.Distances)

	request.MinVersion++
	_, err = r.ListChangedBlocks(&request)
	require.ErrorIs(t, err, wire.StatusShardBehind)
	request.PinID = 1
	_, err = r.ListChangedBlocks(&request)
	require.ErrorIs(t, err, wire.StatusPinLost)
}
