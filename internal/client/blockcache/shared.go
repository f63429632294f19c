package blockcache

import "sync/atomic"

// SharedIndex is part of the cache's mapping, and lets any process that has that find and copy blocks without a lock.
// sqlitevfs/cache.c is that code, and depends on this layout, on entry's, and on computeHash.
type SharedIndex struct {
	// What a reader has copied is valid if the partition's version was even before and is the same after. Each has a cache line.
	versions                               [maxPartitionCount][16]atomic.Uint32
	partitionBits, bucketCount, entryCount uint64
	// The blocks start the mapping.
	ownOffset, bucketOffset, entryOffset uint64
}

// GetSharedIndex returns the cache's one SharedIndex.
func (c *Cache) GetSharedIndex() *SharedIndex { return c.memory.index }

// beginChange and endChange enclose each change of a partition's keys or contents, under its mutex.
func (p *partition) beginChange() { p.version.Add(1) }
func (p *partition) endChange()   { p.version.Add(1) }
