package shardstore_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func createPointRead(history *shardtest.History) *wire.ReadBlocks {
	return &wire.ReadBlocks{Route: wire.Route{Name: history.Key.Name}, FirstBlock: 12, BlockCount: 1, MaxVersion: history.GetLSN()}
}

func TestPointReadDetectsInvalidOpenFile(t *testing.T) {
	for _, fault := range []string{"deleted", "overwritten", "replaced"} {
		t.Run(fault, func(t *testing.T) {
			r, stale, history := createPair(t, 48)
			r.SetReadCacheSize(1) // The cache would still have the right block.
			commitToAll(t, history, 12, r)
			require.NoError(t, r.FoldAll())
			request := createPointRead(history)
			require.NotNil(t, r.ReadPointBlocks(request))
			require.NotNil(t, r.readAsynchronously(request))

			path, _, _ := r.GetBlockLocation(testKey, 12)
			if fault != "overwritten" {
				require.NoError(t, r.fileSystem.RemoveFile(path))
			}
			if fault != "deleted" {
				copyFile(t, stale.fileSystem, r.fileSystem, path)
			}
			require.Nil(t, r.readAsynchronously(request))
			require.Nil(t, r.ReadPointBlocks(request))
			_, err := r.ReadBlocks(request)
			require.ErrorIs(t, err, wire.StatusCorrupt)
			require.Zero(t, r.getState().AppliedLSN)
		})
	}
}

func TestOpenFileCountEvictsOldestFile(t *testing.T) {
	options := lateFoldOptions
	options.OpenFileCount = 2
	r := openReplica(t, memdisk.New(memdisk.Options{}), options)
	var requests []*wire.ReadBlocks
	for _, name := range []string{"a", "b", "c"} {
		history := shardtest.NewHistory(shardstore.Key{Name: name, Shard: 1}, testLayout, 1)
		history.Commit(48)
		require.NoError(t, history.WriteBatch(r.Store, 0))
		requests = append(requests, createPointRead(history))
	}
	var openCount atomic.Int64
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationOpen && strings.HasPrefix(operation.Path, "shards/files/") {
			openCount.Add(1)
		}
		return nil
	})
	for _, index := range []int{0, 0, 1, 0, 2, 1} {
		require.NotNil(t, r.ReadPointBlocks(requests[index]))
	}
	require.EqualValues(t, 2*3, openCount.Load(), "each file has a buffered and an unbuffered descriptor")
	require.Nil(t, r.readAsynchronously(requests[0]))
	require.NotNil(t, r.readAsynchronously(requests[1]))
}

func TestPointReadFindsDeltasOfManyParts(t *testing.T) {
	r, history := createReplica(t, 48)
	request := createPointRead(history)
	for index := range 240 {
		commitToAll(t, history, 12+index%7%4, r)
		switch index {
		case 80:
			require.NoError(t, r.FoldLargeDeltas(testKey))
		case 160:
			r.restartOn(r.fileSystem.Crash())
		}
		request.FirstBlock, request.MaxVersion = 12+uint64(index%4), history.GetLSN()
		blocks := r.ReadPointBlocks(request)
		require.NotNil(t, blocks, "part %d", index)
		stripe, err := r.ReadBlocks(&wire.ReadBlocks{Route: request.Route, FirstBlock: 12, BlockCount: 12, MaxVersion: request.MaxVersion})
		require.NoError(t, err)
		require.Equal(t, stripe.Data[index%4*placement.BlockSize:][:placement.BlockSize], blocks.Data, "part %d", index)
	}
}
