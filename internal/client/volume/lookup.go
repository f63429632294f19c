package volume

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
func (v *Volume) StartLookup(lookUp func()) (isStarted bool) {
	if !v.manager.pageReadSlots.TryAcquire(1) {
		return false
	}
	go func() {
		defer v.manager.pageReadSlots.Release(1)
		defer panics.Recover(func(err error) { v.manager.logger.Warn("lookup failed", "database", v.name, "error", err) })
		lookUp()
	}()
	return true
}

// GetLookupWindow returns the number of pages of pageSize bytes that a scan may keep prefetched.
func (v *Volume) GetLookupWindow(pageSize int) int {
	return min(maxLookupWindow, v.reader.readAhead.getCacheShare()/max(pageSize/blockSize, 1))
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
func (v *Volume) FetchPages(pageSize int, pageIndexes []uint32) {
	r, blocks := &v.reader.readAhead, listPageBlocks(pageSize, pageIndexes)
	r.mutex.Lock()
	for _, missing := range r.groupMissingBlocksLocked(slices.Clone(blocks)) {
		if slots := v.manager.pageReadSlots; !v.isClosed.Load() && slots.TryAcquire(1) {
			go r.runReadAhead(r.addRequestLocked(missing), slots)
		}
	}
	r.mutex.Unlock()
	for _, block := range blocks {
		r.waitForBlock(block)
	}
}

// QueuePages fetches pages that may be read later, in the background and as far as the cache has room.
func (v *Volume) QueuePages(pageSize int, pageIndexes []uint32) {
	v.reader.readAhead.queueBlocks(listPageBlocks(pageSize, pageIndexes))
}

// StartPrefetch requests the first blocks of size bytes at offset, which the caller is about to read in order.
func (v *Volume) StartPrefetch(offset, size int64) {
	r := &v.reader.readAhead
	r.mutex.Lock()
	defer r.mutex.Unlock()
	first := uint64(offset / blockSize)
	end := first + uint64(min(r.getCacheShare(), maxPrefetchBlockCount))
	if expectedEnd := uint64(offset+size+blockSize-1) / blockSize; expectedEnd <= end {
		r.expectedBlocks, end = blockset.Range{First: first, End: expectedEnd}, expectedEnd
	}
	for block := first; block < end && !v.isClosed.Load(); block = v.findTransfer(block).End {
		if !r.isCachedOrRequestedLocked(block) {
			r.startReadAheadLocked(blockset.Range{First: block, End: min(end, v.findTransfer(block).End)}, v.manager.readAheadSlots)
		}
	}
}
