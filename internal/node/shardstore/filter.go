package shardstore

import "math/bits"

const (
	filterRowBits = 11
	// filterProbeCount gives 1.4% false positives for a run of 190 blocks, a usual part of a busy database.
	filterProbeCount = 3
	// runsPerFilterPage is the width of a row.
	runsPerFilterPage = 16
	// minFilteredRunCount keeps a page within the runFixedSize of its runs. Fewer runs are searched one by one.
	minFilteredRunCount = 10
)

// runFilter holds a Bloom filter of the slots of each of a shard's runs. The filters are transposed,
// so a point read tests runsPerFilterPage runs with filterProbeCount loads; see journal/shard-storage.md.
type runFilter struct {
	pages    []*[1 << filterRowBits]uint16
	runCount int
}

func computeFilterRows(index slot) (rows [filterProbeCount]uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	hash := uint64(index) * oddMultiplier
	hash = (hash ^ hash>>32) * oddMultiplier
	for probe := range rows {
		rows[probe], hash = hash>>(64-filterRowBits), hash<<filterRowBits
	}
	return rows
}

// addRuns extends the filter to runs, which must start with the runs of the previous call.
func (f *runFilter) addRuns(runs []*run) {
	for ; len(runs) >= minFilteredRunCount && f.runCount < len(runs); f.runCount++ {
		if f.runCount%runsPerFilterPage == 0 {
			f.pages = append(f.pages, new([1 << filterRowBits]uint16))
		}
		page, column := f.pages[len(f.pages)-1], uint16(1)<<(f.runCount%runsPerFilterPage)
		for _, element := range runs[f.runCount].index {
			for _, row := range computeFilterRows(element.slot) {
				page[row] |= column
			}
		}
	}
}

// selectRuns returns, in order, a subset of the filter's runs that includes each one with a delta within blocks.
func (f *runFilter) selectRuns(runs []*run, blocks span) []*run {
	if f.runCount == 0 || blocks.getSize() > MaxPointReadBlockCount {
		return runs
	}
	// The first loop has no branch on a loaded value, so its cache misses overlap.
	matches := make([]uint16, len(f.pages))
	for index := blocks.first; index < blocks.end; index++ {
		rows := computeFilterRows(index)
		for pageIndex, page := range f.pages {
			matches[pageIndex] |= page[rows[0]] & page[rows[1]] & page[rows[2]]
		}
	}
	selected := make([]*run, 0, runsPerFilterPage)
	for pageIndex, columns := range matches {
		for ; columns != 0; columns &= columns - 1 {
			selected = append(selected, runs[pageIndex*runsPerFilterPage+bits.TrailingZeros16(columns)])
		}
	}
	return selected
}
