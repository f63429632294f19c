package volume

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

const (
	// pageListCount is the number of page lists that a volume keeps: the levels of one B-tree, and a lookup in another.
	pageListCount = 4
	// maxListWindow caps the pages that a scan of a list keeps requested. Each takes a request of its own.
	maxListWindow = 32
	// maxPageReadCount caps those requests in a process.
	maxPageReadCount = 256
)

// pageList holds pages that a scan reads in the list's order or its reverse, wherever they are in the volume.
type pageList struct {
	pageSize    uint64
	pageIndexes []uint32
	// listIndex is the index in pageIndexes of the last read, and direction is 1 or -1 from the second read on.
	listIndex, direction int
	// readCount is the length of the scan, and requestedCount the number of pages after listIndex that it has requested.
	readCount, requestedCount int
}

func (r *readAhead) addPageList(pageSize int, appendIndexes func([]uint32) []uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	list := r.moveListToFront(pageListCount - 1)
	*list = pageList{pageSize: uint64(pageSize), pageIndexes: appendIndexes(list.pageIndexes[:0])}
}

func (r *readAhead) moveListToFront(index int) *pageList {
	list := r.pageLists[index]
	copy(r.pageLists[1:], r.pageLists[:index])
	r.pageLists[0] = list
	return &r.pageLists[0]
}

func (l *pageList) getBlocks(listIndex int) blockset.Range {
	offset := uint64(l.pageIndexes[listIndex]) * l.pageSize
	return blockset.Range{First: offset / blockSize, End: (offset + l.pageSize + blockSize - 1) / blockSize}
}

func (l *pageList) hasListIndex(listIndex int) bool {
	return 0 <= listIndex && listIndex < len(l.pageIndexes)
}

// continueScan advances the scan if it reaches block within maxScanGap pages.
func (l *pageList) continueScan(block uint64) bool {
	for distance := 1; distance <= maxScanGap && l.readCount > 0; distance++ {
		for _, direction := range [...]int{1, -1} {
			listIndex := l.listIndex + direction*distance
			if direction != -l.direction && l.hasListIndex(listIndex) && l.getBlocks(listIndex).First == block {
				l.listIndex, l.direction = listIndex, direction
				l.readCount, l.requestedCount = l.readCount+1, max(l.requestedCount-distance, 0)
				return true
			}
		}
	}
	return false
}

// startScan restarts the scan at block, if the list has it.
func (l *pageList) startScan(block uint64) bool {
	if len(l.pageIndexes) == 0 {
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

// advanceListScanLocked records a read of block and, if it is part of the scan of a list, requests the pages that follow.
// Only a miss searches whole lists, which would slow a sequential scan down.
func (r *readAhead) advanceListScanLocked(block uint64, isMiss bool) {
	for index := range r.pageLists {
		if list := &r.pageLists[index]; list.continueScan(block) {
			if isMiss {
				// The cache may have evicted the whole window, and a scan that waits for each page would lose the next one too.
				list.requestedCount = 0
			}
			r.fillListWindowLocked(r.moveListToFront(index))
			return
		}
	}
	for index := range r.pageLists {
		if isMiss && r.pageLists[index].startScan(block) {
			r.moveListToFront(index)
			return
		}
	}
}

func (r *readAhead) fillListWindowLocked(list *pageList) {
	if list.readCount < minScanReadCount || r.isClosed.Load() {
		return
	}
	// The windows of all volumes must fit in the cache together.
	cacheShare := r.getCacheShare() / list.getBlocks(list.listIndex).GetCount()
	for window := min(windowGrowth*list.readCount, maxListWindow, cacheShare); list.requestedCount < window; list.requestedCount++ {
		listIndex := list.listIndex + list.direction*(list.requestedCount+1)
		if !list.hasListIndex(listIndex) {
			return
		}
		blocks := list.getBlocks(listIndex)
		if r.isCachedOrRequestedLocked(blocks.First) {
			continue
		}
		blocks.End = min(blocks.End, r.findTransfer(blocks.First).End)
		if !r.startReadAheadLocked(blocks, r.manager.pageReadSlots) {
			return
		}
	}
}
