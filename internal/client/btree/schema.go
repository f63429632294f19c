package btree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"io"
	"slices"
)

// SchemaCookieOffset locates the 32-bit counter by which SQLite notices a change of the schema.
const SchemaCookieOffset = 40

const (
	fileMagic          = "SQLite format 3\x00"
	pageSizeOffset     = 16
	reservedSizeOffset = 20
	encodingOffset     = 56
	minUsableSize      = 480
	typeColumnIndex    = 0
	nameColumnIndex    = 1
	schemaColumnCount  = 5

	utf16LittleEndian = 2
	utf16BigEndian    = 3
)

// Schema identifies what a connection caches for as long as the schema cookie is unchanged.
type Schema struct {
	Cookie uint32
	// Encoding is the header's text encoding, or 0 before the first table.
	Encoding uint32
	// Hash covers the pages of sqlite_schema and the options of virtual tables, and so can differ for equal rows.
	Hash uint64
	// RowHash covers what no commit changes without the cookie: the rows of sqlite_schema, and the node sizes of R*Trees.
	RowHash uint64
	// HasUnknownOptions means that sqlite_schema was readable, but not the options of a virtual table.
	HasUnknownOptions bool
}

// Header has the fields of a file's header that change only with the schema.
type Header struct {
	// UsableSize omits the reserved bytes at the end of each page.
	PageSize, UsableSize int
	Cookie, Encoding     uint32
}

// IsValid reports whether SQLite accepts the sizes.
func (h Header) IsValid() bool {
	return h.UsableSize >= minUsableSize && h.PageSize&(h.PageSize-1) == 0 && h.PageSize <= 1<<16
}

// ReadHeader reports whether the file starts with SQLite's magic string.
func ReadHeader(readAt func(p []byte, offset int64) bool) (header Header, isFound bool) {
	content := make([]byte, fileHeaderSize)
	if !readAt(content, 0) || !bytes.HasPrefix(content, []byte(fileMagic)) {
		return Header{}, false
	}
	pageSize := int(content[pageSizeOffset])<<8 | int(content[pageSizeOffset+1]&1)<<16 // The value 1 means 65,536.
	return Header{
		PageSize: pageSize, UsableSize: pageSize - int(content[reservedSizeOffset]),
		Cookie: binary.BigEndian.Uint32(content[SchemaCookieOffset:]), Encoding: binary.BigEndian.Uint32(content[encodingOffset:]),
	}, true
}

// ReadSchema returns the zero Schema for a file without a valid header. It reads no further page once readAt has returned false.
func ReadSchema(readAt func(p []byte, offset int64) bool) Schema {
	header, isFound := ReadHeader(readAt)
	if !isFound {
		return Schema{}
	}
	schema := Schema{Cookie: header.Cookie, Encoding: header.Encoding}
	hasher := treeHasher{Hash: sha256.New(), rows: sha256.New(), usableSize: header.UsableSize, isVisited: map[uint32]bool{}}
	hasher.isReadable = hasher.usableSize >= minUsableSize
	hasher.reader = treeReader{pageSize: header.PageSize, readAt: func(p []byte, offset int64) bool {
		hasher.isReadable = hasher.isReadable && readAt(p, offset)
		return hasher.isReadable
	}}
	var virtualTables []string
	rootIndexes := map[string]uint32{}
	hasher.addTree(0, func(record []byte) {
		for columnIndex := range schemaColumnCount {
			_, value := parseColumn(record, columnIndex)
			_, _ = hasher.rows.Write(binary.BigEndian.AppendUint64(slices.Clip(value), uint64(len(value))))
		}
		_, name := parseColumn(record, nameColumnIndex)
		if pageNumber := parseIntegerColumn(record, rootPageColumnIndex); pageNumber > 0 {
			rootIndexes[string(name)] = uint32(pageNumber - 1)
		} else if _, kind := parseColumn(record, typeColumnIndex); string(kind) == encodeASCII("table", schema.Encoding) {
			virtualTables = append(virtualTables, string(name))
		}
	})
	if hasher.isReadable {
		for _, name := range virtualTables {
			// FTS5 compares only a counter of its own before it uses its cached options. R*Tree keeps the size of a node.
			if rootIndex, exists := rootIndexes[name+encodeASCII("_config", schema.Encoding)]; exists {
				hasher.addTree(rootIndex, func([]byte) {})
			}
			if rootIndex, exists := rootIndexes[name+encodeASCII("_node", schema.Encoding)]; exists {
				hasher.addFirstRowSize(rootIndex)
			}
		}
		schema.HasUnknownOptions = !hasher.isReadable
	}
	schema.Hash, schema.RowHash = binary.LittleEndian.Uint64(hasher.Sum(nil)), binary.LittleEndian.Uint64(hasher.rows.Sum(nil))
	return schema
}

