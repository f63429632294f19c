package volume

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	// scanCount is the number of interleaved scans that a volume tracks in each direction.
	scanCount = 4
	// maxScanGap is the number of blocks that a scan may skip, such as pages of another table.
	maxScanGap = 16
	// minScanReadCount is the number of consecutive reads that start read-ahead.
	minScanReadCount = 4
	// windowGrowth is the ratio of the read-ahead window to the blocks that a scan has read.
	windowGrowth = 4
	// maxWindowTransferCount caps the window, in full-size requests.
	maxWindowTransferCount = 8
)

// readAhead detects scans among the reads that miss the cache or hit a
// prefetched block. Other cache hits do not reach it.
type readAhead struct {
	*database
	state  *committedState
	reader *reader

	mutex sync.Mutex
	// descendingScans holds mirrored positions. PRAGMA integrity_check, for one, reads leaves in descending order.
	ascendingScans, descendingScans scanList
	// pageLists is ordered by last use, newest first.
	pageLists [pageListCount]pageList
	span      missSpan
	misses    missHistory
	lastMiss  blockset.Range
	// warmupBlocks are those of the recovered memtable, until the warm-up starts.
	warmupBlocks     []uint64
	hasStartedWarmup bool
	// listRequests are those of the warm-up for which no miss has waited yet.
	listRequests []*readAheadRequest
	// scatteredQueue holds the requests of the warm-up and of QueuePages.
	scatteredQueue prefetchQueue
	// expectedBlocks were requested for one row, so their reads are no sign of a sequential scan.
	expectedBlocks blockset.Range
	requests       []*readAheadRequest
}

// scanList is ordered by last use, newest first.
type scanList [scanCount]scan

// mirrorBlocks reverses the order of block indexes. It is its own inverse.
func mirrorBlocks(blocks blockset.Range) blockset.Range {
	const maxBlockCount = MaxSize / blockSize
	return blockset.Range{First: maxBlockCount - blocks.End, End: maxBlockCount - blocks.First}
}

func keepBlocks(blocks blockset.Range) blockset.Range { return blocks }

type scan struct {
	// The scan has read blocks in [first, readEnd), and requested those up to requestedEnd.
	first, readEnd, requestedEnd uint64
	// window is the number of blocks to keep requested beyond readEnd.
	window                uint64
	readCount, blockCount int
}

type readAheadRequest struct {
	blocks blockset.Set
	done   chan struct{}
	// isBypassed makes a read fetch its block itself, instead of waiting for the request.
	isBypassed bool
	// isPaced is set if the manager's prefetchPacer has started the request.
	isPaced bool
}

// includesBlock reports whether a read of block continues the scan. A B-tree scan
// reads each interior page before leaves that precede it in the file, so a read
// may fall anywhere in the window.
func (s *scan) includesBlock(block uint64) bool {
	isInWindow := s.first <= block && block < s.requestedEnd && block+s.window >= s.readEnd
	return s.readCount > 0 && (isInWindow || s.readEnd <= block && block <= s.readEnd+maxScanGap)
}

// recordRead adds blocks to the scan that they continue, or to a new one.
func (l *scanList) recordRead(blocks blockset.Range, isMiss bool) *scan {
	index := slices.IndexFunc(l[:], func(s scan) bool { return s.includesBlock(blocks.First) })
	current := scan{first: blocks.First}
	if index < 0 {
		index = scanCount - 1
	} else if matched := l[index]; isMiss && blocks.First < matched.requestedEnd {
		// The cache evicted a prefetched block before its use, so the window restarts small.
		current.readCount = matched.readCount
	} else {
		current = matched
	}
	current.readEnd = max(current.readEnd, blocks.End)
	current.requestedEnd = max(current.requestedEnd, blocks.End)
	current.readCount++
	current.blockCount += blocks.GetCount()
	copy(l[1:], l[:index])
	l[0] = current
	return &l[0]
}

// recordPrefetchedRead takes the first read of a prefetched block, and returns the result of advanceScansLocked.
func (r *readAhead) recordPrefetchedRead(block uint64) (windowBlockCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.span.recordRead(block, false); r.expectedBlocks.First <= block && block < r.expectedBlocks.End {
		r.advanceListScanLocked(block, false)
	} else {
		windowBlockCount = r.advanceScansLocked(blockset.Range{First: block, End: block + 1}, false)
	}
	return windowBlockCount
}

// recordMiss starts the read-ahead that a miss calls for, and returns the blocks that the caller should request.
func (r *readAhead) recordMiss(blocks blockset.Range) blockset.Range {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if blocks == r.lastMiss { // ReadAt follows a StartFetch that has failed.
		return blocks
	}
	r.lastMiss = blocks
	r.span.recordRead(blocks.First, true)
	if r.advanceScansLocked(blocks, true) > 0 {
		return blocks
	}
	r.expectedBlocks = r.span.widenBlocks(blocks, r.findTransfer(blocks.First))
	r.fetchNeighborsLocked(blocks.First, r.expectedBlocks.GetCount())
	return r.expectedBlocks
}

