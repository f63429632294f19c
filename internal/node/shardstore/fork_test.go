package shardstore_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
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

var conformanceSeedCount = flag.Uint64("conformance-seeds", 3, "the number of seeds of TestInterfaceConformance")

const (
	fileDirectory = "shards/files"
	windowBytes   = 1 << 20
	// forkBlockCount gives testKey three windows.
	forkBlockCount = 3 * 2 * windowBytes / placement.BlockSize
)

var forkOptions = shardstore.Options{Layout: testLayout, SegmentSize: 1 << 20, MemoryBudget: 64 << 20, BulkBlockCount: 16}

func TestInterfaceConformance(t *testing.T) {
	t.Parallel()
	for seed := range *conformanceSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := forkOptions
			options.FoldMode, options.MemoryBudget = shardstore.FoldMode(seed%3), []int64{4 << 10, 64 << 20}[seed%2]
			open := func(fileSystem disk.FileSystem) (shardstore.Interface, error) {
				return shardstore.Open(fileSystem, "shards", options)
			}
			shardtest.RunConformance(t, shardtest.Implementation{Layout: testLayout, Open: open, DataDirectory: fileDirectory, MaxBlockCount: 1200}, seed)
		})
	}
}

// createForkSource returns a shard with a shard file, a run file and an unfolded run.
func createForkSource(t *testing.T, blockCount int) (*replica, *shardtest.History) {
	options := forkOptions
	options.FoldMode = shardstore.FoldToRunFiles
	r, source := openReplica(t, memdisk.New(memdisk.Options{}), options), shardtest.NewHistory(testKey, testLayout, 1)
	for range 3 {
		require.NoError(t, r.FoldAll())
		source.Commit(blockCount, 12, 20+int(source.GetLSN()), blockCount-1)
		require.NoError(t, source.WriteBatch(r.Store, source.GetLSN()-1))
	}
	return r, source
}

func (r *replica) forkShard(source *shardtest.History, name string) (*shardtest.History, error) {
	base, err := source.PinVersion(r.Store)
	require.NoError(r.t, err)
	defer r.ReleasePin(source.Key, base)
	clone, parts := source.Fork(name, base)
	return clone, clone.WriteParts(r.Store, parts...)
}

func (r *replica) requireFork(source *shardtest.History, name string) *shardtest.History {
	clone, err := r.forkShard(source, name)
	require.NoError(r.t, err)
	return clone
}

// rewriteTail replaces the blocks from first on.
func (r *replica) rewriteTail(history *shardtest.History, first int) error {
	blockCount := history.GetBlockCount()
	history.Commit(first)
	history.Commit(blockCount)
	return history.WriteBatch(r.Store, history.GetLSN()-2)
}

// requireWindowCount checks the space of all shards after a fold.
func (r *replica) requireWindowCount(expected int, histories ...*shardtest.History) {
	r.t.Helper()
	require.NoError(r.t, r.FoldAll())
	copied := r.fileSystem.Clone()
	for _, path := range copied.ListFiles() {
		if !strings.HasPrefix(path, fileDirectory) {
			require.NoError(r.t, copied.RemoveFile(path))
		}
	}
	require.InDelta(r.t, expected, float64(copied.GetUsedBytes())/windowBytes, 0.2)
	for _, history := range histories {
		require.NoError(r.t, history.VerifyCurrent(r.Store))
	}
}

func TestForkSharesWindowsUntilTheyChange(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, forkBlockCount)
	snapshot := r.requireFork(source, placement.GetSnapshotName(testKey.Name, "label"))
	r.requireWindowCount(3, source, snapshot)
	require.LessOrEqual(t, r.MeasureSnapshots(testKey), uint64(placement.BlockSize))
	point := &wire.ReadBlocks{Route: wire.Route{Name: snapshot.Key.Name}, FirstBlock: 13, BlockCount: 1, MaxVersion: snapshot.GetLSN()}
	require.NotNil(t, r.ReadPointBlocks(point))
	require.NotNil(t, r.readAsynchronously(point))

	require.NoError(t, r.rewriteTail(source, forkBlockCount*3/4))
	r.requireWindowCount(4, source, snapshot)
	require.InDelta(t, windowBytes, r.MeasureSnapshots(testKey), 2*placement.BlockSize)
	r.restartOn(r.fileSystem.Crash())
	require.NoError(t, r.DropShard(snapshot.Key, math.MaxUint64))
	r.requireWindowCount(3, source)

	r.restartOn(r.fileSystem.CloneDurable())
	_, err := r.InspectFile(testKey)
	require.NoError(t, err, "it frees the window again")
	r.requireWindowCount(3, source)
}

