package delta

import "encoding/binary"

const markedOffsetCount = 8

// Mark selects one of 2^72 equivalent encodings of a delta.
type Mark [2 * markedOffsetCount]byte

// MarkBlock encodes the delta at buffer[start:], which must be the last, again: its ranges gain 8 bytes whose offsets depend on mark, and each
// ends a range. content is the delta's result. Nobody who lacks mark can then choose rows that give buffer a certain checksum.
func MarkBlock(buffer []byte, start int, content []byte, mark Mark) []byte {
	const segmentSize = blockSize / markedOffsetCount
	block, _, _ := SplitBlock(buffer[start:])
	var union Union
	union.AddBlock(Block{Ranges: block.AppendFinalRanges(nil, content)})
	encoder, end := startBlock(buffer[:start], block.Index, block.Checksum), 0
	for index := range markedOffsetCount {
		offset := index*segmentSize + int(binary.LittleEndian.Uint16(mark[2*index:]))%segmentSize
		union.content[offset] = content[offset]
		union.isSet[offset/64] |= 1 << (offset % 64)
		union.appendRanges(&encoder, end, offset+1)
		end = offset + 1
	}
	union.appendRanges(&encoder, end, blockSize)
	return encoder.finishBlock()
}
