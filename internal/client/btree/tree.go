package btree

import (
	"slices"
	"sync"
)

const (
	// maxTreeDepth ends a descent through invalid pages.
	maxTreeDepth = 10
	// maxSchemaPageCount caps the pages of sqlite_schema that one search reads.
	maxSchemaPageCount  = 256
	rootPageColumnIndex = 3
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// treeReader reads the table B-trees of a database through readAt.
type treeReader struct {
	readAt   func(p []byte, offset int64) bool
	pageSize int
}

// limitFetches returns source.PeekAt that first fetches up to maxFetchCount uncached pages.
// It fetches none after a failure, because each could last for a whole timeout.
func limitFetches(source Source, maxFetchCount int) func(p []byte, offset int64) bool {
	fetchCount, hasFailed := 0, false
	return func(p []byte, offset int64) bool {
		if isCached := source.PeekAt(p, offset); isCached || hasFailed || fetchCount == maxFetchCount {
			return isCached
		}
		fetchCount++
		source.FetchPages(len(p), []uint32{uint32(offset / int64(len(p)))})
		hasFailed = !source.PeekAt(p, offset)
		return !hasFailed
	}
}

// visitPage calls visit if the page is readable. visit must not retain the page.
func (r treeReader) visitPage(pageIndex uint32, visit func(page)) (isReadable bool) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], r.pageSize)[:r.pageSize]
	current := page{content: *buffer}
	if pageIndex == 0 {
		current.headerOffset = fileHeaderSize
	}
	if isReadable = r.readAt(current.content, int64(pageIndex)*int64(r.pageSize)); isReadable {
		visit(current)
	}
	return isReadable
}

// findLeaf reads the path from rootIndex to rowID, and returns the index of the page at which it ends.
func (r treeReader) findLeaf(rootIndex uint32, rowID int64) uint32 {
	pageIndex := rootIndex
	for range maxTreeDepth {
		parentIndex := pageIndex
		r.visitPage(parentIndex, func(parent page) {
			if parent.getType() == interiorTableType {
				pageIndex = parent.findChildIndex(rowID)
			}
		})
		if pageIndex == parentIndex {
			break
		}
	}
	return pageIndex
}

// fetchLeaves fetches the paths from rootIndex to rowIDs, one level of the tree at a time.
func fetchLeaves(source Source, pageSize int, rootIndex uint32, rowIDs []int64) {
	cached, positions := treeReader{source.PeekAt, pageSize}, slices.Repeat([]uint32{rootIndex}, len(rowIDs))
	for depth := range maxTreeDepth {
		var pageIndexes []uint32
		for index, rowID := range rowIDs {
			if next := cached.findLeaf(positions[index], rowID); next != positions[index] || depth == 0 {
				positions[index], pageIndexes = next, append(pageIndexes, next)
			}
		}
		if len(pageIndexes) == 0 {
			return
		}
		source.FetchPages(pageSize, pageIndexes)
	}
}

// listRoots returns the page indexes of the roots in sqlite_schema.
func (r treeReader) listRoots() (rootIndexes []uint32) {
	pageIndexes := []uint32{0}
	for index := 0; index < min(len(pageIndexes), maxSchemaPageCount); index++ {
		r.visitPage(pageIndexes[index], func(schema page) {
			switch schema.getType() {
			case interiorTableType:
				pageIndexes = schema.appendChildIndexes(pageIndexes)
			case leafTableType:
				for cellIndex := range schema.countCells() {
					_, _, record := schema.parseRow(cellIndex)
					if pageNumber := parseIntegerColumn(record, rootPageColumnIndex); pageNumber > 1 {
						rootIndexes = append(rootIndexes, uint32(pageNumber-1))
					}
				}
			}
		})
	}
	return rootIndexes
}

// findRoot returns the root of the table that has rowID in the leaf at leafIndex, or 0.
func (r treeReader) findRoot(leafIndex uint32, rowID int64) uint32 {
	for _, rootIndex := range r.listRoots() {
		if r.findLeaf(rootIndex, rowID) == leafIndex {
			return rootIndex
		}
	}
	return 0
}
