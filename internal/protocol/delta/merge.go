package delta

import (
	"encoding/binary"
	"slices"
)

// AppendMergedRanges appends the ranges with the effect of older and then newer, which have no copies.
// The result sets the same bytes as a Union, in a time that depends only on the size of the inputs.
func AppendMergedRanges(dst, older, newer []byte) []byte {
	encoder := joiningEncoder{blockEncoder: blockEncoder{buffer: dst}, tagOffset: -1}
	below, above := rangeDecoder{remaining: older}, rangeDecoder{remaining: newer}
	hasBelow := below.decodeRange()
	for above.decodeRange() {
		for hasBelow && below.start < above.start {
			end := min(below.end, above.start)
			encoder.appendPrefix(&below, end)
			hasBelow = below.skipPrefix(end)
		}
		encoder.appendPrefix(&above, above.end)
		for hasBelow && below.start < above.end {
			hasBelow = below.skipPrefix(min(below.end, above.end))
		}
	}
	if !hasBelow {
		return encoder.buffer
	}
	encoder.appendPrefix(&below, below.end)
	// The gap of the next range counts from the same offset as before.
	return append(encoder.buffer, below.remaining...)
}

// skipPrefix drops the bytes below end from the current range. It returns false if no range remains.
func (d *rangeDecoder) skipPrefix(end int) bool {
	if end == d.end {
		return d.decodeRange()
	}
	if d.data != nil {
		d.data = d.data[end-d.start:]
	} else if d.isCopy() {
		d.source += end - d.start
	}
	d.start = end
	return true
}

// joiningEncoder encodes adjacent ranges of the same kind as one, so that repeated merges do not fragment a delta.
type joiningEncoder struct {
	blockEncoder
	// tag is the second field of the latest range, at tagOffset in buffer.
	tag       uint64
	tagOffset int
}

// appendPrefix appends the bytes below end of the current range of source.
func (e *joiningEncoder) appendPrefix(source *rangeDecoder, end int) {
	const minTwoByteTag = 1 << 7
	size := end - source.start
	tag := uint64(size) << 1
	if source.data == nil {
		tag |= 1
	}
	if e.tagOffset >= 0 && source.start == e.previousEnd && tag&1 == e.tag&1 {
		if tag += e.tag &^ 1; e.tag < minTwoByteTag && tag >= minTwoByteTag {
			e.buffer = slices.Insert(e.buffer, e.tagOffset, 0)
		}
		binary.PutUvarint(e.buffer[e.tagOffset:], tag)
	} else {
		e.buffer = binary.AppendUvarint(e.buffer, uint64(source.start-e.previousEnd))
		e.tagOffset = len(e.buffer)
		e.buffer = binary.AppendUvarint(e.buffer, tag)
	}
	if e.tag, e.previousEnd = tag, end; source.data != nil {
		e.buffer = append(e.buffer, source.data[:size]...)
	}
}
