package sqlitevfs

// #include "glue.h"
import "C"

import (
	"sync/atomic"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// shared.h describes these types.
type (
	databaseState  = C.picket_database_state
	fileState      = C.picket_file_state
	walState       = C.picket_wal_state
	walHandleState = C.picket_wal_handle_state
	sharedBool     = C.bool
	// slotSet is a bit set of the WAL index's lock slots.
	slotSet = C.uint8_t
)

const (
	opensAllowed = C.OPENS_ALLOWED
	opensBlocked = C.OPENS_BLOCKED
	opensWaiting = C.OPENS_WAITING

	statusFailed    uint32 = C.STATUS_FAILED
	statusUnsettled uint32 = C.STATUS_UNSETTLED
	statusHandover  uint32 = C.STATUS_HANDOVER
	generationUnit  uint32 = C.STATUS_GENERATION_UNIT
)

// reportsPerWindow is the number of times that the glue reports its reads while a scan passes one read-ahead window.
const reportsPerWindow = 16

func getAtomic(word *C.uint32_t) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(word)) }

func (d *Database) getStatus() *atomic.Uint32 { return getAtomic(&d.state.status) }

func (d *Database) getGeneration() C.uint32_t {
	return C.uint32_t(d.getStatus().Load() &^ (generationUnit - 1))
}

func (d *Database) publishVolume() {
	*(*volume.SharedState)(unsafe.Pointer(&d.state.volume)) = d.volume.GetSharedState()
}

// pinState returns the address of f.state, which the glue may use until f is closed.
func (f *file) pinState(handle uintptr) uintptr {
	f.state.handle, f.state.database = C.uintptr_t(handle), &f.database.state
	f.state.generation = f.database.getGeneration()
	f.state.is_reader = C.bool(f.database.isReader)
	f.pinner.Pin(f)
	f.pinner.Pin(f.database)
	f.pinner.Pin(f.database.volume)
	f.pinner.Pin(f.database.state.volume.lease_deadline)
	return uintptr(unsafe.Pointer(&f.state))
}

// publishState ends each call of f. The call after an error goes to Go, which has the rules for it.
func (f *file) publishState(hasFailed bool) {
	hasUnfinishedCommit := false
	if f.wal != nil {
		hasUnfinishedCommit = f.wal.hasDeferred || f.wal.hasRevokedSnapshot || f.wal.commitError != nil
		if !f.wal.state.has_written {
			f.dropQueue() // SQLite has rolled its frames back.
		}
	}
	f.state.has_transaction = f.transaction != nil || f.wal == nil && f.state.queue_size > 0
	hasDiscardedPages := f.state.has_unsynced_pages && !f.state.has_transaction
	f.state.needs_go = hasDiscardedPages || C.bool(hasFailed || f.failure != nil || f.hasOutage || bool(f.state.has_failed_read) || hasUnfinishedCommit || f.queueError != nil || f.isCacheStale && !f.database.isReader)
}

// publishCountsLocked follows each change of the fields that it copies.
func (w *sharedWAL) publishCountsLocked() {
	getAtomic(&w.shared.page_size).Store(uint32(w.pageSize))
	getAtomic(&w.shared.folded_count).Store(uint32(w.foldedCount))
	getAtomic(&w.shared.committed_count).Store(uint32(w.committedCount))
	atomic.StoreInt64((*int64)(&w.shared.retained_size), w.retainedSize)
}

func (w *sharedWAL) getRetainedSize() int64 {
	return atomic.LoadInt64((*int64)(&w.shared.retained_size))
}

// publishFramesLocked precedes the commit of the uncommitted frames to the volume.
func (w *sharedWAL) publishFramesLocked() {
	for frameIndex := w.committedCount; frameIndex < len(w.framePages); frameIndex++ {
		pageIndex := w.framePages[frameIndex]
		getAtomic(&w.shared.class_frame_counts[pageIndex%C.PAGE_CLASS_COUNT]).Store(uint32(frameIndex + 1))
		if frameIndex < C.SHARED_FRAME_COUNT {
			getAtomic(&w.shared.frame_pages[frameIndex]).Store(pageIndex)
		}
	}
}

// publishTruncationLocked precedes a commit that removes pages from the volume. They can return without a frame.
func (w *sharedWAL) publishTruncationLocked() { w.setClassFrameCounts(len(w.framePages)) }

