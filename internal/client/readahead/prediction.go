package readahead

import "slices"

const (
	// A statement may keep an eighth of the cache prefetched, within these numbers of pages.
	minPredictionWindow, maxPredictionWindow = 8, 2048
	// maxPointPredictionCount is the most pages of one prediction that count as misses for the warm-up and the neighbors.
	maxPointPredictionCount = 8
)

// GetPredictionWindow returns the number of pages that a statement may request before it reads them. pageSize is 0 if it is unknown.
func (r *Tracker) GetPredictionWindow(pageSize int) int {
	return min(max(2*r.Source.GetProbationBlockCount()/max(pageSize/blockSize, 1), minPredictionWindow), maxPredictionWindow)
}

// IsRequested reports whether a request in flight includes the byte at offset.
func (r *Tracker) IsRequested(offset int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findRequestLocked(uint64(offset/blockSize)) != nil
}

// RequestPages is FetchPages for pages that a statement would otherwise miss. It returns at once.
func (r *Tracker) RequestPages(pageSize int, pageIndexes []uint32) (waitForPages func()) {
	blocks := listPageBlocks(pageSize, pageIndexes)
	if len(pageIndexes) > maxPointPredictionCount {
		r.Source.ReserveBlocks(len(blocks), 0)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, missing := range r.groupMissingBlocksLocked(blocks) {
		r.startScanRequestLocked(missing, r.pool.pageReadSlots)
	}
	pages, requests := pageList{pageSize: uint64(pageSize)}, []*pendingRequest{}
	for _, pageIndex := range pageIndexes {
		page := pages.getPageBlocks(pageIndex)
		if request := r.findRequestLocked(page.End - 1); request != nil && !slices.Contains(requests, request) {
			requests = append(requests, request)
		}
		if len(pageIndexes) <= maxPointPredictionCount {
			r.fetchNeighborsLocked(page.First, page.GetCount())
		}
	}
	return func() {
		for _, request := range requests {
			<-request.done
		}
	}
}
