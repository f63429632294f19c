package shardstore

const (
	// The default memory budget is 0.13% of the disk. It is at least baseMemoryBudget, unless that exceeds 1/smallDiskDivisor of the disk.
	largeDiskDivisor = 768
	smallDiskDivisor = 32
	baseMemoryBudget = 256 << 20
	// maxDefaultMemoryBudget bounds the replay of a restart; see journal/restart-time.md.
	maxDefaultMemoryBudget = 12 << 30
	// memoryDivisor is the least ratio of a node's memory to its default budget.
	memoryDivisor = 4
)

// SetMemorySize adapts the default memory budget to the memorySize bytes that the node may use. 0 means unknown.
func (s *Store) SetMemorySize(memorySize int64) {
	budget := s.options.MemoryBudget
	if budget == 0 {
		budget = computeMemoryBudget(s.diskCapacity, memorySize)
	}
	if s.memoryBudget.Swap(budget) > budget {
		s.requestFolds()
	}
	s.adaptReadCache(memorySize)
}

func computeMemoryBudget(diskCapacity, memorySize int64) int64 {
	if memorySize == 0 {
		memorySize = memoryDivisor * baseMemoryBudget
	}
	return min(max(diskCapacity/largeDiskDivisor, baseMemoryBudget), diskCapacity/smallDiskDivisor, memorySize/memoryDivisor, maxDefaultMemoryBudget)
}
