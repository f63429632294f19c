package sqlitevfs

import (
	"encoding/binary"
	"slices"
)

// https://www.sqlite.org/walformat.html#the_wal_index_header
const (
	indexChangeCounterOffset = 8
	indexPageCountOffset     = 20
	indexChecksumOffset      = 40
	indexHeaderSize          = indexHeadersSize / 2
)

// adoptStoredCommit follows the settlement of a commit that SQLite has rolled back, and that has given the database size bytes.
// Every snapshot is interrupted, so all frames can be folded. They and the main file then read as the volume, with that commit.
func (w *sharedWAL) adoptStoredCommit(size int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.latestSize, w.isIndexStale = size, len(w.index.regions) > 0
	w.foldLocked()
	w.publishLockRulesLocked()
}

// refreshIndexLocked publishes the commit of adoptStoredCommit as one without frames, so that each connection discards its page cache.
// It fails while another connection has the write lock, because a rollback adopts the current header and keeps the cache.
func (w *sharedWAL) refreshIndexLocked() bool {
	if !w.isIndexStale {
		return true
	}
	if !w.lockSlots(writeSlot, true) {
		return false
	}
	defer w.unlockSlots(writeSlot)
	w.rewriteIndexHeaderLocked(uint32(w.latestSize / w.pageSize))
	w.isIndexStale = false
	w.publishLockRulesLocked()
	return true
}

// rewriteIndexHeaderLocked raises the header's change counter. With a pageCount of 0, SQLite asks for the size of the main file.
func (w *sharedWAL) rewriteIndexHeaderLocked(pageCount uint32) {
	raiseChangeCounter(w.index.regions[0], pageCount)
}

// raiseChangeCounter rewrites both copies of the index header at the start of region.
func raiseChangeCounter(region []byte, pageCount uint32) {
	order := binary.NativeEndian
	header := slices.Clone(region[:indexChecksumOffset])
	order.PutUint32(header[indexChangeCounterOffset:], order.Uint32(header[indexChangeCounterOffset:])+1)
	order.PutUint32(header[indexPageCountOffset:], pageCount)
	var firstSum, secondSum uint32
	for words := range slices.Chunk(header, 8) {
		firstSum += order.Uint32(words) + secondSum
		secondSum += order.Uint32(words[4:]) + firstSum
	}
	header = order.AppendUint32(order.AppendUint32(header, firstSum), secondSum)
	// A reader that sees two different copies asks for the write lock, and reads them again.
	copy(region[indexHeaderSize:], header)
	copy(region, header)
}
