package btree

import "encoding/binary"

// maxPayloadSize is SQLite's limit in bytes of a row.
const maxPayloadSize = 1<<31 - 1

// overflowChain is the part of a row that its leaf does not hold. Its pages are consecutive unless they come from the freelist.
type overflowChain struct{ offset, size int64 }

// appendOverflowChains appends the chains of a table leaf that have several pages. It assumes pages without reserved bytes.
func (p page) appendOverflowChains(chains []overflowChain) []overflowChain {
	pageSize := uint64(len(p.content))
	maxLocalSize, minLocalSize, overflowSize := pageSize-35, (pageSize-12)*32/255-23, pageSize-pageNumberSize
	for cellIndex := range p.countCells() {
		_, payloadSize, payload := p.parseRow(cellIndex)
		if payloadSize <= maxLocalSize || payloadSize > maxPayloadSize {
			continue
		}
		localSize := minLocalSize + (payloadSize-minLocalSize)%overflowSize
		if localSize > maxLocalSize {
			localSize = minLocalSize
		}
		if pageCount := (payloadSize - localSize + overflowSize - 1) / overflowSize; pageCount > 1 && localSize+pageNumberSize <= uint64(len(payload)) {
			pageIndex := uint64(binary.BigEndian.Uint32(payload[localSize:]) - 1)
			chains = append(chains, overflowChain{int64(pageIndex * pageSize), int64(pageCount * pageSize)})
		}
	}
	return chains
}
