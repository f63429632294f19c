package diskcache_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache/diskcachetest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const extentSize = (1 + extentBlockCount) * blockSize

// machine has a simulated disk.
type machine struct {
	*diskcachetest.Disk
	t           *testing.T
	fault       atomic.Int32
	deletedName atomic.Value
}

func runOnMachine(t *testing.T, test func(t *testing.T, m *machine)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := &machine{t: t}
		m.Disk = diskcachetest.NewDisk(0, func() diskcachetest.Fault { return diskcachetest.Fault(m.fault.Load()) })
		test(t, m)
	})
}

func (m *machine) startProcess(extentCount int64, isPersistent bool) (cache *diskcache.Cache, kill func()) {
	ctx, cancel := context.WithCancel(m.t.Context())
	cache = m.NewCache(ctx, diskcache.Options{
		Size: extentCount * extentSize, IsPersistent: isPersistent,
		IsObsolete: func(_ context.Context, name string, _ diskcache.Position) bool { return m.deletedName.Load() == name },
	})
	m.t.Cleanup(cache.Close)
	return cache, func() { cancel(); cache.Close() }
}

func openOwner(t *testing.T, cache *diskcache.Cache, d *database) *owner {
	o := attachOwner(cache, d)
	require.True(t, o.resume(func() {}))
	return o
}

func openWarmOwner(t *testing.T, cache *diskcache.Cache, d *database) *owner {
	o := openOwner(t, cache, d)
	_, err := o.blocks.Warm(t.Context())
	require.NoError(t, err)
	return o
}

func (o *owner) countHits(t *testing.T, blocks ...uint64) int {
	hitCount, wrongCount := readBlocks(o.blocks, o.view, o.getHead(), blocks...)
	require.Zero(t, wrongCount)
	return hitCount
}

func (o *owner) countAllHits(t *testing.T) int {
	blocks := make([]uint64, o.getHead().countBlocks())
	for index := range blocks {
		blocks[index] = uint64(index)
	}
	return o.countHits(t, blocks...)
}

func (o *owner) updateBlocks(blocks ...uint64) {
	o.commit(o.getHead().countBlocks(), blocks, true, func() {})
}

func TestUpdatedBlocksKeepTheirSlotsAndAKillLosesOnlyThem(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, kill := m.startProcess(2, true)
		o := openWarmOwner(t, cache, createDatabase("a", 2*extentBlockCount))
		for range 100 {
			o.updateBlocks(3, 300)
			time.Sleep(time.Second)
		}
		require.Equal(t, 2*extentBlockCount, o.countAllHits(t))
		require.LessOrEqual(t, m.GetFiles().GetUsedBytes(), uint64(2*extentSize+2*blockSize))
		kill()
		cache, _ = m.startProcess(2, true)
		require.Equal(t, 2*extentBlockCount-2, openOwner(t, cache, o.database).countAllHits(t))
		require.Zero(t, cache.GetStatus().ErrorCount)
	})
}

func TestHalfTheSizeServesHalfOfUniformReadsAndFollowsHotExtents(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		const extentCount, readCount = 32, 2000
		cache, _ := m.startProcess(extentCount/2, false)
		o, random := openOwner(t, cache, createDatabase("a", extentCount*extentBlockCount)), rand.New(rand.NewPCG(0, 0))
		measureHitRate := func(drawBlock func() uint64) float64 {
			hitCount := 0
			for index := range 2 * readCount {
				block := drawBlock()
				hitCount += o.countHits(t, block) * (index / readCount)
				o.updateBlocks(block)
				time.Sleep(10 * time.Millisecond)
			}
			return float64(hitCount) / readCount
		}
		require.InDelta(t, 0.5, measureHitRate(func() uint64 { return random.Uint64N(extentCount * extentBlockCount) }), 0.05)
		require.Less(t, o.fetchedCount.Load(), uint64(extentCount*extentBlockCount*3/4))
		for _, firstBlock := range []uint64{0, extentCount * 3 / 4 * extentBlockCount} {
			require.Greater(t, measureHitRate(func() uint64 { return firstBlock + random.Uint64N(extentCount/4*extentBlockCount) }), 0.99)
		}
		require.LessOrEqual(t, cache.GetStatus().UsedSize, cache.GetStatus().Size)
	})
}

