package volume

import "github.com/pumice-fleetworks/picket/internal/platform/panics"

const (
	// maxLookupWindow caps the lookups that one scan keeps ahead of its reads.
	maxLookupWindow = 128
	// maxPrefetchBlockCount caps StartPrefetch. Longer reads continue as sequential scans.
	maxPrefetchBlockCount = 64
)

// StartLookup runs lookUp in the background, unless the process has too many prefetches in flight. It is
// for reads that depend on each other, such as the descent of a B-tree, and that use PrefetchAt.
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

// PrefetchAt is PeekAt that first fetches the missing blocks as read-ahead.
func (v *Volume) PrefetchAt(p []byte, offset int64) bool {
	if v.PeekAt(p, offset) {
		return true
	}
	end := uint64(offset+int64(len(p))+blockSize-1) / blockSize
	for block := uint64(offset / blockSize); block < end; block++ {
		v.reader.readAhead.ensureCached(blockRange{block, min(end, v.findTransfer(block).end)})
	}
	return v.PeekAt(p, offset)
}

// StartPrefetch requests the first blocks of size bytes at offset, which the caller is about to read in order.
func (v *Volume) StartPrefetch(offset, size int64) {
	r := &v.reader.readAhead
	r.mutex.Lock()
	defer r.mutex.Unlock()
	first := uint64(offset / blockSize)
	end := first + uint64(min(r.getCacheShare(), maxPrefetchBlockCount))
	if expectedEnd := uint64(offset+size+blockSize-1) / blockSize; expectedEnd <= end {
		r.expectedBlocks, end = blockRange{first, expectedEnd}, expectedEnd
	}
	for block := first; block < end && !v.isClosed.Load(); block = v.findTransfer(block).end {
		if !r.isCachedOrRequestedLocked(block) {
			r.startReadAheadLocked(blockRange{block, min(end, v.findTransfer(block).end)}, v.manager.readAheadSlots)
		}
	}
}

// ensureCached fetches blocks of one stripe and waits for them, unless the first is cached or has a request to wait for.
func (r *readAhead) ensureCached(blocks blockRange) {
	r.mutex.Lock()
	if r.isClosed.Load() || r.isCachedOrRequestedLocked(blocks.first) {
		r.mutex.Unlock()
		r.waitForBlock(blocks.first)
		return
	}
	request := r.addRequestLocked(blocks)
	r.mutex.Unlock()
	r.fetchRequest(request)
	r.finishRequest(request)
}
