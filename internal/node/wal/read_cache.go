package wal

import (
	"maps"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
)

const (
	cacheBlockSize = 256 << 10
	// A block is cached once minCacheReadCount reads of its entries have cost about as much as reading it whole.
	minCacheReadCount = 8
	// Once busyCacheBlockCount blocks are cached, many readers are passing through the log, and busyCacheReadCount reads suffice.
	busyCacheBlockCount = 8
	busyCacheReadCount  = 2
	// The cache holds at most 1/cacheMemoryDivisor of the memory of the machine or the cgroup.
	cacheMemoryDivisor = 16
	// A block that has had no read for one cacheSweepInterval is freed within another.
	cacheSweepInterval = 5 * time.Second
)

// readCache shares disk reads between the readers of interleaved entries. When many databases are recovered
// at once, each reads a few entries of every block. An idle cache has no memory and no timer.
//
// A full cache evicts nothing. Otherwise a log that exceeds it would cost a whole block for each entry.
type readCache struct {
	mutex sync.Mutex
	// blocks is keyed by position.
	blocks                      map[uint64]*cachedBlock
	loadedCount, maxLoadedCount int64
}

type cachedBlock struct {
	readCount int
	isRecent  bool
	// loaded is nil until a reader loads the block, and is closed when it has. data stays nil after an error.
	loaded chan struct{}
	data   []byte
}

// readCachedEntry returns false if the caller must read the disk, which also reports any error.
func (l *Log) readCachedEntry(location Location) (entry []byte, isCached bool) {
	offset := location.Offset % cacheBlockSize
	start := Location{Segment: location.Segment, Offset: location.Offset - offset}
	size := min(cacheBlockSize, l.segmentSize-uint64(start.Offset))
	l.mutex.Lock()
	isDurable := l.getPosition(start)+size <= l.durableEnd
	l.mutex.Unlock()
	if !isDurable || uint64(offset)+headerSize+uint64(location.Size) > size {
		return nil, false
	}
	block, mustLoad := l.readCache.countRead(l.getPosition(start))
	if block == nil {
		return nil, false
	}
	if mustLoad {
		block.data, _ = l.readBytes(start, size, nil)
		close(block.loaded)
	}
	if <-block.loaded; block.data == nil {
		return nil, false
	}
	entry, err := l.verifyEntry(location, block.data[offset:])
	return entry, err == nil
}

// countRead returns nil unless the block at position is cached, or the caller must load it now.
func (c *readCache) countRead(position uint64) (block *cachedBlock, mustLoad bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.blocks == nil {
		c.blocks, c.maxLoadedCount = map[uint64]*cachedBlock{}, sysmemory.ReadStatus().TotalSize/cacheMemoryDivisor/cacheBlockSize
		time.AfterFunc(cacheSweepInterval, c.sweepBlocks)
	}
	if block = c.blocks[position]; block == nil {
		block = &cachedBlock{}
		c.blocks[position] = block
	}
	block.readCount, block.isRecent = block.readCount+1, true
	if block.loaded != nil {
		return block, false
	}
	requiredReadCount := minCacheReadCount
	if c.loadedCount >= busyCacheBlockCount {
		requiredReadCount = busyCacheReadCount
	}
	if block.readCount < requiredReadCount || c.loadedCount >= c.maxLoadedCount {
		return nil, false
	}
	block.loaded = make(chan struct{})
	c.loadedCount++
	return block, true
}

func (c *readCache) sweepBlocks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.blocks, func(_ uint64, block *cachedBlock) bool { return !block.isRecent })
	c.loadedCount = 0
	for _, block := range c.blocks {
		if block.isRecent = false; block.loaded != nil {
			c.loadedCount++
		}
	}
	if len(c.blocks) == 0 {
		c.blocks = nil
	} else {
		time.AfterFunc(cacheSweepInterval, c.sweepBlocks)
	}
}