func TestOnlyABusyDatabaseIsFilledWhole(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, _ := m.startProcess(16, false)
		idle, busy := openOwner(t, cache, createDatabase("idle", 4*extentBlockCount)), openOwner(t, cache, createDatabase("busy", 4*extentBlockCount))
		idle.countHits(t, 0)
		for block := range uint64(40) {
			busy.countHits(t, block)
		}
		time.Sleep(time.Second)
		require.EqualValues(t, extentBlockCount, idle.fetchedCount.Load())
		require.Equal(t, 4*extentBlockCount, busy.countAllHits(t))
	})
}

func TestWarmDisplacesOtherDatabasesAndStopsAtTheSize(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, _ := m.startProcess(4, true)
		closed := openWarmOwner(t, cache, createDatabase("closed", 3*extentBlockCount))
		closed.close()
		open := openWarmOwner(t, cache, createDatabase("open", 2*extentBlockCount))
		require.Equal(t, 2*extentBlockCount, open.countAllHits(t))
		closed = openOwner(t, cache, closed.database)
		require.Equal(t, 2*extentBlockCount, closed.countAllHits(t))
		closed.close()
		large := openWarmOwner(t, cache, createDatabase("large", 200*extentBlockCount))
		require.InDelta(t, 4*extentBlockCount, large.countAllHits(t), 8)
		require.LessOrEqual(t, large.fetchedCount.Load(), uint64(5*extentBlockCount))
		require.LessOrEqual(t, m.GetFiles().GetUsedBytes(), uint64(4*extentSize+4*blockSize))
	})
}

func TestFilesFollowTheOwner(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		first, _ := m.startProcess(1, true)
		second, _ := m.startProcess(1, true)
		previous := openWarmOwner(t, first, createDatabase("a", extentBlockCount))
		first.AcquireDatabase("a") // A reader keeps the files open.
		next := attachOwner(second, previous.database)
		require.False(t, next.resume(func() {}))
		previous.close()
		time.Sleep(2 * diskcache.LockRetryInterval)
		require.True(t, next.resume(func() {}))
		require.Equal(t, extentBlockCount, next.countAllHits(t))

		last := attachOwner(first, next.database)
		for _, isReplaced := range []bool{false, true} {
			require.False(t, last.resume(func() {}))
			next.isReplaced.Store(isReplaced)
			time.Sleep(3 * time.Second)
		}
		require.True(t, last.resume(func() {}))
		require.Equal(t, extentBlockCount, last.countAllHits(t))
	})
}

func TestProcessesOnOneDirectoryRestartWarm(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		var owners []*owner
		var kills []func()
		for _, name := range []string{"a", "b", "c"} {
			cache, kill := m.startProcess(2, true)
			owners, kills = append(owners, openWarmOwner(t, cache, createDatabase(name, 2*extentBlockCount))), append(kills, kill)
		}
		for _, kill := range kills {
			kill()
		}
		time.Sleep(time.Hour)
		for _, previous := range owners[:2] {
			cache, _ := m.startProcess(2, true)
			time.Sleep(time.Second)
			require.Zero(t, openWarmOwner(t, cache, previous.database).fetchedCount.Load())
		}
		time.Sleep(10 * time.Minute)
		require.Less(t, m.GetFiles().GetUsedBytes(), uint64(5*extentSize), "the file that no process has opened is beyond every size")
	})
}

func TestBlocksOfADeletedDatabaseAreRemoved(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		for _, isPersistent := range []bool{false, true} {
			m.deletedName.Store("")
			cache, _ := m.startProcess(4, isPersistent)
			for _, name := range []string{"deleted", "kept"} {
				openWarmOwner(t, cache, createDatabase(name, extentBlockCount)).close()
			}
			m.deletedName.Store("deleted")
			time.Sleep(2 * time.Minute)
			require.EqualValues(t, extentSize, cache.GetStatus().UsedSize)
		}
		require.Len(t, m.GetFiles().ListFiles(), 2)
		m.deletedName.Store("kept")
		m.startProcess(4, true)
		time.Sleep(time.Second)
		require.Empty(t, m.GetFiles().ListFiles())
	})
}

