package sqlitevfs

// #include "shared.h"
import "C"

import "unsafe"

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

// applyQueue performs the writes that queue.c has acknowledged. SQLite may ignore the failure of
// a read, so an error is repeated until dropQueue, which needs the end of the transaction.
func (f *file) applyQueue() error {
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

// drainQueue is applyQueue for a call whose failure makes SQLite abandon the transaction.
func (f *file) drainQueue() error {
	defer f.dropQueue()
	return f.applyQueue()
}

func (f *file) dropQueue() { f.state.queue_size, f.queueError = 0, nil }
