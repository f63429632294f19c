package btree

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	contentStartOffset = 5
	minCellSize        = 4
	// lockByteOffset is in a page that SQLite never reads; see "The Lock-Byte Page".
	lockByteOffset = 1 << 30

	// The pages after the real ones are a cyclic overflow chain, and then the pages of synthetic subtrees.
	chainPageCount, maxSyntheticPageCount = 1024, 1 << 15
	// syntheticFanout is the most children that a page of minUsableSize can have with any keys.
	syntheticFanout = 30
	maxLeafRowCount = 256
	// An invented row has up to maxColumnCount serial types, so that its header's size is one byte. It also has a cell pointer,
	// a payload size, a row ID, that size, and the serial type of a filler.
	maxColumnCount, maxRowOverhead = 120, cellPointerSize + 3 + maxVarintSize + 1 + 3
	// openRangeSize is the number of row IDs in the first or last page of a table, whose range has only one bound.
	// It fits a leaf, because SQLite cannot rebalance siblings of different depths.
	openRangeSize = 16
	// maxParentBytes bounds the copies of interior pages.
	maxParentBytes = 2 << 20
)

// Tree describes a table or an index of the schema.
type Tree struct {
	// IsIndex includes WITHOUT ROWID tables.
	IsIndex bool
	// SerialTypes has one for each of the first columns of an invented row. Each denotes a value without a body, such as NULL or 0.
	SerialTypes []byte
}

// subtree is the part of a Tree below one page. In a table, it has the row IDs above low, up to high.
type subtree struct {
	Tree
	low, high int64
}

type parentPage struct {
	subtree
	page
	childIndexes []uint32
}

type syntheticPage struct {
	subtree
	// origin is the index in Substitutes.scannedOrigins for the missing page above this one.
	origin                     int
	siblingIndex, siblingCount int
	isRead                     bool
}

// Substitutes invents pages in place of missing ones, such that SQLite's cursors continue to the right next page.
// Nothing that SQLite computes from them may be used, except for the list of pages that it reads.
// The zero value is ready for Reset. It is not safe for concurrent use.
type Substitutes struct {
	usableSize      int
	firstChainIndex uint32
	treesByRoot     map[uint32]Tree
	// parents is ordered by last use, newest last. Its spare capacity keeps the buffers of earlier pages.
	parents        []*parentPage
	syntheticPages []syntheticPage
	scannedOrigins []bool
}

// Reset starts on a file of pageCount pages. treesByRoot is keyed by page index.
func (s *Substitutes) Reset(header Header, pageCount uint32, treesByRoot map[uint32]Tree) {
	s.usableSize, s.firstChainIndex, s.treesByRoot = header.UsableSize, pageCount, treesByRoot
	if lockIndex := uint32(lockByteOffset / header.PageSize); pageCount <= lockIndex && lockIndex < s.CountPages() {
		s.firstChainIndex = lockIndex + 1
	}
	s.parents, s.syntheticPages, s.scannedOrigins = s.parents[:0], s.syntheticPages[:0], s.scannedOrigins[:0]
}

// CountPages returns the size of the file with all pages that substitutes can point to.
func (s *Substitutes) CountPages() uint32 {
	return s.firstChainIndex + chainPageCount + maxSyntheticPageCount
}

// RecordPage takes each real page that SQLite reads, except the first of the file.
func (s *Substitutes) RecordPage(content []byte, pageIndex uint32) (isInterior bool) {
	if !(page{content: content}).isInterior() {
		return false
	}
	position, _, _ := s.findSubtree(pageIndex)
	var added *parentPage
	if count := len(s.parents); (count+1)*len(content) > maxParentBytes {
		added, s.parents = s.parents[0], slices.Delete(s.parents, 0, 1)
	} else if count < cap(s.parents) {
		added = s.parents[:count+1][count]
	}
	if added == nil {
		added = new(parentPage)
	}
	added.subtree, added.content = position, append(added.content[:0], content...)
	added.childIndexes = added.appendChildIndexes(added.childIndexes[:0])
	s.parents = append(s.parents, added)
	return true
}

