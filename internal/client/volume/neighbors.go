package volume

import (
	"slices"
	"time"
)

// The measurements behind these limits are in journal/client-reads.md.
const (
	// minNeighborMissCount is the number of misses before a volume fetches neighbors, so that one query fetches none.
	minNeighborMissCount = 16
	// recentMissCount is the number of misses among which two in one extent show locality.
	recentMissCount = 64
	// Each miss, and each read that a prefetch has served outside a sequential scan, lets a volume request neighborBlocksPerRead blocks,
	// which take about as long as one round trip. It can save up to maxNeighborCredit blocks.
	neighborBlocksPerRead = 32
	maxNeighborCredit     = 2048
	// extentLookahead is the number of further extents to request when misses pass from one extent to the next.
	extentLookahead = 3

	// These cap the neighbor requests of a process: in flight, in blocks per second, and in blocks at once.
	maxNeighborRequestCount = 4
	neighborBlockRate       = 64 << 20 / blockSize
	neighborBlockBurst      = 512 << 20 / blockSize
)

// missHistory finds the extents in which a volume misses repeatedly. An extent is the range of findTransfer.
type missHistory struct {
	missCount, creditBlockCount int
	// extentEnds is a ring with the end of the extent of each recent miss.
	extentEnds [recentMissCount]uint64
	// lastRequested is the last extent that the previous miss requested.
	lastRequested       blockRange
	requestedBlockCount int
}

func (h *missHistory) addCredit() {
	h.creditBlockCount = min(h.creditBlockCount+neighborBlocksPerRead, maxNeighborCredit)
}

// fetchNeighborsLocked records a miss of block, and requests its extent if that has had a recent miss
// or follows the extents that the previous miss requested.
func (r *readAhead) fetchNeighborsLocked(block uint64) {
	history, extent := &r.misses, r.findTransfer(block)
	isRepeated := slices.Contains(history.extentEnds[:], extent.end)
	isAscending := extent.first > 0 && extent.first == history.lastRequested.end
	history.extentEnds[history.missCount%recentMissCount], history.lastRequested = extent.end, blockRange{}
	history.addCredit()
	if history.missCount++; history.missCount < minNeighborMissCount {
		return
	}
	if r.startWarmupLocked(); !isRepeated && !isAscending {
		return
	}
	for index := 0; index == 0 || isAscending && index <= extentLookahead; index++ {
		if !r.requestExtentLocked(extent) {
			return
		}
		history.lastRequested, extent = extent, r.findTransfer(extent.end)
	}
}

// requestExtentLocked reports whether the limits allowed the request.
func (r *readAhead) requestExtentLocked(extent blockRange) bool {
	slots := r.manager.neighborSlots
	extent.end = min(extent.end, r.state.countBlocks())
	if extent.end <= extent.first || extent.getCount() > r.misses.creditBlockCount || !slots.TryAcquire(1) {
		return false
	}
	if !r.admitPrefetchLocked(extent.getCount(), extent.getCount()) {
		slots.Release(1)
		return false
	}
	r.misses.creditBlockCount -= extent.getCount()
	go r.runReadAhead(r.addRequestLocked(extent), slots)
	return true
}

// admitPrefetchLocked takes cost from the rate limit of the process, if the cache has room for blockCount blocks. In a full cache
// a volume may fill its share of the probation queue once, because the process that takes a database over has usually run for long.
func (r *readAhead) admitPrefetchLocked(blockCount, cost int) bool {
	m, now := r.manager, time.Now()
	isAdmitted := !r.isClosed.Load() && m.neighborLimiter.TokensAt(now) >= float64(cost) &&
		(m.cacheSizer.reserveBlocks(r.state.cache, blockCount) || r.misses.requestedBlockCount+blockCount <= r.getCacheShare()) &&
		m.neighborLimiter.AllowN(now, cost)
	if isAdmitted {
		r.misses.requestedBlockCount += blockCount
	}
	return isAdmitted
}

// getCacheShare returns the number of prefetched blocks that each open volume can keep in a full cache.
func (r *readAhead) getCacheShare() int {
	return r.state.cache.GetProbationBlockCount() / int(max(r.manager.openCount.Load(), 1))
}