func (w *sharedWAL) retractFramesLocked() { w.setClassFrameCounts(0) }

func (w *sharedWAL) setClassFrameCounts(frameCount int) {
	for class := range w.shared.class_frame_counts {
		getAtomic(&w.shared.class_frame_counts[class]).Store(uint32(frameCount))
	}
}

// publishLockRulesLocked follows each change of deferred, isCheckpointStale or isIndexStale.
func (w *sharedWAL) publishLockRulesLocked() {
	var locksNeedGo uint32
	if w.deferred != nil || w.isCheckpointStale || w.isIndexStale {
		locksNeedGo = 1
	}
	getAtomic(&w.shared.locks_need_go).Store(locksNeedGo)
}

func (w *sharedWAL) getHolderCount(slot int) int32 {
	return atomic.LoadInt32((*int32)(&w.shared.holder_counts[slot]))
}

func (w *sharedWAL) lockSlot(slot int, isExclusive bool) bool {
	return bool(C.picket_lock_slot(&w.shared.holder_counts[slot], C.bool(isExclusive)))
}

func (w *sharedWAL) unlockSlot(slot int) { C.picket_unlock_slot(&w.shared.holder_counts[slot]) }

// reportReads passes the glue's history of reads to the volume's read-ahead.
func (f *file) reportReads() {
	history := &f.state.history
	for index := history.interior_count - min(history.interior_count, C.INTERIOR_READ_CAPACITY); index < history.interior_count; index++ {
		f.visitCachedPage(int64(history.interior_offsets[index%C.INTERIOR_READ_CAPACITY]), f.announceChildren)
	}
	if history.index_leaf_offset != 0 {
		f.prefetcher.RecordIndexLeaf(int64(history.index_leaf_offset))
	}
	if history.table_leaf_offset != 0 {
		f.visitCachedPage(int64(history.table_leaf_offset), f.prefetcher.RecordChains)
	}
	blocks := history.prefetched_blocks[:history.prefetched_count]
	if history.deferred_count = f.database.reportPrefetchedReads(blocks); f.prefetcher.IsScanning() {
		history.deferred_count = 0
		for _, block := range blocks {
			f.recordCachedBlock(int64(block) * C.BLOCK_SIZE)
		}
	}
	history.interior_count, history.prefetched_count, history.index_leaf_offset, history.table_leaf_offset = 0, 0, 0, 0
}

// reportPrefetchedReads returns the number of reads that the glue may collect for the next report.
func (d *Database) reportPrefetchedReads(blocks []C.uint32_t) (deferredCount C.uint64_t) {
	windowBlockCount := 0
	for _, block := range blocks {
		windowBlockCount = d.volume.ReportPrefetchedRead(uint64(block))
	}
	return C.uint64_t(min(windowBlockCount/reportsPerWindow, C.PREFETCHED_READ_CAPACITY))
}

// recordCachedBlock passes the pages that start in the block at blockOffset to the prefetcher.
func (f *file) recordCachedBlock(blockOffset int64) {
	pageSize := int64(f.state.history.page_size)
	for offset := blockOffset; pageSize > 0 && offset%pageSize == 0 && offset < blockOffset+C.BLOCK_SIZE; offset += pageSize {
		f.visitCachedPage(offset, func(page []byte) { f.prefetcher.RecordPage(f.database.volume, page, offset) })
	}
}

// visitCachedPage requires that the glue has recorded a page size.
func (f *file) visitCachedPage(offset int64, visit func(page []byte)) {
	buffer := chunkPool.Get().(*chunk)
	defer chunkPool.Put(buffer)
	if page := buffer[:min(f.state.history.page_size, chunkSize)]; f.database.volume.PeekAt(page, offset) {
		visit(page)
	}
}

// readBlockInC is the glue's lookup in the block cache. A test file cannot call C itself.
func readBlockInC(index *blockcache.SharedIndex, key blockcache.Key, data []byte) (isFound, isPrefetched bool) {
	status := C.picket_read_block((*C.picket_cache_index)(unsafe.Pointer(index)), C.uint64_t(key.Namespace),
		unsafe.Pointer(&data[0]), C.int(len(data)), C.uint64_t(key.Block*C.BLOCK_SIZE))
	return status != C.BLOCK_MISSING, status == C.BLOCK_PREFETCHED
}
