package blockcache

import "github.com/pumice-fleetworks/picket/internal/platform/prefetch"

// PrepareLookups overlaps the processor's cache misses for the index of blocks. Each lookup alone would wait for a chain of them.
func (c *Cache) PrepareLookups(namespace uint64, blocks []uint64) {
	bucketCount := uint64(len(c.memory.buckets) / len(c.partitions))
	for _, block := range blocks {
		hash := Key{namespace, block}.computeHash()
		index := hash & uint64(len(c.partitions)-1)
		prefetch.LoadValue(&c.partitions[index])
		prefetch.LoadValue(&c.memory.buckets[index*bucketCount+hash/uint64(len(c.partitions))&(bucketCount-1)])
	}
	for _, block := range blocks {
		key := Key{namespace, block}
		p := c.lockPartition(key)
		if slot := *p.getBucket(key); slot != noSlot {
			prefetch.LoadValue(&p.entries[slot])
			prefetch.LoadValue(&p.getContent(slot)[0])
		}
		p.mutex.Unlock()
	}
}
