package sqlitevfs

import "encoding/binary"

// The header of an interior B-tree page; see "B-tree Pages" in SQLite's file format.
const (
	cellCountOffset    = 3
	rightChildOffset   = 8
	interiorHeaderSize = 12
)

// announceChildren lets the volume read ahead among the children of page, if that is an interior
// B-tree page. The leaves of a table or index that has changed for long are scattered over the file.
func (f *file) announceChildren(page []byte) {
	if len(page) >= minPageSize && (page[0] == interiorTablePageType || page[0] == interiorIndexPageType) {
		f.database.volume.AddPageList(len(page), func(indexes []uint32) []uint32 { return appendChildIndexes(indexes, page) })
	}
}

// appendChildIndexes appends the zero-based page indexes of the children of an interior page, in key order. page may be invalid.
func appendChildIndexes(indexes []uint32, page []byte) []uint32 {
	const pointerSize, pageNumberSize = 2, 4
	cellCount := int(binary.BigEndian.Uint16(page[cellCountOffset:]))
	for cell := range min(cellCount, (len(page)-interiorHeaderSize)/pointerSize) {
		if offset := int(binary.BigEndian.Uint16(page[interiorHeaderSize+cell*pointerSize:])); offset+pageNumberSize <= len(page) {
			indexes = append(indexes, binary.BigEndian.Uint32(page[offset:])-1)
		}
	}
	return append(indexes, binary.BigEndian.Uint32(page[rightChildOffset:])-1)
}
