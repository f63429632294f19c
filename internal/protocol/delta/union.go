package delta

import "math/bits"

// Union combines successive deltas of one block into a single delta that sets
// every byte that any of them set to its final value. Unlike a difference
// between the first and the last content, the result is correct for a replica
// that holds any of the intermediate contents. The zero value is empty.
type Union struct {
	content [blockSize]byte
	// isSet has one bit for each byte of content.
	isSet           [blockSize / 64]uint64
	index, checksum uint64
}

// AddBlock adds a delta without copies that follows those added before.
func (u *Union) AddBlock(block Block) {
	u.index, u.checksum = block.Index, block.Checksum
	for decoder := (rangeDecoder{remaining: block.Ranges}); decoder.decodeRange(); {
		decoder.applyRange(u.content[:])
		for offset := decoder.start; offset < decoder.end; {
			bitCount := min(decoder.end-offset, 64-offset%64)
			u.isSet[offset/64] |= ^uint64(0) >> (64 - bitCount) << (offset % 64)
			offset += bitCount
		}
	}
}

// Flush appends the combined delta to dst and empties the union.
func (u *Union) Flush(dst []byte) []byte {
	encoder := startBlock(dst, u.index, u.checksum)
	for start := u.findBit(0, 0); start < blockSize; {
		end := u.findBit(start, ^uint64(0))
		encoder.appendRange(u.content[:], start, end)
		start = u.findBit(end, 0)
	}
	clear(u.isSet[:])
	return encoder.finishBlock()
}

// findBit returns the first offset from start on whose bit differs from the
// bits of skippedWord, or blockSize if there is none.
func (u *Union) findBit(start int, skippedWord uint64) int {
	for offset := start; offset < blockSize; offset += 64 - offset%64 {
		if word := (u.isSet[offset/64] ^ skippedWord) >> (offset % 64); word != 0 {
			return offset + bits.TrailingZeros64(word)
		}
	}
	return blockSize
}
