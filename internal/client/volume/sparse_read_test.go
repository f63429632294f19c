package volume

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// readPages reads pages of pageBlockCount blocks, and returns the increase of the counters once all requests have ended.
func readPages(t *testing.T, v *Volume, pageBlockCount int, pageIndexes []uint32) (fetchedCount, missCount int) {
	initial, page := v.GetStatus(), make([]byte, pageBlockCount*blockSize)
	for _, index := range pageIndexes {
		_, err := v.ReadAt(page, int64(index)*int64(len(page)))
		require.NoError(t, err)
		synctest.Wait()
	}
	status := v.GetStatus()
	return int(status.FetchedBlockCount - initial.FetchedBlockCount), int(status.CacheMissCount - initial.CacheMissCount)
}

// listPageRuns returns runs of runLength consecutive page indexes in [first, end), one in every stride pages.
func listPageRuns(first, end, runLength, stride int) (pageIndexes []uint32) {
	for index := first; index < end; index++ {
		if (index-first)%stride < runLength {
			pageIndexes = append(pageIndexes, uint32(index))
		}
	}
	return pageIndexes
}

func TestSparseReadsDoNotContinueEarlierScan(t *testing.T) {
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		const scanEnd = 600
		for _, isDescending := range []bool{false, true} {
			for runLength := 1; runLength < minScanReadCount; runLength++ {
				v := openVolume(Limits{})
				disableNeighbors(v)
				blocks := append(listPageRuns(0, scanEnd, 1, 1), listPageRuns(scanEnd, coldBlockCount, runLength, 120*runLength)...)
				for index := 0; isDescending && index < len(blocks); index++ {
					blocks[index] = coldBlockCount - 1 - blocks[index]
				}
				readPages(t, v, 1, blocks[:scanEnd])
				fetchedCount, _ := readPages(t, v, 1, blocks[scanEnd:])
				require.Less(t, fetchedCount, coldBlockCount/8, "isDescending=%v, runLength=%d", isDescending, runLength)
			}
		}
	})
}

// A scan skips the blocks that are cached, and those of other trees.
func TestScanContinuesAfterLargeGaps(t *testing.T) {
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		v := openVolume(Limits{})
		disableNeighbors(v)
		_, missCount := readPages(t, v, 1, listPageRuns(8, coldBlockCount, 500, 1500))
		require.Equal(t, minScanReadCount, missCount)
	})
}

func TestLargePagesAreReadAheadOnlyForScans(t *testing.T) {
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		for _, pageBlockCount := range []int{4, 8, 16} {
			pageCount := coldBlockCount / pageBlockCount
			openListedVolume := func() *Volume {
				v := openVolume(Limits{})
				disableNeighbors(v)
				v.GetReadAhead().AddPageList(pageBlockCount*blockSize, func([]uint32) []uint32 { return listPageRuns(1, pageCount, 1, 1) })
				return v
			}
			sparsePages := listPageRuns(1, pageCount, 1, 8)
			fetchedCount, _ := readPages(t, openListedVolume(), pageBlockCount, sparsePages)
			require.Equal(t, len(sparsePages)*pageBlockCount, fetchedCount, "missed pages of %d blocks", pageBlockCount)

			v := openListedVolume()
			v.GetReadAhead().FetchPages(pageBlockCount*blockSize, sparsePages)
			fetchedCount, _ = readPages(t, v, pageBlockCount, sparsePages)
			require.Zero(t, fetchedCount, "prefetched pages of %d blocks", pageBlockCount)

			_, missCount := readPages(t, openListedVolume(), pageBlockCount, listPageRuns(1, pageCount, 7, 8))
			require.Equal(t, minScanReadCount*pageBlockCount, missCount, "scan of pages of %d blocks", pageBlockCount)
		}
	})
}
