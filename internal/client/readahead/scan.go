package readahead

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// scanCount is the number of interleaved scans that a volume tracks in each direction.
	scanCount = 4
	// maxScanGap is the number of blocks that a scan may skip, such as pages of another table.
	maxScanGap = 16
	// minScanReadCount is the number of consecutive reads that start read-ahead.
	minScanReadCount = 4
	// windowGrowth is the ratio of the read-ahead window to the blocks that a scan has read.
	windowGrowth = 4
	// maxWindowTransferCount caps the window, in full-size requests.
	maxWindowTransferCount = 8
	// smoothing is the inverse weight of one read in the moving averages of a scan, which are multiples of 1/averageScale.
	smoothing, averageScale = 16, 1024
)

// scanList is ordered by last use, newest first.
type scanList [scanCount]scan

// mirrorBlocks reverses the order of block indexes. It is its own inverse.
func mirrorBlocks(blocks blockset.Range) blockset.Range {
	const maxBlockCount = placement.MaxDatabaseSize / blockSize
	return blockset.Range{First: maxBlockCount - blocks.End, End: maxBlockCount - blocks.First}
}

func keepBlocks(blocks blockset.Range) blockset.Range { return blocks }

type scan struct {
	// The scan has read blocks in [first, readEnd), and requested those up to requestedEnd.
	first, readEnd, requestedEnd uint64
	// windowStart follows readEnd, but each read moves it by at most its own blocks and maxScanGap.
	// So reads with larger gaps leave the window, and end the scan.
	windowStart uint64
	// window is the number of blocks to keep requested beyond windowStart.
	window                uint64
	readCount, blockCount int
	// skippedAverage is the number of blocks that the scan passes for each that it reads.
	// listedAverage is the share of its reads that follow a page list too, and foreignAverage counts the skipped blocks outside that list.
	skippedAverage, listedAverage, foreignAverage int
	// skippedCount is that of the last read.
	skippedCount int
}

// updateAverage gives equal weights to the first reads.
func (s *scan) updateAverage(average *int, sample int) {
	*average += (sample*averageScale - *average) / min(max(s.readCount-1, 1), smoothing)
}

// isSparse reports whether more than a third of a window in file order would be wasted.
func (s *scan) isSparse() bool { return s.skippedAverage > averageScale/2 }

// isInterleaved reports whether a page list predicts most reads, and saves more than a third of the blocks.
func (s *scan) isInterleaved() bool {
	return s.listedAverage > averageScale*5/8 && s.foreignAverage > (averageScale+s.skippedAverage)/3
}

// recordList follows recordRead. list, unless it is nil, has the block of that read.
func (s *scan) recordList(list *pageList) {
	listedCount, foreignCount := 0, 0
	if list != nil && list.readCount > 1 {
		listedCount, foreignCount = 1, max(s.skippedCount-list.skippedCount*int(list.pageSize)/blockSize, 0)
	}
	s.updateAverage(&s.listedAverage, listedCount)
	s.updateAverage(&s.foreignAverage, foreignCount)
}

// includesBlock reports whether a read of block continues the scan. A B-tree scan
// reads each interior page before leaves that precede it in the file, so a read
// may fall anywhere in the window.
func (s *scan) includesBlock(block uint64) bool {
	isInWindow := s.first <= block && block < s.requestedEnd && block+s.window >= s.readEnd
	return s.readCount > 0 && (isInWindow || s.readEnd <= block && block <= s.readEnd+maxScanGap)
}

// recordRead adds blocks to the scan that they continue, or to a new one.
func (l *scanList) recordRead(blocks blockset.Range, isMiss bool) *scan {
	index := slices.IndexFunc(l[:], func(s scan) bool { return s.includesBlock(blocks.First) })
	current := scan{first: blocks.First}
	if index < 0 {
		index = scanCount - 1
	} else if matched := l[index]; isMiss && blocks.First < matched.requestedEnd {
		// The cache evicted a prefetched block before its use, so the window restarts small.
		current = matched
		current.first, current.readEnd, current.requestedEnd, current.window, current.blockCount = blocks.First, 0, 0, 0, 0
	} else {
		current = matched
	}
	if current.readCount++; current.readEnd > 0 {
		current.skippedCount = int(blocks.First - min(blocks.First, current.readEnd))
		current.updateAverage(&current.skippedAverage, current.skippedCount/blocks.GetCount())
	} else {
		current.windowStart = blocks.First
	}
	current.readEnd = max(current.readEnd, blocks.End)
	current.windowStart = min(current.readEnd, current.windowStart+maxScanGap+uint64(blocks.GetCount()))
	current.requestedEnd = max(current.requestedEnd, blocks.End)
	current.blockCount += blocks.GetCount()
	copy(l[1:], l[:index])
	l[0] = current
	return &l[0]
}

// fillWindowLocked starts the requests of a scan. convert maps its positions to block indexes, and back.
func (r *Tracker) fillWindowLocked(current *scan, convert func(blockset.Range) blockset.Range) (isActive bool) {
	if current.readCount < minScanReadCount || current.isInterleaved() || r.Source.IsClosed() {
		return false
	}
	maxWindow := min(maxWindowTransferCount*r.pool.transferBlockCount, r.Source.GetProbationBlockCount()/4)
	current.window = uint64(min(windowGrowth*current.blockCount, maxWindow))
	volumeEnd := convert(blockset.Range{First: 0, End: r.Source.CountBlocks()}).End
	for current.requestedEnd < volumeEnd {
		first := current.requestedEnd
		transfer := convert(r.findTransfer(convert(blockset.Range{First: first, End: first + 1}).First))
		end := min(first+current.window/2, transfer.End, volumeEnd)
		if end <= first || end > current.windowStart+current.window || !r.startScanRequestLocked(blockset.Set{Range: convert(blockset.Range{First: first, End: end})}, r.pool.scanSlots) {
			break
		}
		current.requestedEnd = end
	}
	return true
}
