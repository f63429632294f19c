package btree

import (
	"math/bits"
	"slices"
)

const (
	// minScanReadCount is the number of table leaves, read in the order of an index leaf, that starts lookups.
	minScanReadCount = 3
	// rootFetchReadCount is the length from which a scan is worth fetching pages to find its table. The scan
	// waits for them, so a search fetches at most one page for each read, and is repeated when the length has doubled.
	rootFetchReadCount = 32
	// maxScanGap is the number of entries that a scan may skip, because their rows are cached or filtered out.
	maxScanGap = 16
	// windowGrowth is the ratio of the lookups ahead of a scan to its reads.
	windowGrowth = 2
)

// rowIDRange has the first and the last row ID of a table leaf.
type rowIDRange struct{ first, last int64 }

func (r rowIDRange) includesRowID(rowID int64) bool { return r.first <= rowID && rowID <= r.last }

// indexScan follows a query that reads a table's rows in the order of an index leaf or in its reverse, or in that of the outer leaf of a join.
type indexScan struct {
	rowIDs []int64
	// entryIndex is the index in rowIDs of the last read, and direction is 1 or -1 from the second read on.
	entryIndex, direction int
	// readCount is the length of the scan, skippedCount the number of entries that it has passed
	// without a read, and requestedCount the number of entries after entryIndex that have a lookup.
	readCount, skippedCount, requestedCount int
	// adjacentCount is the number of entries that have needed no read, because their rows are in the leaf of the entry before. They are not skipped.
	adjacentCount int
	// recentRows are those of the last reads, newest first.
	recentRows [minScanReadCount]rowIDRange
	// rootIndex is the page index of the table's root, or 0 while that is unknown.
	rootIndex uint32
	// field is unknown unless the scan is that of a join.
	field joinField
	leafCursor
}

// leafCursor follows the index leaves of a scan below one parent.
type leafCursor struct {
	// leafIndex is the page index of the first of them.
	leafIndex         uint32
	hasSearchedParent bool
	// nextLeaves follow rowIDs in the scan's direction. separators has the row ID of the parent's entry before each.
	nextLeaves         []uint32
	separators         []int64
	requestedLeafCount int
}

func (s *indexScan) hasEntry(entryIndex int) bool {
	return 0 <= entryIndex && entryIndex < len(s.rowIDs)
}

// findEntry returns the index of the nearest entry in direction that is in rows, and the number of entries
// before it that have caused no read although they are outside the last leaf. That is maxScanGap if there is none.
func (s *indexScan) findEntry(rows rowIDRange, direction int) (entryIndex, skippedCount int) {
	for entryIndex = s.entryIndex + direction; direction != -s.direction && s.hasEntry(entryIndex) && skippedCount < maxScanGap; entryIndex += direction {
		if rows.includesRowID(s.rowIDs[entryIndex]) {
			return entryIndex, skippedCount
		} else if !s.recentRows[0].includesRowID(s.rowIDs[entryIndex]) {
			skippedCount++
		}
	}
	return 0, maxScanGap
}

// continueScan advances the scan if it reaches an entry in rows, and skips fewer than maxScanGap others.
func (s *indexScan) continueScan(rows rowIDRange) bool {
	direction := 1
	entryIndex, skippedCount := s.findEntry(rows, direction)
	if earlierIndex, count := s.findEntry(rows, -1); count < skippedCount {
		entryIndex, skippedCount, direction = earlierIndex, count, -1
	}
	if s.readCount == 0 || skippedCount == maxScanGap {
		return false
	}
	distance := (entryIndex - s.entryIndex) * direction
	s.entryIndex, s.direction, s.requestedCount = entryIndex, direction, max(s.requestedCount-distance, 0)
	s.readCount++
	s.skippedCount += skippedCount
	s.adjacentCount += distance - 1 - skippedCount
	copy(s.recentRows[1:], s.recentRows[:])
	s.recentRows[0] = rows
	return true
}

