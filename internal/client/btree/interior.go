package btree

import (
	"math/bits"
	"slices"
)

const (
	// The interior pages are prefetched after minInteriorMissCount misses of such pages, and whenever that number has doubled.
	minInteriorMissCount = 8
	// One such prefetch examines the square of that number over squareDivisor pages, within these bounds.
	// The first prefetches stay small, because thousands of databases can be opened at once.
	squareDivisor        = 32
	minInteriorPageCount = 512
	maxInteriorPageCount = 1 << 15
)

// recordInteriorMiss prefetches the interior pages, which are less than 1% of a database, and up to half of its first misses.
func (p *Prefetcher) recordInteriorMiss(source Source, pageSize int) {
	if p.interiorMissCount++; p.interiorMissCount >= minInteriorMissCount && bits.OnesCount(uint(p.interiorMissCount)) == 1 {
		maxPageCount := min(max(p.interiorMissCount*p.interiorMissCount/squareDivisor, minInteriorPageCount), maxInteriorPageCount)
		source.StartLookup(func() {
			source.QueuePages(pageSize, treeReader{source.PeekAt, pageSize}.listInteriorPages(maxPageCount))
		})
	}
}

// listInteriorPages returns up to maxPageCount readable interior pages below the roots, and their siblings.
func (r treeReader) listInteriorPages(maxPageCount int) []uint32 {
	isInterior := func(pageIndex uint32) (isFound bool) {
		r.visitPage(pageIndex, func(child page) { isFound = child.isInterior() })
		return isFound
	}
	pageIndexes := r.listRoots()
	rootCount := len(pageIndexes)
	for index := 0; index < len(pageIndexes) && len(pageIndexes) < rootCount+maxPageCount; index++ {
		r.visitPage(pageIndexes[index], func(parent page) {
			if !parent.isInterior() {
				return
			}
			// All children of a page have the same depth, so the first readable one decides.
			children := parent.appendChildIndexes(nil)
			if first := slices.IndexFunc(children, func(child uint32) bool { return r.visitPage(child, func(page) {}) }); first >= 0 && isInterior(children[first]) {
				pageIndexes = append(pageIndexes, children...)
			}
		})
	}
	return pageIndexes[rootCount:min(len(pageIndexes), rootCount+maxPageCount)]
}
