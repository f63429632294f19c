package diskcache_test

import (
	"bytes"
	"encoding/binary"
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

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache/diskcachetest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta/deltatest"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	blockSize = placement.BlockSize
	// capacity, in blocks, gives segments of 16 blocks and a write buffer of 64.
	capacity = 256
)

// generateBlock gives each odd version the XXH3 of the next one. Any other two differ throughout.
func generateBlock(block, version uint64) []byte {
	content := bytes.Repeat(binary.LittleEndian.AppendUint64(nil, block<<32|(version+1)/2), blockSize/8)
	deltatest.SetCollidingFields(content[deltatest.FieldOffset:], uint16(version))
	return content
}

func getKey(block uint64) blockcache.Key { return blockcache.Key{Namespace: 1, Block: block} }

type fixture struct {
	*diskcache.Cache
	t     *testing.T
	fault atomic.Int32
}

func runWithCache(t *testing.T, run func(*fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.Cache = diskcachetest.NewCache(t.Context(), capacity*blockSize, func() diskcachetest.Fault { return diskcachetest.Fault(f.fault.Load()) })
		defer f.Close()
		run(f)
	})
}

func (f *fixture) setFault(fault diskcachetest.Fault) { f.fault.Store(int32(fault)) }

// storeBlocks is slow enough for a healthy disk.
func (f *fixture) storeBlocks(first, end, version uint64) {
	for block := first; block < end; block++ {
		f.RemoveBlock(getKey(block))
		f.StoreBlock(getKey(block), generateBlock(block, version))
		time.Sleep(time.Millisecond)
	}
}

func finishRead(read *diskcache.Read, visit func(block uint64, content []byte)) {
	defer read.Release()
	if finished := make(chan struct{}); read.Start(func() { close(finished) }) {
		<-finished
		read.VisitBlocks(visit)
	}
}

// countHits reads the blocks at once, and checks their content.
func (f *fixture) countHits(first, end, version uint64) (hitCount int) {
	read := f.NewRead()
	for block := first; block < end; block++ {
		read.AddBlock(getKey(block))
	}
	finishRead(read, func(block uint64, content []byte) {
		hitCount++
		require.Equal(f.t, generateBlock(block, version), content)
	})
	return hitCount
}

func TestCacheKeepsTheLatestBlocks(t *testing.T) {
	t.Parallel()
	runWithCache(t, func(f *fixture) {
		const end = 3*capacity + 21
		f.storeBlocks(0, end, 1)
		require.Zero(f.t, f.countHits(0, end-capacity, 1))
		require.Greater(f.t, f.countHits(end-capacity, end, 1), capacity*9/10)
		require.False(f.t, f.NewRead().AddBlock(blockcache.Key{Namespace: 2, Block: end - 1}))
		require.Zero(f.t, f.GetStatus().ErrorCount)
	})
}

func TestRemovalInvalidatesWrittenAndQueuedBlocks(t *testing.T) {
	t.Parallel()
	runWithCache(t, func(f *fixture) {
		f.storeBlocks(0, 16, 1)
		f.setFault(diskcachetest.HungDisk)
		f.storeBlocks(16, 40, 1)
		f.setFault(diskcachetest.NoFault)
		for block := uint64(0); block < 40; block += 2 {
			f.RemoveBlock(getKey(block))
		}
		require.Equal(f.t, 20, f.countHits(0, 40, 1))
		time.Sleep(diskcachetest.HangDuration)
		require.Equal(f.t, 20, f.countHits(0, 40, 1))
	})
}

func TestDamagedDiskGivesMissesAndRecovers(t *testing.T) {
	t.Parallel()
	for _, fault := range []diskcachetest.Fault{diskcachetest.FullDisk, diskcachetest.LostWrite, diskcachetest.ReadError, diskcachetest.FlippedBit} {
		runWithCache(t, func(f *fixture) {
			// Each version of a block has the same offset.
			f.storeBlocks(0, capacity, 1)
			f.setFault(fault)
			f.storeBlocks(0, capacity, 2)
			require.LessOrEqual(f.t, f.countHits(0, capacity, 2), capacity/2, "fault %d", fault)
			require.Positive(f.t, f.GetStatus().ErrorCount, "fault %d", fault)
			require.False(f.t, f.NewRead().AddBlock(getKey(capacity-1)), "fault %d", fault)
			f.setFault(diskcachetest.NoFault)
			f.storeBlocks(0, 32, 3)
			require.Equal(f.t, 32, f.countHits(0, 32, 3), "fault %d", fault)
		})
	}
}

