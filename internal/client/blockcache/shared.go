package blockcache

import "sync/atomic"

// SharedIndex lets code outside the Go runtime find and copy blocks without a lock, until Close.
// sqlitevfs/cache.c is that code, and depends on these layouts, on entry's, and on computeHash.
type SharedIndex struct {
	partitions                 *SharedPartition
	partitionBits, bucketCount uint64
}

// SharedPartition has the addresses of a partition's arrays, which never move. What a reader has
// copied is valid if version was even before and is the same after. It may raise an entry's priority.
type SharedPartition struct {
	version *atomic.Uint32
	buckets *int32
	entries *entry
	memory  *byte
}

// GetSharedIndex returns the cache's one SharedIndex, whose memory is pinned.
func (c *Cache) GetSharedIndex() *SharedIndex {
	c.shareOnce.Do(func() {
		index := new(SharedIndex)
		partitions := make([]SharedPartition, len(c.partitions))
		for partitionIndex := range partitions {
			p := &c.partitions[partitionIndex]
			p.mutex.Lock()
			shared := SharedPartition{&p.version, &p.buckets[0], &p.entries[0], &p.memory[0]}
			index.partitionBits, index.bucketCount = uint64(p.hashShift), uint64(len(p.buckets))
			p.mutex.Unlock()
			partitions[partitionIndex] = shared
			c.pinner.Pin(shared.version)
		}
		index.partitions = &partitions[0]
		c.pinner.Pin(index.partitions)
		c.pinner.Pin(index)
		c.sharedIndex = index
	})
	return c.sharedIndex
}

// beginChange and endChange enclose each change of a partition's keys or contents, under its mutex.
func (p *partition) beginChange() { p.version.Add(1) }
func (p *partition) endChange()   { p.version.Add(1) }
