package readahead

import "slices"

// The measurements behind these limits are in journal/speculative-reads.md.
const (
	// The blocks are hot once they include minHotMissCount and hotMissPercent of the last comparedMissCount misses.
	comparedMissCount = 32
	minHotMissCount   = 12
	hotMissPercent    = 40
	// maxSampleMissCount is the number of misses after which a volume forgets them.
	maxSampleMissCount = 4096
)

// hotSample holds back the blocks that the previous owner changed last, until misses show that they are read again.
// With uniform keys they are not, and each would cost a node several reads.
type hotSample struct {
	// blocks is ascending.
	blocks []uint64
	// isHot is set once the blocks have been taken, and holds for those that are added later.
	isHot bool
	// misses is a ring.
	misses    [comparedMissCount]uint64
	missCount int
}

// addBlocks returns the result of takeHotBlocks.
func (s *hotSample) addBlocks(blocks []uint64) []uint64 {
	s.blocks = slices.Concat(s.blocks, blocks)
	slices.Sort(s.blocks)
	return s.takeHotBlocks()
}

func (s *hotSample) recordMiss(block uint64) {
	s.misses[s.missCount%comparedMissCount] = block
	if s.missCount++; s.missCount > maxSampleMissCount {
		s.blocks = nil
	}
}

// takeHotBlocks returns all blocks or none.
func (s *hotSample) takeHotBlocks() (blocks []uint64) {
	if len(s.blocks) == 0 {
		return nil
	}
	misses, hotCount := s.misses[:min(s.missCount, comparedMissCount)], 0
	for _, block := range misses {
		if _, isFound := slices.BinarySearch(s.blocks, block); isFound {
			hotCount++
		}
	}
	if s.isHot = s.isHot || hotCount >= minHotMissCount && 100*hotCount >= hotMissPercent*len(misses); s.isHot {
		blocks, s.blocks = s.blocks, nil
	}
	return blocks
}
