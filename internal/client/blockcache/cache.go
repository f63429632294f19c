// Package blockcache is a bounded, scan-resistant cache of blocks that all
// volumes of a process share.
//
// Replacement is S3-FIFO with an adaptive split: a block enters a probation queue, and moves to the protected
// queue only if it is used again before it reaches the head, or returns soon after its eviction.
// Blocks and their index live outside the Go heap, where the garbage
// collector's growth factor would double their cost.
package blockcache

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/platform/sharedmemory"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	blockSize         = placement.BlockSize
	maxPartitionCount = 64
	minPartitionSize  = 64
	oddMultiplier     = 0x9e3779b97f4a7c15
)

// Key identifies a block. Namespace separates volumes.
type Key struct {
	Namespace uint64
	Block     uint64
}

// Priority is the number of times a block is spared from eviction. Each visit raises it.
type Priority int8

// The priorities at which blocks are stored.
const (
	// Missed is for a block that the reader that has missed it is about to read.
	Missed Priority = iota - 2
	// Prefetched is for a block whose first read is still to come.
	Prefetched
	// UsedOnce is for a block that is evicted soon unless it is read again.
	UsedOnce
	// Written is for a block that a later commit is likely to be compared with.
	Written
	maxPriority Priority = 3
)

// Cache is safe for concurrent use. Its methods retain no argument.
type Cache struct {
	memory     *mapping
	partitions []partition
	// blockCount is the current capacity, and usedCount the number of slots in use.
	blockCount, usedCount atomic.Int64
	// capacityMutex orders Grow, Shrink and Close.
	capacityMutex sync.Mutex
	isClosed      bool
}

// New returns a cache of at most size bytes, and at least one block, that can grow to
// maxSize bytes. Memory is committed on first use.
func New(size, maxSize int64) (*Cache, error) {
	return mapCache(size, maxSize, sharedmemory.CreatePrivate)
}

// NewShared is New for a cache that other processes can map.
func NewShared(size, maxSize int64) (*Cache, error) {
	return mapCache(size, maxSize, func(size int) (sharedmemory.Region, error) { return sharedmemory.Create("picket-cache", size) })
}

func mapCache(size, maxSize int64, createRegion func(size int) (sharedmemory.Region, error)) (*Cache, error) {
	size = max(size, blockSize)
	blockCount := int(max(size, maxSize) / blockSize)
	partitionBits := bits.Len(uint(min(max(size/blockSize/minPartitionSize, 1), maxPartitionCount))) - 1
	partitionCount := 1 << partitionBits
	entryCount := 1 + blockCount/partitionCount
	bucketCount := bucketsPerEntry * entryCount
	memory, err := createMapping(blockCount*blockSize, partitionCount*entryCount, partitionCount*bucketCount, createRegion)
	if err != nil && maxSize > size {
		return mapCache(size, size, createRegion) // RLIMIT_AS and strict overcommit count the whole mapping.
	} else if err != nil {
		return nil, fmt.Errorf("map a block cache of %d bytes: %w", blockCount*blockSize, err)
	}
	memory.index.partitionBits, memory.index.bucketCount, memory.index.entryCount = uint64(partitionBits), uint64(bucketCount), uint64(entryCount)
	cache := &Cache{memory: memory, partitions: make([]partition, partitionCount)}
	for index := range cache.partitions {
		// Interleaving keeps the used part of the mapping contiguous, as huge pages need.
		cache.partitions[index] = partition{
			memory:            memory.bytes[index*blockSize:],
			stride:            partitionCount * blockSize,
			version:           &memory.index.versions[index][0],
			hashShift:         partitionBits,
			buckets:           memory.buckets[index*bucketCount:][:1:bucketCount],
			sharedBucketCount: &memory.index.versions[index][1],
			entries:           memory.entries[index*entryCount:][:1:entryCount],
			priorities:        memory.priorities[index*entryCount:][:entryCount],
			lowerTier:         emptyTier{},
		}
		cache.partitions[index].publishBucketCount()
	}
	cache.Grow(size)
	return cache, nil
}

// Close frees the memory. From then on the cache is empty and stores nothing.
func (c *Cache) Close() error {
	c.capacityMutex.Lock()
	defer c.capacityMutex.Unlock()
	c.isClosed = true
	for index := range c.partitions {
		p := &c.partitions[index]
		p.mutex.Lock()
		p.capacity, p.buckets, p.entries, p.priorities = 0, []int32{noSlot}, nil, nil
		p.mutex.Unlock()
	}
	return c.memory.unmapMemory()
}

