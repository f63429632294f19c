package blockcache

// Grow raises the capacity toward size bytes.
func (c *Cache) Grow(size int64) {
	c.capacityMutex.Lock()
	defer c.capacityMutex.Unlock()
	if blockCount := min(size, c.GetMaxSize()) / blockSize; !c.isClosed && blockCount > c.blockCount.Load() {
		c.setCapacityLocked(blockCount)
	}
}

// Shrink lowers the capacity toward size bytes, and returns the memory to the kernel. It drops the blocks
// that are stored beyond size, whatever their priority. It takes time in proportion to the capacity.
func (c *Cache) Shrink(size int64) error {
	c.capacityMutex.Lock()
	defer c.capacityMutex.Unlock()
	blockCount := max(size/blockSize, int64(len(c.partitions)))
	if c.isClosed || blockCount >= c.blockCount.Load() {
		return nil
	}
	c.setCapacityLocked(blockCount)
	return c.memory.discardAfter(int(blockCount * blockSize))
}

func (c *Cache) setCapacityLocked(blockCount int64) {
	c.blockCount.Store(blockCount)
	for index := range c.partitions {
		p := &c.partitions[index]
		p.mutex.Lock()
		capacity := int(blockCount) / len(c.partitions)
		share := p.probationShare
		if p.capacity == 0 {
			share = capacity
		}
		p.capacity = capacity
		p.setProbationShare(share)
		if excessCount := len(p.entries) - 1 - capacity; excessCount > 0 {
			p.dropExcessSlots()
			c.usedCount.Add(int64(-excessCount))
		}
		p.mutex.Unlock()
	}
}

func (p *partition) dropExcessSlots() {
	for _, q := range [...]*queue{&p.probation, &p.protected} {
		for range q.length {
			if slot := q.popSlot(p.entries); int(slot) <= p.capacity {
				q.pushSlot(p.entries, slot)
			}
		}
	}
	for slot := p.capacity + 1; slot < len(p.entries); slot++ {
		if p.entries[slot].isPrefetched {
			p.prefetchedCount--
		}
		if !p.entries[slot].isRemoved {
			p.beginChange()
			p.unlinkSlot(int32(slot))
			p.endChange()
		}
	}
	p.entries = p.entries[:p.capacity+1]
}

// GetSize returns the capacity in bytes.
func (c *Cache) GetSize() int64 { return c.blockCount.Load() * blockSize }

// GetMaxSize returns the capacity in bytes that Grow can reach.
func (c *Cache) GetMaxSize() int64 { return int64(len(c.memory.bytes)) }

// CountFreeBlocks returns about the number of new blocks that the cache can keep without evicting any.
func (c *Cache) CountFreeBlocks() int {
	blockCount := int(c.blockCount.Load())
	return blockCount - blockCount%len(c.partitions) - int(c.usedCount.Load())
}

// GetProbationBlockCount returns the number of new blocks that the cache keeps even when it is full.
func (c *Cache) GetProbationBlockCount() int {
	return int(c.blockCount.Load()) / probationDivisor
}

// CountUnprotectedBlocks returns the number of new blocks that the cache can keep now without evicting a protected one.
func (c *Cache) CountUnprotectedBlocks() int {
	count := 0
	for index := range c.partitions {
		p := &c.partitions[index]
		p.mutex.Lock()
		count += p.capacity - p.protected.length
		p.mutex.Unlock()
	}
	return count
}
