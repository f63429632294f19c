package btree

import "slices"

const (
	// maxSearchedPageCount caps the pages that one search for a parent tries to read.
	maxSearchedPageCount = 4096
	// leafLookahead is the number of index leaves that a scan fetches at a time.
	leafLookahead = 8
)

// findParent returns the readable interior index page that has the child at childIndex, or 0.
func (r treeReader) findParent(childIndex uint32) uint32 {
	pageIndexes := r.listRoots()
	for index := 0; index < min(len(pageIndexes), maxSearchedPageCount); index++ {
		firstChild := len(pageIndexes)
		r.visitPage(pageIndexes[index], func(parent page) {
			if parent.getType() == interiorIndexType {
				pageIndexes = parent.appendChildIndexes(pageIndexes)
			}
		})
		if slices.Contains(pageIndexes[firstChild:], childIndex) {
			return pageIndexes[index]
		}
		pageIndexes = pageIndexes[:min(len(pageIndexes), maxSearchedPageCount)]
	}
	return 0
}

// extendScan adds the entries of the next index leaf, if that is cached, so that the lookups do not pause between two leaves.
func (s *indexScan) extendScan(source Source, pageSize int) {
	cached := treeReader{source.PeekAt, pageSize}
	if !s.hasSearchedParent {
		s.hasSearchedParent = true
		if parentIndex := cached.findParent(s.leafIndex); parentIndex != 0 {
			cached.visitPage(parentIndex, s.listNextLeaves)
		}
	}
	if len(s.nextLeaves) == 0 {
		return
	}
	if leaves := s.nextLeaves[:min(len(s.nextLeaves), leafLookahead)]; s.requestedLeafCount < (len(leaves)+1)/2 &&
		source.StartLookup(func() { source.FetchPages(pageSize, leaves) }) {
		s.requestedLeafCount = len(leaves)
	}
	cached.visitPage(s.nextLeaves[0], func(leaf page) {
		if s.direction > 0 {
			s.rowIDs, s.entryIndex = leaf.appendRowIDs(append(s.rowIDs[s.entryIndex:], s.separators[0])), 0
		} else {
			added := append(leaf.appendRowIDs(nil), s.separators[0])
			s.rowIDs, s.entryIndex = slices.Concat(added, s.rowIDs[:s.entryIndex+1]), len(added)+s.entryIndex
		}
		s.nextLeaves, s.separators, s.requestedLeafCount = s.nextLeaves[1:], s.separators[1:], s.requestedLeafCount-1
	})
}

func (s *indexScan) listNextLeaves(parent page) {
	children, separators := parent.appendChildIndexes(nil), parent.appendRowIDs(nil)
	if s.direction < 0 {
		slices.Reverse(children)
		slices.Reverse(separators)
	}
	if position := slices.Index(children, s.leafIndex); position >= 0 && len(children) == len(separators)+1 {
		s.nextLeaves, s.separators = children[position+1:], separators[position:]
	}
}
