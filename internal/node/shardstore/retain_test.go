package shardstore_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// createUnevenDeltas returns two replicas in which block 12 has many deltas, and blocks 40 and 88 have one each.
func createUnevenDeltas(t *testing.T) (r, peer *replica, history *shardtest.History) {
	r, peer, history = createPair(t, 96)
	commitToAll(t, history, 40, r, peer)
	commitToAll(t, history, 88, r, peer)
	for range 10 {
		commitToAll(t, history, 12, r, peer)
	}
	return r, peer, history
}

func TestFoldRetainsSmallDeltas(t *testing.T) {
	r, _, history := createUnevenDeltas(t)
	initialSize := r.getCounter("shard_file_written_bytes")
	require.NoError(t, r.FoldLargeDeltas(testKey))
	// These are block 12, its table page and the header.
	require.EqualValues(t, 3*placement.BlockSize, r.getCounter("shard_file_written_bytes")-initialSize)
	require.NoError(t, history.VerifyCurrent(r.Store))
	r.restartOn(r.fileSystem.Crash())
	require.NoError(t, history.VerifyCurrent(r.Store))

	// A fold that would free too little memory retains nothing.
	require.NoError(t, r.FoldLargeDeltas(testKey))
	require.Zero(t, r.getCounter("shard_unfolded_bytes"))
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestRetainedDeltasDoNotHideThoseThatArriveDuringTheFold(t *testing.T) {
	r, _, history := createUnevenDeltas(t)
	path, _, _ := r.GetBlockLocation(testKey, 12)
	writeDeltas := sync.OnceFunc(func() {
		// So many deltas overlap the retained ones.
		for range 100 {
			history.Commit(96, 12, 40, 88)
		}
		require.NoError(t, history.WriteBatch(r.Store, r.getState().AppliedLSN))
	})
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation == (memdisk.Operation{Kind: memdisk.OperationSync, Path: path}) {
			writeDeltas()
		}
		return nil
	})
	require.NoError(t, r.FoldLargeDeltas(testKey))
	require.NoError(t, history.VerifyCurrent(r.Store))
	r.restartOn(r.fileSystem.Crash())
	require.NoError(t, r.FoldAll())
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestCrashAtEveryOperationOfRetainingFold(t *testing.T) {
	for crashIndex, hasCrashed := int64(1), true; hasCrashed && !t.Failed(); crashIndex++ {
		synctest.Test(t, func(t *testing.T) {
			r, _, history := createUnevenDeltas(t)
			synctest.Wait()
			survivor := crashAtOperation(r.fileSystem, crashIndex)
			_ = r.FoldLargeDeltas(testKey)
			_ = r.Close()
			if hasCrashed = survivor.Load() != nil; hasCrashed {
				r.openStore(survivor.Load())
				require.NoError(t, history.VerifyCurrent(r.Store))
			}
		})
	}
}

// crashAtOperation returns the disk that a power loss before the operation with crashIndex, from 1, leaves.
func crashAtOperation(fileSystem *memdisk.FileSystem, crashIndex int64) *atomic.Pointer[memdisk.FileSystem] {
	var operationCount atomic.Int64
	var survivor atomic.Pointer[memdisk.FileSystem]
	fileSystem.SetFaultHook(func(memdisk.Operation) error {
		if operationCount.Add(1) == crashIndex {
			survivor.Store(fileSystem.Crash())
		}
		return nil
	})
	return &survivor
}

// TestRandomCommitsWithRetainingFolds mixes them with shrinks, unfinished batches, crashes and transfers.
func TestRandomCommitsWithRetainingFolds(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random, history := rand.New(rand.NewPCG(seed, 2)), shardtest.NewHistory(testKey, testLayout, seed)
			r, peer := openReplica(t, memdisk.New(memdisk.Options{Seed: seed}), lateFoldOptions), openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
			retainedCount := 0
			for range 100 {
				history.CommitRandomly(120)
				for _, part := range history.CreateBatch(history.GetLSN()-1, 10) {
					require.NoError(t, history.WriteParts(r.Store, part))
					if random.IntN(4) == 0 {
						require.NoError(t, r.FoldLargeDeltas(testKey))
						retainedCount += int(min(r.getCounter("shard_unfolded_bytes"), 1))
					}
				}
				switch random.IntN(8) {
				case 0:
					r.restartOn(r.fileSystem.Crash())
				case 1:
					require.NoError(t, peer.pullFrom(r))
					require.NoError(t, history.VerifyCurrent(peer.Store))
				}
				require.NoError(t, history.VerifyCurrent(r.Store))
			}
			require.Positive(t, retainedCount)
		})
	}
}

func TestLostRetainedDeltasLowerTheVersion(t *testing.T) {
	r, peer, history := createUnevenDeltas(t)
	require.NoError(t, r.FoldLargeDeltas(testKey))
	commitToAll(t, history, 13, r, peer)
	requireRecoveryFromLogDamage(t, r, peer, history)
}
