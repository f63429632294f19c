package shardstore_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var mergeSeedCountFlag = flag.Uint64("merge-seeds", 4, "the number of seeds of TestRandomMerges")

// wideBlockCount gives testKey one whole window and a part of another.
const wideBlockCount = 600

// listBlocks returns every step-th block in [first, end).
func listBlocks(first, end, step int) (blocks []int) {
	for block := first; block < end; block += step {
		blocks = append(blocks, block)
	}
	return blocks
}

// writeCommits writes one batch of commitCount commits, each of which changes blocks.
func (r *replica) writeCommits(history *shardtest.History, commitCount int, blocks []int) {
	r.t.Helper()
	for range commitCount {
		history.Commit(history.GetBlockCount(), blocks...)
	}
	require.NoError(r.t, history.WriteBatch(r.Store, r.getState().AppliedLSN))
}

// createRunFiles returns a replica with the default FoldMode and two run files, and their paths, oldest first.
func createRunFiles(t *testing.T) (r *replica, history *shardtest.History, paths []string) {
	r, history = createReplica(t, wideBlockCount)
	for _, step := range []int{1, 17} {
		r.writeCommits(history, 1, listBlocks(12, wideBlockCount, step))
		require.NoError(t, r.FoldAll())
	}
	paths = r.ListRunPaths(testKey)
	require.Len(t, paths, 2)
	return r, history, paths
}

// requireCurrent also checks that point reads agree, and that the disk has no obsolete run file.
func (r *replica) requireCurrent(history *shardtest.History) {
	r.t.Helper()
	require.NoError(r.t, history.VerifyCurrent(r.Store))
	require.ElementsMatch(r.t, r.ListRunPaths(testKey), listRunFiles(r.t, r.fileSystem))
	if request := createPointRead(history); request.FirstBlock < uint64(history.GetBlockCount()) {
		expected, err := r.ReadBlocks(request)
		require.NoError(r.t, err)
		require.Equal(r.t, expected, r.ReadPointBlocks(request))
		require.Equal(r.t, expected, r.readAsynchronously(request))
	}
}

// countOperations counts the later operations of a kind on the paths that contain pattern.
func (r *replica) countOperations(kind memdisk.OperationKind, pattern string) *atomic.Int64 {
	var count atomic.Int64
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == kind && strings.Contains(operation.Path, pattern) {
			count.Add(1)
		}
		return nil
	})
	return &count
}

func TestFoldOfScatteredDeltasIsOneWrite(t *testing.T) {
	r, history := createReplica(t, 2400)
	r.writeCommits(history, 1, listBlocks(12, 2400, 24))
	writeCount := r.countOperations(memdisk.OperationWrite, "shards/files/")
	require.NoError(t, r.FoldAll())
	require.EqualValues(t, 1, writeCount.Load())
	r.restartOn(r.fileSystem.CloneDurable())
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestWriteBackBoundsRunFiles(t *testing.T) {
	r, history, _ := createRunFiles(t)
	for range 30 {
		r.writeCommits(history, 1, listBlocks(0, wideBlockCount, 1))
		require.NoError(t, r.FoldAll())
		require.LessOrEqual(t, getRunFilesSize(t, r.fileSystem), int64(wideBlockCount/2*placement.BlockSize/3))
	}
	r.requireCurrent(history)
}

func TestTransferSkipsRunFilesWithoutChanges(t *testing.T) {
	r, history, _ := createRunFiles(t)
	readCount := r.countOperations(memdisk.OperationRead, ".run")
	page, err := r.ReadChanges(&wire.ReadChanges{Name: testKey.Name, Shard: testKey.Shard, Since: history.GetLSN()})
	require.NoError(t, err)
	require.Empty(t, page.Deltas)
	require.Zero(t, readCount.Load())
}

func TestFaultAtEveryOperationOfMerge(t *testing.T) {
	scenarios := map[string]func(*replica, *shardtest.History){
		"newer file": func(r *replica, history *shardtest.History) {
			r.writeCommits(history, 1, listBlocks(13, wideBlockCount, 17))
		},
		"older file": func(r *replica, history *shardtest.History) {
			r.writeCommits(history, 1, listBlocks(0, wideBlockCount, 1))
		},
		"write-back": func(r *replica, history *shardtest.History) {
			r.writeCommits(history, 15, listBlocks(520, wideBlockCount, 1))
		},
		"shrink": func(r *replica, history *shardtest.History) {
			history.Commit(400)
			r.writeCommits(history, 1, []int{12})
		},
	}
	for scenarioName, prepare := range scenarios {
		for faultName, injector := range map[string]memdisk.Injector{
			"power loss": {Stop: (*memdisk.FileSystem).Crash}, "kill": {Stop: (*memdisk.FileSystem).Kill}, "error": {Err: syscall.EIO},
		} {
			t.Run(scenarioName+"/"+faultName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					original, history, _ := createRunFiles(t)
					prepare(original, history)
					sweepFoldFaults(t, original, history, injector)
				})
			})
		}
	}
}

