package shardstore

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// runReader decodes the deltas of one run file.
type runReader struct {
	file shardFile
	// index is nil if there is no file.
	index *runIndex
	// minReadSize is the read-ahead of a merge.
	minReadSize int64
	// buffer holds the file's bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
	// payloads holds those of the pages that the latest deltas alias.
	payloads []byte
	// readErr is the failure to read a page in the latest appendDeltas.
	readErr error
}

// setFile keeps the memory of the buffers.
func (r *runReader) setFile(source runFile, isCachedOnly bool) {
	*r = runReader{index: source.index, buffer: r.buffer[:0], payloads: r.payloads}
	if source.file != nil {
		r.file = *source.file
		r.file.isCachedOnly = isCachedOnly
	}
}

// appendDeltas appends the deltas of blocks, which must be within one window. They are valid until the next call.
// Each slot of a damaged or unreadable page gets a delta with no ranges and checksum 0, so its block is lost instead of stale.
func (r *runReader) appendDeltas(deltas []overlayDelta, blocks span) []overlayDelta {
	if r.readErr = nil; r.index == nil {
		return deltas
	}
	present := r.index.getWindow(blocks.first)
	if blocks = present.narrowSpan(blocks); blocks.getSize() == 0 {
		return deltas
	}
	// The record of blocks.first can start in the page before the first one that the index has for it.
	firstPage, _ := slices.BinarySearch(r.index.pageSlots, blocks.first)
	endPage, _ := slices.BinarySearch(r.index.pageSlots, blocks.end)
	firstPage = max(firstPage-1, 0)
	r.fillBuffer(r.getPageOffset(firstPage), r.getPageOffset(endPage))
	r.payloads = slices.Grow(r.payloads[:0], (endPage-firstPage)*runPageSize)
	start, isDamaged := len(deltas), false
	for page := firstPage; page < endPage; page++ {
		var records []byte
		records, page = r.joinIntactPages(page, endPage)
		deltas, isDamaged = r.decodeRecords(deltas, records, blocks), isDamaged || page < endPage
	}
	for index, decoded := blocks.first, deltas[start:]; isDamaged && index < blocks.end; index++ {
		if len(decoded) > 0 && decoded[0].slot == index {
			decoded = decoded[1:]
		} else if present.hasSlot(index) {
			deltas = append(deltas, overlayDelta{slot: index, stamp: present.maxStamp, isUnreadable: r.readErr != nil})
		}
	}
	return deltas
}

func (r *runReader) getPageOffset(page int) int64 {
	return min(int64(page)*runPageSize, r.index.reference.IndexOffset)
}

func (r *runReader) fillBuffer(offset, end int64) {
	if offset >= r.bufferOffset && end <= r.bufferOffset+int64(len(r.buffer)) {
		return
	}
	size := int(min(max(end, offset+r.minReadSize), r.index.reference.IndexOffset) - offset)
	r.buffer, r.bufferOffset = slices.Grow(r.buffer[:0], size)[:size], offset
	_ = r.file.readPadded(r.buffer, offset) // joinIntactPages repeats the read of each page that fails its checksum.
}

// joinIntactPages returns the buffered bytes from the first record that starts in firstPage or later, up to endPage or the first damaged page.
func (r *runReader) joinIntactPages(firstPage, endPage int) (records []byte, stopPage int) {
	start := len(r.payloads)
	for stopPage = firstPage; stopPage < endPage; stopPage++ {
		offset := r.getPageOffset(stopPage)
		page := r.buffer[offset-r.bufferOffset : r.getPageOffset(stopPage+1)-r.bufferOffset]
		if !r.isPageIntact(page, offset) {
			// The read of the buffer may have stopped at a bad sector in an earlier page.
			if !r.file.isCachedOnly {
				r.readErr = cmp.Or(r.file.readPadded(page, offset), r.readErr)
			}
			if !r.isPageIntact(page, offset) {
				break
			}
		}
		payload := page[pageHeaderSize:]
		if len(r.payloads) == start {
			payload = payload[binary.LittleEndian.Uint16(page[pageChecksumSize:]):]
		}
		r.payloads = append(r.payloads, payload...)
	}
	return r.payloads[start:], stopPage
}

func (r *runReader) isPageIntact(page []byte, offset int64) bool {
	return binary.LittleEndian.Uint64(page) == computePageChecksum(page, r.file.path, offset)
}

// decodeRecords appends the deltas within blocks. It ignores an incomplete last record.
func (r *runReader) decodeRecords(deltas []overlayDelta, records []byte, blocks span) []overlayDelta {
	for {
		stamp, stampSize := binary.Uvarint(records)
		if stampSize <= 0 {
			return deltas
		}
		block, rest, isComplete := delta.SplitBlock(records[stampSize:])
		if index := slot(block.Index); !isComplete || index >= blocks.end {
			return deltas
		} else if index >= blocks.first {
			deltas = append(deltas, overlayDelta{Block: block, slot: index, stamp: cmp.Or(r.index.reference.Stamp, stamp)})
		}
		records = rest
	}
}
