// Package blockset has the ranges and sets of block indexes that a volume reads and writes.
package blockset

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Range is the blocks in [First, End).
type Range struct{ First, End uint64 }

// GetCount returns the number of blocks.
func (r Range) GetCount() int { return int(r.End - r.First) }

// IncludesBlock reports whether block is in r.
func (r Range) IncludesBlock(block uint64) bool { return r.First <= block && block < r.End }

// FindTransfer returns the largest request of at most maxBlockCount blocks that includes block. It is aligned, and within one stripe.
func FindTransfer(layout placement.Layout, maxBlockCount int, block uint64) Range {
	stripeBlockCount, transferBlockCount := uint64(layout.StripeBlockCount), uint64(maxBlockCount)
	stripeFirst, transferFirst := block-block%stripeBlockCount, block-block%transferBlockCount
	return Range{max(stripeFirst, transferFirst), min(stripeFirst+stripeBlockCount, transferFirst+transferBlockCount)}
}

// Set is the blocks of one request: List if that is not nil, and else all of Range.
type Set struct {
	Range
	// List is ascending, within Range and within one shard.
	List []uint64
}

// WrapList returns the set of list, which is not empty.
func WrapList(list []uint64) Set { return Set{Range{list[0], list[len(list)-1] + 1}, list} }

// GetCount returns the number of blocks.
func (s Set) GetCount() int {
	if s.List != nil {
		return len(s.List)
	}
	return s.Range.GetCount()
}

// GetBlock returns the block that follows offset others.
func (s Set) GetBlock(offset int) uint64 {
	if s.List != nil {
		return s.List[offset]
	}
	return s.First + uint64(offset)
}

// ListBlocks returns the blocks in a new slice.
func (s Set) ListBlocks() []uint64 {
	blocks := make([]uint64, s.GetCount())
	for offset := range blocks {
		blocks[offset] = s.GetBlock(offset)
	}
	return blocks
}

// CountBelow returns the number of blocks with an index below end.
func (s Set) CountBelow(end uint64) int {
	if s.List != nil {
		count, _ := slices.BinarySearch(s.List, end)
		return count
	}
	return int(max(s.First, min(s.End, end)) - s.First)
}

// IncludesBlock reports whether block is in s.
func (s Set) IncludesBlock(block uint64) bool {
	return s.Range.IncludesBlock(block) && s.CountBelow(block) < s.CountBelow(block+1)
}
