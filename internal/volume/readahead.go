package volume

import (
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/volume/blockcache"
)

const (
	// scanCount is the number of interleaved scans that a volume tracks.
	scanCount = 4
	// maxScanGap is the number of blocks that a scan may skip, such as pages of another table.
	maxScanGap = 16
	// minScanReadCount is the number of ascending reads that start read-ahead.
	minScanReadCount = 4
	// windowGrowth is the ratio of the read-ahead window to the blocks that a scan has read.
	windowGrowth = 4
	// maxWindowTransferCount caps the window, in full-size requests.
	maxWindowTransferCount = 8
)

// readAhead detects ascending scans among the reads that miss the cache or hit
// a prefetched block. Other cache hits do not reach it.
type readAhead struct {
	mutex sync.Mutex
	// scans is ordered by last use, newest first.
	scans    [scanCount]scan
	requests []*readAheadRequest
}

type scan struct {
	// readEnd follows the last block read, and requestedEnd the last block requested.
	readEnd, requestedEnd uint64
	readCount, blockCount int
}

type readAheadRequest struct {
	blocks blockRange
	done   chan struct{}
}

// recordReadLocked adds blocks to the scan that they continue, or to a new one.
func (r *readAhead) recordReadLocked(blocks blockRange, isMiss bool) *scan {
	index := slices.IndexFunc(r.scans[:], func(s scan) bool {
		return s.readCount > 0 && blocks.first >= s.readEnd && blocks.first <= max(s.readEnd+maxScanGap, s.requestedEnd)
	})
	var current scan
	if index < 0 {
		index = scanCount - 1
	} else {
		current = r.scans[index]
	}
	if isMiss && blocks.first < current.requestedEnd {
		// The cache evicted a prefetched block before its use, so the window is too large.
		current.blockCount, current.requestedEnd = 0, 0
	}
	current.readEnd = blocks.end
	current.requestedEnd = max(current.requestedEnd, blocks.end)
	current.readCount++
	current.blockCount += blocks.getCount()
	copy(r.scans[1:], r.scans[:index])
	r.scans[0] = current
	return &r.scans[0]
}

// advanceReadAhead records a read and, if it is part of a scan, requests the blocks that follow.
func (v *Volume) advanceReadAhead(blocks blockRange, isMiss bool) {
	r := &v.readAhead
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.recordReadLocked(blocks, isMiss)
	if current.readCount < minScanReadCount || v.isClosed.Load() {
		return
	}
	maxWindow := min(maxWindowTransferCount*v.manager.limits.TransferBlockCount, v.cache.GetProbationBlockCount()/4)
	window := uint64(min(windowGrowth*current.blockCount, maxWindow))
	for {
		first := current.requestedEnd
		end := min(first+window/2, v.findTransferEnd(first), v.countBlocks())
		if end <= first || end > current.readEnd+window || !v.manager.readAheadSlots.TryAcquire(1) {
			return
		}
		current.requestedEnd = end
		request := &readAheadRequest{blocks: blockRange{first, end}, done: make(chan struct{})}
		r.requests = append(r.requests, request)
		go v.runReadAhead(request)
	}
}

func (v *Volume) runReadAhead(request *readAheadRequest) {
	blocks := request.blocks
	for blocks.first < blocks.end && v.cache.Contains(v.getKey(blocks.first)) {
		blocks.first++
	}
	for blocks.first < blocks.end && v.cache.Contains(v.getKey(blocks.end-1)) {
		blocks.end--
	}
	// A read that needs one of these blocks fetches it again and reports the error.
	if err := v.fetchBlocks(blocks, blockcache.Prefetched, func(uint64, []byte) {}); err != nil {
		v.manager.logger.Debug("read-ahead failed", "database", v.name, "block", blocks.first, "error", err)
	}
	v.manager.readAheadSlots.Release(1)
	r := &v.readAhead
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = slices.DeleteFunc(r.requests, func(other *readAheadRequest) bool { return other == request })
	close(request.done)
}

// waitForBlock waits for the request in flight that includes block, and reports whether there was one.
func (r *readAhead) waitForBlock(block uint64) bool {
	r.mutex.Lock()
	index := slices.IndexFunc(r.requests, func(request *readAheadRequest) bool {
		return request.blocks.first <= block && block < request.blocks.end
	})
	if index < 0 {
		r.mutex.Unlock()
		return false
	}
	done := r.requests[index].done
	r.mutex.Unlock()
	<-done
	return true
}

// waitForRequests waits for all requests. The volume must be closed, so that no more start.
func (r *readAhead) waitForRequests() {
	r.mutex.Lock()
	requests := slices.Clone(r.requests)
	r.mutex.Unlock()
	for _, request := range requests {
		<-request.done
	}
}