func TestClosedDatabasesGiveUpTheirDescriptors(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		m.MaxDescriptorCount = 4
		cache, _ := m.startProcess(4, false)
		first, second := openWarmOwner(t, cache, createDatabase("a", 8)), openOwner(t, cache, createDatabase("b", 8))
		_, err := second.blocks.Warm(t.Context())
		require.ErrorContains(t, err, "RLIMIT_NOFILE")
		first.close()
		time.Sleep(time.Minute)
		_, err = second.blocks.Warm(t.Context())
		require.NoError(t, err)
		require.Equal(t, 8, second.countAllHits(t))
	})
}

func TestFaultsAreCountedAndRepaired(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		for _, fault := range []diskcachetest.Fault{diskcachetest.FullDisk, diskcachetest.LostWrite, diskcachetest.ReadError, diskcachetest.FlippedBit} {
			cache, _ := m.startProcess(1, false)
			o := openWarmOwner(t, cache, createDatabase("a", 8))
			m.fault.Store(int32(fault))
			o.updateBlocks(1)
			time.Sleep(10 * time.Millisecond)
			require.Zero(t, o.countHits(t, 1), fault)
			require.Positive(t, cache.GetStatus().ErrorCount, fault)
			m.fault.Store(0)
			time.Sleep(2 * time.Minute)
			require.Equal(t, 8, o.countAllHits(t), fault)
		}
	})
}

func TestLostWritesAreNotAdoptedByALaterOne(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, _ := m.startProcess(1, false)
		o := openWarmOwner(t, cache, createDatabase("a", 8))
		for block, fault := range []diskcachetest.Fault{diskcachetest.LostWrite, diskcachetest.NoFault} {
			m.fault.Store(int32(fault))
			o.updateBlocks(uint64(block))
			require.NoError(t, o.blocks.Flush(t.Context()))
		}
		require.Equal(t, 1, o.countAllHits(t))
	})
}

func TestChangeDuringAWriteInvalidatesItsSlot(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, _ := m.startProcess(1, false)
		o := openWarmOwner(t, cache, createDatabase("a", 8))
		m.fault.Store(int32(diskcachetest.SlowDisk))
		o.updateBlocks(1)
		time.Sleep(diskcache.ReadTimeout)
		o.commit(8, []uint64{1}, false, func() {})
		m.fault.Store(0)
		require.NoError(t, o.blocks.Flush(t.Context()))
		require.Equal(t, 7, o.countAllHits(t))
	})
}

func TestIndexOmitsAHalfInstalledRecord(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, kill := m.startProcess(2, true)
		o := openWarmOwner(t, cache, createDatabase("a", 2*extentBlockCount))
		o.commit(2*extentBlockCount, []uint64{1}, true, func() {
			require.NoError(t, o.blocks.Save(t.Context()))
			kill()
		})
		o.history = o.history[:1] // A restore of the nodes' disks.
		cache, _ = m.startProcess(2, true)
		require.Equal(t, extentBlockCount, openOwner(t, cache, o.database).countAllHits(t))
	})
}

func TestHungDiskDelaysOneRead(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, _ := m.startProcess(1, true)
		o := openWarmOwner(t, cache, createDatabase("a", 8))
		m.fault.Store(int32(diskcachetest.HungDisk))
		startTime := time.Now()
		for range 10 {
			require.Zero(t, o.countHits(t, 2))
			o.updateBlocks(1)
		}
		require.Equal(t, diskcache.ReadTimeout, time.Since(startTime))
		require.EqualValues(t, 1, cache.GetStatus().TimeoutCount)
		m.fault.Store(0)
		time.Sleep(10 * diskcachetest.HangDuration)
		require.Equal(t, 8, o.countAllHits(t))

		startTime = time.Now()
		for range 3 {
			cache.AwaitDisk(func() { <-t.Context().Done() })
			synctest.Wait()
		}
		require.Equal(t, diskcache.DiskTimeout, time.Since(startTime))
	})
}

