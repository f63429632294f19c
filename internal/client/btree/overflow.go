package btree

import "encoding/binary"

// maxPayloadSize is SQLite's limit in bytes of a row.
const maxPayloadSize = 1<<31 - 1

// overflowChain is the part of a row that its leaf does not hold. Its pages are consecutive unless they come from the freelist.
type overflowChain struct{ offset, size int64 }

// appendOverflowChains appends the chains of a table leaf that have several pages. It assumes pages without reserved bytes.
func (p page) appendOverflowChains(chains []overflowChain) []overflowChain {
	pageSize := int64(len(p.content))
	for cellIndex := range p.countCells() {
		if pageIndex, pageCount := p.findOverflowChain(cellIndex); pageCount > 1 {
			chains = append(chains, overflowChain{int64(pageIndex) * pageSize, int64(pageCount) * pageSize})
		}
	}
	return chains
}

// findOverflowChain returns the first page of a row's chain, and a pageCount of 0 if it has none. p must exclude the reserved bytes.
func (p page) findOverflowChain(cellIndex int) (pageIndex uint32, pageCount uint64) {
	_, payloadSize, payload := p.parseRow(cellIndex)
	_, pageIndex, pageCount = p.splitPayload(payload, payloadSize)
	return pageIndex, pageCount
}

// splitPayload returns the part of a cell's payload that p holds, and the chain with the rest. payload extends to the end of p.
func (p page) splitPayload(payload []byte, payloadSize uint64) (local []byte, pageIndex uint32, pageCount uint64) {
	usableSize := uint64(len(p.content))
	maxLocalSize, minLocalSize, overflowSize := usableSize-35, (usableSize-12)*32/255-23, usableSize-pageNumberSize
	if p.getType() == leafIndexType || p.getType() == interiorIndexType {
		maxLocalSize = (usableSize-12)*64/255 - 23
	}
	if payloadSize <= maxLocalSize || payloadSize > maxPayloadSize {
		return payload[:min(payloadSize, uint64(len(payload)))], 0, 0
	}
	localSize := minLocalSize + (payloadSize-minLocalSize)%overflowSize
	if localSize > maxLocalSize {
		localSize = minLocalSize
	}
	if localSize+pageNumberSize > uint64(len(payload)) {
		return nil, 0, 0
	}
	return payload[:localSize], binary.BigEndian.Uint32(payload[localSize:]) - 1, (payloadSize - localSize + overflowSize - 1) / overflowSize
}
