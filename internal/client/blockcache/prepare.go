package blockcache

import "github.com/pumice-fleetworks/picket/internal/platform/prefetch"

// PrepareLookups overlaps the processor's cache misses for the buckets and entries of blocks. Each
// lookup alone would wait for a chain of them; see journal/commit-prefetch.md. It counts no use.
func (c *Cache) PrepareLookups(namespace uint64, blocks []uint64) {
	if len(blocks) < 2 {
		return
	}
	// This loop takes no lock, so it avoids partition.buckets, which Close replaces.
	partitionCount := uint64(len(c.partitions))
	bucketCount := uint64(len(c.memory.buckets)) / partitionCount
	for _, block := range blocks {
		hash := Key{namespace, block}.computeHash()
		index := hash % partitionCount
		prefetch.LoadValue(&c.partitions[index])
		prefetch.LoadValue(&c.memory.buckets[index*bucketCount+selectBucket(hash/partitionCount, uint64(c.partitions[index].bucketCount.Load()))])
	}
	for _, block := range blocks {
		key := Key{namespace, block}
		p := c.lockPartition(key)
		if slot := *p.getBucket(key); slot != noSlot {
			prefetch.LoadValue(&p.entries[slot])
			prefetch.LoadValue(&p.priorities[slot])
			prefetch.LoadValue(&p.getContent(slot)[0])
		}
		p.mutex.Unlock()
	}
}
