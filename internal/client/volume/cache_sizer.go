package volume

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
)

const (
	// headroomBlockCount is the room that a growing cache keeps for the requests in flight.
	headroomBlockCount = 2048
	// cacheGrowthStep is the least growth in bytes, since each locks every partition of the cache.
	cacheGrowthStep = 256 << 10
	// memoryCheckStep is the growth in bytes that one reading of the available memory allows.
	memoryCheckStep = 8 << 20
	// memoryCheckInterval separates the readings for a cache that exceeds the budget, or may not grow.
	memoryCheckInterval = time.Second
	// surplusFactor is the ratio of the size to which a cache grows to the available memory beyond half of all.
	surplusFactor = 4
	// shrinkDivisor limits one step toward a fair share to a fraction of the cache, because all processes take theirs at once.
	shrinkDivisor = 8
	// The cache leaves 1/memtableMarginDivisor of the memtables' limit unused, and borrows nothing for borrowingPause after they have needed more.
	memtableMarginDivisor = 8
	borrowingPause        = 10 * time.Second
)

// cacheSizer grows a cache with its misses and repeated scans, and shrinks it when others need the memory. Writes cause no growth.
//
// Every cache borrows the part of the budget that the memtables do not use. A default cache also takes up to surplusFactor times
// the surplus, which is the available memory beyond half of the machine or the cgroup. Each cache's growth lowers the surplus
// of all, so any number of processes approach equal shares without knowing of each other, and half of the memory stays available.
type cacheSizer struct {
	manager    *Manager
	readMemory func() sysmemory.Status
	// maxMemtableSize is the size of all memtables above which the cache must return borrowed memory.
	maxMemtableSize atomic.Int64

	mutex sync.Mutex
	// pendingSize is the growth that misses have asked for, and approvedSize the cache size that the last reading allowed.
	pendingSize, approvedSize        int64
	nextCheckTime, nextBorrowingTime time.Time
	// timer runs checkSize. It is nil until the cache first grows.
	timer                 *time.Timer
	isScheduled, isClosed bool
}

func (s *cacheSizer) initialize(manager *Manager) {
	s.manager, s.readMemory = manager, sysmemory.ReadStatus
	s.maxMemtableSize.Store(math.MaxInt64)
}

// getMinSize returns the size that the cache has whatever its misses and the available memory.
func (s *cacheSizer) getMinSize() int64 {
	limits := &s.manager.limits
	return max(limits.CacheSize, min(s.manager.openCount.Load()*cacheSizePerVolume, maxVolumeCacheSize, limits.MaxCacheSize*5/8))
}

// getBudgetedSize returns the size that the budget has room for now.
func (s *cacheSizer) getBudgetedSize() int64 {
	limits := &s.manager.limits
	return max(s.getMinSize(), limits.getSharedSize()-s.manager.memtableSize.Load()-limits.TotalMemtableSize/memtableMarginDivisor)
}

func (s *cacheSizer) readSurplus() int64 {
	memory := s.readMemory()
	return memory.AvailableSize - memory.TotalSize/2
}

// reserveBlocks reports whether cache has room for blockCount blocks beside pendingCount requested ones, or will grow by them.
func (s *cacheSizer) reserveBlocks(cache *blockcache.Cache, blockCount, pendingCount int) bool {
	freeCount := cache.CountFreeBlocks() - pendingCount
	return freeCount >= blockCount+headroomBlockCount || s.growCache(cache, blockCount) || freeCount >= blockCount
}

func (s *cacheSizer) growCache(cache *blockcache.Cache, blockCount int) bool {
	// checkSize holds the mutex while it shrinks the cache, and a miss must not wait for that.
	if cache.GetSize() == cache.GetMaxSize() || !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	size := cache.GetSize() + s.pendingSize + int64(blockCount)*blockSize
	isBorrowed := size <= s.getBudgetedSize() && !time.Now().Before(s.nextBorrowingTime)
	if s.isClosed || !isBorrowed && !s.approveSizeLocked(size) {
		return false
	}
	if s.pendingSize += int64(blockCount) * blockSize; s.pendingSize >= cacheGrowthStep {
		s.pendingSize = 0
		cache.Grow(size)
		s.scheduleCheckLocked(cache)
	}
	return true
}

func (s *cacheSizer) approveSizeLocked(size int64) bool {
	if size > s.approvedSize && s.manager.limits.MaxCacheSize > 0 && !time.Now().Before(s.nextCheckTime) {
		if size+memoryCheckStep <= surplusFactor*(s.readSurplus()-memoryCheckStep) {
			s.approvedSize = size + memoryCheckStep
		} else {
			s.nextCheckTime = time.Now().Add(memoryCheckInterval)
		}
	}
	return size <= s.approvedSize
}

// scheduleCheckLocked makes checkSize follow the available memory if the cache uses the surplus, and else the memtables.
func (s *cacheSizer) scheduleCheckLocked(cache *blockcache.Cache) {
	if s.timer == nil {
		s.timer, s.isScheduled = time.AfterFunc(memoryCheckInterval, func() { s.checkSize(cache) }), true
	}
	s.maxMemtableSize.Store(math.MaxInt64)
	if size := cache.GetSize(); s.approvedSize == 0 && size > s.getMinSize() {
		s.maxMemtableSize.Store(s.manager.limits.getSharedSize() - size)
	} else if s.approvedSize > 0 && !s.isScheduled {
		s.timer.Reset(memoryCheckInterval)
		s.isScheduled = true
	}
}

// observeMemtableSize takes the size of all memtables after each change. It does not block.
func (s *cacheSizer) observeMemtableSize(size int64) {
	if limit := s.maxMemtableSize.Load(); size > limit && s.maxMemtableSize.CompareAndSwap(limit, math.MaxInt64) {
		s.timer.Reset(0)
	}
}

func (s *cacheSizer) checkSize(cache *blockcache.Cache) {
	defer panics.Recover(func(err error) { s.manager.logger.Error("cannot check the size of the block cache", "error", err) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isScheduled = false; s.isClosed {
		return
	}
	size, limit := cache.GetSize(), s.getBudgetedSize()
	if s.approvedSize > 0 {
		// The factor is larger than that for growth, so that the size comes to rest.
		if surplus := s.readSurplus(); size > (surplusFactor+1)*surplus {
			s.approvedSize = min(size-size/shrinkDivisor, size+surplus)
		}
		if s.approvedSize <= limit {
			s.approvedSize = 0
		}
	}
	if limit = max(limit, s.approvedSize); size > limit && size+s.manager.memtableSize.Load() > s.manager.limits.getSharedSize() {
		s.nextBorrowingTime = time.Now().Add(borrowingPause)
		if err := cache.Shrink(limit); err != nil {
			s.manager.logger.Warn("cannot return memory of the block cache", "size", limit, "error", err)
		}
	}
	s.scheduleCheckLocked(cache)
}

func (s *cacheSizer) stopChecks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed = true; s.timer != nil {
		s.timer.Stop()
	}
}