// needsOwnRequest reports whether a miss of block has no request in flight to wait for.
func (r *readAhead) needsOwnRequest(block uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.listRequests == nil && r.findRequestLocked(block) == nil
}

// forgetMisses follows the loss of the cached blocks.
func (r *readAhead) forgetMisses() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.span, r.misses, r.expectedBlocks = missSpan{}, missHistory{}, blockset.Range{}
}

// advanceScansLocked records a read and, if it is part of a scan, requests the blocks that follow.
// It returns the window of a sequential scan, or 0.
func (r *readAhead) advanceScansLocked(blocks blockset.Range, isMiss bool) (windowBlockCount int) {
	ascending, descending := r.ascendingScans.recordRead(blocks, isMiss), r.descendingScans.recordRead(mirrorBlocks(blocks), isMiss)
	r.fillWindowLocked(ascending, keepBlocks)
	r.fillWindowLocked(descending, mirrorBlocks)
	r.advanceListScanLocked(blocks.First, isMiss)
	return int(max(ascending.window, descending.window))
}

// fillWindowLocked starts the requests of a scan. convert maps its positions to block indexes, and back.
func (r *readAhead) fillWindowLocked(current *scan, convert func(blockset.Range) blockset.Range) {
	if current.readCount < minScanReadCount || r.isClosed.Load() {
		return
	}
	maxWindow := min(maxWindowTransferCount*r.manager.limits.TransferBlockCount, r.state.cache.GetProbationBlockCount()/4)
	current.window = uint64(min(windowGrowth*current.blockCount, maxWindow))
	volumeEnd := convert(blockset.Range{First: 0, End: r.state.countBlocks()}).End
	for current.requestedEnd < volumeEnd {
		first := current.requestedEnd
		transfer := convert(r.findTransfer(convert(blockset.Range{First: first, End: first + 1}).First))
		end := min(first+current.window/2, transfer.End, volumeEnd)
		if end <= first || end > current.readEnd+current.window || !r.startReadAheadLocked(convert(blockset.Range{First: first, End: end}), r.manager.readAheadSlots) {
			return
		}
		current.requestedEnd = end
	}
}

// startReadAheadLocked requests blocks of one stripe, unless slots has none free.
func (r *readAhead) startReadAheadLocked(blocks blockset.Range, slots *semaphore.Weighted) (isStarted bool) {
	if !slots.TryAcquire(1) {
		return false
	}
	go r.runReadAhead(r.addRequestLocked(blockset.Set{Range: blocks}), slots)
	return true
}

func (r *readAhead) addRequestLocked(blocks blockset.Set) *readAheadRequest {
	request := &readAheadRequest{blocks: blocks, done: make(chan struct{})}
	r.requests = append(r.requests, request)
	return request
}

func (r *readAhead) isCachedOrRequestedLocked(block uint64) bool {
	return r.state.cache.Contains(r.state.getKey(block)) || r.findRequestLocked(block) != nil
}

func (r *readAhead) prefetchBlocks(blocks blockset.Set) (err error) {
	defer panics.Capture(&err)
	for blocks.List == nil && blocks.First < blocks.End && r.state.cache.Contains(r.state.getKey(blocks.First)) {
		blocks.First++
	}
	for blocks.List == nil && blocks.First < blocks.End && r.state.cache.Contains(r.state.getKey(blocks.End-1)) {
		blocks.End--
	}
	return r.reader.fetchBlocks(blocks, blockset.Range{}, fetchAhead, func(uint64, []byte) {})
}

func (r *readAhead) runReadAhead(request *readAheadRequest, slots *semaphore.Weighted) {
	r.fetchRequest(request)
	slots.Release(1)
	r.finishRequest(request)
}

func (r *readAhead) fetchRequest(request *readAheadRequest) (isFetched bool) {
	if request.isPaced {
		defer r.manager.prefetchPacer.limiter.FinishRequest(time.Now())
	}
	// A read that needs one of these blocks fetches it again and reports the error.
	err := r.prefetchBlocks(request.blocks)
	if err != nil {
		r.manager.logger.Debug("read-ahead failed", "database", r.name, "block", request.blocks.First, "error", err)
	}
	return err == nil
}

func (r *readAhead) finishRequest(request *readAheadRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = slices.DeleteFunc(r.requests, func(other *readAheadRequest) bool { return other == request })
	close(request.done)
}

// waitForBlock waits for the request in flight that includes block, and reports whether there was one.
func (r *readAhead) waitForBlock(block uint64) bool {
	r.mutex.Lock()
	request := r.findRequestLocked(block)
	r.mutex.Unlock()
	if request != nil {
		defer r.meter.StartRead().FinishWait()
		<-request.done
	}
	return request != nil
}

func (r *readAhead) findRequestLocked(block uint64) *readAheadRequest {
	for _, request := range r.requests {
		if !request.isBypassed && request.blocks.IncludesBlock(block) {
			return request
		}
	}
	return nil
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
