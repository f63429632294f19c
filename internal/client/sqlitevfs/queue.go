package sqlitevfs

// #include "call.h"
// #include "shared.h"
import "C"

import (
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/prefetch"
)

type queuedWrite struct {
	frameHeader, data []byte
	offset            int64
}

func (f *file) listQueuedWrites(yield func(queuedWrite) bool) {
	listWrites(getBytes(f.state.queue, f.state.queue_size), yield)
}

func (f *file) applyWrites(queue []byte) {
	if len(queue) == 0 {
		return
	}
	volume.Variant = int(C.picket_variant)
	variant, start := volume.StartTrial()
	defer volume.FinishTrial(0, variant, start, len(queue)/4096)
	if variant&128 != 0 {
		for offset := 0; offset < len(queue); offset += 4096 + C.sizeof_picket_queued_write {
			prefetch.LoadValue(&queue[offset])
		}
	}
	if variant&16 != 0 {
		blocks := make([]uint64, 0, 64)
		listWrites(queue, func(write queuedWrite) bool {
			blocks = append(blocks, uint64(write.offset/4096))
			return true
		})
		f.database.volume.PrepareWrites(blocks)
	}
	rest := queue
	listWrites(queue, func(write queuedWrite) bool {
		if variant&256 != 0 || variant&512 != 0 && len(rest) == len(queue) {
			f.database.volume.LoadCachedBlock(write.offset)
			prefetch.LoadBytes(write.data)
		}
		rest = rest[C.sizeof_picket_queued_write+len(write.data):]
		listWrites(rest, func(next queuedWrite) bool {
			if variant&2 != 0 {
				f.database.volume.LoadCachedBlock(next.offset)
			}
			if variant&1 != 0 {
				prefetch.LoadBytes(rest[:min(len(rest), len(next.data)+2*C.sizeof_picket_queued_write)])
			}
			return false
		})
		switch {
		case f.queueError != nil:
		case f.wal != nil:
			f.queueError = f.wal.appendFrame(write.frameHeader, write.data, write.offset, commitNow)
		default:
			f.queueError = f.writeTransaction(write.data, write.offset)
		}
		return true
	})
}

func listWrites(queue []byte, yield func(queuedWrite) bool) {
	for len(queue) > 0 {
		write := (*C.picket_queued_write)(unsafe.Pointer(&queue[0]))
		queue = queue[C.sizeof_picket_queued_write:]
		if !yield(queuedWrite{getBytes(unsafe.Pointer(&write.frame_header), frameHeaderSize), queue[:write.size], int64(write.offset)}) {
			return
		}
		queue = queue[write.size:]
	}
}

// applyQueue performs the writes that queue.c has acknowledged. SQLite may ignore the failure of
// a read, so an error is repeated until dropQueue, which needs the end of the transaction.
func (f *file) applyQueue() error {
	if f.state.queue_size == 0 {
		f.queueError = nil // The glue has dropped the frames that SQLite has rolled back.
	}
	f.applyWrites(getBytes(f.state.queue, f.state.queue_size))
	if f.queueError == nil {
		f.dropQueue()
	}
	return f.queueError
}

// rewriteFrame replaces the page of an uncommitted frame, in the queue if that has the frame. It does not apply the queue: from SQLite
// 3.55 on, this call can also be the first of a transaction, and the queue then has frames that are rolled back.
func (f *file) rewriteFrame(page []byte, offset int64) error {
	isQueued := false
	for write := range f.listQueuedWrites {
		if write.offset == offset && len(write.data) == len(page) {
			copy(write.data, page)
			isQueued = true
		}
	}
	if isQueued {
		return nil
	}
	return f.wal.rewriteFrame(page, offset)
}

// drainQueue is applyQueue for a call whose failure makes SQLite abandon the transaction.
func (f *file) drainQueue() error {
	defer f.dropQueue()
	return f.applyQueue()
}

func (f *file) dropQueue() { f.state.queue_size, f.queueError = 0, nil }