// computeHash is consecutive within each run of 1,024 blocks. Its low bits select the partition and the
// next ones the bucket, so the buckets of a run share one or two of the processor's cache lines in each partition.
func (k Key) computeHash() uint64 {
	const runLength = 1024
	return (k.Block/runLength+k.Namespace<<20)*oddMultiplier>>32 + k.Block%runLength
}

func (c *Cache) lockPartition(key Key) *partition {
	p := &c.partitions[key.computeHash()&uint64(len(c.partitions)-1)]
	p.mutex.Lock()
	return p
}

// Visit passes a cached block to visit, counts a use, and returns the priority that the block had before.
// visit runs under a lock. It must not retain content or call the cache.
func (c *Cache) Visit(key Key, visit func(content []byte)) (priority Priority, isFound bool) {
	isFound = c.accessBlock(key, false, visit, func(p *partition, slot int32) {
		priority = p.getPriority(slot)
		p.countUse(slot)
	})
	return priority, isFound
}

// Inspect is Visit that counts no use.
func (c *Cache) Inspect(key Key, visit func(content []byte)) (isFound bool) {
	return c.accessBlock(key, false, visit, func(*partition, int32) {})
}

// Update is Visit for a function that modifies content. The first update of a block is no use of its
// own: it follows the read that cached the block, and would protect every block that is written once.
func (c *Cache) Update(key Key, modify func(content []byte)) (isFound bool) {
	return c.accessBlock(key, true, modify, func(p *partition, slot int32) {
		if p.entries[slot].isUpdated {
			p.countUse(slot)
		}
		p.entries[slot].isUpdated = true
	})
}

func (c *Cache) accessBlock(key Key, isChange bool, visit func(content []byte), recordAccess func(*partition, int32)) (isFound bool) {
	p := c.lockPartition(key)
	defer p.mutex.Unlock()
	if isChange {
		p.lowerTier.RemoveBlock(key)
	}
	slot := *p.findLink(key)
	if slot == noSlot {
		return false
	}
	if isChange {
		p.beginChange()
		defer p.endChange()
	}
	visit(p.getContent(slot))
	recordAccess(p, slot)
	return true
}

// Contains reports whether the block is cached. It does not count as a use.
func (c *Cache) Contains(key Key) bool {
	p := c.lockPartition(key)
	defer p.mutex.Unlock()
	return *p.findLink(key) != noSlot
}

// Put stores or replaces a block. It never lowers the priority of a cached block.
func (c *Cache) Put(key Key, content []byte, priority Priority) {
	p := c.lockPartition(key)
	defer p.mutex.Unlock()
	p.lowerTier.RemoveBlock(key)
	c.putLocked(p, key, content, priority)
}

// PutUnchanged is Put for a block that has only been read. The LowerTier keeps its copy.
func (c *Cache) PutUnchanged(key Key, content []byte, priority Priority) {
	p := c.lockPartition(key)
	defer p.mutex.Unlock()
	c.putLocked(p, key, content, priority)
}

func (c *Cache) putLocked(p *partition, key Key, content []byte, priority Priority) {
	if p.capacity == 0 {
		return
	}
	p.beginChange()
	defer p.endChange()
	slot := *p.findLink(key)
	if slot != noSlot {
		p.priorities[slot] = max(p.getPriority(slot), priority)
	} else {
		if len(p.entries) <= p.capacity {
			c.usedCount.Add(1)
			slot = p.addSlot()
			c.memory.prefaultAfter(int(slot)*p.stride, c.GetSize())
		} else {
			slot = p.evictBlock()
		}
		*p.findLink(key) = slot
		p.entries[slot], p.priorities[slot] = entry{key: key, isPrefetched: priority == Prefetched}, priority
		p.enqueueSlot(slot)
	}
	copy(p.getContent(slot), content)
}

// WaitForMemory waits for a running prefault of the memory of the next blockCount new blocks. Put would wait for it while it holds locks.
func (c *Cache) WaitForMemory(blockCount int) {
	offset := (int(c.usedCount.Load()) + blockCount) * blockSize
	c.memory.waitForPrefault(offset)
	c.memory.waitForPrefault(offset + hugePageSize)
}

// Remove drops the block if it is cached.
func (c *Cache) Remove(key Key) {
	p := c.lockPartition(key)
	defer p.mutex.Unlock()
	p.lowerTier.RemoveBlock(key)
	if slot := *p.findLink(key); slot != noSlot {
		p.beginChange()
		defer p.endChange()
		p.unlinkSlot(slot)
		p.entries[slot].isRemoved = true
	}
}