// realignScan moves the scan to other entries that explain both its recent leaves and rows.
// A table leaf can have rows of many keys of one index leaf, so a scan may have started at the wrong key.
func (s *indexScan) realignScan(rows rowIDRange) bool {
	recentCount := min(s.readCount, len(s.recentRows))
	if recentCount == 0 || s.field.isKnown {
		return false
	}
	oldest := s.recentRows[recentCount-1]
	for entryIndex, rowID := range s.rowIDs {
		// All consecutive entries in oldest would give the same result.
		if !oldest.includesRowID(rowID) || entryIndex > 0 && oldest.includesRowID(s.rowIDs[entryIndex-1]) {
			continue
		}
		replayed, isMatch := newScan(s.rowIDs, entryIndex, oldest), true
		for index := recentCount - 2; index >= 0 && isMatch; index-- {
			isMatch = replayed.continueScan(s.recentRows[index])
		}
		// The next leaves of a leafCursor are those of its direction.
		if isMatch && replayed.continueScan(rows) && (replayed.direction == s.direction || !s.hasSearchedParent) {
			replayed.readCount, replayed.rootIndex, replayed.leafCursor = s.readCount+1, s.rootIndex, s.leafCursor
			*s = replayed
			return true
		}
	}
	return false
}

// newScan returns a scan whose only read is that of rows, for the entry at entryIndex.
func newScan(rowIDs []int64, entryIndex int, rows rowIDRange) indexScan {
	return indexScan{rowIDs: rowIDs, entryIndex: entryIndex, readCount: 1, recentRows: [minScanReadCount]rowIDRange{rows}}
}

// isNearEnd reports whether fewer than maxScanGap entries remain outside the last leaf.
func (s *indexScan) isNearEnd() bool {
	entryIndex := s.entryIndex
	for s.direction != 0 && s.hasEntry(entryIndex+s.direction) && s.recentRows[0].includesRowID(s.rowIDs[entryIndex+s.direction]) {
		entryIndex += s.direction
	}
	return !s.hasEntry(entryIndex + s.direction*maxScanGap)
}

// startScan returns the scan of rowIDs that starts in rows. It continues previous if that has reached the end of its index leaf.
func startScan(rowIDs []int64, rows rowIDRange, previous *indexScan) (started indexScan, isFound bool) {
	started = newScan(rowIDs, slices.IndexFunc(rowIDs, rows.includesRowID), rows)
	if previous.readCount >= minScanReadCount && previous.isNearEnd() {
		continued := *previous
		continued.rowIDs, continued.entryIndex, continued.requestedCount = rowIDs, -1, 0
		if continued.direction < 0 {
			continued.entryIndex = len(rowIDs)
		}
		if continued.continueScan(rows) {
			return continued, true
		}
	}
	return started, started.entryIndex >= 0
}

// startLookups prefetches the rows of the next entries. The scan has just read the table leaf at leafIndex.
func (s *indexScan) startLookups(source Source, pageSize int, leafIndex uint32) {
	// A scan that skips most entries may filter them, and would not read their rows.
	if s.readCount < minScanReadCount || s.skippedCount > maxScanGap/4*s.readCount {
		return
	}
	if s.rootIndex == 0 && s.readCount == minScanReadCount {
		s.rootIndex = treeReader{source.PeekAt, pageSize}.findRoot(leafIndex, s.rowIDs[s.entryIndex])
	} else if s.rootIndex == 0 && s.readCount >= rootFetchReadCount && bits.OnesCount(uint(s.readCount)) == 1 {
		s.rootIndex = treeReader{limitFetches(source, s.readCount), pageSize}.findRoot(leafIndex, s.rowIDs[s.entryIndex])
	}
	window := min(windowGrowth*(s.readCount+s.adjacentCount), source.GetLookupWindow(pageSize))
	if s.rootIndex == 0 || s.requestedCount > window/2 {
		return
	}
	// The row IDs of two tables overlap, so a leaf of the other one can have led to its root.
	cached := treeReader{source.PeekAt, pageSize}
	if pageIndex := cached.findLeaf(s.rootIndex, s.rowIDs[s.entryIndex]); pageIndex != leafIndex && cached.visitPage(pageIndex, func(page) {}) {
		s.rootIndex, s.readCount, s.skippedCount, s.adjacentCount = 0, 1, 0, 0
		return
	}
	if s.readCount >= rootFetchReadCount && !s.hasEntry(s.entryIndex+s.direction*window) {
		s.extendScan(source, pageSize)
	}
	var rowIDs []int64
	for distance := s.requestedCount + 1; distance <= window && s.hasEntry(s.entryIndex+s.direction*distance); distance++ {
		rowIDs = append(rowIDs, s.rowIDs[s.entryIndex+s.direction*distance])
	}
	if rootIndex := s.rootIndex; len(rowIDs) > 0 && source.StartLookup(func() { fetchLeaves(source, pageSize, rootIndex, rowIDs) }) {
		s.requestedCount += len(rowIDs)
	}
}
