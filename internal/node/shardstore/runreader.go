package shardstore

import (
	"cmp"
	"encoding/binary"

	"github.com/pumice-fleetworks/picket/internal/node/readcache"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// pageDecoder decodes the pages of stored runs. The zero value is ready for use.
type pageDecoder struct {
	// splitRecords holds the records that span pages. All other deltas alias their page.
	splitRecords []byte
}

// reuseMemory ends the validity of all deltas that the decoder has returned.
func (d *pageDecoder) reuseMemory() { d.splitRecords = d.splitRecords[:0] }

// decodePages appends the deltas of blocks. pages has the bytes of the range that stored.findPages has returned, which starts at offset.
// Unless isIntact, the deltas of a page that fails its checksum are missing.
func (d *pageDecoder) decodePages(deltas []overlayDelta, stored *runIndex, pages []byte, offset int64, blocks span) (_ []overlayDelta, isIntact bool) {
	// d.splitRecords[splitStart:] is the start of a record that continues in the next page.
	splitStart, isIntact := len(d.splitRecords), true
	for ; len(pages) > 0; pages, offset = pages[runPageSize:], offset+runPageSize {
		page := stored.getPage(pages, offset)
		recordsOffset := pageHeaderSize + int(binary.LittleEndian.Uint16(page[pageChecksumSize:]))
		if !stored.isPageIntact(page, offset) || recordsOffset > len(page) {
			splitStart, isIntact = len(d.splitRecords), false
			continue
		}
		var incomplete []byte
		if splitStart < len(d.splitRecords) {
			d.splitRecords = append(d.splitRecords, page[pageHeaderSize:recordsOffset]...)
			deltas, incomplete = stored.decodeRecords(deltas, d.splitRecords[splitStart:], blocks)
			splitStart = len(d.splitRecords) - len(incomplete)
		}
		deltas, incomplete = stored.decodeRecords(deltas, page[recordsOffset:], blocks)
		d.splitRecords = append(d.splitRecords, incomplete...)
	}
	return deltas, isIntact
}

// decodeRecords appends the deltas within blocks. Unless it finds a later one, it returns the incomplete last record.
func (x *runIndex) decodeRecords(deltas []overlayDelta, records []byte, blocks span) (_ []overlayDelta, incomplete []byte) {
	for records = skipRecords(records, blocks.first); ; {
		stamp, stampSize := binary.Uvarint(records)
		if stampSize <= 0 {
			return deltas, records
		}
		block, rest, isComplete := delta.SplitBlock(records[stampSize:])
		switch index := slot(block.Index); {
		case !isComplete:
			return deltas, records
		case index >= blocks.end:
			return deltas, nil
		case index >= blocks.first:
			deltas = append(deltas, overlayDelta{Block: block, slot: index, stamp: cmp.Or(x.stamp, stamp)})
		}
		records = rest
	}
}

// skipRecords drops the records below slot first, except near the end. A page can have 200, so it decodes only their slots and sizes.
func skipRecords(records []byte, first slot) []byte {
	const checksumSize, maxFieldsSize = 8, 3*binary.MaxVarintLen64 + 8
	offset := 0
	for offset+maxFieldsSize <= len(records) {
		_, next := decodeUvarint(records, offset)
		index, next := decodeUvarint(records, next)
		size, next := decodeUvarint(records, next+checksumSize)
		if index >= uint64(first) || size > uint64(len(records)-next) {
			break
		}
		offset = next + int(size)
	}
	return records[offset:]
}

// decodeUvarint needs binary.MaxVarintLen64 bytes from offset on. Unlike binary.Uvarint, it does not check for an overflow.
func decodeUvarint(data []byte, offset int) (value uint64, end int) {
	for shift := uint(0); ; shift += 7 {
		next := data[offset]
		value, offset = value|uint64(next&0x7f)<<(shift&63), offset+1
		if next < 0x80 || shift == 63 {
			return value, offset
		}
	}
}

// runReader reads and decodes the deltas of one stored run. All its reads are aligned.
type runReader struct {
	file  *shardFile
	index *runIndex
	// minReadSize is the read-ahead of a merge.
	minReadSize int64
	// cache is nil unless the reader may skip the disk.
	cache *readcache.Cache
	// buffer holds the file's bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
	decoder      pageDecoder
	// readErr is the failure to read a page in the latest appendDeltas.
	readErr error
}

// appendDeltas appends the deltas of blocks, which must be within one window. They are valid until the next call.
// Each slot of a damaged or unreadable page gets a delta with no ranges and checksum 0, so its block is lost instead of stale.
func (r *runReader) appendDeltas(deltas []overlayDelta, blocks span) []overlayDelta {
	r.readErr = nil
	offset, end := r.index.findPages(blocks)
	if offset == end {
		return deltas
	}
	r.decoder.reuseMemory()
	pages, start := r.readPages(offset, end), len(deltas)
	deltas, isIntact := r.decoder.decodePages(deltas, r.index, pages, offset, blocks)
	if isIntact {
		return deltas
	}
	r.rereadDamagedPages(pages, offset)
	deltas, _ = r.decoder.decodePages(deltas[:start], r.index, pages, offset, blocks)
	present := r.index.getWindow(blocks.first)
	for index, decoded := blocks.first, deltas[start:]; index < blocks.end; index++ {
		if len(decoded) > 0 && decoded[0].slot == index {
			decoded = decoded[1:]
		} else if present.hasSlot(index) {
			deltas = append(deltas, overlayDelta{slot: index, stamp: present.maxStamp, isUnreadable: r.readErr != nil})
		}
	}
	return deltas
}

func (r *runReader) readPages(offset, end int64) []byte {
	if offset < r.bufferOffset || end > r.bufferOffset+int64(len(r.buffer)) {
		size := min(max(end, offset+r.minReadSize), alignToPage(r.index.IndexOffset)) - offset
		r.buffer, r.bufferOffset = resizeAligned(r.buffer, int(size)), offset
		if !r.cache.LoadPages(r.index.getCacheKey(offset), r.buffer) {
			_ = r.file.readPadded(r.buffer, offset) // Each page that it misses fails its checksum.
		}
	}
	return r.buffer[offset-r.bufferOffset : end-r.bufferOffset]
}

// rereadDamagedPages reads each by itself, because the read of the buffer may have stopped at a bad sector in an earlier page.
func (r *runReader) rereadDamagedPages(pages []byte, offset int64) {
	for ; len(pages) > 0; pages, offset = pages[runPageSize:], offset+runPageSize {
		if !r.index.isPageIntact(r.index.getPage(pages, offset), offset) {
			r.readErr = cmp.Or(r.file.readPadded(pages[:runPageSize], offset), r.readErr)
		}
	}
}

// resizeAligned returns size bytes of arbitrary content for direct I/O. buffer is nil or an earlier result, which it reuses if possible.
func resizeAligned(buffer []byte, size int) []byte {
	if cap(buffer) < size {
		buffer = disk.AllocateAligned(max(size, min(2*cap(buffer), sequentialIOSize)))
	}
	return buffer[:size]
}
