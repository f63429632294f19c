package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	wordSize = 8
	// compareSize is the number of bytes that one vectorized comparison skips.
	compareSize = 256
	// zeroProbeInterval is the distance between the words that are tested for
	// zero. Every run of zeros that is two words longer than this is found.
	zeroProbeInterval = 32
)

// AppendWholeBlock appends a delta that sets the block at index to content,
// whatever it held before. Runs of zeros take a few bytes each.
func AppendWholeBlock(dst []byte, index, checksum uint64, content []byte) []byte {
	encoder := startBlock(dst, index, checksum)
	encoder.appendRange(content, 0, blockSize)
	return encoder.finishBlock()
}

// AppendDifference appends a delta that changes the block at index from
// previous to content. Differences in adjacent 8-byte words share one range.
func AppendDifference(dst []byte, index, checksum uint64, previous, content []byte) []byte {
	encoder := startBlock(dst, index, checksum)
	return encoder.appendDifference(previous, content)
}

func (e *blockEncoder) appendDifference(previous, content []byte) []byte {
	previous, content = previous[:blockSize], content[:blockSize]
	for offset := 0; offset < blockSize; {
		if offset%compareSize == 0 && bytes.Equal(previous[offset:offset+compareSize], content[offset:offset+compareSize]) {
			offset += compareSize
			continue
		}
		difference := loadWord(previous, offset) ^ loadWord(content, offset)
		if difference == 0 {
			offset += wordSize
			continue
		}
		start := offset + bits.TrailingZeros64(difference)/8
		for offset += wordSize; offset < blockSize; offset += wordSize {
			next := loadWord(previous, offset) ^ loadWord(content, offset)
			if next == 0 {
				break
			}
			difference = next
		}
		end := offset - bits.LeadingZeros64(difference)/8
		e.appendRange(content, e.appendCopies(content, start, end), end)
	}
	return e.finishBlock()
}

// SetChecksum replaces the checksum of the first block in encoded.
func SetChecksum(encoded []byte, checksum uint64) {
	_, indexSize := binary.Uvarint(encoded)
	binary.LittleEndian.PutUint64(encoded[indexSize:], checksum)
}

func loadWord(content []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(content[offset : offset+wordSize])
}

// blockEncoder appends the ranges of one block, in ascending order.
type blockEncoder struct {
	buffer []byte
	// rangesOffset is the position of the first range in buffer.
	rangesOffset int
	previousEnd  int
	// copySource is the previous content, or nil if the delta must have no copies.
	copySource []byte
}

func startBlock(dst []byte, index, checksum uint64) blockEncoder {
	dst = binary.AppendUvarint(dst, index)
	dst = binary.LittleEndian.AppendUint64(dst, checksum)
	dst = append(dst, 0, 0)
	return blockEncoder{buffer: dst, rangesOffset: len(dst)}
}

// finishBlock stores the size of the ranges as a uvarint that is padded to two
// bytes, so that the ranges need not move. They never reach 1<<14 bytes.
func (e *blockEncoder) finishBlock() []byte {
	size := len(e.buffer) - e.rangesOffset
	e.buffer[e.rangesOffset-2] = byte(size) | 0x80
	e.buffer[e.rangesOffset-1] = byte(size >> 7)
	return e.buffer
}

// appendRange encodes content[start:end], splitting it at long runs of zeros.
func (e *blockEncoder) appendRange(content []byte, start, end int) {
	for probe := start; probe+2*wordSize <= end; probe += zeroProbeInterval {
		if loadWord(content, probe) != 0 || loadWord(content, probe+wordSize) != 0 {
			continue
		}
		zeroStart, zeroEnd := probe, probe+2*wordSize
		for zeroStart > start && content[zeroStart-1] == 0 {
			zeroStart--
		}
		for zeroEnd+wordSize <= end && loadWord(content, zeroEnd) == 0 {
			zeroEnd += wordSize
		}
		for zeroEnd < end && content[zeroEnd] == 0 {
			zeroEnd++
		}
		e.appendBytes(content, start, zeroStart)
		e.appendHeader(zeroStart, zeroEnd, 1)
		start, probe = zeroEnd, zeroEnd
	}
	e.appendBytes(content, start, end)
}

func (e *blockEncoder) appendBytes(content []byte, start, end int) {
	if start < end {
		e.appendHeader(start, end, 0)
		e.buffer = append(e.buffer, content[start:end]...)
	}
}

func (e *blockEncoder) appendHeader(start, end int, zeroBit uint64) {
	e.buffer = binary.AppendUvarint(e.buffer, uint64(start-e.previousEnd))
	e.buffer = binary.AppendUvarint(e.buffer, uint64(end-start)<<1|zeroBit)
	e.previousEnd = end
}