func encodeASCII(text string, encoding uint32) string {
	var encoded []byte
	for _, character := range []byte(text) {
		switch encoding {
		case utf16LittleEndian:
			encoded = append(encoded, character, 0)
		case utf16BigEndian:
			encoded = append(encoded, 0, character)
		default:
			encoded = append(encoded, character)
		}
	}
	return string(encoded)
}

// treeHasher hashes each page at most once, so that it ends on any content. Its Write never fails.
type treeHasher struct {
	hash.Hash
	rows       hash.Hash // For Schema.RowHash.
	reader     treeReader
	usableSize int
	isVisited  map[uint32]bool
	isReadable bool
}

func (h *treeHasher) addPage(pageIndex uint32, visit func(page)) {
	if h.isReadable && !h.isVisited[pageIndex] {
		h.isVisited[pageIndex] = true
		h.reader.visitPage(pageIndex, func(current page) {
			current.content = current.content[:h.usableSize]
			_, _ = h.Write(current.content[current.headerOffset:])
			visit(current)
		})
	}
}

// addTree hashes the pages of a table or an index. visitRecord must not retain its argument, which may have trailing bytes.
func (h *treeHasher) addTree(rootIndex uint32, visitRecord func([]byte)) {
	for pageIndexes := []uint32{rootIndex}; len(pageIndexes) > 0; pageIndexes = pageIndexes[1:] {
		h.addPage(pageIndexes[0], func(current page) {
			if current.isInterior() {
				pageIndexes = current.appendChildIndexes(pageIndexes)
			}
			if current.getType() != interiorTableType {
				for cellIndex := range current.countCells() {
					visitRecord(h.addPayload(current, cellIndex))
				}
			}
		})
	}
}

// addPayload hashes the overflow pages of a cell, and returns its record.
func (h *treeHasher) addPayload(current page, cellIndex int) []byte {
	cell := current.getCell(cellIndex)
	if current.isInterior() {
		cell = cell[pageNumberSize:]
	}
	payloadSize, payload := parseVarint(cell)
	if current.getType() == leafTableType {
		_, payload = parseVarint(payload)
	}
	record, nextIndex, pageCount := current.splitPayload(payload, payloadSize)
	record = slices.Clip(record)
	for range pageCount {
		h.addPage(nextIndex, func(overflow page) {
			nextIndex, record = binary.BigEndian.Uint32(overflow.content)-1, append(record, overflow.content[pageNumberSize:]...)
		})
	}
	return record
}

func (h *treeHasher) addFirstRowSize(rootIndex uint32) {
	h.reader.visitPage(h.reader.findLeaf(rootIndex, 1), func(leaf page) {
		if leaf.getType() == leafTableType && leaf.countCells() > 0 {
			_, payloadSize, _ := leaf.parseRow(0)
			_, _ = io.MultiWriter(h, h.rows).Write(binary.BigEndian.AppendUint64(nil, payloadSize))
		}
	})
}