// findSubtree returns a page's subtree and, in an index, the cell of a key beside it. That is valid until the next RecordPage.
func (s *Substitutes) findSubtree(pageIndex uint32) (found subtree, separator []byte, isFound bool) {
	if tree, isRoot := s.treesByRoot[pageIndex]; isRoot {
		return subtree{tree, math.MinInt64, math.MaxInt64}, nil, true
	}
	for index, parent := range slices.Backward(s.parents) {
		cellIndex := slices.Index(parent.childIndexes, pageIndex)
		if cellIndex < 0 || parent.countCells() == 0 {
			continue
		}
		s.parents = append(slices.Delete(s.parents, index, index+1), parent)
		found = parent.subtree
		if found.IsIndex = parent.getType() == interiorIndexType; found.IsIndex {
			return found, parent.getCell(max(cellIndex-1, 0))[pageNumberSize:], true
		}
		if cellIndex > 0 {
			found.low = parent.getRowIDBound(cellIndex - 1)
		}
		if cellIndex < parent.countCells() {
			found.high = parent.getRowIDBound(cellIndex)
		}
		return found, nil, true
	}
	return subtree{low: math.MinInt64, high: math.MaxInt64}, nil, false
}

// BuildPage fills content with the substitute for a missing page, or for one after the end of the real file.
func (s *Substitutes) BuildPage(content []byte, pageIndex uint32) {
	clear(content)
	content = content[:s.usableSize]
	if pageIndex >= s.firstChainIndex {
		if index := int(pageIndex - s.firstChainIndex); index < chainPageCount {
			binary.BigEndian.PutUint32(content, s.firstChainIndex+uint32(index+1)%chainPageCount+1)
		} else if index -= chainPageCount; index < len(s.syntheticPages) {
			s.buildSyntheticPage(content, index)
		}
		return
	}
	switch position, separator, isFound := s.findSubtree(pageIndex); {
	case !isFound: // An overflow page, a freelist trunk without leaves, or a pointer map.
		binary.BigEndian.PutUint32(content, s.firstChainIndex+1)
	case position.IsIndex:
		builder := startPage(content, leafIndexType)
		if separator != nil {
			builder.addCell(separator[:min(computeIndexCellSize(separator, s.usableSize), len(separator))])
		}
		// A gap counts as used space, so that the leaf needs no rebalancing either.
		builder.contentStart = min(builder.contentStart, len(content)/2)
		builder.finishPage()
	default:
		s.scannedOrigins = append(s.scannedOrigins, false)
		s.buildTablePage(content, position.closeRange(), len(s.scannedOrigins)-1)
	}
}

// closeRange guesses the bounds that no parent gives.
func (t subtree) closeRange() subtree {
	switch hasLow, hasHigh := t.low > math.MinInt64, t.high < math.MaxInt64; {
	case !hasLow && !hasHigh:
		t.low, t.high = 0, math.MaxUint32
	case !hasLow && t.high > math.MinInt64+openRangeSize:
		t.low = t.high - openRangeSize
	case !hasHigh && t.low < math.MaxInt64-openRangeSize:
		t.high = t.low + openRangeSize
	}
	return t
}

// buildTablePage gives the page a row for every ID of position, because SQLite takes an index entry without a row for corruption.
// If those are too many, it becomes the root of a synthetic subtree.
func (s *Substitutes) buildTablePage(content []byte, position subtree, origin int) {
	serialTypes := position.SerialTypes[:min(len(position.SerialTypes), maxColumnCount)]
	capacity := uint64(min(maxLeafRowCount, (len(content)-leafHeaderSize)/(maxRowOverhead+len(serialTypes))))
	rowCount := uint64(position.high) - uint64(position.low)
	if position.low >= position.high || rowCount > capacity && len(s.syntheticPages)+syntheticFanout > maxSyntheticPageCount {
		rowCount = 1
	}
	if rowCount <= capacity {
		buildTableLeaf(content, position.high, int(rowCount), serialTypes)
		return
	}
	var buffer [pageNumberSize + maxVarintSize]byte
	builder, child := startPage(content, interiorTableType), position
	childCount := int(min(rowCount/capacity+1, syntheticFanout))
	for index := range childCount {
		pageNumber := s.firstChainIndex + chainPageCount + uint32(len(s.syntheticPages)) + 1
		if child.high = child.low + int64(rowCount/uint64(childCount)); index < childCount-1 {
			builder.addCell(appendVarint(binary.BigEndian.AppendUint32(buffer[:0], pageNumber), uint64(child.high)))
		} else {
			child.high = position.high
			binary.BigEndian.PutUint32(content[rightChildOffset:], pageNumber)
		}
		s.syntheticPages = append(s.syntheticPages, syntheticPage{subtree: child, origin: origin, siblingIndex: index, siblingCount: childCount})
		child.low = child.high
	}
	builder.finishPage()
}

