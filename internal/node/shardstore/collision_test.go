package shardstore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// These tests change blocks without a change of their checksums.

const collidingBlock = 13

func (r *replica) writeCollision(history *shardtest.History, value uint16, blocks ...int) {
	history.CommitCollision(value, blocks...)
	require.NoError(r.t, history.WriteBatch(r.Store, history.GetLSN()-1))
}

// createCollidingClone returns a replica with a source and its clone, which differ in some blocks, and a peer with only the source.
func createCollidingClone(t *testing.T) (r, peer *replica, clone *shardtest.History) {
	r, source := createForkSource(t, 2*forkBlockCount)
	blocks := listBlocks(collidingBlock, 2*forkBlockCount, 5)
	r.writeCollision(source, 1, blocks...)
	clone, peer = r.requireFork(source, "clone"), openReplica(t, memdisk.New(memdisk.Options{}), forkOptions)
	r.writeCollision(clone, 2, blocks...)
	require.NoError(t, source.WriteBatch(peer.Store, 0))
	return r, peer, clone
}

func TestTransferCopiesBlocksWithTheChecksumsOfARelative(t *testing.T) {
	t.Parallel()
	r, peer, clone := createCollidingClone(t)
	size, err := clone.CopyReplica(r.Store, peer.Store)
	require.NoError(t, errors.Join(err, clone.VerifyCurrent(peer.Store)))
	require.Less(t, size, 2*windowBytes, "the equal blocks are not sent")
}

// A peer of wire version 4 receives no digests, and so sends every block.
func TestTransferFromAnEarlierReleaseComparesBytes(t *testing.T) {
	t.Parallel()
	r, peer, clone := createCollidingClone(t)
	receiver := peer.StartTransfer(clone.Key)
	require.NoError(t, receiver.AdoptRelative(r.ListRelatives(clone.Key)))
	for !receiver.IsComplete() {
		var request wire.ReadChanges
		require.NoError(t, codec.DecodeVersion(codec.AppendVersion(nil, receiver.GetRequest(), 4), &request, 4, false))
		page, err := r.ReadChanges(&request)
		require.NoError(t, err)
		require.NoError(t, receiver.ApplyPage(page))
	}
	require.NoError(t, clone.VerifyCurrent(peer.Store))

	var relatives wire.RelativeList
	require.NoError(t, codec.DecodeVersion(codec.AppendVersion(nil, r.ListRelatives(clone.Key), 4), &relatives, 4, false))
	require.Empty(t, relatives.Names, "a receiver of version 4 must adopt no relative")
}

func TestRelativeDoesNotSupplyABlockThatThePeerHasLost(t *testing.T) {
	r, source := createReplica(t, 48)
	r.writeCollision(source, 1, collidingBlock)
	clone, peer := r.requireFork(source, "clone"), openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
	require.NoError(t, source.WriteBatch(peer.Store, 0))
	receiver := peer.StartTransfer(clone.Key)
	require.NoError(t, receiver.AdoptRelative(r.ListRelatives(clone.Key)))
	clone.CommitCollision(2, collidingBlock)
	change, _, err := delta.ParseBlock(clone.CreateBatch(clone.GetLSN()-1, 1)[0].Deltas)
	require.NoError(t, err)
	state := wire.ShardState{Name: clone.Key.Name, Shard: clone.Key.Shard, AppliedLSN: clone.GetLSN(), MaxWrittenLSN: clone.GetLSN(), BlockCount: 48}
	lostBlock := delta.AppendBlock(nil, delta.Block{Index: collidingBlock, Checksum: change.Checksum})
	require.NoError(t, receiver.ApplyPage(&wire.ChangePage{State: state, Deltas: lostBlock, IsLastPage: true}))
	peer.requireLostBlocks(clone, collidingBlock)
}

func TestOlderDeltaWithTheSameChecksumIsNotApplied(t *testing.T) {
	r, history := createReplica(t, 48)
	r.writeCollision(history, 1, collidingBlock)
	history.CommitCollision(2, collidingBlock)
	version := history.GetLSN()
	change, _, err := delta.ParseBlock(history.CreateBatch(version-1, 1)[0].Deltas)
	require.NoError(t, err)
	isSuperseded, err := r.IsDeltaSuperseded(testKey, change, version)
	require.NoError(t, err)
	require.False(t, isSuperseded)

	history.CommitCollision(3, collidingBlock, collidingBlock+1)
	require.NoError(t, history.WriteParts(r.Store, history.CreateBatch(version-1, 1)[0]))
	_, err = r.IsDeltaSuperseded(testKey, change, version)
	require.ErrorIs(t, err, wire.StatusShardAhead)
}
