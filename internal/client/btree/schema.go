package btree

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// SchemaCookieOffset locates the 32-bit counter by which SQLite notices a change of the schema.
const SchemaCookieOffset = 40

const (
	fileMagic          = "SQLite format 3\x00"
	pageSizeOffset     = 16
	reservedSizeOffset = 20
	minUsableSize      = 480
)

// Schema identifies the content of sqlite_schema.
type Schema struct {
	Cookie uint32
	// Hash covers the table's pages, and so can differ for equal rows.
	Hash uint64
}

// ReadSchema returns the zero Schema for a file without a valid header. It reads no further page once readAt has returned false.
func ReadSchema(readAt func(p []byte, offset int64) bool) Schema {
	header := make([]byte, fileHeaderSize)
	if !readAt(header, 0) || !bytes.HasPrefix(header, []byte(fileMagic)) {
		return Schema{}
	}
	pageSize := int(header[pageSizeOffset])<<8 | int(header[pageSizeOffset+1]&1)<<16 // The value 1 means 65,536.
	usableSize := pageSize - int(header[reservedSizeOffset])
	hasher, isVisited, isReadable := xxh3.New(), map[uint32]bool{}, usableSize >= minUsableSize
	visitOnce := func(pageIndex uint32, visit func(page)) {
		if isReadable && !isVisited[pageIndex] {
			isVisited[pageIndex] = true
			isReadable = treeReader{readAt, pageSize}.visitPage(pageIndex, func(current page) {
				current.content = current.content[:usableSize]
				_, _ = hasher.Write(current.content[current.headerOffset:]) // It never fails.
				visit(current)
			}) && isReadable
		}
	}
	for pageIndexes := []uint32{0}; len(pageIndexes) > 0; pageIndexes = pageIndexes[1:] {
		visitOnce(pageIndexes[0], func(current page) {
			if current.isInterior() {
				pageIndexes = current.appendChildIndexes(pageIndexes)
				return
			}
			for cellIndex := range current.countCells() {
				nextIndex, pageCount := current.findOverflowChain(cellIndex)
				for range pageCount {
					visitOnce(nextIndex, func(overflow page) { nextIndex = binary.BigEndian.Uint32(overflow.content) - 1 })
				}
			}
		})
	}
	return Schema{binary.BigEndian.Uint32(header[SchemaCookieOffset:]), hasher.Sum64()}
}