func TestTransferRebuildsSharing(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, forkBlockCount)
	unchanged, changed := r.requireFork(source, "unchanged"), r.requireFork(source, "changed")
	changed.Commit(forkBlockCount, listBlocks(0, forkBlockCount, 2)...)
	require.NoError(t, changed.WriteBatch(r.Store, changed.GetLSN()-1))
	peer := openReplica(t, memdisk.New(memdisk.Options{}), forkOptions)
	for index, history := range []*shardtest.History{unchanged, source, changed} {
		size, err := history.CopyReplica(r.Store, peer.Store)
		require.NoError(t, err)
		require.InDelta(t, []float64{3, 0, 1.5}[index], float64(size)/windowBytes, 0.1, "transferred windows of %v", history.Key)
	}
	peer.requireWindowCount(3, source, unchanged, changed)
}

// The table of the source's last window still has the checksums of the blocks that it has cut off, and the clone needs those.
func TestTransferCopiesBlocksThatRelativeHasRemoved(t *testing.T) {
	t.Parallel()
	for name, regrowSource := range map[string]func(peer *replica, source *shardtest.History) error{
		"smaller relative": func(*replica, *shardtest.History) error { return nil },
		"relative whose peer shrank during a transfer": func(peer *replica, source *shardtest.History) error {
			state := peer.getState()
			state.AppliedLSN, state.MaxWrittenLSN, state.BlockCount = source.GetLSN()+1, source.GetLSN()+2, 96
			return peer.StartTransfer(testKey).ApplyPage(&wire.ChangePage{State: state, IsLastPage: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, source := createForkSource(t, 96)
			clone, peer := r.requireFork(source, "clone"), openReplica(t, memdisk.New(memdisk.Options{}), forkOptions)
			require.NoError(t, source.WriteBatch(peer.Store, 0))
			source.Commit(48)
			require.NoError(t, errors.Join(source.WriteBatch(peer.Store, source.GetLSN()-1), peer.FoldAll(), regrowSource(peer, source)))
			_, err := clone.CopyReplica(r.Store, peer.Store)
			require.NoError(t, errors.Join(err, clone.VerifyCurrent(peer.Store), peer.FoldAll(), clone.VerifyCurrent(peer.Store)))
		})
	}
}

func TestPointReadDetectsStaleFrozenFile(t *testing.T) {
	t.Parallel()
	r, stale, source := createPair(t, 48)
	r.SetReadCacheSize(1) // The cache would still have the right block.
	commitToAll(t, source, 12, r)
	require.NoError(t, r.FoldAll())
	path, _, _ := r.GetBlockLocation(testKey, 12)
	r.requireFork(source, "clone")
	request := createPointRead(source)
	require.NotNil(t, r.ReadPointBlocks(request))
	copyFile(t, stale.fileSystem, r.fileSystem, path)
	require.True(t, r.readAsynchronously(request) == nil && r.ReadPointBlocks(request) == nil, "a point read returns the stale block")
}

// A replica that has missed the deletion of an earlier database of the clone's name needs every block.
func TestForkedBlocksCountAsChanged(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, 48)
	clone := r.requireFork(source, "clone")
	peer, earlier := openReplica(t, memdisk.New(memdisk.Options{}), forkOptions), shardtest.NewHistory(clone.Key, testLayout, 2)
	earlier.Commit(48)
	require.NoError(t, earlier.WriteBatch(peer.Store, 0))
	_, err := clone.CopyReplica(r.Store, peer.Store)
	require.NoError(t, err)
	require.NoError(t, clone.VerifyCurrent(peer.Store))
}

// runWithFailedWrite is Injector.RunWithFault for a write that finds no space. A failed read would count as damage.
func runWithFailedWrite(fileSystem *memdisk.FileSystem, faultIndex int, workload func()) (*memdisk.FileSystem, bool) {
	writeCount := failWrite(fileSystem, faultIndex)
	workload()
	return fileSystem.Crash(), writeCount.Load() > int64(faultIndex)
}

