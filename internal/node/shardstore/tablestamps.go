package shardstore

import "sync"

// tableStamps lets a search for changed blocks skip the tables of a shard's own file. It is only in memory,
// because the verification after each start reads every table.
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

// recordTableStamps follows loadTable. A delta's stamp is at least that of the table entry that it hides.
func (w *window) recordTableStamps() {
	if w.frozen != nil || w.getSize() < windowSize || w.hasUnknownChecksum() {
		return
	}
	var stamp uint64
	for index := range w.blocks {
		stamp = max(stamp, w.blocks[index].stamp)
	}
	w.shard.tableStamps.raiseBound(w.first, stamp)
}
