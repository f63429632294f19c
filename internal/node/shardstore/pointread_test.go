package shardstore_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"sync"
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

// pointReadStore answers ReadBlocks as a node would answer a request for each block.
type pointReadStore struct{ *shardstore.Store }

func (s pointReadStore) ReadBlocks(request *wire.ReadBlocks) (*wire.BlockRange, error) {
	result, err := s.Store.ReadBlocks(request)
	for index := 0; err == nil && index < len(result.Checksums); index++ {
		single := *request
		single.FirstBlock, single.BlockCount = request.FirstBlock+uint64(index), 1
		if block := s.ReadPointBlocks(&single); block != nil {
			result.AppliedLSN, result.MaxWrittenLSN = min(result.AppliedLSN, block.AppliedLSN), max(result.MaxWrittenLSN, block.MaxWrittenLSN)
			result.Checksums[index] = block.Checksums[0]
			copy(result.Data[index*placement.BlockSize:], block.Data)
		}
	}
	return result, err
}

// readAsynchronously is a poller's read, which opens no file.
func (r *replica) readAsynchronously(request *wire.ReadBlocks) *wire.BlockRange {
	var result shardstore.PointResult
	reader := r.OpenPointReader(func() {})
	reader.StartRead(request, &result)
	reader.Close()
	return result.Blocks
}

func createBlockRead(block uint64) *wire.ReadBlocks {
	return &wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, FirstBlock: block, BlockCount: 1, MaxVersion: math.MaxUint64}
}

func (r *replica) readByPath(request *wire.ReadBlocks) *wire.BlockRange {
	r.t.Helper()
	blocks, err := r.ReadBlocks(request)
	require.NoError(r.t, err)
	return blocks
}

// stallReads holds the reads of shard files that start before the next synctest.Wait returns, until resume.
func (r *replica) stallReads(start func()) (resume func()) {
	resumed := make(chan struct{})
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationRead && strings.HasPrefix(operation.Path, "shards/files/") {
			<-resumed
		}
		return nil
	})
	start()
	synctest.Wait()
	r.fileSystem.SetFaultHook(nil)
	return func() { close(resumed) }
}

// Each change must finish while the disk holds the read, which must then have one version's content, or none.
func TestShardChangesDuringStalledPointRead(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*replica, *shardtest.History) error
		maxVersion uint64
		isAnswered bool
	}{
		"nothing": {change: func(*replica, *shardtest.History) error { return nil }, maxVersion: 1, isAnswered: true},
		"part":    {change: func(r *replica, h *shardtest.History) error { return h.WriteBatch(r.Store, 1) }, maxVersion: 2, isAnswered: true},
		"part above the reader's version": {
			change: func(r *replica, h *shardtest.History) error { return h.WriteBatch(r.Store, 1) }, maxVersion: 1,
		},
		"fold": {
			change: func(r *replica, h *shardtest.History) error {
				require.NoError(r.t, h.WriteBatch(r.Store, 1))
				return r.FoldAll()
			}, maxVersion: 2,
		},
		"drop": {change: func(r *replica, _ *shardtest.History) error { return r.DropShard(testKey, 1) }, maxVersion: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, history := createReplica(t, 48)
				history.Commit(48, 12)
				require.NotNil(t, r.ReadPointBlocks(createBlockRead(12)))
				// Block 12 and the table come from the cache before the change, and block 13 from the disk after it.
				request := createBlockRead(0)
				request.Blocks, request.MaxVersion = []uint64{12, 13}, test.maxVersion
				var result shardstore.PointResult
				reader := r.OpenPointReader(func() {})
				resume := r.stallReads(func() {
					reader.StartRead(request, &result)
					require.True(t, reader.Poll())
				})
				require.NoError(t, test.change(r, history))
				resume()
				reader.Close()
				if !test.isAnswered {
					require.Nil(t, result.Blocks)
					return
				}
				request.Blocks, request.FirstBlock, request.BlockCount = nil, 12, 2
				require.Equal(t, r.readByPath(request), result.Blocks)
			})
		})
	}
}

func TestFailureOfEachDiskReadOfPointRead(t *testing.T) {
	r, _, _ := createRunFiles(t)
	request := createBlockRead(12)
	expected := r.readByPath(request)
	for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
		r.restartOn(r.fileSystem.Kill())
		var operationCount atomic.Int64
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if strings.HasPrefix(operation.Path, "shards/files/") && operationCount.Add(1) == int64(faultIndex+1) {
				return syscall.EIO
			}
			return nil
		})
		actual := r.ReadPointBlocks(request)
		r.fileSystem.SetFaultHook(nil)
		isInjected = operationCount.Load() > int64(faultIndex)
		require.Equal(t, isInjected, actual == nil, "fault at operation %d", faultIndex)
		require.Equal(t, expected, r.ReadPointBlocks(request), "after the fault at operation %d", faultIndex)
	}
}

