package volume

import "github.com/pumice-fleetworks/picket/internal/protocol/placement"

const (
	// DefaultMemoryBudget is the memory budget in bytes if Options sets none, and the machine has four times as much.
	DefaultMemoryBudget = 256 << 20
	// MaxSize is the limit in bytes of a volume.
	MaxSize = placement.MaxDatabaseSize
	// MaxTransactionSize is the limit in bytes of the blocks that one transaction
	// changes. The index of its chunks then fits in one record.
	MaxTransactionSize = 96 << 30

	blockSize       = placement.BlockSize
	minMemoryBudget = 256 << 10
	// Without a configured budget the cache grows to cacheSizePerVolume for each open volume, twice SQLite's default
	// page cache. A page that only SQLite has cached is logged whole; see journal/client-cache.md.
	cacheSizePerVolume = 4 << 20
	// The open volumes grow it to at most maxVolumeCacheSize, and misses further; see cacheSizer.
	maxVolumeCacheSize = 1 << 30
	// memoryDivisor is the least ratio of the memory of the machine or the cgroup to a default budget.
	memoryDivisor = 4
)

// Limits divides a memory budget. Sizes are in bytes, and every field but
// MaxCacheSize is positive. The measurements behind the defaults are in journal/client-cache.md
// and journal/checkpoint-interval.md.
type Limits struct {
	// The cache starts at CacheSize. If MaxCacheSize is larger, it grows toward that with the open volumes and the misses.
	CacheSize, MaxCacheSize int64

	// TotalMemtableSize caps the inline deltas of all volumes, large records in flight included, and MemtableSize those of one.
	TotalMemtableSize, MemtableSize int64
	// CheckpointSize is the mean memtable size at which a volume starts a checkpoint,
	// unless its share of TotalMemtableSize is smaller.
	CheckpointSize int64
	// IdleCheckpointSize is the memtable size from which a pause starts a checkpoint. A checkpoint costs
	// as many messages as three commits, so a smaller memtable waits for its maximum age.
	IdleCheckpointSize int64
	// ChunkedBlockCount is the number of a memtable's blocks in chunked commits above which the next one waits.
	ChunkedBlockCount uint64

	// ReservationBlockCount is the unit in which a transaction reserves memory. Its first unit is free.
	ReservationBlockCount int
	// TotalBufferedBlockCount caps the reservations of all transactions.
	TotalBufferedBlockCount int64
	// BufferedBlockCount caps the blocks that one transaction holds in memory, and that a commit compares.
	BufferedBlockCount int

	// InlinePayloadSize caps a record that holds deltas. A larger commit goes in chunks.
	InlinePayloadSize int
	// TransferBlockCount is the usual size of a chunk, a shard part and a read-ahead request.
	TransferBlockCount int
	// TransferCount caps the chunk uploads, the reads that download chunks, and the large batches. Read-ahead gets twice as many requests.
	TransferCount int64
}

// getSharedSize returns the part of the budget that the cache and the memtables divide between them.
func (l *Limits) getSharedSize() int64 { return l.CacheSize + l.TotalMemtableSize }

// ComputeDefaults returns the memory budget and the maximum cache size for a machine or cgroup with memorySize bytes.
func ComputeDefaults(memorySize int64) (budget, maxCacheSize int64) {
	return min(DefaultMemoryBudget, memorySize/memoryDivisor), memorySize / 2 / (surplusFactor + 1) * surplusFactor
}

// ComputeLimits returns the limits for a memory budget in bytes.
func ComputeLimits(budget int64) Limits {
	budget = max(budget, minMemoryBudget)
	totalMemtableSize := budget * 5 / 16
	totalBufferedBlockCount := budget / 16 / blockSize
	return Limits{
		CacheSize:               budget * 10 / 16,
		TotalMemtableSize:       totalMemtableSize,
		MemtableSize:            min(8<<20, totalMemtableSize),
		CheckpointSize:          min(2<<20, totalMemtableSize/4),
		IdleCheckpointSize:      min(64<<10, budget>>12),
		ChunkedBlockCount:       64 << 20 / blockSize,
		ReservationBlockCount:   int(min(32, totalBufferedBlockCount)),
		TotalBufferedBlockCount: totalBufferedBlockCount,
		BufferedBlockCount:      int(min(4096, 4*totalBufferedBlockCount)),
		InlinePayloadSize:       int(min(3<<20, totalMemtableSize/8)),
		TransferBlockCount:      256,
		TransferCount:           min(max(budget>>25, 2), 32),
	}
}