// buildTableLeaf gives each row one more column, a blob that fills the page to a half. SQLite would rebalance an emptier one after a delete, and read its siblings.
func buildTableLeaf(content []byte, lastRowID int64, rowCount int, serialTypes []byte) {
	fillerSize := max(len(content)/2/rowCount-minCellSize-cellPointerSize-len(serialTypes), 0)
	fillerSize = min(fillerSize, (len(content)-leafHeaderSize)/rowCount-maxRowOverhead-len(serialTypes))
	var headerBuffer, cellBuffer [maxRowOverhead + maxColumnCount]byte
	header := appendVarint(append(headerBuffer[:1], serialTypes...), uint64(firstBlobSerialType+2*fillerSize))
	header[0] = byte(len(header))
	builder := startPage(content, leafTableType)
	for index := range rowCount {
		cell := appendVarint(appendVarint(cellBuffer[:0], uint64(len(header)+fillerSize)), uint64(lastRowID-int64(rowCount-1-index)))
		builder.contentStart -= fillerSize
		builder.addCell(append(cell, header...))
	}
	builder.finishPage()
}

// buildSyntheticPage shortens a scan, which could last for 2^64 rows. After three siblings from either end, the rest of the subtree has one row in each page.
func (s *Substitutes) buildSyntheticPage(content []byte, index int) {
	s.syntheticPages[index].isRead = true
	current := s.syntheticPages[index]
	const scanLength = 3
	isUnread := func(sibling syntheticPage) bool { return !sibling.isRead }
	if siblings := s.syntheticPages[index-current.siblingIndex:][:current.siblingCount]; len(siblings) == syntheticFanout &&
		(!slices.ContainsFunc(siblings[:scanLength], isUnread) || !slices.ContainsFunc(siblings[syntheticFanout-scanLength:], isUnread)) {
		s.scannedOrigins[current.origin] = true
	}
	if s.scannedOrigins[current.origin] {
		current.low = current.high - 1
	}
	s.buildTablePage(content, current.subtree, current.origin)
}

// computeIndexCellSize takes an index page from a cell's payload size on; see "Cell Payload Overflow Pages".
func computeIndexCellSize(cell []byte, usableSize int) int {
	payloadSize, payload := parseVarint(cell)
	maxLocalSize, minLocalSize := uint64((usableSize-12)*64/255-23), uint64((usableSize-12)*32/255-23)
	localSize := payloadSize
	if payloadSize > maxLocalSize {
		if localSize = minLocalSize + (payloadSize-minLocalSize)%uint64(usableSize-pageNumberSize); localSize > maxLocalSize {
			localSize = minLocalSize
		}
		localSize += pageNumberSize
	}
	return len(cell) - len(payload) + int(localSize)
}

// pageBuilder fills the usable part of a zeroed page. The caller ensures that the cells fit.
type pageBuilder struct {
	page
	cellCount, contentStart int
}

func startPage(content []byte, pageType byte) pageBuilder {
	content[0] = pageType
	return pageBuilder{page: page{content: content}, contentStart: len(content)}
}

func (b *pageBuilder) addCell(cell []byte) {
	b.contentStart -= max(len(cell), minCellSize)
	copy(b.content[b.contentStart:], cell)
	binary.BigEndian.PutUint16(b.getCellPointers()[b.cellCount*cellPointerSize:], uint16(b.contentStart))
	b.cellCount++
}

func (b *pageBuilder) finishPage() {
	binary.BigEndian.PutUint16(b.content[cellCountOffset:], uint16(b.cellCount))
	binary.BigEndian.PutUint16(b.content[contentStartOffset:], uint16(b.contentStart))
}

// appendVarint is the inverse of parseVarint.
func appendVarint(data []byte, value uint64) []byte {
	if value>>56 != 0 {
		for shift := 57; shift >= 8; shift -= 7 {
			data = append(data, byte(value>>shift)|0x80)
		}
		return append(data, byte(value))
	}
	for shift := (bits.Len64(value|1) - 1) / 7 * 7; shift > 0; shift -= 7 {
		data = append(data, byte(value>>shift)|0x80)
	}
	return append(data, byte(value)&0x7f)
}
