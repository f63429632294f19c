package readahead

import (
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

const (
	// pageListCount is the number of page lists that a volume keeps: the levels of a few B-trees.
	pageListCount = 8
	// maxListWindow caps the pages that a scan of a list keeps requested.
	maxListWindow = 512
	// maxCoveredListWindow applies while a scan in file order requests most of those pages anyway.
	maxCoveredListWindow = 32
	// maxPageReadCount caps the requests for such pages in a process.
	maxPageReadCount = 256
)

// pageList holds pages that a scan reads in the list's order or its reverse, wherever they are in the volume.
type pageList struct {
	pageSize    uint64
	pageIndexes []uint32
	// bounds includes the blocks of all pages. It saves a random read the search of most lists.
	bounds blockset.Range
	// listIndex is the index in pageIndexes of the last read, and direction is 1 or -1 from the second read on.
	listIndex, direction int
	// readCount is the length of the scan, and requestedCount the number of pages after listIndex that it has requested.
	readCount, requestedCount int
	// skippedCount is the number of pages between the last two reads.
	skippedCount int
}

// pageLists is ordered by last use, newest first.
type pageLists [pageListCount]pageList

// AddPageList enables read-ahead for scattered pages of pageSize bytes, such as the children of a B-tree
// node. appendIndexes appends their offsets in units of pageSize.
func (r *Tracker) AddPageList(pageSize int, appendIndexes func([]uint32) []uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pageBlockCount = uint64(max(pageSize/blockSize, 1))
	// The point reads of other connections must not displace the list of a scan.
	index := pageListCount - 1
	for index > pageListCount/2 && r.pageLists[index].isScanned() && r.pageLists[index].countRemainingPages() == maxScanGap {
		index--
	}
	list := r.pageLists.moveToFront(index)
	*list = pageList{pageSize: uint64(pageSize), pageIndexes: appendIndexes(list.pageIndexes[:0])}
	minIndex, maxIndex := uint32(math.MaxUint32), uint32(0)
	for _, pageIndex := range list.pageIndexes {
		minIndex, maxIndex = min(minIndex, pageIndex), max(maxIndex, pageIndex)
	}
	list.bounds = blockset.Range{First: list.getPageBlocks(minIndex).First, End: list.getPageBlocks(maxIndex).End}
	// A cursor keeps its parent pages, so a second read of one starts another lookup. Unrelated lookups must not add up to a scan.
	for index := 1; index < pageListCount; index++ {
		if older := &r.pageLists[index]; older.bounds == list.bounds && !older.isScanned() {
			older.readCount = 0
		}
	}
}

func (p *pageLists) moveToFront(index int) *pageList {
	list := p[index]
	copy(p[1:], p[:index])
	p[0] = list
	return &p[0]
}

func (l *pageList) isScanned() bool { return l.readCount >= minScanReadCount }

// countRemainingPages returns the number of pages that a scan has yet to read, or maxScanGap if that is less or there is no scan.
func (l *pageList) countRemainingPages() int {
	switch {
	case !l.isScanned():
		return maxScanGap
	case l.direction < 0:
		return min(l.listIndex, maxScanGap)
	}
	return min(len(l.pageIndexes)-1-l.listIndex, maxScanGap)
}

func (l *pageList) getBlocks(listIndex int) blockset.Range {
	return l.getPageBlocks(l.pageIndexes[listIndex])
}

func (l *pageList) getPageBlocks(pageIndex uint32) blockset.Range {
	offset := uint64(pageIndex) * l.pageSize
	return blockset.Range{First: offset / blockSize, End: (offset + l.pageSize + blockSize - 1) / blockSize}
}

func (l *pageList) hasListIndex(listIndex int) bool {
	return 0 <= listIndex && listIndex < len(l.pageIndexes)
}

// continueScan advances the scan if it reaches block within maxScanGap pages, and skips at most maxScanGap blocks.
func (l *pageList) continueScan(block uint64) bool {
	if l.readCount > 0 && l.getBlocks(l.listIndex).IncludesBlock(block) {
		return true // A large page has several blocks.
	}
	maxDistance := min(maxScanGap, 1+maxScanGap*blockSize/int(l.pageSize))
	for distance := 1; distance <= maxDistance && l.readCount > 0; distance++ {
		for _, direction := range [...]int{1, -1} {
			listIndex := l.listIndex + direction*distance
			if direction != -l.direction && l.hasListIndex(listIndex) && l.getBlocks(listIndex).First == block {
				l.listIndex, l.direction, l.skippedCount = listIndex, direction, distance-1
				l.readCount, l.requestedCount = l.readCount+1, max(l.requestedCount-distance, 0)
				return true
			}
		}
	}
	return false
}

// startScan restarts the scan at block, if the list has it.
func (l *pageList) startScan(block uint64) bool {
	if !l.bounds.IncludesBlock(block) {
		return false
	}
	// A block can hold several small pages.
	first := uint32(block * blockSize / l.pageSize)
	count := uint32(max(blockSize/l.pageSize, 1))
	listIndex := slices.IndexFunc(l.pageIndexes, func(index uint32) bool { return index-first < count })
	if listIndex >= 0 {
		l.listIndex, l.direction, l.readCount, l.requestedCount = listIndex, 0, 1, 0
	}
	return listIndex >= 0
}

// recordRead returns the list whose scan a read of block continues or, if mayStart, starts. Else it returns nil.
func (p *pageLists) recordRead(block uint64, isMiss, mayStart bool) *pageList {
	for index := range p {
		if list := &p[index]; list.bounds.IncludesBlock(block) && list.continueScan(block) {
			if isMiss {
				// The cache may have evicted the whole window, and a scan that waits for each page would lose the next one too.
				list.requestedCount = 0
			}
			return p.moveToFront(index)
		}
	}
	for index := range p {
		if mayStart && p[index].startScan(block) {
			p.moveToFront(index)
			p.inheritScan()
			return &p[0]
		}
	}
	return nil
}

// inheritScan lets the first list, if it is read near one end, continue a scan that has come near the other end of its own list.
// Of a sibling's scan and the parent's, the sibling's is nearer.
func (p *pageLists) inheritScan() {
	started, previous := &p[0], &p[0]
	for index := range p {
		if p[index].countRemainingPages() <= previous.countRemainingPages() {
			previous = &p[index]
		}
	}
	if previous.countRemainingPages() < maxScanGap && !started.hasListIndex(started.listIndex-previous.direction*minScanReadCount) {
		started.direction, started.readCount, previous.readCount = previous.direction, previous.readCount, 0
	}
}

// fillListWindowLocked requests half of the window at a time, so that the pages of a shard share their requests.
func (r *Tracker) fillListWindowLocked(list *pageList, isCovered bool) (isActive bool) {
	if !list.isScanned() {
		return false
	}
	window := min(windowGrowth*list.readCount, min(maxListWindow, r.claimWindow())/list.getBlocks(list.listIndex).GetCount())
	if isCovered {
		window = min(window/2, maxCoveredListWindow)
	}
	if list.requestedCount > window/2 {
		return true
	}
	var pageIndexes []uint32
	for distance := list.requestedCount + 1; distance <= window && list.hasListIndex(list.listIndex+list.direction*distance); distance++ {
		pageIndexes = append(pageIndexes, list.pageIndexes[list.listIndex+list.direction*distance])
	}
	if len(pageIndexes) == 0 {
		return true
	}
	for _, missing := range r.groupMissingBlocksLocked(listPageBlocks(int(list.pageSize), pageIndexes)) {
		if !r.startScanRequestLocked(missing, r.pool.pageReadSlots) {
			return true
		}
	}
	list.requestedCount += len(pageIndexes)
	return true
}
