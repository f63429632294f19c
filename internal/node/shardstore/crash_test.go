package shardstore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// TestCrashAtEveryOperation cuts the power before each I/O operation of loads,
// updates, folds, truncations and a delete.
func TestCrashAtEveryOperation(t *testing.T) {
	history := shardtest.NewHistory(testKey, testLayout, 1)
	var parts []*wire.ShardPart
	for _, blockCount := range []int{14, 15, 48, 48, 48, 13, 40, 40, 0, 16, 44, 44} {
		history.Commit(blockCount, 12, 14, 20, 37)
		parts = append(parts, history.CreateBatch(history.GetLSN()-1, 8)...)
	}
	for crashIndex, hasCrashed := int64(1), true; hasCrashed && !t.Failed(); crashIndex++ {
		synctest.Test(t, func(t *testing.T) {
			r := openReplica(t, memdisk.New(memdisk.Options{Seed: uint64(crashIndex)}), earlyFoldOptions)
			survivor := crashAtOperation(r.fileSystem, crashIndex)
			var acknowledged uint64
			for _, part := range parts {
				if history.WriteParts(r.Store, part) != nil {
					break
				}
				if part.IsLast {
					acknowledged = part.Target
				}
				synctest.Wait()
			}
			_ = r.Close()
			if hasCrashed = survivor.Load() != nil; !hasCrashed {
				t.Logf("the workload has %d operations", crashIndex-1)
				return
			}
			r.openStore(survivor.Load())
			if version := r.getState().AppliedLSN; version < acknowledged {
				t.Fatalf("crash at operation %d: version %d, expected at least %d", crashIndex, version, acknowledged)
			}
			r.requireLostBlocks(history)
			require.NoError(t, history.WriteBatch(r.Store, acknowledged))
			require.NoError(t, r.FoldAll())
			require.NoError(t, history.VerifyCurrent(r.Store))
		})
	}
}

// No later fold would trim the file, because the header records the smaller extent.
func TestTruncationSurvivesPowerLoss(t *testing.T) {
	r, history := createReplica(t, 96)
	require.NoError(t, r.FoldAll())
	path, removedOffset, _ := r.GetBlockLocation(testKey, 40)
	history.Commit(24)
	require.NoError(t, history.WriteBatch(r.Store, 1))
	require.NoError(t, r.FoldAll())
	useFile(t, r.fileSystem.CloneDurable(), path, func(file disk.File) error {
		size, err := file.GetSize()
		if size > removedOffset {
			t.Errorf("the durable file size is %d, expected at most %d", size, removedOffset)
		}
		return err
	})
}

// TestRandomBatchesTransfersAndCrashes interleaves unfinished batches and transfers on three replicas.
func TestRandomBatchesTransfersAndCrashes(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomOperations(t, seed) })
		})
	}
}

func runRandomOperations(t *testing.T, seed uint64) {
	random, history := rand.New(rand.NewPCG(seed, 1)), shardtest.NewHistory(testKey, testLayout, seed)
	replicas := []*replica{
		openReplica(t, memdisk.New(memdisk.Options{Seed: seed}), earlyFoldOptions),
		openReplica(t, memdisk.New(memdisk.Options{Seed: seed}), earlyFoldOptions),
		openReplica(t, memdisk.New(memdisk.Options{Seed: seed}), lateFoldOptions),
	}
	// Each step is one message of a batch or a transfer, and reports whether another follows.
	var steps []func() (bool, error)
	for range 300 {
		target, source := replicas[random.IntN(3)], replicas[random.IntN(3)]
		switch choice := random.IntN(20); {
		case choice < 3:
			history.CommitRandomly(120)
		case choice < 5:
			parts := history.CreateBatch(random.Uint64N(source.getState().AppliedLSN+1), 10)
			steps = append(steps, func() (bool, error) {
				part := parts[0]
				parts = parts[1:]
				return !part.IsLast, history.WriteParts(target.Store, part)
			})
		case choice < 7:
			store, transfer := target.Store, target.StartTransfer(testKey)
			steps = append(steps, func() (bool, error) {
				if store != target.Store {
					return false, nil
				}
				isDone, err := transferFrom(source.Store, transfer, 1)
				return !isDone, err
			})
		case choice < 8:
			target.restartOn(target.fileSystem.Crash())
		case len(steps) > 0:
			index := random.IntN(len(steps))
			hasNext, err := steps[index]()
			if !errors.Is(err, wire.StatusShardBehind) && !errors.Is(err, wire.StatusShardAhead) && !errors.Is(err, wire.StatusOutOfSequence) {
				require.NoError(t, err)
			}
			if !hasNext || err != nil {
				steps = append(steps[:index], steps[index+1:]...)
			}
		}
		target.requireLostBlocks(history)
	}
	history.CommitRandomly(120)
	for _, target := range replicas {
		require.NoError(t, history.WriteBatch(target.Store, target.getState().AppliedLSN))
		require.NoError(t, history.VerifyCurrent(target.Store))
	}
}