func TestHungDiskDelaysOnlyTheFirstRead(t *testing.T) {
	t.Parallel()
	runWithCache(t, func(f *fixture) {
		f.storeBlocks(0, 32, 1)
		f.setFault(diskcachetest.HungDisk)
		startTime := time.Now()
		for block := range uint64(100) {
			require.Zero(f.t, f.countHits(0, 32, 1))
			f.StoreBlock(getKey(32+block), generateBlock(32+block, 1))
		}
		require.Equal(f.t, diskcache.ReadTimeout, time.Since(startTime))
		require.Equal(f.t, diskcache.Status{WrittenCount: 32, DroppedCount: 36, TimeoutCount: 1}, f.GetStatus())
		f.setFault(diskcachetest.NoFault)
		time.Sleep(2 * diskcachetest.HangDuration)
		require.Zero(f.t, f.countHits(0, 32, 1))
		time.Sleep(3 * diskcachetest.HangDuration)
		require.Equal(f.t, 96, f.countHits(0, 132, 1))
	})
}

func TestNewFailsOnlyForAWrongConfiguration(t *testing.T) {
	t.Parallel()
	for cause, expected := range map[error]error{syscall.EACCES: syscall.EACCES, syscall.ENOTDIR: syscall.ENOTDIR, syscall.EIO: nil, syscall.ENOSPC: nil, nil: nil} {
		synctest.Test(t, func(t *testing.T) {
			cache, err := diskcache.New(diskcache.Options{Size: capacity * blockSize, Logger: slog.New(slog.DiscardHandler), CreateFile: func(func()) (disk.File, disk.ReadQueue, error) {
				if cause == nil {
					<-t.Context().Done()
					return nil, nil, syscall.EIO
				}
				return nil, nil, cause
			}})
			if require.ErrorIs(t, err, expected); err == nil {
				f := &fixture{Cache: cache, t: t}
				f.storeBlocks(0, capacity, 1)
				require.Zero(t, f.countHits(capacity/2, capacity, 1))
				cache.Close()
			}
		})
	}
}

// The goroutines evict each other's blocks, and each changes the block that it has just read.
func TestBothTiersStayCurrentOnARealDisk(t *testing.T) {
	t.Parallel()
	const size, blockCount = 8 * capacity * blockSize, 200
	directory := filepath.Join(t.TempDir(), "cache")
	cache, err := diskcache.New(diskcache.Options{Size: size, Logger: slog.Default(), CreateFile: func(notify func()) (disk.File, disk.ReadQueue, error) {
		return disk.CreateUnlinked(directory, size, notify)
	}})
	require.NoError(t, err)
	defer cache.Close()
	memory, err := blockcache.New(16*blockSize, 0)
	require.NoError(t, err)
	memory.SetLowerTier(cache)
	var workers sync.WaitGroup
	for namespace := range uint64(4) {
		workers.Go(func() {
			var versions [blockCount]uint64
			for random := rand.New(rand.NewPCG(namespace, 0)); cache.GetStatus().HitCount < 3000 && cache.GetStatus().ErrorCount == 0; {
				key := blockcache.Key{Namespace: namespace, Block: random.Uint64N(blockCount)}
				expected, read := generateBlock(key.Block, versions[key.Block]), cache.NewRead()
				read.AddBlock(key)
				finishRead(read, func(_ uint64, content []byte) {
					if !bytes.Equal(content, expected) {
						t.Errorf("block %+v starts with %x, expected %x", key, content[:8], expected[:8])
					}
				})
				if random.IntN(4) > 0 {
					memory.PutUnchanged(key, expected, blockcache.UsedOnce)
				}
				versions[key.Block]++
				switch changed := generateBlock(key.Block, versions[key.Block]); random.IntN(8) {
				case 0:
					memory.Remove(key)
				case 1:
					memory.Put(key, changed, blockcache.Written)
				default:
					memory.Update(key, func(content []byte) { copy(content, changed) })
				}
			}
		})
	}
	workers.Wait()
	require.NoError(t, memory.Close())
	require.Zero(t, cache.GetStatus().ErrorCount)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
