package readahead

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	// maxLookupWindow caps the lookups that one scan keeps ahead of its reads.
	maxLookupWindow = 512
	// maxPrefetchBlockCount caps StartPrefetch. Longer reads continue as sequential scans.
	maxPrefetchBlockCount = 64
)

// StartLookup runs lookUp in the background, unless the process has too many prefetches in flight. It is
// for reads that depend on each other, such as the descent of a B-tree, and that use FetchPages.
func (r *Tracker) StartLookup(lookUp func()) (isStarted bool) {
	if !r.pool.pageReadSlots.TryAcquire(1) {
		return false
	}
	go func() {
		defer r.pool.pageReadSlots.Release(1)
		defer panics.Recover(func(err error) { r.pool.logger.Warn("lookup failed", "database", r.Name, "error", err) })
		lookUp()
	}()
	return true
}

// GetLookupWindow returns the number of pages of pageSize bytes that a scan may keep prefetched.
func (r *Tracker) GetLookupWindow(pageSize int) int {
	return min(maxLookupWindow, r.claimWindow()/max(pageSize/blockSize, 1))
}

// listPageBlocks returns the blocks of the pages at pageIndexes.
func listPageBlocks(pageSize int, pageIndexes []uint32) []uint64 {
	pages, blocks := pageList{pageSize: uint64(pageSize), pageIndexes: pageIndexes}, make([]uint64, 0, len(pageIndexes))
	for index := range pageIndexes {
		for page := pages.getBlocks(index); page.First < page.End; page.First++ {
			blocks = append(blocks, page.First)
		}
	}
	return blocks
}

// FetchPages reads pages ahead, with few requests for each shard, and waits until those have ended.
func (r *Tracker) FetchPages(pageSize int, pageIndexes []uint32) {
	blocks := listPageBlocks(pageSize, pageIndexes)
	r.mutex.Lock()
	for _, missing := range r.groupMissingBlocksLocked(slices.Clone(blocks)) {
		r.startScanRequestLocked(missing, r.pool.pageReadSlots)
	}
	r.mutex.Unlock()
	for _, block := range blocks {
		r.WaitForBlock(block)
	}
}

// QueuePages fetches pages that may be read later, in the background and as far as the cache has room.
func (r *Tracker) QueuePages(pageSize int, pageIndexes []uint32) {
	r.queueBlocks(listPageBlocks(pageSize, pageIndexes))
}

// StartPrefetch requests the first blocks of size bytes at offset, which the caller is about to read in order.
func (r *Tracker) StartPrefetch(offset, size int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	first := uint64(offset / blockSize)
	end := first + uint64(min(r.claimWindow(), maxPrefetchBlockCount))
	if expectedEnd := uint64(offset+size+blockSize-1) / blockSize; expectedEnd <= end {
		r.expectedBlocks, end = blockset.Range{First: first, End: expectedEnd}, expectedEnd
	}
	for block := first; block < end; block = r.findTransfer(block).End {
		if !r.isCachedOrRequestedLocked(block) {
			r.startScanRequestLocked(blockset.Set{Range: blockset.Range{First: block, End: min(end, r.findTransfer(block).End)}}, r.pool.scanSlots)
		}
	}
}

// PeekAt reports whether it has filled p from the cache alone. It counts as no read.
func (r *Tracker) PeekAt(p []byte, offset int64) bool { return r.Source.PeekAt(p, offset) }
