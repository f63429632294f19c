package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestSearchForChangesSkipsUnchangedTables(t *testing.T) {
	const blockCount = 2 * 3 * 256 // testKey has three windows.
	r, history := createReplica(t, blockCount)
	peer := openReplica(t, r.fileSystem.Clone(), r.options)
	countReads := func() int64 {
		readCount := r.countOperations(memdisk.OperationRead, fileDirectory)
		page, err := r.ReadChanges(&wire.ReadChanges{Name: testKey.Name, Shard: testKey.Shard, Since: history.GetLSN()})
		require.NoError(t, err)
		require.Empty(t, page.Deltas)
		return readCount.Load()
	}
	require.EqualValues(t, 1, countReads(), "reads with that of the file's header")
	r.restartOn(r.fileSystem.Crash())
	require.Greater(t, countReads(), int64(3))
	for next, count, err := uint64(0), 1, error(nil); count > 0; require.NoError(t, err) {
		next, count, err = r.VerifyBlocks(testKey, next)
	}
	require.EqualValues(t, 1, countReads())

	// The changes are in the write buffer, in the shard file, and in a run file.
	for step, blocks := range [][]int{{12}, {612}, listBlocks(1100, blockCount, 1)} {
		if r.writeCommits(history, 1, blocks); step > 0 {
			require.NoError(t, r.FoldAll())
		}
		require.NoError(t, peer.pullFrom(r))
		require.NoError(t, history.VerifyCurrent(peer.Store))
	}
	require.Len(t, r.ListRunPaths(testKey), 1)
}
