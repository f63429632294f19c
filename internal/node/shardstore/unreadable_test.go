package shardstore_test

import (
	"fmt"
	"slices"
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
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// createEveryFileKind returns a replica with a frozen file, an image, a run file and unfolded deltas.
func createEveryFileKind(t *testing.T) (*replica, *shardtest.History) {
	r, history := createForkSource(t, wideBlockCount)
	r.requireFork(history, placement.GetSnapshotName(testKey.Name, "label"))
	r.writeCommits(history, 1, []int{13, 16, wideBlockCount - 2})
	return r, history
}

// failReads fails the opens and reads of files with numbers in [first, end), and returns the number of all of them.
func failReads(fileSystem *memdisk.FileSystem, first, end int64, errno syscall.Errno) *atomic.Int64 {
	var count atomic.Int64
	kinds := []memdisk.OperationKind{memdisk.OperationOpen, memdisk.OperationRead, memdisk.OperationGetSize}
	fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if strings.HasPrefix(operation.Path, fileDirectory) && slices.Contains(kinds, operation.Kind) {
			if number := count.Add(1) - 1; number >= first && number < end {
				return errno
			}
		}
		return nil
	})
	return &count
}

// requireNoReportedLoss allows reads to fail, but not to present a block as lost.
func requireNoReportedLoss(t *testing.T, store *shardstore.Store, history *shardtest.History) {
	blocks, err := store.ReadBlocks(&wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, FirstBlock: 12, BlockCount: 6, MaxVersion: history.GetLSN()})
	if require.NotErrorIs(t, err, wire.StatusCorrupt); err == nil {
		require.NotContains(t, blocks.Checksums, uint64(0))
	}
	page, err := store.ReadChanges(&wire.ReadChanges{Name: testKey.Name, Shard: testKey.Shard})
	if require.NotErrorIs(t, err, wire.StatusCorrupt); err != nil {
		return
	}
	for rest := page.Deltas; len(rest) > 0; {
		var block delta.Block
		block, rest, err = delta.ParseBlock(rest)
		require.NoError(t, err)
		require.True(t, block.IsWhole(), "block %d is sent as lost", block.Index)
	}
}

// Each call of a start, reads and a fold fails, alone, with the next one, or with all later ones.
func TestFailedReadDestroysNothing(t *testing.T) {
	t.Parallel()
	for _, mode := range []shardstore.FoldMode{shardstore.FoldInPlace, shardstore.FoldToRunFiles} {
		for _, fault := range []struct {
			errno     syscall.Errno
			callCount int64
		}{{syscall.EIO, 1}, {syscall.EIO, 2}, {syscall.EIO, 1 << 30}, {syscall.EMFILE, 1 << 30}} {
			t.Run(fmt.Sprintf("mode %d/%d times %v", mode, fault.callCount, fault.errno), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					original, history := createEveryFileKind(t)
					options := original.options
					options.FoldMode = mode
					for first, isInjected := int64(0), true; isInjected; first++ {
						fileSystem := original.fileSystem.Clone()
						count := failReads(fileSystem, first, first+fault.callCount, fault.errno)
						if store, err := shardstore.Open(fileSystem, "shards", options); err == nil {
							requireNoReportedLoss(t, store, history)
							_ = store.FoldAll()
							require.NoError(t, store.Close())
						}
						isInjected = count.Load() > first
						r := openReplica(t, fileSystem.Kill(), options)
						require.NoError(t, history.VerifyCurrent(r.Store), "call %d", first)
						require.NoError(t, r.Close())
					}
				})
			})
		}
	}
}

func TestShortageReportsNoDamage(t *testing.T) {
	original, _ := createEveryFileKind(t)
	for first, isInjected := int64(0), true; isInjected; first++ {
		r := openReplica(t, original.fileSystem.Clone(), original.options)
		count := failReads(r.fileSystem, first, 1<<30, syscall.ENOMEM)
		_, _, err := r.VerifyBlocks(testKey, 0)
		if isInjected = count.Load() > first; err != nil {
			require.ErrorIs(t, err, syscall.ENOMEM)
		}
		require.Empty(t, r.ListDamagedShards(testLayout.GetShardGroup(testKey.Name, testKey.Shard)))
	}
}

func TestUnremovableFileBlocksNeitherDropNorNextReplica(t *testing.T) {
	r, history := createReplica(t, 48)
	path, _, _ := r.GetBlockLocation(testKey, 12)
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Path == path {
			return syscall.EUCLEAN
		}
		return nil
	})
	_, err := r.InspectFile(testKey)
	require.ErrorIs(t, err, syscall.EUCLEAN)
	require.NoError(t, r.DropShard(testKey, history.GetLSN()))
	require.NoError(t, history.WriteBatch(r.Store, 0))
	require.NoError(t, history.VerifyCurrent(r.Store))
}

// badSectorDisk fails the reads of one page of a file until all of it is written. The page cache reads a page before it changes a part.
type badSectorDisk struct {
	disk.FileSystem
	path       string
	offset     int64
	isRemapped atomic.Bool
}

type badSectorFile struct {
	disk.File
	parent *badSectorDisk
}

func (d *badSectorDisk) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := d.FileSystem.OpenFile(path, flags)
	if err == nil && path == d.path {
		file = badSectorFile{file, d}
	}
	return file, err
}

func (f badSectorFile) getPageStart() int64 { return f.parent.offset - f.parent.offset%disk.Alignment }

func (f badSectorFile) hasBadSector(size int, offset int64) bool {
	start := f.getPageStart()
	return !f.parent.isRemapped.Load() && offset < start+disk.Alignment && start < offset+int64(size)
}

func (f badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.hasBadSector(len(data), offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.hasBadSector(len(data), offset) {
		if start := f.getPageStart(); offset > start || offset+int64(len(data)) < start+disk.Alignment {
			return 0, syscall.EIO
		}
		f.parent.isRemapped.Store(true)
	}
	return f.File.WriteAt(data, offset)
}

func TestBadSectorFailsFoldsUntilPatched(t *testing.T) {
	for _, location := range []string{"changed block", "padding", "table", "run file"} {
		t.Run(location, func(t *testing.T) {
			r, history, runPaths := createRunFiles(t)
			r.writeCommits(history, 1, []int{13, 16})
			r.options.FoldMode, r.options.PageBlockCount = shardstore.FoldInPlace, 0
			r.restartOn(r.fileSystem.Kill())
			peer := openReplica(t, r.fileSystem.Clone(), r.options)
			if location != "run file" {
				require.NoError(t, r.FoldAll())
				commitToAll(t, history, 13, r, peer)
				commitToAll(t, history, 16, r, peer)
			}
			path, blockOffset, tableOffset := r.GetBlockLocation(testKey, 13)
			badDisk := map[string]*badSectorDisk{
				"changed block": {path: path, offset: blockOffset}, "padding": {path: path, offset: blockOffset + 4096},
				"table": {path: path, offset: tableOffset + 16}, "run file": {path: runPaths[0]},
			}[location]
			require.NoError(t, r.Close())
			badDisk.FileSystem = r.fileSystem
			var err error
			r.Store, err = shardstore.Open(badDisk, "shards", r.options)
			require.NoError(t, err)
			require.ErrorIs(t, r.FoldAll(), syscall.EIO)
			requireNoReportedLoss(t, r.Store, history)
			require.NoError(t, r.patchFrom(peer))
			require.NoError(t, r.FoldAll())
			require.NoError(t, history.VerifyCurrent(r.Store))
		})
	}
}
