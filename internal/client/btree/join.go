package btree

import (
	"encoding/binary"
	"slices"
)

const (
	// joinProbeLength is the number of leaves in which a join is recognized: its outer leaf, and three rows of each of two tables.
	joinProbeLength = 7
	// maxProbedCellCount and maxProbedColumnCount bound the work of one probe.
	maxProbedCellCount, maxProbedColumnCount = 32, 32
	// After maxEagerProbeCount probes without a result, only one in probeInterval looks for a join of a table with itself.
	maxEagerProbeCount, probeInterval = 256, 13
	// A node of an R*Tree has a depth and a cell count. A cell has a row ID, and two coordinates for each of up to five dimensions.
	rtreeHeaderSize, rtreeCountOffset, rtreeRowIDSize, rtreeDimensionSize, maxRTreeDimensionCount = 4, 2, 8, 8, 5
)

// joinField is where the leaves of a join's outer loop have the row IDs that its inner loop looks up.
type joinField struct {
	isKnown     bool
	columnIndex int
	// rtreeCellSize is 0 if the column is a row ID, as that of a foreign key is. Otherwise it is a node of an R*Tree.
	rtreeCellSize, rtreeNodeSize int
}

// recentLeaf has an empty range and a headerSize of 0 if it belongs to an index or was cached.
type recentLeaf struct {
	pageIndex uint32
	rows      rowIDRange
	// headerSize is that of the first record. It tells most tables apart.
	headerSize uint64
}

// joinFinder keeps the last leaves that have continued no scan, newest first.
type joinFinder struct {
	leaves           [joinProbeLength]recentLeaf
	failedProbeCount int
	// pageIndexes has those of leaves, and of older ones. A leaf has several nodes of an R*Tree, and SQLite caches it until it needs the others.
	pageIndexes [64]uint32
}

func (f *joinFinder) addLeaf(leaf recentLeaf) {
	if leaf.pageIndex != f.leaves[0].pageIndex {
		copy(f.leaves[1:], f.leaves[:])
		copy(f.pageIndexes[1:], f.pageIndexes[:])
		f.leaves[0], f.pageIndexes[0] = leaf, leaf.pageIndex
	}
}

// getRecord returns a leaf from the start of a cell's record on.
func (p page) getRecord(cellIndex int) (record []byte) {
	if _, record = parseVarint(p.getCell(cellIndex)); p.getType() == leafTableType {
		_, record = parseVarint(record)
	}
	return record
}

// appendRowIDs appends the row IDs of up to maxCellCount cells of leaf. Of an R*Tree, it takes only the node that has one of rows.
func (f joinField) appendRowIDs(rowIDs []int64, leaf page, maxCellCount int, rows rowIDRange) []int64 {
	for cellIndex := range min(leaf.countCells(), maxCellCount) {
		switch serialType, value := parseColumn(leaf.getRecord(cellIndex), f.columnIndex); {
		case f.rtreeCellSize == 0 && isInteger(serialType):
			rowIDs = append(rowIDs, parseInteger(serialType, value))
		case f.rtreeCellSize > 0 && len(value) == f.rtreeNodeSize:
			if extended := appendRTreeRowIDs(rowIDs, value, f.rtreeCellSize); slices.ContainsFunc(extended[len(rowIDs):], rows.includesRowID) {
				return extended
			}
		}
	}
	return rowIDs
}

// hasRTreeNodes reports whether leaf, which is not empty, belongs to the field's R*Tree. The cells of inner nodes lead to such leaves.
func (f joinField) hasRTreeNodes(leaf page) bool {
	_, value := parseColumn(leaf.getRecord(0), f.columnIndex)
	return f.rtreeCellSize > 0 && len(value) == f.rtreeNodeSize
}

// countRTreeCells returns 0 unless node can be a node of an R*Tree.
func countRTreeCells(node []byte, cellSize int) int {
	if len(node) >= rtreeHeaderSize {
		if count := int(binary.BigEndian.Uint16(node[rtreeCountOffset:])); rtreeHeaderSize+count*cellSize <= len(node) {
			return count
		}
	}
	return 0
}