// sweepFoldFaults injects a fault before each operation of a fold, in a copy of original.
func sweepFoldFaults(t *testing.T, original *replica, history *shardtest.History, injector memdisk.Injector) {
	for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
		r := openReplica(t, original.fileSystem.Clone(), original.options)
		synctest.Wait()
		var survivor *memdisk.FileSystem
		survivor, isInjected = injector.RunWithFault(r.fileSystem, faultIndex, func() { _ = r.FoldAll() })
		r.restartOn(survivor)
		if injector.Err != nil { // A failed read counts as damage.
			r.repairFrom(original, history)
		}
		r.requireCurrent(history)
		require.NoError(t, r.FoldAll())
		r.requireCurrent(history)
	}
}

// repairFrom checks that the replica serves no wrong block, and then restores what it has lost.
func (r *replica) repairFrom(peer *replica, history *shardtest.History) {
	r.t.Helper()
	if _, err := history.VerifyReplica(r.Store); err != nil {
		require.ErrorIs(r.t, err, wire.StatusCorrupt)
	}
	if r.getState().AppliedLSN < history.GetLSN() {
		require.NoError(r.t, r.pullFrom(peer))
	}
	// Each attempt patches one page of the peer.
	for attemptCount := 0; r.patchFrom(peer) != nil; attemptCount++ {
		require.Less(r.t, attemptCount, history.GetBlockCount())
	}
}

func TestFlippedBitInRunFileNeverServesStaleBlocks(t *testing.T) {
	peer, history, paths := createRunFiles(t)
	for _, path := range paths {
		for offset := getFileSize(t, peer.fileSystem, path) - 1; offset >= 0; offset -= 1999 {
			for _, isMerged := range []bool{false, true} {
				r := openReplica(t, peer.fileSystem.Clone(), lateFoldOptions)
				require.NoError(t, r.fileSystem.FlipBit(path, offset))
				if isMerged {
					r.options.FoldMode = shardstore.FoldInPlace
					r.restartOn(r.fileSystem.Kill())
					require.NoError(t, r.FoldAll())
				}
				r.repairFrom(peer, history)
				require.Positive(t, r.getCounter("shard_lost_blocks")+r.getCounter("shard_lowered_versions"))
				r.requireCurrent(history)
			}
		}
	}
}

func TestMergeReportsDamagedChunk(t *testing.T) {
	r, history, paths := createRunFiles(t)
	r.writeCommits(history, 4, listBlocks(0, wideBlockCount, 1))
	peer := openReplica(t, r.fileSystem.Clone(), lateFoldOptions)
	require.NoError(t, r.fileSystem.FlipBit(paths[0], 100))
	require.NoError(t, r.FoldAll())
	require.Len(t, r.ListDamagedShards(testLayout.GetShardGroup(testKey.Name, testKey.Shard)), 1)
	r.repairFrom(peer, history)
	require.NoError(t, r.FoldAll())
	r.requireCurrent(history)
}

func TestInvalidRunFileResetsVersion(t *testing.T) {
	for name, damage := range map[string]func(r *replica, paths []string) error{
		"deleted": func(r *replica, paths []string) error { return r.fileSystem.RemoveFile(paths[1]) },
		"deleted before a restart": func(r *replica, paths []string) error {
			defer func() { r.restartOn(r.fileSystem.Kill()) }()
			return r.fileSystem.RemoveFile(paths[0])
		},
		"truncated": func(r *replica, paths []string) error {
			useFile(r.t, r.fileSystem, paths[0], func(file disk.File) error { return file.Truncate(100) })
			return nil
		},
		"damaged index": func(r *replica, paths []string) error {
			return r.fileSystem.FlipBit(paths[0], getFileSize(r.t, r.fileSystem, paths[0])-1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, history, paths := createRunFiles(t)
			peer := openReplica(t, r.fileSystem.Clone(), lateFoldOptions)
			require.NoError(t, damage(r, paths))
			if _, _, err := r.VerifyBlocks(testKey, 0); err != nil {
				require.ErrorIs(t, err, wire.StatusCorrupt)
			}
			require.Zero(t, r.getState().AppliedLSN)
			require.NoError(t, r.pullFrom(peer))
			r.requireCurrent(history)
		})
	}
}

