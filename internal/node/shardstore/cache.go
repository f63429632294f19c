package shardstore

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/node/readcache"
)

const (
	// bufferMemoryFactor is the most memory that a node needs for its write buffer, relative to the budget.
	bufferMemoryFactor = 3
	// readCacheDiskDivisor is the ratio of a full disk to the tables and run files of the shards whose reads it serves.
	readCacheDiskDivisor = 25
	// minReadCacheSize is the default if the memory is small or unknown.
	minReadCacheSize = 1 << 20
)

// computeReadCacheSize returns the default size: half of the memory that the write buffer leaves.
func computeReadCacheSize(diskCapacity, memorySize, memoryBudget int64) int64 {
	return max(min((memorySize-bufferMemoryFactor*memoryBudget)/2, diskCapacity/readCacheDiskDivisor), minReadCacheSize)
}

// getCacheKey returns the key of the run's page at an offset of its file.
func (x *runIndex) getCacheKey(offset int64) readcache.Key {
	return readcache.Key(x.id) + readcache.Key(offset/runPageSize)
}

// resizableCache is the store's read cache.
type resizableCache struct {
	atomic.Pointer[readcache.Cache]
	size atomic.Int64

	// mutex orders the changes of the size.
	mutex sync.Mutex
	// configuredSize replaces defaultSize unless it is 0.
	configuredSize, defaultSize int64
}

// SetReadCacheSize changes Options.ReadCacheSize.
func (s *Store) SetReadCacheSize(size int64) { s.resizeReadCache(&s.readCache.configuredSize, size) }

// adaptReadCache follows SetMemorySize.
func (s *Store) adaptReadCache(memorySize int64) {
	s.resizeReadCache(&s.readCache.defaultSize, computeReadCacheSize(s.diskCapacity, memorySize, s.memoryBudget.Load()))
}

// resizeReadCache sets a field of s.readCache to value.
func (s *Store) resizeReadCache(field *int64, value int64) {
	c := &s.readCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*field = value
	size := cmp.Or(c.configuredSize, c.defaultSize)
	if c.size.Swap(size) == size {
		return
	}
	next, err := readcache.New(size)
	if err != nil {
		s.options.Logger.Warn("continuing without a read cache", "error", err)
	}
	if previous := c.Swap(next); previous != nil {
		go previous.MovePages(next)
	}
}