func TestNewFailsOnlyForAWrongConfiguration(t *testing.T) {
	t.Parallel()
	for cause, expected := range map[error]error{syscall.EACCES: syscall.EACCES, syscall.ENOTDIR: syscall.ENOTDIR, syscall.EIO: nil, syscall.ENOSPC: nil, nil: nil} {
		synctest.Test(t, func(t *testing.T) {
			cache, err := diskcache.New(diskcache.Options{Size: extentSize, Logger: slog.New(slog.DiscardHandler), OpenDirectory: func() (diskcache.Directory, error) {
				if cause == nil {
					<-t.Context().Done()
					return nil, syscall.EIO
				}
				return nil, cause
			}})
			if require.ErrorIs(t, err, expected); err == nil {
				o := openOwner(t, cache, createDatabase("a", 8))
				o.updateBlocks(1)
				require.Zero(t, o.countAllHits(t))
				_, err := o.blocks.Warm(t.Context())
				require.ErrorIs(t, err, diskcache.ErrUnavailable)
				cache.Close()
			}
		})
	}
}

func openRealCache(t testing.TB, path string, size int64, isPersistent bool) *diskcache.Cache {
	cache, err := diskcache.New(diskcache.Options{Size: size, IsPersistent: isPersistent, Logger: slog.Default(), OpenDirectory: func() (diskcache.Directory, error) {
		return disk.OpenCacheDirectory(path, isPersistent)
	}})
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	return cache
}

// The databases evict each other's extents, and each changes the block that it has just read.
func TestBlocksStayCurrentOnARealDisk(t *testing.T) {
	t.Parallel()
	for _, isPersistent := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "cache")
		cache := openRealCache(t, path, 5*extentSize, isPersistent)
		var workers sync.WaitGroup
		var owners []*owner
		for seed, name := range []string{"a", "b", "c", "d"} {
			o := openOwner(t, cache, createDatabase(name, 2*extentBlockCount))
			owners = append(owners, o)
			workers.Go(func() {
				for random := rand.New(rand.NewPCG(uint64(seed), 0)); cache.GetStatus().HitCount < 3000 && cache.GetStatus().ErrorCount == 0; {
					block := 4 * random.Uint64N(extentBlockCount/2)
					if _, wrongCount := readBlocks(o.blocks, o.view, o.getHead(), block); wrongCount > 0 {
						t.Errorf("block %d of %q is stale", block, name)
					}
					o.updateBlocks(block)
				}
			})
		}
		workers.Wait()
		for _, o := range owners {
			o.close()
		}
		require.Zero(t, cache.GetStatus().ErrorCount)
		entries, err := os.ReadDir(path)
		require.NoError(t, err)
		require.Equal(t, isPersistent, len(entries) > 0)
	}
}

func TestRemovedDirectoryIsCreatedAgain(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "cache")
	directory, err := disk.OpenCacheDirectory(path, true)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	file, err := directory.OpenFile("a", true)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestRemovedFilesAreGivenUp(t *testing.T) {
	runOnMachine(t, func(t *testing.T, m *machine) {
		cache, _ := m.startProcess(1, true)
		o := openWarmOwner(t, cache, createDatabase("a", 8))
		for _, name := range m.GetFiles().ListFiles() {
			require.NoError(t, m.GetFiles().RemoveFile(name))
		}
		time.Sleep(3 * time.Second)
		require.True(t, o.blocks.NeedsResume())
		require.Zero(t, cache.GetStatus().UsedSize)
	})
}

func TestPersistentDirectoryMustBePrivate(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	require.NoError(t, os.Chmod(path, 0o777))
	_, err := disk.OpenCacheDirectory(path, true)
	require.ErrorIs(t, err, os.ErrPermission)
}
