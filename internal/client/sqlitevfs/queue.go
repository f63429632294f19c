package sqlitevfs

// #include "shared.h"
import "C"

import (
	"encoding/binary"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

type queuedWrite struct {
	frameHeader, data []byte
	offset            int64
}

func (f *file) listQueuedWrites(yield func(queuedWrite) bool) {
	for queue := getBytes(f.state.queue, f.state.queue_size); len(queue) > 0; {
		write := (*C.picket_queued_write)(unsafe.Pointer(&queue[0]))
		queue = queue[C.sizeof_picket_queued_write:]
		if !yield(queuedWrite{getBytes(unsafe.Pointer(&write.frame_header), frameHeaderSize), queue[:write.size], int64(write.offset)}) {
			return
		}
		queue = queue[write.size:]
	}
}

// prepareQueuedWrites tells the volume which blocks the queue is about to write.
func (f *file) prepareQueuedWrites() {
	blocks := make([]uint64, 0, 64) // The largest queue has fewer whole blocks.
	for write := range f.listQueuedWrites {
		switch {
		case len(write.data) != placement.BlockSize:
		case f.wal != nil:
			blocks = append(blocks, uint64(binary.BigEndian.Uint32(write.frameHeader)-1))
		default:
			blocks = append(blocks, uint64(write.offset/placement.BlockSize))
		}
	}
	f.database.volume.PrepareWrites(blocks)
}

// applyQueue performs the writes that queue.c has acknowledged. SQLite may ignore the failure of
// a read, so an error is repeated until dropQueue, which needs the end of the transaction.
func (f *file) applyQueue() error {
	if f.state.queue_size == 0 {
		f.queueError = nil // The glue has dropped the frames that SQLite has rolled back.
		return nil
	}
	f.prepareQueuedWrites()
	for write := range f.listQueuedWrites {
		switch {
		case f.queueError != nil:
		case f.wal != nil:
			f.queueError = f.wal.appendFrame(write.frameHeader, write.data, write.offset, commitNow)
		default:
			f.queueError = f.writeTransaction(write.data, write.offset)
		}
	}
	if f.queueError == nil {
		f.dropQueue()
	}
	return f.queueError
}

// rewriteFrame replaces the page of an uncommitted frame, in the queue if that has the frame. It does not apply the queue: from SQLite
// 3.55 on, this call can also be the first after a rollback to a savepoint, and the queue then has frames that are rolled back.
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
