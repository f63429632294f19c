package volume

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache/diskcachetest"
)

const diskCachedBlockCount = 97

// diskCachedVolume has room for 8 blocks in memory, and for all on disk.
type diskCachedVolume struct {
	*Volume
	cluster *modelCluster
	content []byte
	disk    *diskcachetest.Disk
	fault   atomic.Int32
}

func openDiskCachedVolume(t *testing.T) *diskCachedVolume {
	v := &diskCachedVolume{cluster: newModelCluster(t, 0, testLayout), content: generateBytes(1, diskCachedBlockCount*blockSize)}
	previous := takeOverVolume(t, v.cluster)
	commitBytes(t, previous, v.content, 0)
	closeVolume(t, previous)
	v.disk = diskcachetest.NewDisk(0, func() diskcachetest.Fault { return diskcachetest.Fault(v.fault.Load()) })
	v.startProcess(t.Context(), t, false)
	v.updateBlocks(t)
	v.cluster.takeCallCounts()
	return v
}

// startProcess opens the volume in a new process, which the end of ctx kills.
func (v *diskCachedVolume) startProcess(ctx context.Context, t *testing.T, isPersistent bool) {
	limits := ComputeLimits(0)
	limits.CacheSize = 8 * blockSize
	diskCache := v.disk.NewCache(ctx, diskcache.Options{Size: 512 * blockSize, IsPersistent: isPersistent})
	v.Volume = openTestVolume(t, v.cluster, startManagerWithDiskCache(t, limits, diskCache))
}

// updateBlocks verifies and then changes each block, in an order that causes no read-ahead.
func (v *diskCachedVolume) updateBlocks(t *testing.T) {
	for index := range diskCachedBlockCount {
		offset, actual := index*37%diskCachedBlockCount*blockSize, make([]byte, blockSize)
		_, err := v.ReadAt(actual, int64(offset))
		require.NoError(t, err)
		require.Equal(t, v.content[offset:][:blockSize], actual)
		v.content[offset]++
		commitBytes(t, v.Volume, v.content[offset:][:blockSize], int64(offset))
		time.Sleep(time.Millisecond)
	}
}

func TestDiskCacheKeepsUpdatedBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := openDiskCachedVolume(t)
		v.updateBlocks(t)
		closeVolume(t, v.Volume)
		v.Volume = openTestVolume(t, v.cluster, v.manager)
		v.updateBlocks(t)
		checkContent(t, v.Volume, v.content)
		require.Zero(t, v.cluster.takeCallCounts()["ReadBlocks"])
		require.Greater(t, v.GetStatus().DiskCacheHitCount, uint64(diskCachedBlockCount))
	})
}

func TestDiskCacheIsDroppedAfterAnotherOwner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := openDiskCachedVolume(t)
		expected := generateBytes(2, len(v.content))
		commitBytes(t, takeOverVolume(t, v.cluster), expected, 0)
		require.Error(t, v.Close(t.Context()))
		checkContent(t, openTestVolume(t, v.cluster, v.manager), expected)
	})
}

func TestPersistentDiskCacheFetchesOnlyChangedBlocks(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"close", "kill", "power loss"} {
		synctest.Test(t, func(t *testing.T) {
			v := openDiskCachedVolume(t)
			closeVolume(t, v.Volume)
			ctx, kill := context.WithCancel(t.Context())
			defer kill()
			v.startProcess(ctx, t, true)
			size, err := v.WarmDiskCache(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, len(v.content), size)
			changeBlock := func(owner *Volume, block int) {
				require.NoError(t, readBlock(owner, block))
				v.content[block*blockSize]++
				commitBytes(t, owner, v.content[block*blockSize:][:blockSize], int64(block*blockSize))
			}
			changeBlock(v.Volume, 10)
			expectedCount := 3
			if end == "close" {
				expectedCount--
				closeVolume(t, v.Volume)
			} else if checkContent(t, v.Volume, v.content); end == "power loss" {
				time.Sleep(time.Second)
				v.disk.ReplaceFiles(v.disk.GetFiles().Crash())
			}
			kill()
			other := takeOverVolume(t, v.cluster)
			changeBlock(other, 20)
			changeBlock(other, 70)
			closeVolume(t, other)
			v.startProcess(t.Context(), t, true)
			checkContent(t, v.Volume, v.content)
			require.EqualValues(t, expectedCount, v.GetStatus().FetchedBlockCount, end)
		})
	}
}

func TestDiskCacheKeepsTheBlocksOfALargeCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := openDiskCachedVolume(t)
		v.manager.limits.BufferedBlockCount = 4
		expected := generateBytes(2, len(v.content))
		commitBytes(t, v.Volume, expected, 0)
		require.Positive(t, v.GetStatus().ChunkBytes)
		closeVolume(t, v.Volume)
		v.Volume = openTestVolume(t, v.cluster, v.manager)
		checkContent(t, v.Volume, expected)
		require.Zero(t, v.GetStatus().FetchedBlockCount)
	})
}

func readBlock(v *Volume, block int) error {
	_, err := v.ReadAt(make([]byte, blockSize), int64(block*blockSize))
	return err
}

func TestDiskCacheDropsTruncatedBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := openDiskCachedVolume(t)
		for _, size := range []int{blockSize + 1, 4 * blockSize, len(v.content)} {
			transaction := v.Begin()
			require.NoError(t, transaction.Truncate(int64(size)))
			require.NoError(t, transaction.Commit())
		}
		clear(v.content[blockSize+1:])
		checkContent(t, v.Volume, v.content)
	})
}

func TestFaultyCacheDiskFailsNoReadOrCommit(t *testing.T) {
	t.Parallel()
	for fault := diskcachetest.FullDisk; fault <= diskcachetest.HungDisk; fault++ {
		synctest.Test(t, func(t *testing.T) {
			v := openDiskCachedVolume(t)
			v.fault.Store(int32(fault))
			startTime := time.Now()
			v.updateBlocks(t)
			if checkContent(t, v.Volume, v.content); fault == diskcachetest.HungDisk {
				require.Less(t, time.Since(startTime), diskCachedBlockCount*time.Millisecond+2*diskcache.ReadTimeout)
			}
		})
	}
}

func TestAsyncFetchReadsOnlyCurrentAndIntactBlocksFromDisk(t *testing.T) {
	t.Parallel()
	const offset = 37 * blockSize
	for event, fault := range map[string]diskcachetest.Fault{"none": 0, "commit": diskcachetest.SlowDisk, "corruption": diskcachetest.FlippedBit, "timeout": diskcachetest.HungDisk} {
		synctest.Test(t, func(t *testing.T) {
			v := openDiskCachedVolume(t)
			time.Sleep(time.Second)
			synctest.Wait()
			held := &heldReadSession{modelSession: v.session.(*modelSession)}
			v.session = held
			v.fault.Store(int32(fault))
			require.True(t, v.StartFetch(new(AsyncFetch), offset, blockSize, held, nil))
			if event == "commit" {
				commitBytes(t, v.Volume, generateBytes(2, blockSize), offset)
				v.state.cache.Remove(v.state.getKey(offset / blockSize))
			}
			time.Sleep(diskcache.ReadTimeout)
			synctest.Wait()
			require.Equal(t, 1, held.finishCount, event)
			require.Nil(t, held.pending, event)
			require.Zero(t, v.state.memtable.snapshotCount, event)
			actual := make([]byte, blockSize)
			if require.Equal(t, event == "none", v.GetReadAhead().PeekAt(actual, offset), event); event == "none" {
				require.Equal(t, v.content[offset:][:blockSize], actual)
			}
		})
	}
}