func TestCacheKeepsNoCorruptPage(t *testing.T) {
	r, _ := createReplica(t, 48)
	request := createBlockRead(12)
	path, blockOffset, tableOffset := r.GetBlockLocation(testKey, 12)
	for _, offset := range []int64{blockOffset, tableOffset} {
		r.restartOn(r.fileSystem.Kill())
		require.NoError(t, r.fileSystem.FlipBit(path, offset))
		require.Nil(t, r.ReadPointBlocks(request))
		require.NoError(t, r.fileSystem.FlipBit(path, offset))
		require.Equal(t, r.readByPath(request), r.readAsynchronously(request))
	}
}

func TestCachedTableRevealsStaleFile(t *testing.T) {
	r, stale, history := createPair(t, 48)
	commitToAll(t, history, 12, r)
	require.NoError(t, r.FoldAll())
	require.NotNil(t, r.ReadPointBlocks(createBlockRead(13)))
	path, _, _ := r.GetBlockLocation(testKey, 12)
	copyFile(t, stale.fileSystem, r.fileSystem, path)
	for range 2 {
		require.Nil(t, r.readAsynchronously(createBlockRead(12)))
	}
}

func TestMissTakesOneDiskReadAlsoAfterFold(t *testing.T) {
	r, history, _ := createRunFiles(t)
	require.NotNil(t, r.ReadPointBlocks(createBlockRead(12)))
	r.writeCommits(history, 1, listBlocks(12, wideBlockCount, 17))
	require.NoError(t, r.FoldAll())
	initialCount := r.getCounter("shard_file_reads")
	for block := range uint64(wideBlockCount) {
		if testLayout.GetShard(block) == testKey.Shard {
			require.NotNil(t, r.readAsynchronously(createBlockRead(block)), "the fold has left the files closed")
		}
	}
	require.InEpsilon(t, wideBlockCount/2, r.getCounter("shard_file_reads")-initialCount, 0.06)
}

func TestPointReadsUsePageCacheWhileItHasTheShard(t *testing.T) {
	r, _ := createReplica(t, 48)
	request := createBlockRead(12)
	request.BlockCount = 2
	for _, isCached := range []bool{true, false} {
		r.fileSystem.SetCached(isCached)
		for range 40 {
			r.ReadPointBlocks(request)
		}
		require.Equal(t, isCached, r.getCounter("shard_blocking_reads") == 0)
	}
	require.Equal(t, r.readByPath(request), r.readAsynchronously(request))
}

// The kernel runs direct reads while folds write the same files.
func TestPointReadsBesideFoldsOnRealDisk(t *testing.T) {
	t.Parallel()
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	options := earlyFoldOptions
	options.FoldMode, options.ReadCacheSize = shardstore.FoldToRunFiles, 80<<10
	store, err := shardstore.Open(uncachedFileSystem{directory}, "shards", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()

	const blockCount = 96
	history := shardtest.NewHistory(testKey, testLayout, rand.Uint64())
	var parts []*wire.ShardPart
	for range 60 {
		history.Commit(blockCount, rand.Perm(blockCount)[:blockCount/2]...)
		parts = append(parts, history.CreateBatch(history.GetLSN()-1, 200)...)
	}
	require.NoError(t, history.WriteParts(store, parts[0]))
	require.NotNil(t, store.ReadPointBlocks(createBlockRead(12)))
	var writer sync.WaitGroup
	defer writer.Wait()
	written := make(chan error, 1)
	writer.Go(func() { written <- history.WriteParts(store, parts[1:]...) })
	for isDone := false; !isDone; {
		isDone = len(written) > 0
		lostBlocks, err := history.VerifyReplica(listReadStore{&replica{Store: store}})
		require.NoError(t, err)
		require.Empty(t, lostBlocks)
	}
	require.NoError(t, <-written)
	require.Greater(t, wire.GetCounterValue(store.GetCounters(), "shard_file_reads"), uint64(blockCount/4))
}

// listReadStore answers ReadBlocks with one asynchronous read of a list, if that succeeds.
type listReadStore struct{ *replica }

func (s listReadStore) ReadBlocks(request *wire.ReadBlocks) (*wire.BlockRange, error) {
	list := *request
	for index := range uint64(request.BlockCount) {
		list.Blocks = append(list.Blocks, request.FirstBlock+index)
	}
	if blocks := s.readAsynchronously(&list); blocks != nil {
		return blocks, nil
	}
	// A fold closes the files that no read has used since the previous fold. This opens them again, as a node does.
	if blocks := s.ReadPointBlocks(&list); blocks != nil {
		return blocks, nil
	}
	return s.Store.ReadBlocks(request)
}

// uncachedFileSystem denies that the page cache has more than the first page of a file.
type uncachedFileSystem struct{ disk.FileSystem }

type uncachedFile struct{ disk.File }

func (f uncachedFileSystem) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return uncachedFile{file}, nil
}

func (f uncachedFile) ReadCachedAt(data []byte, offset int64) (int, error) {
	if offset > 0 {
		return 0, syscall.EAGAIN
	}
	return f.ReadAt(data, offset)
}
