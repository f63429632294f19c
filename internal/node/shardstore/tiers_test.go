package shardstore_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// eagerReadCount is enough reads for an eager fold of writeScatteredDeltas, and too few to start a fold.
const eagerReadCount = 100

func writeScatteredDeltas(r *replica, history *shardtest.History) {
	r.writeCommits(history, 1, listBlocks(int(history.GetLSN()%13), history.GetBlockCount(), 13))
}

// createTiers returns a replica whose folds reuse a file with runCount runs.
func createTiers(t *testing.T, runCount int) (*replica, *shardtest.History) {
	r, history := createReplica(t, wideBlockCount)
	r.options.FoldMode = shardstore.FoldToRunFiles
	r.restartOn(r.fileSystem.Kill())
	for range runCount {
		writeScatteredDeltas(r, history)
		require.NoError(t, r.FoldLargeDeltas(testKey))
	}
	require.Equal(t, runCount, r.CountStoredRuns(testKey))
	return r, history
}

func isRunWrite(operation memdisk.Operation) bool {
	return operation.Kind == memdisk.OperationWrite && strings.HasSuffix(operation.Path, ".run")
}

func TestIncrementalFoldIsOneDurableWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createTiers(t, 2)
		writeScatteredDeltas(r, history)
		synctest.Wait()
		path, changes := r.ListRunPaths(testKey)[0], []memdisk.Operation{}
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationWrite || operation.Kind == memdisk.OperationSync {
				changes = append(changes, operation)
			}
			return nil
		})
		require.NoError(t, r.FoldLargeDeltas(testKey))
		r.fileSystem.SetFaultHook(nil)
		require.Equal(t, []memdisk.Operation{{Kind: memdisk.OperationWrite, Path: path}, {Kind: memdisk.OperationSync, Path: path}}, changes)
		r.requireCurrent(history)
	})
}

// Each part arrives during the previous fold, so no part flushes the entry of a fold before the next one reuses a gap.
func TestPowerLossAndKillAtEveryWriteOfIncrementalFolds(t *testing.T) {
	for _, readCount := range []int{0, eagerReadCount} {
		t.Run(fmt.Sprint(readCount, " reads"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r, history := createTiers(t, 1)
				writeScatteredDeltas(r, history)
				synctest.Wait()
				initialSize := r.getCounter("shard_file_written_bytes")
				r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
					if !strings.HasPrefix(operation.Path, fileDirectory) || operation.Kind != memdisk.OperationSync {
						return nil
					}
					for _, survivor := range []*memdisk.FileSystem{r.fileSystem.Clone(), r.fileSystem.CloneDurable()} {
						restarted := openReplica(t, survivor, r.options)
						require.NoError(t, history.VerifyCurrent(restarted.Store))
					}
					if strings.HasSuffix(operation.Path, ".run") {
						first := 12 + 24*int(history.GetLSN()%25)
						history.CommitLargeDeltas(wideBlockCount, first, first+2)
						writeScatteredDeltas(r, history)
					}
					return nil
				})
				for range 20 {
					r.CountReads(testKey, readCount)
					require.NoError(t, r.FoldLargeDeltas(testKey))
				}
				r.fileSystem.SetFaultHook(nil)
				require.Greater(t, r.getCounter("shard_file_written_bytes"), initialSize, "no fold has merged all runs")
				r.requireCurrent(history)
			})
		})
	}
}

// TestRandomIncrementalFolds mixes lazy and eager folds with resizes, snapshots, torn writes and I/O errors.
func TestRandomIncrementalFolds(t *testing.T) {
	for seed := range *mergeSeedCountFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runIncrementalFolds(t, rand.New(rand.NewPCG(seed, 4))) })
		})
	}
}

