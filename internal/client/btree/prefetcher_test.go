package btree

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

const smallPageSize = 512

// indexLeafSource has one cached page, at the offset smallPageSize. It counts the calls of FetchPages, which wait.
type indexLeafSource struct {
	Source
	indexLeaf             []byte
	fetchCount, peekCount int
}

func (s *indexLeafSource) PeekAt(p []byte, offset int64) bool {
	copy(p, s.indexLeaf)
	s.peekCount++
	return offset == smallPageSize
}

func (s *indexLeafSource) FetchPages(int, []uint32) { s.fetchCount++ }

func (*indexLeafSource) GetLookupWindow(int) int { return 0 }

func buildSmallLeaf(pageType byte, cells ...[]byte) []byte {
	content, cellOffset := make([]byte, smallPageSize), smallPageSize
	content[0] = pageType
	binary.BigEndian.PutUint16(content[cellCountOffset:], uint16(len(cells)))
	for index, cell := range cells {
		cellOffset -= len(cell)
		copy(content[cellOffset:], cell)
		binary.BigEndian.PutUint16(content[leafHeaderSize+index*cellPointerSize:], uint16(cellOffset))
	}
	return content
}

// One goroutine starts the cache misses of all databases of the process, so it must not wait for a prefetch.
func TestMayBlockCoversScanThatStartsWithinOneReport(t *testing.T) {
	var entries [][]byte
	for rowID := range byte(rootFetchReadCount) {
		entries = append(entries, []byte{3, 2, 1, rowID})
	}
	source := &indexLeafSource{indexLeaf: buildSmallLeaf(leafIndexType, entries...)}
	var prefetcher Prefetcher
	prefetcher.RecordIndexLeaf(smallPageSize, smallPageSize)
	require.False(t, prefetcher.MayBlock(1))

	mayBlock := prefetcher.MayBlock(rootFetchReadCount)
	for rowID := range byte(rootFetchReadCount) {
		prefetcher.RecordPage(source, buildSmallLeaf(leafTableType, []byte{2, rowID, 2, 0}), (2+int64(rowID))*smallPageSize)
	}
	require.Positive(t, source.fetchCount)
	require.True(t, mayBlock)
}

func TestPointReadsStopSearchingIndexLeavesUntilScanStarts(t *testing.T) {
	const entryCount, unlistedRowID, transactionCount = 50, 100, 1000
	var entries [][]byte
	for rowID := range byte(entryCount) {
		entries = append(entries, []byte{3, 2, 1, rowID})
	}
	source := &indexLeafSource{indexLeaf: buildSmallLeaf(leafIndexType, entries...)}
	var prefetcher Prefetcher
	readRow := func(rowID byte) {
		prefetcher.RecordPage(source, buildSmallLeaf(leafTableType, []byte{2, rowID, 2, 0}), (2+int64(rowID))*smallPageSize)
	}
	for range transactionCount {
		prefetcher.RecordIndexLeaf(smallPageSize, smallPageSize)
		readRow(unlistedRowID)
	}
	require.Less(t, source.peekCount, transactionCount/2)

	prefetcher.RecordIndexLeaf(smallPageSize, smallPageSize)
	for rowID := range byte(delayedLeafCount + minScanReadCount) {
		readRow(rowID)
	}
	require.Equal(t, minScanReadCount, prefetcher.scans[0].readCount)
}