// failWrite fails write faultIndex to the files of the shards, counted from 0.
func failWrite(fileSystem *memdisk.FileSystem, faultIndex int) (writeCount *atomic.Int64) {
	writeCount = new(atomic.Int64)
	fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationWrite && strings.HasPrefix(operation.Path, fileDirectory) && writeCount.Add(1)-1 == int64(faultIndex) {
			return syscall.ENOSPC
		}
		return nil
	})
	return writeCount
}

func TestFaultAtEveryOperationOfFork(t *testing.T) {
	t.Parallel()
	const blockCount = 528
	prepared, source := createForkSource(t, blockCount)
	base := source.GetLSN()
	clone, forkParts := source.Fork("clone", base)
	source.Commit(blockCount - 4)
	source.Commit(blockCount)
	rewriteParts := source.CreateBatch(base, 200)
	for name, runWithFault := range map[string]func(*memdisk.FileSystem, int, func()) (*memdisk.FileSystem, bool){
		"power loss": memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault,
		"kill":       memdisk.Injector{Stop: (*memdisk.FileSystem).Kill}.RunWithFault,
		"full disk":  runWithFailedWrite,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for faultIndex, isInjected := 0, true; isInjected && !t.Failed(); faultIndex++ {
				synctest.Test(t, func(t *testing.T) {
					r := openReplica(t, prepared.fileSystem.Clone(), prepared.options)
					synctest.Wait()
					var forkErr error
					var survivor *memdisk.FileSystem
					survivor, isInjected = runWithFault(r.fileSystem, faultIndex, func() {
						r.pinVersion()
						if forkErr = clone.WriteParts(r.Store, forkParts...); forkErr == nil && source.WriteParts(r.Store, rewriteParts...) == nil {
							_ = r.FoldLargeDeltas(testKey)
						}
					})
					r.restartOn(survivor)
					r.requireLostBlocks(source)
					require.GreaterOrEqual(t, r.getState().AppliedLSN, base)
					require.NoError(t, r.FoldAll())
					require.NoError(t, r.DropShard(testKey, math.MaxUint64))
					if state, _ := r.GetState(clone.Key); forkErr == nil || state.AppliedLSN > 0 {
						r.requireWindowCount(1, clone)
					} else {
						r.requireWindowCount(0)
					}
				})
			}
		})
	}
}

func TestDamagedSharedFileIsRepairedForEachUser(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, 528)
	clone := r.requireFork(source, "clone")
	require.NoError(t, r.FoldAll())
	names, err := r.fileSystem.ListDirectory(fileDirectory)
	require.NoError(t, err)
	for _, name := range names {
		for _, offset := range []int64{-1, 1, 3 * placement.BlockSize} {
			fileSystem, path := r.fileSystem.Clone(), fileDirectory+"/"+name
			if offset < 0 {
				require.NoError(t, fileSystem.RemoveFile(path))
			} else if fileSystem.FlipBit(path, offset) != nil {
				continue
			}
			damaged := openReplica(t, fileSystem, forkOptions)
			damaged.repairShard(source, r)
			damaged.repairShard(clone, r)
			damaged.requireWindowCount(1, source, clone)
		}
	}
}

func (r *replica) repairShard(history *shardtest.History, peer *replica) {
	_, err := r.InspectFile(history.Key)
	require.NoError(r.t, err)
	_, err = history.VerifyReplica(r.Store)
	require.NoError(r.t, err)
	if state, _ := r.GetState(history.Key); state.AppliedLSN == 0 {
		_, err = history.CopyReplica(peer.Store, r.Store)
		require.NoError(r.t, err)
	}
	for block, isFound := r.FindDamage(history.Key, 0); isFound; block, isFound = r.FindDamage(history.Key, 0) {
		page, err := peer.ReadChanges(&wire.ReadChanges{Name: history.Key.Name, Shard: history.Key.Shard, FirstBlock: block})
		require.NoError(r.t, err)
		require.NoError(r.t, r.PatchBlocks(history.Key, block, page))
	}
}

func TestFullDiskFoldsAndDeletesSharedShards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, source := createForkSource(t, forkBlockCount)
		clone := r.requireFork(source, "clone")
		synctest.Wait()
		usedSize := r.fileSystem.GetUsedBytes()
		r.fileSystem.SetCapacity(usedSize + disk.GetReservedSpace(usedSize))
		_, err := r.forkShard(source, "refused")
		require.ErrorIs(t, err, wire.StatusDiskFull)
		r.requireWindowCount(3, source, clone)
		for _, history := range []*shardtest.History{source, clone} {
			history.Commit(0)
			require.NoError(t, history.WriteBatch(r.Store, 0))
		}
		r.requireWindowCount(0)
	})
}