// The blocks return in bulk before a fold has removed their earlier deltas.
func TestRunFilesDoNotHideRegrownBlocks(t *testing.T) {
	r, history, _ := createRunFiles(t)
	for _, blockCount := range []int{400, wideBlockCount + 200} {
		history.Commit(blockCount)
		r.writeCommits(history, 0, nil)
		r.requireCurrent(history)
	}
	require.NoError(t, r.FoldAll())
	r.requireCurrent(history)
}

func TestDeleteAndDropRemoveRunFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deleted, history, _ := createRunFiles(t)
		dropped := openReplica(t, deleted.fileSystem.Clone(), lateFoldOptions)
		require.NoError(t, dropped.DropShard(testKey, history.GetLSN()))
		require.Empty(t, listRunFiles(t, dropped.fileSystem))
		history.Commit(0)
		deleted.writeCommits(history, 0, nil)
		synctest.Wait()
		require.Empty(t, listRunFiles(t, deleted.fileSystem))
	})
}

func TestFoldOnFullDiskFreesRunFiles(t *testing.T) {
	for _, isQuota := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, history, _ := createRunFiles(t)
			r.writeCommits(history, 1, listBlocks(0, wideBlockCount, 5))
			synctest.Wait()
			if !isQuota {
				r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes())
			}
			r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if isQuota && operation.Kind == memdisk.OperationWrite && strings.HasSuffix(operation.Path, ".run") {
					return syscall.EDQUOT
				}
				return nil
			})
			sweepFoldFaults(t, r, history, memdisk.Injector{Stop: (*memdisk.FileSystem).Crash})
			require.NoError(t, r.FoldAll())
			require.Empty(t, listRunFiles(t, r.fileSystem))
			r.requireCurrent(history)
		})
	}
}

// TestRandomMerges mixes sparse and dense updates with resizes, folds within batches, power losses and transfers.
func TestRandomMerges(t *testing.T) {
	for seed := range *mergeSeedCountFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomMerges(t, seed) })
		})
	}
}

func runRandomMerges(t *testing.T, seed uint64) {
	random, history := rand.New(rand.NewPCG(seed, 3)), shardtest.NewHistory(testKey, testLayout, seed)
	options := lateFoldOptions
	options.FoldMode, options.PageBlockCount = shardstore.FoldToRunFiles, 100
	r, peer := openReplica(t, memdisk.New(memdisk.Options{Seed: seed}), options), openReplica(t, memdisk.New(memdisk.Options{}), options)
	maxFileCount := 0
	for range 60 {
		if history.GetBlockCount() == 0 || random.IntN(8) == 0 {
			history.Commit(1 + random.IntN(3*wideBlockCount))
		}
		first := random.IntN(history.GetBlockCount())
		for range 1 + random.IntN(2)*random.IntN(12) {
			history.Commit(history.GetBlockCount(), listBlocks(first, first+random.IntN(wideBlockCount), 1+random.IntN(2)*random.IntN(40))...)
		}
		for _, part := range history.CreateBatch(r.getState().AppliedLSN, 150) {
			require.NoError(t, history.WriteParts(r.Store, part))
			if random.IntN(2) == 0 {
				require.NoError(t, r.FoldLargeDeltas(testKey))
			}
		}
		switch synctest.Wait(); random.IntN(6) {
		case 0:
			survivor, _ := memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(r.fileSystem, random.IntN(30), func() { _ = r.FoldAll() })
			r.options.FoldMode = []shardstore.FoldMode{shardstore.FoldInPlace, shardstore.FoldByCost, options.FoldMode}[min(random.IntN(8), 2)]
			r.restartOn(survivor)
		case 1:
			require.NoError(t, peer.pullFrom(r))
			require.NoError(t, peer.FoldAll())
			require.NoError(t, history.VerifyCurrent(peer.Store))
		}
		synctest.Wait()
		r.requireCurrent(history)
		maxFileCount = max(maxFileCount, len(r.ListRunPaths(testKey)))
	}
	require.Positive(t, maxFileCount)
}
