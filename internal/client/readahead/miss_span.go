package readahead

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

const (
	// maxSpanBlockCount keeps a widened request in the traffic class of point reads.
	maxSpanBlockCount = 16
	// A miss raises the score by 1 if a read of an adjacent block follows it, and else lowers it by 1.
	minSpanScore, maxSpanScore = 3, 8
)

// missSpan widens the request of a miss while most misses are followed by reads of adjacent
// blocks. SQLite allocates the overflow pages of a row next to each other, and usually next to its leaf.
type missSpan struct {
	// origin is the block of the last miss that was not adjacent to the one before.
	origin          uint64
	hasAdjacentRead bool
	score           int
	// The reads that followed each recent origin, newest first, were at most this many blocks before it and after it.
	beforeCounts, afterCounts [maxSpanScore]uint64
}

// recordRead takes a miss, or the first read of a prefetched block.
func (s *missSpan) recordRead(block uint64, isMiss bool) {
	switch {
	case s.origin > 0 && block != s.origin && block+maxSpanBlockCount/2 > s.origin && block <= s.origin+maxSpanBlockCount/2:
		s.beforeCounts[0] = max(s.beforeCounts[0], s.origin-min(block, s.origin))
		s.afterCounts[0] = max(s.afterCounts[0], max(block, s.origin)-s.origin)
		if !s.hasAdjacentRead {
			s.hasAdjacentRead, s.score = true, min(s.score+1, maxSpanScore)
		}
	case isMiss:
		if !s.hasAdjacentRead {
			if s.score--; s.score <= 0 {
				*s = missSpan{}
			}
		}
		copy(s.beforeCounts[1:], s.beforeCounts[:])
		copy(s.afterCounts[1:], s.afterCounts[:])
		s.origin, s.hasAdjacentRead, s.beforeCounts[0], s.afterCounts[0] = block, false, 0, 0
	}
}

// widenBlocks returns the blocks to request for the miss that was recorded last, within limit.
func (s *missSpan) widenBlocks(blocks, limit blockset.Range) blockset.Range {
	if s.score < minSpanScore || blocks.First != s.origin {
		return blocks
	}
	beforeCount, afterCount := slices.Max(s.beforeCounts[:]), slices.Max(s.afterCounts[:])
	return blockset.Range{First: s.origin - min(beforeCount, s.origin-limit.First), End: max(blocks.End, min(s.origin+afterCount+1, limit.End))}
}
