package shardstore_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestFenceRejectsLowerEpochAfterCrash(t *testing.T) {
	r, history := createReplica(t, 48)
	require.NoError(t, r.Fence(testKey.Name, testKey.Shard, 5))
	r.restartOn(r.fileSystem.CloneDurable())
	history.Commit(48, 12)
	require.ErrorIs(t, history.WriteBatch(r.Store, 1), wire.StatusStaleEpoch)
	require.ErrorIs(t, r.Fence(testKey.Name, testKey.Shard, 4), wire.StatusStaleEpoch)
	require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 6, history.CreateBatch(1, 1)[0]))
	require.ErrorIs(t, r.Fence(testKey.Name, testKey.Shard, 5), wire.StatusStaleEpoch)
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestDroppedShardRejectsLowerEpochForFenceDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := createReplica(t, 48)
		require.NoError(t, r.Fence(testKey.Name, testKey.Shard, 16))
		state, _ := r.GetState(testKey)
		require.NoError(t, r.DropObsoleteShard(state, time.Minute))
		part := &wire.ShardPart{Target: 1, IsLast: true}
		require.ErrorIs(t, r.WritePart(testKey.Name, testKey.Shard, 10, part), wire.StatusStaleEpoch)
		state, _ = r.GetState(testKey)
		require.Zero(t, state.AppliedLSN)
		time.Sleep(time.Minute)
		require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 10, part))
	})
}

func TestPartsApplyOnlyInOrder(t *testing.T) {
	r, history := createReplica(t, 48)
	history.Commit(48, 12, 13, 14)
	older := history.CreateBatch(1, 1)
	history.Commit(48, 12, 15)
	newer, retried := history.CreateBatch(1, 1), history.CreateBatch(1, 1)
	for index, step := range []struct {
		part     *wire.ShardPart
		expected error
	}{
		{history.CreateBatch(2, 1)[0], wire.StatusShardBehind},
		{older[1], wire.StatusOutOfSequence},
		{older[0], nil}, {older[1], nil}, {older[0], nil},
		{newer[0], nil},
		{older[2], wire.StatusShardAhead},
		{newer[2], wire.StatusOutOfSequence},
		{retried[0], nil},
		{newer[1], wire.StatusOutOfSequence},
		{retried[1], nil}, {retried[2], nil}, {retried[3], nil},
		{older[0], nil}, {newer[3], nil},
	} {
		t.Logf("step %d", index)
		require.ErrorIs(t, history.WriteParts(r.Store, step.part), step.expected)
		r.requireLostBlocks(history)
	}
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestReadChecksVersions(t *testing.T) {
	r, history := createReplica(t, 48)
	history.Commit(48, 12, 13)
	require.NoError(t, history.WriteParts(r.Store, history.CreateBatch(1, 1)[0]))
	readBlock := func(name string, minVersion, maxVersion uint64) error {
		_, err := r.ReadBlocks(&wire.ReadBlocks{
			Route: wire.Route{Name: name}, FirstBlock: 12, BlockCount: 1, MinVersion: minVersion, MaxVersion: maxVersion,
		})
		return err
	}
	require.NoError(t, readBlock(testKey.Name, 1, 2))
	require.ErrorIs(t, readBlock(testKey.Name, 2, 2), wire.StatusShardBehind)
	require.ErrorIs(t, readBlock(testKey.Name, 1, 1), wire.StatusShardAhead)
	require.ErrorIs(t, readBlock("absent", 1, 1), wire.StatusShardBehind)
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	r, history := createReplica(t, 48)
	encodeBlocks := func(indexes ...uint64) (deltas []byte) {
		for _, index := range indexes {
			deltas = delta.AppendBlock(deltas, delta.Block{Index: index, Checksum: 1})
		}
		return deltas
	}
	for _, part := range []wire.ShardPart{
		{Target: 2, Deltas: encodeBlocks(0)},
		{Target: 2, Deltas: encodeBlocks(13, 12)},
		{Target: 2, Deltas: encodeBlocks(12, 12)},
		{Target: 2, Deltas: encodeBlocks(24<<40 + 12)},
		{Target: 2, Deltas: []byte{12, 0}},
		{Target: 2, BlockCount: 1 << 40},
		{Target: 1 << 50},
		{Base: 3, Target: 2},
	} {
		require.ErrorIs(t, history.WriteParts(r.Store, &part), wire.StatusInvalid)
	}
	for _, read := range []wire.ReadBlocks{{}, {FirstBlock: 23, BlockCount: 2}, {FirstBlock: 1<<64 - 1, BlockCount: 2}} {
		read.Name = testKey.Name
		_, err := r.ReadBlocks(&read)
		require.ErrorIs(t, err, wire.StatusInvalid)
	}
	require.ErrorIs(t, r.Fence(testKey.Name, 2, 1), wire.StatusInvalid)
	require.ErrorIs(t, r.Fence("", 0, 1), wire.StatusInvalid)
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestBulkLoadSkipsLog(t *testing.T) {
	r, history := createReplica(t, 2400)
	if size := r.getCounter("shard_unfolded_bytes"); size != 0 {
		t.Errorf("%d bytes are in the log, expected 0", size)
	}
	r.restartOn(r.fileSystem.CloneDurable())
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestFoldWritesBlockOnceForManyDeltas(t *testing.T) {
	r, history := createReplica(t, 48)
	initialSize := r.getCounter("shard_file_written_bytes")
	for range 100 {
		history.Commit(48, 12)
		require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
	}
	require.NoError(t, r.FoldAll())
	if size, expected := r.getCounter("shard_file_written_bytes")-initialSize, uint64(3*placement.BlockSize); size != expected {
		t.Errorf("fold wrote %d bytes, expected %d for the block, the table and the header", size, expected)
	}
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestLongRunBoundsLogAndMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openReplica(t, memdisk.New(memdisk.Options{}), earlyFoldOptions)
		require.NoError(t, r.Fence("idle", 0, 7))
		history := shardtest.NewHistory(testKey, testLayout, 1)
		for range 3000 {
			history.Commit(48, 12, 13, 14, 15, 36, 37, 38, 39)
			require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
			synctest.Wait()
		}
		if used, unfolded := r.fileSystem.GetUsedBytes(), r.getCounter("shard_unfolded_bytes"); used > 1<<20 || unfolded > 16<<10 {
			t.Errorf("3 MB of deltas leave %d bytes on disk and %d in memory, expected at most 1 MiB and 16 KiB", used, unfolded)
		}
		time.Sleep(time.Hour)
		if unfolded := r.getCounter("shard_unfolded_bytes"); unfolded != 0 {
			t.Errorf("an idle store has %d unfolded bytes, expected 0", unfolded)
		}
		r.restartOn(r.fileSystem.Crash())
		require.ErrorIs(t, r.Fence("idle", 0, 6), wire.StatusStaleEpoch)
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}

func TestFullDiskAcceptsFenceAndDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, 2400)
		synctest.Wait()
		fullSize := r.fileSystem.GetUsedBytes()
		r.fileSystem.SetCapacity(fullSize)
		other := shardtest.NewHistory(shardstore.Key{Name: "other"}, testLayout, 2)
		other.Commit(240)
		require.ErrorIs(t, other.WriteBatch(r.Store, 0), wire.StatusDiskFull)
		require.NoError(t, r.Fence("third", 0, 9))
		for _, blockCount := range []int{1200, 0} {
			history.Commit(blockCount)
			require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
			synctest.Wait()
			if freed, expected := fullSize-r.fileSystem.GetUsedBytes(), uint64(2400-blockCount)/2*placement.BlockSize; freed < expected {
				t.Errorf("shrinking to %d blocks freed %d bytes, expected %d", blockCount, freed, expected)
			}
			require.NoError(t, history.VerifyCurrent(r.Store))
		}
		require.NoError(t, other.WriteBatch(r.Store, 0))
		require.NoError(t, other.VerifyCurrent(r.Store))
	})
}

