package blockcache

import (
	"os"
	"sync/atomic"
)

// SharedIndex is part of the cache's mapping. It lets code outside the Go runtime, in any process that has that mapping, find and copy
// blocks without a lock. sqlitevfs/cache.c is that code, and depends on this layout, on entry's, on computeHash and on selectBucket.
// It writes only priorities, so no invariant may depend on their values.
type SharedIndex struct {
	// What a reader has copied is valid if the partition's version was even before and is the same after. Each has a cache line,
	// whose second word is the number of the partition's buckets that are in use.
	versions [maxPartitionCount][16]atomic.Uint32
	// bucketCount and entryCount are those of one partition.
	partitionBits, bucketCount, entryCount uint64
	// The blocks start the mapping.
	ownOffset, bucketOffset, entryOffset, priorityOffset uint64
}

// GetSharedIndex returns the cache's one SharedIndex, which is valid until Close.
func (c *Cache) GetSharedIndex() *SharedIndex { return c.memory.index }

// GetFile returns the memory file of a cache from NewShared, and the offset of its SharedIndex.
func (c *Cache) GetFile() (file *os.File, indexOffset int64) {
	return c.memory.region.File, int64(c.memory.index.ownOffset)
}

// beginChange and endChange enclose each change of a partition's keys or contents, under its mutex.
func (p *partition) beginChange() { p.version.Add(1) }
func (p *partition) endChange()   { p.version.Add(1) }
