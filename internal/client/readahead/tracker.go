// Package readahead predicts the blocks that a volume will read next, and requests them in the background.
// A wrong prediction only wastes requests. The measurements behind its rules are in journal/read-ahead.md.
package readahead

import (
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/activity"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const blockSize = placement.BlockSize

// Source is a volume and its cache.
type Source interface {
	IsClosed() bool
	CountBlocks() uint64
	IsCached(block uint64) bool
	PeekAt(p []byte, offset int64) bool
	// PrefetchBlocks reads blocks into the cache.
	PrefetchBlocks(blocks blockset.Set) error
	// SpeculateBlocks is PrefetchBlocks within the nodes' budget. It wraps wire.StatusOverloaded beyond that.
	SpeculateBlocks(blocks blockset.Set) error
	// ListRecentBlocks asks a replica for the blocks of shard that have changed last.
	ListRecentBlocks(shard placement.ShardIndex) []uint64
	// ReserveBlocks reports whether the cache has room for blockCount blocks beside pendingCount requested ones, or will grow by them.
	ReserveBlocks(blockCount, pendingCount int) bool
	// GetProbationBlockCount returns the number of prefetched blocks that the cache keeps even when it is full.
	GetProbationBlockCount() int
	// GetMaxBlockCount returns the capacity that the cache can reach.
	GetMaxBlockCount() int
	CountOpenVolumes() int
}

// Options describes the volume of a Tracker.
type Options struct {
	Source Source
	Name   string
	Layout placement.Layout
	Meter  *activity.Meter
	// ChangedBlocks are those of the recovered memtable. The warm-up takes them.
	ChangedBlocks []uint64
}

// Tracker detects patterns among the reads of one volume that miss the cache or hit a
// prefetched block. Other cache hits do not reach it. It is safe for concurrent use.
type Tracker struct {
	Options
	pool *Pool
	// The mutex of pool.scanningVolumes guards lastWindowInterval.
	lastWindowInterval int64

	mutex sync.Mutex
	// descendingScans holds mirrored positions. PRAGMA integrity_check, for one, reads leaves in descending order.
	ascendingScans, descendingScans scanList
	pageLists                       pageLists
	scannedBlocks                   scannedBlocks
	span                            missSpan
	misses                          missHistory
	lastMiss                        blockset.Range
	// pageBlockCount is that of the last page list, and at least 1.
	pageBlockCount uint64
	// lastPrefetchedPage has the block of the last RecordPrefetchedRead, and lastWindowBlockCount is its result.
	lastPrefetchedPage   blockset.Range
	lastWindowBlockCount int
	// scanMissAllowance is the number of further misses that count as the way of the last scan to its next leaves, and so fetch no neighbors.
	scanMissAllowance int
	hasStartedWarmup  bool
	hotSample         hotSample
	// queueResumeTime is the end of the pause after a node has refused a speculative request.
	queueResumeTime time.Time
	// listRequests are those of the warm-up for which no miss has waited yet.
	listRequests []*pendingRequest
	// scatteredQueue holds the requests of the warm-up and of QueuePages.
	scatteredQueue prefetchQueue
	// expectedBlocks were requested for one row, so their reads are no sign of a sequential scan.
	expectedBlocks blockset.Range
	requests       []*pendingRequest
}

// RecordPrefetchedRead takes the first read of a prefetched block. It returns the window in blocks of the dense scan that the read continues, or 0.
// The blocks of one page count as one read, as they do in a miss.
func (r *Tracker) RecordPrefetchedRead(block uint64) (windowBlockCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.span.recordRead(block, false); r.expectedBlocks.IncludesBlock(block) {
		if list := r.pageLists.recordRead(block, false, false); list != nil {
			r.fillListWindowLocked(list, false)
		}
		return 0
	}
	if !r.lastPrefetchedPage.IncludesBlock(block) {
		first := block - block%r.pageBlockCount
		r.lastPrefetchedPage = blockset.Range{First: first, End: first + r.pageBlockCount}
		r.lastWindowBlockCount, _ = r.advanceScansLocked(r.lastPrefetchedPage, false)
	}
	return r.lastWindowBlockCount
}

// RecordMiss starts the read-ahead that a miss calls for, and returns the blocks that the caller should request.
func (r *Tracker) RecordMiss(blocks blockset.Range) blockset.Range {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if blocks == r.lastMiss { // ReadAt follows a StartFetch that has failed.
		return blocks
	}
	r.lastMiss, r.lastPrefetchedPage = blocks, blockset.Range{}
	r.span.recordRead(blocks.First, true)
	if _, isScan := r.advanceScansLocked(blocks, true); isScan {
		return blocks
	}
	r.expectedBlocks = r.span.widenBlocks(blocks, r.findTransfer(blocks.First))
	if r.scanMissAllowance > 0 {
		r.scanMissAllowance--
	} else {
		r.fetchNeighborsLocked(blocks.First, r.expectedBlocks.GetCount())
	}
	return r.expectedBlocks
}

// NeedsOwnRequest reports whether a miss of block has no request in flight to wait for.
func (r *Tracker) NeedsOwnRequest(block uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.listRequests == nil && r.findRequestLocked(block) == nil
}

// ForgetMisses follows the loss of the cached blocks.
func (r *Tracker) ForgetMisses() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.span, r.misses, r.scannedBlocks = missSpan{}, missHistory{}, scannedBlocks{}
	r.expectedBlocks, r.lastMiss, r.scanMissAllowance = blockset.Range{}, blockset.Range{}, 0
}

// advanceScansLocked records a read and, if it is part of a scan, requests the blocks that follow.
func (r *Tracker) advanceScansLocked(blocks blockset.Range, isMiss bool) (windowBlockCount int, isScan bool) {
	ascending, descending := r.ascendingScans.recordRead(blocks, isMiss), r.descendingScans.recordRead(mirrorBlocks(blocks), isMiss)
	// A search of whole lists would slow a dense scan down.
	list := r.pageLists.recordRead(blocks.First, isMiss, isMiss || ascending.isSparse() || descending.isSparse())
	ascending.recordList(list)
	descending.recordList(list)
	isAscending, isDescending := r.fillWindowLocked(ascending, keepBlocks), r.fillWindowLocked(descending, mirrorBlocks)
	isListScan := list != nil && r.fillListWindowLocked(list, isAscending || isDescending)
	if isListScan && list.readCount >= maxScanGap {
		r.scanMissAllowance = 2 * minScanReadCount
	}
	// A sparse scan needs the lists, which the glue's deferred reports lack.
	if isAscending && !ascending.isSparse() {
		windowBlockCount = int(ascending.window)
	} else if isDescending && !descending.isSparse() {
		windowBlockCount = int(descending.window)
	}
	return windowBlockCount, isAscending || isDescending || isListScan
}

func (r *Tracker) findTransfer(block uint64) blockset.Range {
	return blockset.FindTransfer(r.Layout, r.pool.transferBlockCount, block)
}
