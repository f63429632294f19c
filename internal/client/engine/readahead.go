package engine

import (
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

// reportsPerWindow is the number of times that the glue reports its reads while a scan passes one read-ahead window.
const reportsPerWindow = 16

var pagePool = sync.Pool{New: func() any { return new([engineabi.MaxPageSize]byte) }}

// recordPageRead steers read-ahead by a page of the main file that SQLite has read.
func (f *file) recordPageRead(page []byte, offset int64) {
	f.announceChildren(page)
	if len(page) >= engineabi.MinPageSize {
		f.prefetcher.RecordPage(f.database.volume.GetReadAhead(), page, offset)
	}
}

// announceChildren lets the volume read ahead among the children of page, if that is an interior
// B-tree page. The leaves of a table or index that has changed for long are scattered over the file.
func (f *file) announceChildren(page []byte) {
	if len(page) >= engineabi.MinPageSize && (page[0] == engineabi.InteriorTablePage || page[0] == engineabi.InteriorIndexPage) {
		f.database.volume.GetReadAhead().AddPageList(len(page), func(indexes []uint32) []uint32 { return btree.AppendChildIndexes(indexes, page) })
	}
}

// countUnreportedPages returns an upper bound of the calls of RecordPage in the next reportReads.
func (f *file) countUnreportedPages() int {
	history := &f.state.History
	pagesPerBlock := max(engineabi.BlockSize/max(history.PageSize, engineabi.MinPageSize), 1)
	return 1 + int(history.PrefetchedCount)*int(pagesPerBlock)
}

// reportReads passes the glue's history of reads to the volume's read-ahead.
func (f *file) reportReads() {
	history := &f.state.History
	if offset := f.fetchedOffset; offset != 0 && history.PageSize > 0 {
		f.fetchedOffset = 0
		f.visitCachedPage(offset, func(page []byte) { f.prefetcher.RecordPage(f.database.volume.GetReadAhead(), page, offset) })
	}
	for index := history.InteriorCount - min(history.InteriorCount, engineabi.InteriorReadCapacity); index < history.InteriorCount; index++ {
		f.visitCachedPage(history.InteriorOffsets[index%engineabi.InteriorReadCapacity], f.announceChildren)
	}
	if history.IndexLeafOffset != 0 {
		f.prefetcher.RecordIndexLeaf(history.IndexLeafOffset, int(max(history.PageSize, engineabi.MinPageSize)))
	}
	blocks := history.PrefetchedBlocks[:history.PrefetchedCount]
	f.recordPredictedReads()
	if history.DeferredCount = f.database.reportPrefetchedReads(blocks); f.prefetcher.IsScanning() {
		history.DeferredCount = 0
		for _, block := range blocks {
			f.recordCachedBlock(int64(block) * engineabi.BlockSize)
		}
	}
	if offset := history.TableLeafOffset; offset != 0 && offset != f.prefetcher.GetLastLeafOffset() {
		f.visitCachedPage(offset, func(page []byte) { f.prefetcher.RecordCachedLeaf(page, offset) })
	}
	history.InteriorCount, history.PrefetchedCount, history.IndexLeafOffset, history.TableLeafOffset = 0, 0, 0, 0
}

// reportPrefetchedReads returns the number of reads that the glue may collect for the next report.
func (d *Database) reportPrefetchedReads(blocks []uint32) (deferredCount uint64) {
	windowBlockCount := 0
	for _, block := range blocks {
		windowBlockCount = d.volume.GetReadAhead().RecordPrefetchedRead(uint64(block))
	}
	return uint64(min(windowBlockCount/reportsPerWindow, engineabi.PrefetchedReadCapacity))
}

// recordCachedBlock passes the pages that start in the block at blockOffset to the prefetcher.
func (f *file) recordCachedBlock(blockOffset int64) {
	pageSize := f.state.History.PageSize
	for offset := blockOffset; pageSize > 0 && offset%pageSize == 0 && offset < blockOffset+engineabi.BlockSize; offset += pageSize {
		f.visitCachedPage(offset, func(page []byte) { f.prefetcher.RecordPage(f.database.volume.GetReadAhead(), page, offset) })
	}
}

// visitCachedPage requires that the glue has recorded a page size.
func (f *file) visitCachedPage(offset int64, visit func(page []byte)) {
	buffer := pagePool.Get().(*[engineabi.MaxPageSize]byte)
	defer pagePool.Put(buffer)
	if page := buffer[:min(f.state.History.PageSize, engineabi.MaxPageSize)]; f.database.volume.GetReadAhead().PeekAt(page, offset) {
		visit(page)
	}
}
