package shardstore_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var interleavingSeedCount = flag.Uint64("interleaving-seeds", 2, "the number of seeds of TestConcurrentOperationsSurviveCrashes")

const (
	interleavingRoundCount = 40
	maxFamilySize          = 4
	// interleavingBlockCount gives testKey up to three windows.
	interleavingBlockCount = 1300
)

// familyRun holds a database and its clones on two stores.
type familyRun struct {
	t         *testing.T
	random    *rand.Rand
	replicas  [2]*replica
	histories []*shardtest.History
}

// versionedOperation changes one shard. If run succeeds, the shard has at least version.
type versionedOperation struct {
	history *shardtest.History
	version uint64
	run     func() error
}

// Each round runs batches, forks, transfers and folds of related shards concurrently, and often fails a write or stops the store.
func TestConcurrentOperationsSurviveCrashes(t *testing.T) {
	t.Parallel()
	for seed := range *interleavingSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFamilyRun(t, seed)
				for round := range interleavingRoundCount {
					f.runRound(round)
				}
				for _, r := range f.replicas {
					for _, history := range f.histories {
						require.NoError(t, r.DropShard(history.Key, math.MaxUint64))
					}
					synctest.Wait()
					names, err := r.fileSystem.ListDirectory(fileDirectory)
					require.NoError(t, err)
					require.Empty(t, names, "files after the last drop")
				}
			})
		})
	}
}

func startFamilyRun(t *testing.T, seed uint64) *familyRun {
	f := &familyRun{t: t, random: rand.New(rand.NewPCG(seed, 2)), histories: []*shardtest.History{shardtest.NewHistory(testKey, testLayout, seed)}}
	for index := range f.replicas {
		options := forkOptions
		options.FoldMode, options.MemoryBudget = shardstore.FoldMode(f.random.IntN(3)), []int64{32 << 10, 2 << 20, 64 << 20}[f.random.IntN(3)]
		options.BulkBlockCount, options.PageBlockCount = []int{4, 64, 1000}[f.random.IntN(3)], []int{50, 256}[f.random.IntN(2)]
		options.ErasureInterval = 5 * time.Millisecond
		f.replicas[index] = openReplica(t, memdisk.New(memdisk.Options{Seed: seed}), options)
	}
	return f
}

func getVersion(r *replica, history *shardtest.History) uint64 {
	state, _ := r.GetState(history.Key)
	return state.AppliedLSN
}

func (f *familyRun) runRound(round int) {
	if f.random.IntN(3) == 0 {
		slices.Reverse(f.replicas[:])
	}
	target := f.replicas[0]
	if index := f.random.IntN(3 * maxFamilySize); index < len(f.histories) {
		require.NoError(f.t, target.DropShard(f.histories[index].Key, math.MaxUint64))
		if len(f.histories) == maxFamilySize {
			require.NoError(f.t, f.replicas[1].DropShard(f.histories[index].Key, math.MaxUint64))
			f.histories = slices.Delete(f.histories, index, index+1)
		}
	}
	var operations []versionedOperation
	for _, history := range f.histories {
		operations = append(operations, f.planOperations(history, round)...)
	}
	f.runConcurrently(operations)
	time.Sleep(2 * time.Second) // An unfinished batch refuses transfers for that long.
	for _, history := range f.histories {
		if getVersion(target, history) > 0 {
			target.requireLostBlocks(history)
		}
	}
	require.Zero(f.t, target.getCounter("shard_lowered_versions"))
}

func (f *familyRun) planOperations(history *shardtest.History, round int) (operations []versionedOperation) {
	target, peer := f.replicas[0], f.replicas[1]
	version := getVersion(target, history)
	if f.random.IntN(3) == 0 {
		operations = append(operations, versionedOperation{history, version, func() error { return target.FoldLargeDeltas(history.Key) }})
	}
	if peerVersion := getVersion(peer, history); peerVersion > version {
		return append(operations, versionedOperation{history, peerVersion, func() error {
			_, err := history.CopyReplica(peer.Store, target.Store)
			return err
		}})
	}
	if version == 0 {
		history.Commit(0)
	} else if state, _ := target.GetState(history.Key); len(f.histories) < maxFamilySize && f.random.IntN(3) == 0 {
		_, err := history.PinVersion(target.Store)
		require.NoError(f.t, err)
		clone, parts := history.Fork(fmt.Sprint("clone-", round, "-", len(f.histories)), version)
		f.histories = append(f.histories, clone)
		operations = append(operations, versionedOperation{clone, clone.GetLSN(), func() error {
			defer target.ReleasePin(history.Key, version)
			if err := clone.WriteParts(target.Store, parts...); err != nil || state.MaxWrittenLSN > version {
				return err
			}
			return history.VerifyPin(target.Store, version, version)
		}})
	}
	var parts []*wire.ShardPart
	for base, count := version, f.random.IntN(6); count >= 0; base, count = history.GetLSN(), count-1 {
		history.CommitRandomly(interleavingBlockCount)
		parts = append(parts, history.CreateBatch(base, []int{5, 200}[min(f.random.IntN(8), 1)])...)
	}
	expectedVersion := history.GetLSN()
	if f.random.IntN(4) == 0 {
		parts, expectedVersion = parts[:len(parts)-1], parts[len(parts)-1].Base
	}
	return append(operations, versionedOperation{history, expectedVersion, func() error { return history.WriteParts(target.Store, parts...) }})
}

func (f *familyRun) runConcurrently(operations []versionedOperation) {
	target := f.replicas[0]
	errs, minVersions := make([]error, len(operations)), make([]uint64, len(operations))
	injector := memdisk.Injector{Stop: []func(*memdisk.FileSystem) *memdisk.FileSystem{(*memdisk.FileSystem).Crash, (*memdisk.FileSystem).Kill}[f.random.IntN(2)]}
	runOperations := func() {
		target.fileSystem.SetLatency(time.Millisecond)
		defer target.fileSystem.SetLatency(0)
		var group sync.WaitGroup
		for index, operation := range operations {
			delay := time.Duration(f.random.IntN(20_000)) * time.Microsecond
			minVersions[index] = getVersion(target, operation.history)
			group.Go(func() {
				time.Sleep(delay)
				if errs[index] = operation.run(); errs[index] == nil {
					minVersions[index] = max(minVersions[index], operation.version)
				}
			})
		}
		group.Wait()
	}
	switch faultIndex := f.random.IntN(8 << f.random.IntN(7)); f.random.IntN(4) {
	case 0:
		runOperations()
		require.NoError(f.t, errors.Join(errs...))
	case 1:
		failWrite(target.fileSystem, faultIndex/4)
		runOperations()
		target.fileSystem.SetFaultHook(nil)
	default:
		survivor, _ := injector.RunWithFault(target.fileSystem, faultIndex, runOperations)
		survivor.SetLatency(0)
		target.restartOn(survivor)
	}
	for index, operation := range operations {
		require.GreaterOrEqual(f.t, getVersion(target, operation.history), minVersions[index], "version of %v", operation.history.Key)
	}
}
