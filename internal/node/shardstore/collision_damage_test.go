package shardstore_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// foldAndLoseWrite restarts the replica on a disk that has lost the fold's write of collidingBlock, and has every other byte.
func (r *replica) foldAndLoseWrite(history *shardtest.History) {
	previousDisk := r.fileSystem.Clone()
	require.NoError(r.t, r.FoldAll())
	require.NoError(r.t, history.VerifyCurrent(r.Store))
	path, offset, _ := r.GetBlockLocation(testKey, collidingBlock)
	previousContent := make([]byte, placement.BlockSize)
	if previousFile, err := previousDisk.OpenFile(path, 0); err == nil {
		_, err = previousFile.ReadAt(previousContent, offset)
		require.NoError(r.t, err)
	}
	fileSystem := r.fileSystem.Clone()
	file, err := fileSystem.OpenFile(path, 0)
	require.NoError(r.t, err)
	_, err = file.WriteAt(previousContent, offset)
	require.NoError(r.t, err)
	r.restartOn(fileSystem)
}

func createCollidingReplica(t *testing.T) (*replica, *shardtest.History) {
	r, history := createReplica(t, 48)
	r.writeCollision(history, 1, collidingBlock)
	require.NoError(t, r.FoldAll())
	return r, history
}

func TestLostWriteWithEqualChecksumIsDetected(t *testing.T) {
	r, history := createCollidingReplica(t)
	r.writeCollision(history, 2, collidingBlock)
	require.NoError(t, r.FoldAll())
	r.writeCollision(history, 3, collidingBlock)
	r.foldAndLoseWrite(history)
	r.requireLostBlocks(history, collidingBlock)
}

// The lost write also changes a byte outside the colliding fields, and a later batch overwrites that byte before any read.
func TestKnownBugLaterDeltaHidesLostWriteOfChosenRows(t *testing.T) {
	r, history := createCollidingReplica(t)
	history.CommitCollision(2, collidingBlock)
	history.CommitByte(collidingBlock, 100)
	require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-2))
	r.foldAndLoseWrite(history)
	history.CommitByte(collidingBlock, 101)
	require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
	_, err := history.VerifyReplica(r.Store)
	knownbug.ExpectFailure(t, "a block's checksum hides the rest of a lost change that was chosen to keep it", err)
}

// The fold has no space to freeze the file, so it writes the block over its previous content.
func TestKnownBugFullDiskHidesLostWriteOfChosenRows(t *testing.T) {
	r, history := createCollidingReplica(t)
	r.writeCollision(history, 2, collidingBlock)
	r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes())
	r.foldAndLoseWrite(history)
	_, err := history.VerifyReplica(r.Store)
	knownbug.ExpectFailure(t, "on a full disk, a block's checksum hides a lost change that was chosen to keep it", err)
}

func TestOlderBlockDoesNotStandInForOneThatThePeerHasLost(t *testing.T) {
	r, history := createCollidingReplica(t)
	history.CommitCollision(2, collidingBlock)
	change, _, err := delta.ParseBlock(history.CreateBatch(history.GetLSN()-1, 1)[0].Deltas)
	require.NoError(t, err)
	state := wire.ShardState{Name: testKey.Name, Shard: testKey.Shard, AppliedLSN: history.GetLSN(), MaxWrittenLSN: history.GetLSN(), BlockCount: 48}
	lostBlock := delta.AppendBlock(nil, delta.Block{Index: collidingBlock, Checksum: change.Checksum})
	require.NoError(t, r.StartTransfer(testKey).ApplyPage(&wire.ChangePage{State: state, Deltas: lostBlock, IsLastPage: true}))
	r.requireLostBlocks(history, collidingBlock)

	history.CommitByte(collidingBlock, 100)
	require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
	r.requireLostBlocks(history, collidingBlock)
}

// The peer has copied the shard since the replica's version, so it lists every block as changed.
func TestKnownBugCatchUpDiscardsUnchangedBlockThatThePeerHasLost(t *testing.T) {
	const lostBlock = 40
	stale, history := createReplica(t, 48)
	history.Commit(48, 13)
	rebuilt := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
	require.NoError(t, errors.Join(history.WriteBatch(rebuilt.Store, 0), rebuilt.FoldAll()))
	path, offset, _ := rebuilt.GetBlockLocation(testKey, lostBlock)
	require.NoError(t, rebuilt.fileSystem.FlipBit(path, offset))
	require.NoError(t, stale.pullFrom(rebuilt))
	lostBlocks, err := history.VerifyReplica(stale.Store)
	require.NoError(t, err)
	if len(lostBlocks) > 0 {
		err = fmt.Errorf("the replica has lost the blocks %v", lostBlocks)
	}
	knownbug.ExpectFailure(t, "a catch-up discards an intact block that its peers list as changed and have lost", err)
}