func appendRTreeRowIDs(rowIDs []int64, node []byte, cellSize int) []int64 {
	for index := range countRTreeCells(node, cellSize) {
		rowIDs = append(rowIDs, int64(binary.BigEndian.Uint64(node[rtreeHeaderSize+index*cellSize:])))
	}
	return rowIDs
}

// listJoinFields yields the fields that the first record of a leaf allows.
func (p page) listJoinFields(yield func(joinField) bool) {
	if p.countCells() == 0 {
		return
	}
	record := p.getRecord(0)
	headerSize, _ := parseVarint(record)
	for columnIndex := range int(min(headerSize, maxProbedColumnCount+1)) - 1 {
		serialType, value := parseColumn(record, columnIndex)
		if isInteger(serialType) && !yield(joinField{true, columnIndex, 0, 0}) {
			return
		}
		for dimensionCount := 1; dimensionCount <= maxRTreeDimensionCount; dimensionCount++ {
			if cellSize := rtreeRowIDSize + dimensionCount*rtreeDimensionSize; countRTreeCells(value, cellSize) > 0 && !yield(joinField{true, columnIndex, cellSize, len(value)}) {
				return
			}
		}
	}
}

// findJoin returns the scan of a field of the oldest leaf whose row IDs the later leaves have followed. It may use buffer.
func (f *joinFinder) findJoin(cached treeReader, buffer *[]int64) (found indexScan, isFound bool) {
	outer := f.leaves[joinProbeLength-1]
	isSameTable := outer.headerSize == f.leaves[0].headerSize
	innerCount := 0
	for _, inner := range f.leaves[:joinProbeLength-1] {
		if inner.headerSize > 0 {
			innerCount++
		}
	}
	if outer.pageIndex == 0 || innerCount <= minScanReadCount {
		return found, false
	}
	if f.failedProbeCount++; isSameTable && f.failedProbeCount > maxEagerProbeCount && f.failedProbeCount%probeInterval != 0 {
		return found, false
	}
	cached.visitPage(outer.pageIndex, func(leaf page) {
		for field := range leaf.listJoinFields {
			*buffer = field.appendRowIDs((*buffer)[:0], leaf, maxProbedCellCount, f.leaves[0].rows)
			found = indexScan{rowIDs: *buffer, entryIndex: -1, direction: 1, readCount: 1}
			for _, inner := range slices.Backward(f.leaves[:joinProbeLength-1]) {
				isFound = found.continueScan(inner.rows) && found.readCount > minScanReadCount
			}
			if isFound {
				found.rowIDs = field.appendRowIDs((*buffer)[:0], leaf, leaf.countCells(), f.leaves[0].rows)
				found.setJoinSource(field, outer.pageIndex)
				found.readCount, f.failedProbeCount = minScanReadCount, 0
				return
			}
		}
	})
	return found, isFound
}

// continueJoin returns the scan of the next outer leaf of the join previous. That is the one in which rows comes first.
func (f *joinFinder) continueJoin(cached treeReader, previous *indexScan, rows rowIDRange, buffer *[]int64) (started indexScan, isFound bool) {
	pageIndexes := f.pageIndexes[:]
	if previous.field.rtreeCellSize == 0 {
		pageIndexes = pageIndexes[:2]
	}
	for _, pageIndex := range pageIndexes {
		cached.visitPage(pageIndex, func(leaf page) {
			*buffer = previous.field.appendRowIDs((*buffer)[:0], leaf, leaf.countCells(), rows)
			if candidate, hasRow := startScan(*buffer, rows, previous); hasRow && (!isFound || candidate.entryIndex < started.entryIndex) {
				started, isFound = candidate, true
				started.rowIDs, started.rootIndex = slices.Clone(*buffer), previous.rootIndex
				started.setJoinSource(previous.field, pageIndex)
			}
		})
		if isFound && started.entryIndex == 0 {
			break
		}
	}
	return started, isFound
}

func (s *indexScan) setJoinSource(field joinField, leafIndex uint32) {
	s.field, s.leafCursor = field, leafCursor{leafIndex: leafIndex, hasSearchedParent: true}
}
