package btree

// maxCachedChainSize is the number of bytes at the start of an overflow chain that may have been fetched with its leaf.
const maxCachedChainSize = 64 << 10

// Each search of an index leaf parses all its entries. After maxFailedSearchCount of them have found
// no scan, as in small transactions, the next waits for delayedLeafCount further table leaves.
const maxFailedSearchCount, delayedLeafCount = 4, 3

// Source is the committed content of a database. volume.Volume documents the methods.
type Source interface {
	PeekAt(p []byte, offset int64) bool
	FetchPages(pageSize int, pageIndexes []uint32)
	QueuePages(pageSize int, pageIndexes []uint32)
	StartPrefetch(offset, size int64)
	StartLookup(lookUp func()) bool
	GetLookupWindow(pageSize int) int
}

// Prefetcher follows the reads of one connection, and prefetches interior pages, overflow chains and the rows
// of joins and of scans through an index. The zero value is ready. It is not safe for concurrent use.
type Prefetcher struct {
	// indexLeafOffset is that of the last index leaf, until the next table leaf that continues no scan. Else it is 0.
	indexLeafOffset int64
	// failedSearchCount counts consecutive searches, and unsearchedCount the table leaves since the last index leaf that have had none.
	failedSearchCount, unsearchedCount int
	// scans is ordered by last use, newest first. The second lets a scan outlast the lookups of a join.
	scans       [2]indexScan
	spareRowIDs []int64
	joins       joinFinder
	// lastLeafOffset is that of the last table leaf that was recorded.
	lastLeafOffset int64
	// unmatchedCount is the number of table leaves since the last one of a scan.
	unmatchedCount int
	// chains are those of the last table leaf.
	chains            []overflowChain
	interiorMissCount int
}

// PrepareRead precedes the read of the page at offset. If that is near the start of an overflow chain, it requests the rest.
func (p *Prefetcher) PrepareRead(source Source, offset int64) {
	for _, chain := range p.chains {
		if distance := offset - chain.offset; 0 <= distance && distance < min(chain.size, maxCachedChainSize) {
			source.StartPrefetch(offset, chain.size-distance)
		}
	}
}

// RecordIndexLeaf is RecordPage for an index leaf whose content is in the cache.
func (p *Prefetcher) RecordIndexLeaf(offset int64, pageSize int) {
	p.indexLeafOffset, p.unsearchedCount = offset, 0
	p.joins.addLeaf(recentLeaf{uint32(offset / int64(pageSize)), rowIDRange{1, 0}, 0})
}

// RecordCachedLeaf is RecordPage for a table leaf that was cached, and so continues no scan.
func (p *Prefetcher) RecordCachedLeaf(content []byte, offset int64) {
	p.chains, p.lastLeafOffset = page{content: content}.appendOverflowChains(p.chains[:0]), offset
	p.joins.addLeaf(recentLeaf{uint32(offset / int64(len(content))), rowIDRange{1, 0}, 0})
}

// GetLastLeafOffset returns the offset of the last table leaf that was recorded.
func (p *Prefetcher) GetLastLeafOffset() int64 { return p.lastLeafOffset }

// IsScanning reports whether RecordPage needs the prefetched pages too, and not only the missed ones.
func (p *Prefetcher) IsScanning() bool { return p.scans[0].rootIndex != 0 || p.scans[1].rootIndex != 0 }

// MayBlock reports whether the next pageCount calls of RecordPage can wait for a request. Only a scan of length rootFetchReadCount waits.
// A call lengthens a scan by one, or starts one at up to minScanReadCount.
func (p *Prefetcher) MayBlock(pageCount int) bool {
	return max(p.scans[0].readCount, p.scans[1].readCount) >= minScanReadCount || minScanReadCount+pageCount > rootFetchReadCount
}

// RecordPage follows the read of a page of at least 512 bytes.
func (p *Prefetcher) RecordPage(source Source, content []byte, offset int64) {
	switch current := (page{content: content}); {
	case current.isInterior():
		p.recordInteriorMiss(source, len(content))
	case current.getType() == leafIndexType:
		p.RecordIndexLeaf(offset, len(content))
	case current.getType() == leafTableType && current.countCells() > 0:
		p.chains, p.lastLeafOffset = current.appendOverflowChains(p.chains[:0]), offset
		var rows rowIDRange
		rows.first, _, _ = current.parseRow(0)
		rows.last, _, _ = current.parseRow(current.countCells() - 1)
		headerSize, _ := parseVarint(current.getRecord(0))
		cached, leafIndex := treeReader{source.PeekAt, len(content)}, uint32(offset/int64(len(content)))
		if p.advanceScans(cached, rows) || p.startJoinScan(cached, current, recentLeaf{leafIndex, rows, headerSize}) {
			p.unmatchedCount = 0
			p.scans[0].startLookups(source, len(content), leafIndex)
		} else if p.unmatchedCount++; p.unmatchedCount == maxScanGap {
			clear(p.scans[:])
		}
	}
}

// advanceScans reports whether rows continue or start a scan, which is then the first.
func (p *Prefetcher) advanceScans(cached treeReader, rows rowIDRange) (isFound bool) {
	for index := range p.scans {
		if p.scans[index].continueScan(rows) {
			p.scans[0], p.scans[index] = p.scans[index], p.scans[0]
			return true
		}
	}
	if p.indexLeafOffset == 0 {
		return p.scans[0].realignScan(rows)
	}
	if p.failedSearchCount >= maxFailedSearchCount && p.unsearchedCount < delayedLeafCount && !p.IsScanning() {
		p.unsearchedCount++
		return false
	}
	p.spareRowIDs = p.spareRowIDs[:0]
	leafIndex := uint32(p.indexLeafOffset / int64(cached.pageSize))
	cached.visitPage(leafIndex, func(leaf page) { p.spareRowIDs = leaf.appendRowIDs(p.spareRowIDs) })
	started, isFound := startScan(p.spareRowIDs, rows, &p.scans[0])
	if p.failedSearchCount++; isFound {
		started.leafCursor, p.failedSearchCount = leafCursor{leafIndex: leafIndex}, 0
		p.addScan(started, 1)
	}
	// Between two index leaves a scan reads the row of an interior entry, which may be reported after the second leaf.
	if isFound || !p.IsScanning() {
		p.indexLeafOffset = 0
	}
	return isFound
}

// startJoinScan reports whether leaf has the first inner row of an outer leaf, or reveals a join. That scan is then the first.
func (p *Prefetcher) startJoinScan(cached treeReader, content page, leaf recentLeaf) bool {
	for index := range p.scans {
		if previous := &p.scans[index]; previous.field.isKnown && !previous.field.hasRTreeNodes(content) {
			if started, isFound := p.joins.continueJoin(cached, previous, leaf.rows, &p.spareRowIDs); isFound {
				p.addScan(started, index)
				return true
			}
		}
	}
	p.joins.addLeaf(leaf)
	started, isFound := p.joins.findJoin(cached, &p.spareRowIDs)
	if isFound {
		p.addScan(started, 1)
	}
	return isFound
}

// addScan makes started, whose row IDs are in spareRowIDs, the first scan, and drops the one at droppedIndex.
func (p *Prefetcher) addScan(started indexScan, droppedIndex int) {
	p.spareRowIDs, p.scans = p.scans[droppedIndex].rowIDs, [...]indexScan{started, p.scans[1-droppedIndex]}
}
