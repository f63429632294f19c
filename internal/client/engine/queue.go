package engine

import (
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

type queuedWrite struct {
	engineabi.QueuedWrite
	data []byte
}

func (f *file) listQueuedWrites(yield func(queuedWrite) bool) {
	const headerSize = unsafe.Sizeof(engineabi.QueuedWrite{})
	for queue := f.queue[:f.state.QueueSize]; len(queue) > 0; {
		header := *(*engineabi.QueuedWrite)(unsafe.Pointer((*[headerSize]byte)(queue)))
		queue = queue[headerSize:]
		if !yield(queuedWrite{header, queue[:header.Size]}) {
			return
		}
		queue = queue[header.Size:]
	}
}

// prepareQueuedWrites tells the volume which blocks the queue is about to write.
func (f *file) prepareQueuedWrites() {
	blocks := make([]uint64, 0, 64) // The largest queue has fewer whole blocks.
	for write := range f.listQueuedWrites {
		switch {
		case len(write.data) != placement.BlockSize:
		case f.wal != nil:
			blocks = append(blocks, uint64(write.Frame.PageNumber-1))
		default:
			blocks = append(blocks, uint64(write.Offset/placement.BlockSize))
		}
	}
	f.database.volume.PrepareWrites(blocks)
}

// applyQueue performs the writes that the glue has acknowledged. SQLite may ignore the failure of
// a read, so an error is repeated until dropQueue, which needs the end of the transaction.
func (f *file) applyQueue() error {
	if f.state.QueueSize == 0 {
		f.queueError = nil // The glue has dropped the frames that SQLite has rolled back.
		return nil
	}
	f.prepareQueuedWrites()
	var frameCount uint32
	for write := range f.listQueuedWrites {
		switch {
		case f.queueError != nil:
		case f.wal != nil:
			frameCount++
			f.queueError = f.wal.appendFrame(write.Frame, write.data, write.Offset, engineabi.CommitNow)
		default:
			f.queueError = f.writeTransaction(write.data, write.Offset)
		}
	}
	if f.queueError == nil { // Otherwise the glue can still withdraw all these frames.
		f.appliedCount += frameCount
		f.dropQueue()
	}
	return f.queueError
}

// drainQueue is applyQueue for a call whose failure makes SQLite abandon the transaction.
func (f *file) drainQueue() error {
	defer f.dropQueue()
	return f.applyQueue()
}

func (f *file) dropQueue() { f.state.QueueSize, f.queueError = 0, nil }
