// Package btree predicts SQLite's next reads from the B-tree pages that it has read; see "B-tree Pages" in
// https://www.sqlite.org/fileformat2.html. Any page may be invalid or out of date. A wrong prediction only wastes requests.
package btree

import (
	"encoding/binary"
	"sort"
)

// The first byte of a page's header.
const (
	interiorIndexType = 2
	interiorTableType = 5
	leafIndexType     = 10
	leafTableType     = 13
	leafTypeFlag      = 8
)

const (
	fileHeaderSize     = 100
	cellCountOffset    = 3
	rightChildOffset   = 8
	leafHeaderSize     = 8
	interiorHeaderSize = 12
	cellPointerSize    = 2
	pageNumberSize     = 4
	maxVarintSize      = 9
)

// page is a B-tree page of at least 512 bytes. Its header is at headerOffset, which is 0 except in the first page.
type page struct {
	content      []byte
	headerOffset int
}

func (p page) getType() byte { return p.content[p.headerOffset] }

func (p page) isInterior() bool {
	return p.getType() == interiorTableType || p.getType() == interiorIndexType
}

// IsLeaf reports whether content, which is not the first page of its file, has the type of a leaf.
func IsLeaf(content []byte) bool { return content[0] == leafTableType || content[0] == leafIndexType }

func (p page) getCellPointers() []byte {
	if p.getType()&leafTypeFlag != 0 {
		return p.content[p.headerOffset+leafHeaderSize:]
	}
	return p.content[p.headerOffset+interiorHeaderSize:]
}

func (p page) countCells() int {
	return min(int(binary.BigEndian.Uint16(p.content[p.headerOffset+cellCountOffset:])), len(p.getCellPointers())/cellPointerSize)
}

// getCell returns the page from the start of a cell on, and at least pageNumberSize bytes.
func (p page) getCell(cellIndex int) []byte {
	offset := int(binary.BigEndian.Uint16(p.getCellPointers()[cellIndex*cellPointerSize:]))
	return p.content[min(offset, len(p.content)-pageNumberSize):]
}

// getChildIndex returns the zero-based page index of a child of an interior page. cellIndex may equal countCells.
func (p page) getChildIndex(cellIndex int) uint32 {
	if cellIndex == p.countCells() {
		return binary.BigEndian.Uint32(p.content[p.headerOffset+rightChildOffset:]) - 1
	}
	return binary.BigEndian.Uint32(p.getCell(cellIndex)) - 1
}

// AppendChildIndexes appends the zero-based page indexes of the children of an interior page, in key order.
func AppendChildIndexes(indexes []uint32, content []byte) []uint32 {
	return page{content: content}.appendChildIndexes(indexes)
}

func (p page) appendChildIndexes(indexes []uint32) []uint32 {
	// Most misses follow a read of an interior page. A loop over getChildIndex takes several times as long.
	cellCount, pointers, maxOffset := p.countCells(), p.getCellPointers(), len(p.content)-pageNumberSize
	for cellIndex := range cellCount {
		offset := min(int(binary.BigEndian.Uint16(pointers[cellIndex*cellPointerSize:])), maxOffset)
		indexes = append(indexes, binary.BigEndian.Uint32(p.content[offset:])-1)
	}
	return append(indexes, p.getChildIndex(cellCount))
}

// findChildIndex returns the child of an interior table page that covers rowID.
func (p page) findChildIndex(rowID int64) uint32 {
	return p.getChildIndex(sort.Search(p.countCells(), func(cellIndex int) bool { return p.getRowIDBound(cellIndex) >= rowID }))
}

// getRowIDBound returns the highest row ID that the child of a cell of an interior table page can have.
func (p page) getRowIDBound(cellIndex int) int64 {
	key, _ := parseVarint(p.getCell(cellIndex)[pageNumberSize:])
	return int64(key)
}

// parseRow returns a cell of a table leaf. payload extends to the end of the page.
func (p page) parseRow(cellIndex int) (rowID int64, payloadSize uint64, payload []byte) {
	payloadSize, rest := parseVarint(p.getCell(cellIndex))
	key, payload := parseVarint(rest)
	return int64(key), payloadSize, payload
}

// appendRowIDs appends the last column of each entry of an index page, if that is an integer.
func (p page) appendRowIDs(rowIDs []int64) []int64 {
	for cellIndex := range p.countCells() {
		cell := p.getCell(cellIndex)
		if p.isInterior() {
			cell = cell[pageNumberSize:]
		}
		size, record := parseVarint(cell)
		headerSize, _ := parseVarint(record)
		if size > uint64(len(record)) || headerSize < 2 || headerSize > size {
			continue
		}
		if serialType := uint64(record[headerSize-1]); isInteger(serialType) && getValueSize(serialType) <= size {
			rowIDs = append(rowIDs, parseInteger(serialType, record[size-getValueSize(serialType):size]))
		}
	}
	return rowIDs
}

// parseVarint decodes SQLite's big-endian variable-length integer, or as much of it as data has.
func parseVarint(data []byte) (value uint64, rest []byte) {
	for index, part := range data {
		if index == maxVarintSize-1 {
			return value<<8 | uint64(part), data[index+1:]
		}
		if value = value<<7 | uint64(part&0x7f); part < 0x80 {
			return value, data[index+1:]
		}
	}
	return value, nil
}
