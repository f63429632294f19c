package readahead

import (
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

// sampleInterval is the number of consecutive blocks of which one is sampled.
const sampleInterval = 64

// minRepeatedScanCount is the number of the scan from which the cache grows. One maintenance job often reads its data three times: VACUUM alone does twice.
const minRepeatedScanCount = 4

// scannedBlocks counts how often scans have fetched each sampled block. It takes 4 KiB for each GiB of the volume.
type scannedBlocks struct {
	fetchCounts []uint8
	// sampleCount is the number of fetchCounts that are not 0.
	sampleCount int
}

// isSampled varies the position in the interval, because a table can have every nth page.
func isSampled(block uint64) bool {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return block%sampleInterval == block/sampleInterval*oddMultiplier>>32%sampleInterval
}

// countFetch returns the number of fetches of a sampled block, up to minRepeatedScanCount.
func (s *scannedBlocks) countFetch(block uint64) uint8 {
	index := int(block / sampleInterval)
	s.fetchCounts = append(s.fetchCounts, make([]uint8, max(index+1-len(s.fetchCounts), 0))...)
	if s.fetchCounts[index] == 0 {
		s.sampleCount++
	}
	s.fetchCounts[index] = min(s.fetchCounts[index]+1, minRepeatedScanCount)
	return s.fetchCounts[index]
}

// reserveRepeatedBlocksLocked grows the cache by those of blocks that scans keep fetching.
// It does not if they cannot all fit, because each block would still be evicted before its next read.
func (r *Tracker) reserveRepeatedBlocksLocked(blocks blockset.Set) {
	repeatedCount := 0
	for offset := range blocks.CountBelow(r.Source.CountBlocks()) {
		if block := blocks.GetBlock(offset); isSampled(block) && !r.Source.IsCached(block) && r.scannedBlocks.countFetch(block) == minRepeatedScanCount {
			repeatedCount += sampleInterval
		}
	}
	if repeatedCount > 0 && r.scannedBlocks.sampleCount*sampleInterval <= r.Source.GetMaxBlockCount() {
		r.Source.ReserveBlocks(repeatedCount, 0)
	}
}
