package readahead

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

// The measurements behind these limits are in journal/client-reads.md.
const (
	// minNeighborMissCount is the number of misses before a volume fetches neighbors or grows the cache, so that one query does neither.
	minNeighborMissCount = 16
	// An extent is fetched at hotExtentMissCount misses. All extents with a miss are fetched once they have denseMissCount on average.
	// For both, a miss of several blocks counts as maxMissWeight misses. Up to maxAwaitedExtentCount extents need only two misses each.
	hotExtentMissCount = 12
	denseMissCount     = 4
	maxMissWeight      = 2
	// maxMissedExtentCount is the number of extents at which a volume forgets their misses.
	maxMissedExtentCount = 2048
	// With misses in more than maxAwaitedExtentCount extents, the fetches outlast many reads, and a read that waited for one would be slower than a miss.
	maxAwaitedExtentCount = 64
	// extentLookahead is the number of further extents to request when misses pass from one extent to the next.
	extentLookahead = 3

	// These cap the neighbor requests of a process: in flight, in blocks per second, and in blocks at once.
	maxNeighborRequestCount = 16
	neighborBlockRate       = 64 << 20 / blockSize
	neighborBlockBurst      = 512 << 20 / blockSize
)

// missHistory finds the extents in which a volume misses repeatedly. An extent is the range of findTransfer.
type missHistory struct {
	missCount int
	// countsByExtent has the misses by the first block of their extent, or hotExtentMissCount for a queued extent.
	countsByExtent map[uint64]uint8
	// These count those misses without and with their weights.
	countedMissCount, weightedMissCount int
	// candidates are the first blocks of the extents in countsByExtent that may not be queued.
	candidates []uint64
	// lastExtent is that of the previous miss, and runLength the number of consecutive misses in it.
	lastExtent blockset.Range
	runLength  int
	// lookaheadEnd is the end of the last extent that a single miss has queued.
	lookaheadEnd        uint64
	queue               prefetchQueue
	requestedBlockCount int
}

// countMiss reports whether this miss makes extent hot.
func (h *missHistory) countMiss(extent blockset.Range, weight int) (isHot bool) {
	if h.runLength++; extent != h.lastExtent {
		h.lastExtent, h.runLength = extent, 1
	}
	if h.countsByExtent == nil || len(h.countsByExtent) >= maxMissedExtentCount {
		h.countsByExtent, h.countedMissCount, h.weightedMissCount, h.candidates, h.queue = map[uint64]uint8{}, 0, 0, nil, nil
	}
	count := int(h.countsByExtent[extent.First])
	// One lookup often misses twice in an extent: in an interior page and its leaf, or in a leaf and its overflow page.
	if h.runLength == 2 || count == hotExtentMissCount {
		return false
	}
	if count == 0 {
		h.candidates = append(h.candidates, extent.First)
	}
	h.countedMissCount++
	h.weightedMissCount += weight
	h.countsByExtent[extent.First] = uint8(min(count+weight, hotExtentMissCount-1))
	return count+weight >= hotExtentMissCount
}

func (h *missHistory) isDense() bool {
	extentCount := len(h.countsByExtent)
	return h.weightedMissCount >= denseMissCount*extentCount || extentCount <= maxAwaitedExtentCount && h.countedMissCount >= 2*extentCount
}

// fetchNeighborsLocked records a miss of block whose request has blockCount blocks, and starts the speculative requests that are due.
func (r *Tracker) fetchNeighborsLocked(block uint64, blockCount int) {
	r.pool.prefetchPacer.countMiss(r.pool.GetCommitCount())
	r.hotSample.recordMiss(block)
	history, extent := &r.misses, r.findTransfer(block)
	isAscending := extent.First > 0 && extent.First == history.lookaheadEnd
	isHot := history.countMiss(extent, min(blockCount, maxMissWeight))
	if history.missCount++; history.missCount < minNeighborMissCount {
		return
	}
	r.Source.ReserveBlocks(blockCount, 0)
	history.lookaheadEnd = 0
	for index := 0; index == 0 && isHot || isAscending && index <= extentLookahead; index++ {
		r.queueExtentLocked(extent)
		history.lookaheadEnd, extent = extent.End, r.findTransfer(extent.End)
	}
	if history.isDense() {
		for _, first := range history.candidates {
			r.queueExtentLocked(r.findTransfer(first))
		}
		history.candidates, history.lookaheadEnd = nil, max(history.lookaheadEnd, history.lastExtent.End)
	}
	r.resumeQueueLocked(&history.queue, r.pool.neighborSlots)
	r.startWarmupLocked()
	r.queueBlocksLocked(r.hotSample.takeHotBlocks())
}

func (r *Tracker) queueExtentLocked(extent blockset.Range) {
	history := &r.misses
	if extent.End = min(extent.End, r.Source.CountBlocks()); extent.First < extent.End && history.countsByExtent[extent.First] < hotExtentMissCount {
		history.countsByExtent[extent.First], history.queue = hotExtentMissCount, append(history.queue, blockset.Set{Range: extent})
	}
}

// admitPrefetchLocked takes cost from the rate limit of the process, if the cache has room for blockCount blocks. In a full cache
// a volume may fill its share of the probation queue once, because the process that takes a database over has usually run for long.
func (r *Tracker) admitPrefetchLocked(blockCount, cost int) bool {
	m, now, pendingCount := r.pool, time.Now(), 0
	for _, request := range r.requests {
		pendingCount += request.blocks.GetCount()
	}
	isAdmitted := !r.Source.IsClosed() && m.NeighborLimiter.TokensAt(now) >= float64(cost) &&
		(r.Source.ReserveBlocks(blockCount, pendingCount) || r.misses.requestedBlockCount+blockCount <= r.getCacheShare()) &&
		m.NeighborLimiter.AllowN(now, cost)
	if isAdmitted {
		r.misses.requestedBlockCount += blockCount
	}
	return isAdmitted
}

// getCacheShare returns the number of prefetched blocks that each open volume can keep in a full cache.
func (r *Tracker) getCacheShare() int {
	return r.Source.GetProbationBlockCount() / max(r.Source.CountOpenVolumes(), 1)
}
