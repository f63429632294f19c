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

// continueScan advances the scan if one of its next maxScanGap entries is in rows.
func (s *indexScan) continueScan(rows rowIDRange) bool {
	for distance := 1; distance <= maxScanGap && s.readCount > 0; distance++ {
		for _, direction := range [...]int{1, -1} {
			if entryIndex := s.entryIndex + direction*distance; direction != -s.direction && s.hasEntry(entryIndex) && rows.includesRowID(s.rowIDs[entryIndex]) {
				s.entryIndex, s.direction, s.requestedCount = entryIndex, direction, max(s.requestedCount-distance, 0)
				s.readCount++
				s.skippedCount += distance - 1
				return true
			}
		}
	}
	return false
}

// startScan returns the scan of rowIDs that starts in rows. It continues previous if that has reached the end of its index leaf.
func startScan(rowIDs []int64, rows rowIDRange, previous *indexScan) (started indexScan, isFound bool) {
	started = indexScan{rowIDs: rowIDs, entryIndex: slices.IndexFunc(rowIDs, rows.includesRowID), readCount: 1}
	if previous.readCount >= minScanReadCount && !previous.hasEntry(previous.entryIndex+previous.direction*maxScanGap) {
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
	window := min(windowGrowth*s.readCount, source.GetLookupWindow(pageSize))
	if s.rootIndex == 0 || s.requestedCount > window/2 {
		return
	}
	// The row IDs of two tables overlap, so a leaf of the other one can have led to its root.
	cached := treeReader{source.PeekAt, pageSize}
	if pageIndex := cached.findLeaf(s.rootIndex, s.rowIDs[s.entryIndex]); pageIndex != leafIndex && cached.visitPage(pageIndex, func(page) {}) {
		s.rootIndex, s.readCount, s.skippedCount = 0, 1, 0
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