func runIncrementalFolds(t *testing.T, random *rand.Rand) {
	injectors := []memdisk.Injector{{Stop: (*memdisk.FileSystem).Crash}, {Stop: (*memdisk.FileSystem).Kill}, {Err: syscall.EIO}, {Err: syscall.ENOSPC}}
	r, history := createTiers(t, 1)
	var snapshots []*shardtest.History
	for step := range 80 {
		r.writeCommits(history, 1+random.IntN(2)*random.IntN(3), listBlocks(random.IntN(50), history.GetBlockCount(), 5+random.IntN(40)))
		r.CountReads(testKey, random.IntN(3)/2*eagerReadCount)
		switch synctest.Wait(); random.IntN(24) {
		case 0, 1, 2:
			survivor, _ := injectors[random.IntN(len(injectors))].RunWithFault(r.fileSystem, random.IntN(16), func() {
				// The second fold continues after an error.
				_, _ = r.FoldLargeDeltas(testKey), r.FoldLargeDeltas(testKey)
			})
			r.restartOn(survivor)
		case 3:
			snapshots = append(snapshots, r.requireFork(history, placement.GetSnapshotName(testKey.Name, fmt.Sprint(step))))
		case 4:
			history.Commit(wideBlockCount/2 + random.IntN(wideBlockCount))
			continue
		default:
			require.NoError(t, r.FoldLargeDeltas(testKey))
		}
		require.NoError(t, history.VerifyCurrent(r.Store))
	}
	for _, snapshot := range snapshots {
		require.NoError(t, snapshot.VerifyCurrent(r.Store))
	}
}

func TestReplicaWithoutReadsWritesLess(t *testing.T) {
	measureFolds := func(readCount int) (writtenSize uint64, maxRunCount int) {
		r, history := createTiers(t, 1)
		for range 30 {
			writeScatteredDeltas(r, history)
			r.CountReads(testKey, readCount)
			require.NoError(t, r.FoldLargeDeltas(testKey))
			maxRunCount = max(maxRunCount, r.CountStoredRuns(testKey))
			require.LessOrEqual(t, getRunFilesSize(t, r.fileSystem), int64(wideBlockCount/2*placement.BlockSize/2))
		}
		r.requireCurrent(history)
		return r.getCounter("shard_run_written_bytes"), maxRunCount
	}
	lazySize, _ := measureFolds(0)
	eagerSize, eagerRunCount := measureFolds(eagerReadCount)
	require.Less(t, lazySize, eagerSize/2)
	require.Equal(t, 2, eagerRunCount)
}

func TestReadsMergeLazyReplicaWithoutFurtherWrites(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, history := createTiers(t, 6)
			if restarts {
				r.restartOn(r.fileSystem.Crash())
			}
			require.NoError(t, history.VerifyCurrent(r.Store))
			r.CountReads(testKey, 300)
			time.Sleep(time.Second)
			require.LessOrEqual(t, r.CountStoredRuns(testKey), 2)
			r.requireCurrent(history)
		})
	}
}

// A write to the shared file could overwrite the snapshot's runs, and would outlive the deletion of the source.
func TestFoldNeverWritesRunFileThatForkShares(t *testing.T) {
	r, history := createTiers(t, 3)
	sharedPath := r.ListRunPaths(testKey)[0]
	snapshot := r.requireFork(history, placement.GetSnapshotName(testKey.Name, "label"))
	writeCount := r.countOperations(memdisk.OperationWrite, sharedPath)
	for _, written := range []*shardtest.History{history, snapshot} {
		written.Commit(wideBlockCount, 12, 40)
		require.NoError(t, written.WriteBatch(r.Store, written.GetLSN()-1))
		require.NoError(t, r.FoldLargeDeltas(written.Key))
		require.NoError(t, written.VerifyCurrent(r.Store))
	}
	require.Zero(t, writeCount.Load())
}

func TestFailedWriteEndsReuseOfRunFile(t *testing.T) {
	r, history := createTiers(t, 3)
	badPath := r.ListRunPaths(testKey)[0]
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if isRunWrite(operation) && operation.Path == badPath {
			return syscall.EIO
		}
		return nil
	})
	writeScatteredDeltas(r, history)
	require.ErrorIs(t, r.FoldLargeDeltas(testKey), syscall.EIO)
	require.NoError(t, r.FoldLargeDeltas(testKey))
	r.requireCurrent(history)
}

func TestMergeKeepsRunsOfShardWithReadsInCache(t *testing.T) {
	r, history := createTiers(t, 0)
	readCount := r.countOperations(memdisk.OperationRead, ".run")
	for range 4 {
		r.writeCommits(history, 1, listBlocks(12, wideBlockCount, 3))
		r.CountReads(testKey, eagerReadCount)
		require.NoError(t, r.FoldLargeDeltas(testKey))
		require.NotNil(t, r.ReadPointBlocks(createPointRead(history)))
	}
	require.Zero(t, readCount.Load())
	r.requireCurrent(history)
}
