package shardstore_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// createCloneOnLargerRelative returns a replica that has copied a clone of 24 blocks from its source, which has since grown to 48.
func createCloneOnLargerRelative(t *testing.T) (peer *replica, clone *shardtest.History) {
	r, source := createReplica(t, 24)
	clone, peer = r.requireFork(source, "clone"), openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
	source.Commit(48)
	require.NoError(t, source.WriteBatch(peer.Store, 0))
	_, err := clone.CopyReplica(r.Store, peer.Store)
	require.NoError(t, err)
	return peer, clone
}

func TestBatchCannotExtendACloneOverTheBlocksOfARelative(t *testing.T) {
	peer, clone := createCloneOnLargerRelative(t)
	version := clone.GetLSN()
	for _, deltas := range [][]byte{nil, delta.AppendBlock(nil, delta.Block{Index: 36, Checksum: 1})} {
		part := &wire.ShardPart{Base: version, Target: version + 1, IsLast: true, BlockCount: 37, Deltas: deltas}
		require.ErrorIs(t, clone.WriteParts(peer.Store, part), wire.StatusInvalid)

		state := wire.ShardState{Name: clone.Key.Name, Shard: clone.Key.Shard, AppliedLSN: part.Target, MaxWrittenLSN: part.Target, BlockCount: part.BlockCount}
		replay := peer.StartTransfer(clone.Key)
		replay.RequireWholeAddedBlocks()
		require.ErrorIs(t, replay.ApplyPage(&wire.ChangePage{State: state, Deltas: deltas, IsLastPage: true}), wire.StatusInvalid)
	}

	_, err := clone.PinVersion(peer.Store)
	require.NoError(t, err)
	second, parts := clone.Fork("second", version)
	parts[1].BlockCount = 48
	require.ErrorIs(t, second.WriteParts(peer.Store, parts...), wire.StatusInvalid)
	require.NoError(t, clone.VerifyCurrent(peer.Store))
}

func TestLostBlockOfACloneRevealsNoBytes(t *testing.T) {
	peer, clone := createCloneOnLargerRelative(t)
	part := &wire.ShardPart{Base: clone.GetLSN(), Target: clone.GetLSN() + 1, IsLast: true, BlockCount: 24, Deltas: delta.AppendBlock(nil, delta.Block{Index: 12})}
	require.NoError(t, clone.WriteParts(peer.Store, part))
	blocks, err := peer.ReadBlocks(&wire.ReadBlocks{Route: wire.Route{Name: clone.Key.Name}, FirstBlock: 12, BlockCount: 1, MaxVersion: math.MaxUint64})
	require.NoError(t, err)
	require.True(t, bytes.Equal(make([]byte, placement.BlockSize), blocks.Data))
}