// A quota fails the write itself, since the file system still reports available space.
func TestExhaustedQuotaIsAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions), shardtest.NewHistory(testKey, testLayout, 1)
		path, _, _ := r.GetBlockLocation(testKey, 12)
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Path == path && operation.Kind == memdisk.OperationWrite {
				return syscall.EDQUOT
			}
			return nil
		})
		history.Commit(240)
		require.ErrorIs(t, history.WriteBatch(r.Store, 0), wire.StatusDiskFull)
		r.fileSystem.SetFaultHook(nil)
		require.NoError(t, history.WriteBatch(r.Store, 0))
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}

func TestStalledFoldPushesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := earlyFoldOptions
		options.BulkBlockCount = 1000
		r, history := openReplica(t, memdisk.New(memdisk.Options{}), options), shardtest.NewHistory(testKey, testLayout, 1)
		path, _, _ := r.GetBlockLocation(testKey, 12)
		resume := make(chan struct{})
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Path == path {
				<-resume
			}
			return nil
		})
		history.Commit(48)
		require.NoError(t, history.WriteBatch(r.Store, 0))
		history.Commit(48, 12)
		require.ErrorIs(t, history.WriteBatch(r.Store, 1), wire.StatusOverloaded)
		require.NoError(t, r.Fence(testKey.Name, 0, 2))
		close(resume)
		require.NoError(t, history.WriteBatch(r.Store, 1))
		require.NoError(t, history.VerifyCurrent(r.Store))
	})
}

func TestReadsAreSnapshotsDuringWritesAndFolds(t *testing.T) {
	r, history := openReplica(t, memdisk.New(memdisk.Options{}), earlyFoldOptions), shardtest.NewHistory(testKey, testLayout, 1)
	var parts []*wire.ShardPart
	for range 400 {
		history.CommitRandomly(100)
		parts = append(parts, history.CreateBatch(history.GetLSN()-1, 8)...)
	}
	var goroutines sync.WaitGroup
	for range 2 {
		goroutines.Go(func() {
			for !t.Failed() && r.getState().AppliedLSN < history.GetLSN() {
				if lostBlocks, err := history.VerifyReplica(r.Store); err != nil || len(lostBlocks) > 0 {
					t.Errorf("concurrent read: lost blocks %v, error %v", lostBlocks, err)
				}
			}
		})
	}
	if err := history.WriteParts(r.Store, parts...); err != nil {
		t.Error(err)
	}
	goroutines.Wait()
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestListShardsFiltersByGroup(t *testing.T) {
	r := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
	var expected []wire.ShardState
	for index := range 20 {
		state := wire.ShardState{Name: fmt.Sprintf("database-%02d", index), Epoch: uint64(index + 1)}
		require.NoError(t, r.Fence(state.Name, 0, state.Epoch))
		if testLayout.GetShardGroup(state.Name, 0) == 2 {
			expected = append(expected, state)
		}
	}
	if actual := r.ListShards([]placement.GroupIndex{2, 2, 99}); !slices.Equal(actual, expected) {
		t.Errorf("ListShards = %v, expected %v", actual, expected)
	}
}