func TestForkNeedsPinOfSameFamily(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, 48)
	clone, parts := source.Fork("clone", source.GetLSN())
	require.ErrorIs(t, clone.WriteParts(r.Store, parts...), wire.StatusPinLost)
	r.pinVersion()
	require.ErrorIs(t, r.WritePart("unrelated", testKey.Shard, 1, parts[0]), wire.StatusInvalid)
	require.ErrorIs(t, source.WriteParts(r.Store, parts[0]), wire.StatusInvalid)
}

func (r *replica) scrubShards(histories ...*shardtest.History) {
	for _, history := range histories {
		for block, count := uint64(0), 1; count > 0; {
			var err error
			block, count, err = r.VerifyBlocks(history.Key, block)
			require.NoError(r.t, err)
		}
	}
}

// The source is the first user of the frozen file, and has replaced the damaged block.
func TestScrubReadsSharedWindowForOneUser(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, 48)
	path, offset, _ := r.GetBlockLocation(testKey, 46)
	clone := r.requireFork(source, "clone")
	require.NoError(t, r.rewriteTail(source, 46))
	r.scrubShards(source, clone)
	require.NoError(t, r.fileSystem.FlipBit(path, offset))
	group := testLayout.GetShardGroup(testKey.Name, testKey.Shard)
	r.scrubShards(clone)
	require.Empty(t, r.ListDamagedShards(group))
	r.scrubShards(source, clone)
	require.Equal(t, []shardstore.Key{clone.Key}, r.ListDamagedShards(group))
}

// The merge writes intact pages, whose deltas lack the ranges of the damaged one. The restart forgets that it has reported them.
func TestVerificationFindsMergedDamageInSharedWindow(t *testing.T) {
	t.Parallel()
	r, source := createReplica(t, wideBlockCount)
	clone := r.requireFork(source, "clone")
	writeRun := func() {
		clone.Commit(wideBlockCount, listBlocks(12, wideBlockCount, 1)...)
		require.NoError(t, errors.Join(clone.WriteBatch(r.Store, clone.GetLSN()-1), r.FoldAll()))
	}
	writeRun()
	require.NoError(t, r.fileSystem.FlipBit(r.ListRunPaths(clone.Key)[0], 100))
	for r.getCounter("shard_lost_blocks") == 0 {
		r.CountReads(clone.Key, 1000)
		writeRun()
	}
	r.restartOn(r.fileSystem.Crash())
	r.scrubShards(source, clone, source, clone)
	require.Equal(t, []shardstore.Key{clone.Key}, r.ListDamagedShards(testLayout.GetShardGroup(testKey.Name, testKey.Shard)))
}

// The log keeps the clone's entries, but has lost the one that froze the source's file.
func TestSourceThatMissesItsFreezeCannotChangeClone(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, 48)
	require.NoError(t, r.FoldAll())
	restoreHeader := r.SaveHeader(testKey)
	clone := r.requireFork(source, "clone")
	require.NoError(t, restoreHeader())
	r.restartOn(r.fileSystem.Crash())
	require.Zero(t, r.getState().AppliedLSN)
	source.Commit(48, 12)
	require.NoError(t, source.WriteBatch(r.Store, 0))
	require.NoError(t, r.FoldAll())
	require.NoError(t, errors.Join(source.VerifyCurrent(r.Store), clone.VerifyCurrent(r.Store)))
}

// The clone has frozen the first file of that name, so the new file has a name that no header records yet.
func TestFailedFirstWriteLeavesNoFile(t *testing.T) {
	t.Parallel()
	r, source := createForkSource(t, 48)
	clone := r.requireFork(source, "clone")
	require.NoError(t, r.DropShard(testKey, math.MaxUint64))
	failWrite(r.fileSystem, 0)
	require.ErrorIs(t, source.WriteBatch(r.Store, 0), wire.StatusDiskFull)
	require.NoError(t, errors.Join(r.DropShard(testKey, math.MaxUint64), r.DropShard(clone.Key, math.MaxUint64)))
	names, err := r.fileSystem.ListDirectory(fileDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
}
