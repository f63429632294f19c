package volume

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestCacheGrowsWithMissesWhileMemoryIsAvailable(t *testing.T) {
	t.Parallel()
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		const memorySize, processCount = 128 << 20, 4
		limits := ComputeLimits(4 << 20)
		limits.CacheSize, limits.MaxCacheSize = cacheSizePerVolume, memorySize
		v := openVolume(limits)
		checkContent(t, v, generateBytes(1, coldBlockCount*blockSize))
		require.Equal(t, limits.CacheSize, v.state.cache.GetSize(), "a scan")

		var otherSize int64
		for processIndex := range processCount {
			v = openVolume(limits)
			v.manager.cacheSizer.readMemory = func() sysmemory.Status {
				return sysmemory.Status{TotalSize: memorySize, AvailableSize: memorySize - otherSize - v.state.cache.GetSize()}
			}
			readRandomBlocks(t, v, coldBlockCount, coldBlockCount)
			if otherSize += v.state.cache.GetSize(); processIndex == 0 {
				require.InEpsilon(t, coldBlockCount*blockSize, otherSize, 0.5)
			}
		}
		require.LessOrEqual(t, otherSize, memorySize/2+processCount*limits.CacheSize)
	})
}

func TestDefaultsFitSmallMemory(t *testing.T) {
	budget, maxCacheSize := ComputeDefaults(256 << 20)
	require.EqualValues(t, 64<<20, budget)
	require.InEpsilon(t, 0.4*(256<<20), maxCacheSize, 0.001)
}

func TestCachesShareMemoryAndReturnIt(t *testing.T) {
	t.Parallel()
	runWithColdContent(t, []byte{1}, func(t *testing.T, openVolume func(Limits) *Volume) {
		const memorySize = 64 << 30
		limits := ComputeLimits(4 << 20)
		_, limits.MaxCacheSize = ComputeDefaults(memorySize)
		var otherSize atomic.Int64
		first, second := openVolume(limits), openVolume(limits)
		first.manager.cacheSizer.readMemory = func() sysmemory.Status {
			return sysmemory.Status{TotalSize: memorySize, AvailableSize: memorySize - otherSize.Load() - first.state.cache.GetSize() - second.state.cache.GetSize()}
		}
		second.manager.cacheSizer.readMemory = first.manager.cacheSizer.readMemory
		missForOneMinute := func(volumes ...*Volume) {
			for range 600 {
				for _, v := range volumes {
					v.reader.ReserveBlocks(64<<20/blockSize, v.state.cache.CountFreeBlocks())
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		missForOneMinute(first)
		require.InEpsilon(t, 0.4*memorySize, first.state.cache.GetSize(), 0.02)

		missForOneMinute(first, second)
		require.InEpsilon(t, first.state.cache.GetSize(), second.state.cache.GetSize(), 0.25)
		require.Less(t, first.state.cache.GetSize()+second.state.cache.GetSize(), int64(memorySize/2))

		otherSize.Store(memorySize / 2)
		time.Sleep(2 * memoryCheckInterval)
		require.EqualValues(t, 2*cacheSizePerVolume, first.state.cache.GetSize()+second.state.cache.GetSize())
	})
}

func TestCacheBorrowsWhatMemtablesDoNotUse(t *testing.T) {
	t.Parallel()
	const blockCount = 2048
	content := generateBytes(1, blockCount*blockSize)
	runWithColdContent(t, content, func(t *testing.T, openVolume func(Limits) *Volume) {
		limits := ComputeLimits(8 << 20)
		v := openVolume(limits)
		readRandomBlocks(t, v, blockCount, blockCount)
		require.Greater(t, v.state.cache.GetSize(), limits.CacheSize+limits.TotalMemtableSize*3/4)

		cluster := v.session.(*modelSession).modelCluster
		cluster.update(func() { cluster.checkPart = func([]byte) error { return wire.StatusOverloaded } })
		for offset := 0; v.manager.memtableSize.Load() < limits.TotalMemtableSize*3/4; offset += 16 * blockSize {
			changed := generateBytes(2, 16*blockSize)
			copy(content[offset:], changed)
			commitBytes(t, v, changed, int64(offset))
			time.Sleep(time.Millisecond)
			require.LessOrEqual(t, v.state.cache.GetSize()+v.manager.memtableSize.Load(), limits.getSharedSize())
		}
		checkContent(t, v, content)
	})
}

func TestRepeatedScanIsCachedIfItCanFit(t *testing.T) {
	t.Parallel()
	const blockCount = 2048
	content := make([]byte, blockCount*blockSize)
	runWithColdContent(t, content, func(t *testing.T, openVolume func(Limits) *Volume) {
		limits := ComputeLimits(2 << 20)
		scanRepeatedly := func(maxCacheSize int) (lastBlockCount uint64, cacheSize int64) {
			limits.MaxCacheSize = int64(maxCacheSize)
			v := openVolume(limits)
			for range 6 {
				initialCount := v.GetStatus().FetchedBlockCount
				checkContent(t, v, content)
				synctest.Wait()
				lastBlockCount = v.GetStatus().FetchedBlockCount - initialCount
			}
			return lastBlockCount, v.state.cache.GetSize()
		}
		lastBlockCount, _ := scanRepeatedly(2 * len(content))
		require.Less(t, lastBlockCount, uint64(blockCount/100))
		_, cacheSize := scanRepeatedly(len(content) * 7 / 8)
		require.Less(t, cacheSize, int64(len(content)*3/4), "only the first misses of each scan count")
	})
}
