package delta

import (
	"math/bits"
	"slices"
)

// Union combines successive deltas of one block into a single delta that sets
// every byte that any of them set to its final value. Unlike a difference
// between the first and the last content, the result is correct for a replica
// that holds any of the intermediate contents. The zero value is empty.
type Union struct {
	content [blockSize]byte
	// isSet has one bit for each byte of content.
	isSet           [blockSize / 64]uint64
	index, checksum uint64
	// sources has, for each byte, 1 plus the offset in the initial content that it is a copy of, or 0.
	sources   [blockSize]uint16
	hasCopies bool
}

// AddBlock adds a delta that follows those added before.
func (u *Union) AddBlock(block Block) {
	u.index, u.checksum = block.Index, block.Checksum
	if u.hasCopies = u.hasCopies || block.HasCopies(); u.hasCopies {
		u.composeSources(block)
	}
	block.Apply(u.content[:])
	for decoder := block.newDecoder(); decoder.decodeRange(); {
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
		u.appendRange(&encoder, start, end)
		start = u.findBit(end, 0)
	}
	clear(u.isSet[:])
	if u.hasCopies {
		clear(u.sources[:])
		u.hasCopies = false
	}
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

func (u *Union) composeSources(block Block) {
	sources := make([]uint16, 0, blockSize/4)
	for decoder := block.newDecoder(); decoder.decodeRange(); {
		for offset := decoder.source; decoder.isCopy() && offset < decoder.source+decoder.end-decoder.start; offset++ {
			if u.isSet[offset/64]>>(offset%64)&1 == 0 {
				sources = append(sources, uint16(offset+1))
			} else {
				sources = append(sources, u.sources[offset])
			}
		}
	}
	for decoder := block.newDecoder(); decoder.decodeRange(); {
		if decoder.isCopy() {
			sources = sources[copy(u.sources[decoder.start:decoder.end], sources):]
		} else {
			clear(u.sources[decoder.start:decoder.end])
		}
	}
}

func (u *Union) appendRange(e *blockEncoder, start, end int) {
	for next := start + 1; u.hasCopies && start < end; start, next = next, next+1 {
		step := min(u.sources[start], 1)
		for next < end && u.sources[next] == u.sources[next-1]+step {
			next++
		}
		if step == 0 {
			e.appendRange(u.content[:], start, next)
			continue
		}
		if !(Block{Ranges: e.buffer[e.rangesOffset:]}).HasCopies() {
			e.buffer = slices.Insert(e.buffer, e.rangesOffset, []byte(copyMarker)...)
		}
		e.appendCopy(start, next, int(u.sources[start])-1)
	}
	e.appendRange(u.content[:], start, end)
}
