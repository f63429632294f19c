package volume

import (
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
)

const (
	// headroomBlockCount is the room that a growing cache keeps for the requests in flight.
	headroomBlockCount = 2048
	// cacheGrowthStep is the least growth in bytes, since each locks every partition of the cache.
	cacheGrowthStep = 256 << 10
	// memoryCheckStep is the growth in bytes that one reading of the available memory allows.
	memoryCheckStep = 8 << 20
	// memoryCheckInterval is the time without growth after a reading that allowed none.
	memoryCheckInterval = time.Second
)

// cacheSizer grows a cache with its misses, while half of the memory of the machine or the
// cgroup stays available. Any number of processes thus stop growing together. Scans and writes cause no growth.
type cacheSizer struct {
	readMemory func() sysmemory.Status

	mutex sync.Mutex
	// pendingSize is the growth that misses have asked for, and approvedSize the cache size that the last reading allowed.
	pendingSize, approvedSize int64
	nextCheckTime             time.Time
}

// reserveBlocks reports whether cache has room for blockCount blocks beside pendingCount requested ones, or will grow by them.
func (s *cacheSizer) reserveBlocks(cache *blockcache.Cache, blockCount, pendingCount int) bool {
	freeCount := cache.CountFreeBlocks() - pendingCount
	return freeCount >= blockCount+headroomBlockCount || s.growCache(cache, blockCount) || freeCount >= blockCount
}

func (s *cacheSizer) growCache(cache *blockcache.Cache, blockCount int) bool {
	if cache.GetSize() == cache.GetMaxSize() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size := cache.GetSize() + s.pendingSize + int64(blockCount)*blockSize
	if !s.approveSizeLocked(size) {
		return false
	}
	if s.pendingSize += int64(blockCount) * blockSize; s.pendingSize >= cacheGrowthStep {
		s.pendingSize = 0
		cache.Grow(size)
	}
	return true
}

func (s *cacheSizer) approveSizeLocked(size int64) bool {
	if size > s.approvedSize && !time.Now().Before(s.nextCheckTime) {
		if memory := s.readMemory(); memory.AvailableSize-memoryCheckStep >= memory.TotalSize/2 {
			s.approvedSize = size + memoryCheckStep
		} else {
			s.nextCheckTime = time.Now().Add(memoryCheckInterval)
		}
	}
	return size <= s.approvedSize
}
