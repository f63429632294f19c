package delta

import "encoding/binary"

const markedOffsetCount = 8

// Mark selects one of about 2^72 equivalent encodings of a delta.
type Mark [2 * markedOffsetCount]byte

// NewMark returns a mark that differs for each nonce.
func NewMark(nonce uint64) (mark Mark) {
	for index := range markedOffsetCount {
		mark[2*index] = byte(nonce >> (8 * index))
	}
	return mark
}

// AppendMarkedBlock appends an equivalent encoding of block, in which 8 bytes whose offsets depend on mark are ranges of their own.
// content is the delta's result. Nobody who lacks mark can then choose rows that give the encoding a certain checksum.
func AppendMarkedBlock(dst []byte, block Block, content []byte, mark Mark) []byte {
	const segmentSize = blockSize / markedOffsetCount
	encoder, source := startBlock(dst, block.Index, block.Checksum), block.newDecoder()
	if block.HasCopies() {
		encoder.buffer = append(encoder.buffer, copyMarker...)
	}
	hasRange := source.decodeRange()
	appendRangesBelow := func(limit int) {
		for hasRange && source.start < limit {
			end := min(source.end, limit)
			switch {
			case source.isCopy():
				encoder.appendCopy(source.start, end, source.source)
			case source.data == nil:
				encoder.appendHeader(source.start, end, 1)
			default:
				encoder.appendBytes(content, source.start, end)
			}
			hasRange = source.skipPrefix(end)
		}
	}
	for index := range markedOffsetCount {
		offset := index*segmentSize + int(binary.LittleEndian.Uint16(mark[2*index:]))%segmentSize
		appendRangesBelow(offset)
		if encoder.appendBytes(content, offset, offset+1); hasRange && source.start == offset {
			hasRange = source.skipPrefix(offset + 1)
		}
	}
	appendRangesBelow(blockSize)
	return encoder.finishBlock()
}
