package volume

import (
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Status describes an open volume. The counters start at 0 on each open.
type Status struct {
	Name           string `json:"name"`
	OwnerHost      string `json:"owner_host"`
	OwnerProcessID int    `json:"owner_process_id"`
	Epoch          uint64 `json:"epoch"`
	LSN            uint64 `json:"lsn"`
	CheckpointLSN  uint64 `json:"checkpoint_lsn"`
	Size           int64  `json:"size_bytes"`
	// MemtableSize counts the deltas above the checkpoint, in memory and in chunks.
	MemtableSize int64 `json:"backlog_bytes"`
	// LogGroup is the placement group that will store the next commit.
	LogGroup placement.GroupIndex `json:"log_group"`
	// CheckpointError is the failure of the last checkpoint, if any.
	CheckpointError string `json:"checkpoint_error,omitempty"`

	CommitCount uint64 `json:"commits"`
	HedgeCount  uint64 `json:"hedges"`
	// TwoCopyCommitCount counts the writes that a three-node cluster acknowledged with two copies.
	TwoCopyCommitCount uint64 `json:"two_copy_commits"`
	// ThrottledCommitCount counts the commits that waited for a checkpoint.
	ThrottledCommitCount uint64 `json:"throttled_commits"`
	RecordBytes          uint64 `json:"record_bytes"`
	ChunkBytes           uint64 `json:"chunk_bytes"`
	CheckpointCount      uint64 `json:"checkpoints"`
	CheckpointBytes      uint64 `json:"checkpoint_bytes"`
	CacheHitCount        uint64 `json:"cache_hits"`
	CacheMissCount       uint64 `json:"cache_misses"`
	// DiskCacheHitCount counts the blocks from the disk cache, read-ahead included.
	DiskCacheHitCount uint64 `json:"disk_cache_hits"`
	// FetchedBlockCount counts the blocks requested from stripes, read-ahead included.
	FetchedBlockCount uint64 `json:"fetched_blocks"`
	// FetchCount counts the requests for those blocks.
	FetchCount uint64 `json:"fetches"`
}

type counters struct {
	commits, throttledCommits, recordBytes, chunkBytes atomic.Uint64
	checkpoints, checkpointBytes                       atomic.Uint64
	cacheHits, cacheMisses, fetchedBlocks, fetches     atomic.Uint64
	diskCacheHits                                      atomic.Uint64
	observer                                           atomic.Pointer[Observer]
}

// GetStatus returns the volume's status without contacting the cluster.
func (v *Volume) GetStatus() Status {
	sessionStatus := v.session.GetStatus()
	status := Status{
		Name:                 v.name,
		OwnerHost:            sessionStatus.Owner.Host,
		OwnerProcessID:       sessionStatus.Owner.ProcessID,
		Epoch:                sessionStatus.Epoch,
		LSN:                  sessionStatus.LSN,
		LogGroup:             sessionStatus.LogGroup,
		Size:                 v.state.getSize(),
		CommitCount:          v.counters.commits.Load(),
		HedgeCount:           sessionStatus.HedgeCount,
		TwoCopyCommitCount:   sessionStatus.TwoCopyCommitCount,
		ThrottledCommitCount: v.counters.throttledCommits.Load(),
		RecordBytes:          v.counters.recordBytes.Load(),
		ChunkBytes:           v.counters.chunkBytes.Load(),
		CheckpointCount:      v.counters.checkpoints.Load(),
		CheckpointBytes:      v.counters.checkpointBytes.Load(),
		CacheHitCount:        v.counters.countCacheHits(),
		CacheMissCount:       v.counters.cacheMisses.Load(),
		DiskCacheHitCount:    v.counters.diskCacheHits.Load(),
		FetchedBlockCount:    v.counters.fetchedBlocks.Load(),
		FetchCount:           v.counters.fetches.Load(),
	}
	v.state.mutex.Lock()
	defer v.state.mutex.Unlock()
	status.CheckpointLSN = v.state.memtable.checkpoint.LSN
	status.MemtableSize = v.state.memtable.memorySize + int64(v.state.memtable.chunkedBlockCount*blockSize)
	if err := v.checkpointer.lastError; err != nil {
		status.CheckpointError = err.Error()
	}
	return status
}

// GetOwnerToken returns the wire.Owner.Token with which the volume was opened.
func (v *Volume) GetOwnerToken() uint64 { return v.ownerToken }
