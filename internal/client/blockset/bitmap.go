package blockset

import (
	"iter"
	"math/bits"
	"sync/atomic"
)

const wordSize = 64

// Bitmap is a set of the blocks below an end. It is safe for concurrent use.
type Bitmap struct {
	words []atomic.Uint64
	end   uint64
}

// NewBitmap returns an empty set for the blocks below end.
func NewBitmap(end uint64) *Bitmap {
	return &Bitmap{make([]atomic.Uint64, (end+wordSize-1)/wordSize), end}
}

// GetEnd returns the argument of NewBitmap.
func (b *Bitmap) GetEnd() uint64 { return b.end }

// AddBlock ignores a block from the end on.
func (b *Bitmap) AddBlock(block uint64) {
	if block < b.end {
		b.words[block/wordSize].Or(1 << (block % wordSize))
	}
}

// IncludesBlock reports whether block has been added.
func (b *Bitmap) IncludesBlock(block uint64) bool {
	return block < b.end && b.words[block/wordSize].Load()&(1<<(block%wordSize)) != 0
}

// ListRanges yields the maximal ranges of added blocks in ascending order.
func (b *Bitmap) ListRanges() iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for first := b.findBit(0, 0); first < b.end; {
			end := b.findBit(first, ^uint64(0))
			if !yield(Range{first, end}) {
				return
			}
			first = b.findBit(end, 0)
		}
	}
}

// findBit returns the next block from first on whose bit differs from those of skipped, or the end.
func (b *Bitmap) findBit(first, skipped uint64) uint64 {
	for ; first < b.end; first += wordSize - first%wordSize {
		if word := (b.words[first/wordSize].Load() ^ skipped) >> (first % wordSize); word != 0 {
			return min(first+uint64(bits.TrailingZeros64(word)), b.end)
		}
	}
	return b.end
}
