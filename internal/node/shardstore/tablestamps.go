package shardstore

import (
	"cmp"
	"sync"
)

// tableStamps lets a search for changed blocks skip the tables of a shard's own file. It is only in memory.
// After a start, the first search or the scrubber reads each table once.
type tableStamps struct {
	mutex sync.Mutex
	// bounds has for each window an upper bound of the valid stamps in its table, or 0 if none is known. A bound never falls.
	bounds []uint64
}

func (t *tableStamps) raiseBound(index slot, stamp uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := int(index / windowSize)
	t.bounds = append(t.bounds, make([]uint64, max(position+1-len(t.bounds), 0))...)
	t.bounds[position] = max(t.bounds[position], stamp)
}

// isUnchanged reports whether the table of the window of index is known to have no stamp above since.
func (t *tableStamps) isUnchanged(index slot, since uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := int(index / windowSize)
	return position < len(t.bounds) && t.bounds[position] != 0 && t.bounds[position] <= since
}

// isTableUnchanged reports whether the window's table is known to have no stamp above since.
func (w *window) isTableUnchanged(since uint64) bool {
	if w.frozen != nil {
		return cmp.Or(w.frozen.stamp, w.frozen.maxStamp) <= since
	}
	return w.shard.tableStamps.isUnchanged(w.first, since)
}

// findMaxStamp follows selectBlocks. It returns 0 unless it knows each entry of the table. An entry that a delta hides is never used again.
func (w *window) findMaxStamp() (stamp uint64) {
	if w.getSize() < windowSize || w.hasUnknownChecksum() {
		return 0
	}
	for index := range w.blocks {
		stamp = max(stamp, w.blocks[index].stamp)
	}
	return stamp
}

// recordTableStamps follows selectBlocks.
func (w *window) recordTableStamps() {
	if stamp := w.findMaxStamp(); w.frozen == nil && stamp != 0 {
		w.shard.tableStamps.raiseBound(w.first, stamp)
	}
}
