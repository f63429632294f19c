package engine

import (
	"errors"
	"fmt"
	"math"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

// A worker can change its shared memory at any time. The engine works on a copy of each call and FileState, which this file validates.
// Only the Claims are read in place, and any value of theirs at worst delays other connections. The content of pages is opaque, as on a local file.

const (
	// maxOffset exceeds every offset in a database or a WAL, and keeps sums from overflowing.
	maxOffset = 1 << 50
	// retainedQueueCapacity bounds the copy of the write queue that a file keeps between transactions.
	retainedQueueCapacity = 64 << 10
)

var errInvalidToken = errors.New("the connection's token has been overwritten")

func isValidOffset(offset int64) bool { return offset >= 0 && offset <= maxOffset }

func isValidPageSize(size int64) bool {
	return size >= engineabi.MinPageSize && size <= engineabi.MaxPageSize && size&(size-1) == 0
}

func validateMessage(c Call) error {
	isValid := c.Operation >= engineabi.OpClose && c.Operation < engineabi.OperationCount && isValidOffset(c.Offset)
	switch c.Operation {
	case engineabi.OpOpen:
		isValid = true
	case engineabi.OpCommit:
		isValid = isValid || c.Offset == engineabi.UnknownSizeLimit || c.Offset == math.MaxInt64
	case engineabi.OpRunPragma:
		isValid = len(c.Payload) > 0
	case engineabi.OpReadWAL, engineabi.OpWriteWAL:
		isValid = isValid && isValidPageSize(int64(len(c.Payload)))
	default:
	}
	if !isValid {
		return fmt.Errorf("invalid message %+v", *c.Message)
	}
	return nil
}

func (f *file) validateJournalMode(operation engineabi.Operation) error {
	switch operation {
	case engineabi.OpConfirmWALCommit, engineabi.OpRevokeCommit, engineabi.OpOpenWAL, engineabi.OpCloseWAL, engineabi.OpReadWAL,
		engineabi.OpCountFrames, engineabi.OpWriteWAL, engineabi.OpLockIndex, engineabi.OpUnlockIndex:
		if isOpen := f.wal != nil; isOpen == (operation == engineabi.OpOpenWAL) {
			return fmt.Errorf("operation %d does not suit the connection, for which an open WAL is %t", operation, isOpen)
		}
	default:
	}
	return nil
}

func validateQueue(queue []byte, isWAL bool) error {
	const headerSize = int64(unsafe.Sizeof(engineabi.QueuedWrite{}))
	for len(queue) > 0 {
		var write engineabi.QueuedWrite
		copy((*[headerSize]byte)(unsafe.Pointer(&write))[:], queue)
		if write.Size <= 0 || write.Size%engineabi.MinPageSize != 0 || write.Size > int64(len(queue))-headerSize || !isValidOffset(write.Offset) ||
			write.Frame.CommitPageCount != 0 || isWAL != (write.Frame.PageNumber != 0) {
			return fmt.Errorf("invalid queued write %+v, with %d bytes left in the queue", write, len(queue))
		}
		queue = queue[headerSize+write.Size:]
	}
	return nil
}

func (f *file) hasValidToken() bool { return f.claims.Token.Load() == f.token }

// CheckFiles returns an error if the worker has overwritten the state of an open file. It may overlap any call.
func (w *Worker) CheckFiles() (hasFiles bool, err error) {
	for f := range w.session.files.listValues {
		if hasFiles = true; !f.hasValidToken() {
			return true, errInvalidToken
		}
	}
	return hasFiles, nil
}

// loadFlag accepts any byte.
func loadFlag(flag *bool) bool { return *(*byte)(unsafe.Pointer(flag)) != 0 }

// importCall copies the fields that the glue writes to f.state, and replaces c.Queue with a copy.
func (f *file) importCall(c *Call) error {
	if !f.hasValidToken() {
		return errInvalidToken
	}
	state, shared := &f.state, f.sharedState
	state.Snapshot, state.QueueSize, state.WriteCount = shared.Snapshot, shared.QueueSize, shared.WriteCount
	state.HasFailedRead, state.HasTransaction = loadFlag(&shared.HasFailedRead), loadFlag(&shared.HasTransaction)
	state.HasFrames, state.HasUnsyncedPages = loadFlag(&shared.HasFrames), loadFlag(&shared.HasUnsyncedPages)
	if err := importHistory(&state.History, &shared.History); err != nil {
		return err
	}
	if state.QueueSize < 0 || int(state.QueueSize) > len(c.Queue) || !isValidOffset(state.Snapshot.Size) ||
		state.Snapshot.CommitNumber > f.database.state.CommitNumber.Load() {
		return fmt.Errorf("invalid queue size %d or snapshot %+v", state.QueueSize, state.Snapshot)
	}
	if err := f.validateJournalMode(c.Operation); err != nil {
		return err
	}
	if state.QueueSize == 0 && f.database.remoteWriter.Load() != f && cap(f.queueCopy) > retainedQueueCapacity {
		f.queueCopy = nil
	}
	if ignoresQueue := c.Operation == engineabi.OpReportReads || c.Operation == engineabi.OpRunAhead || c.Operation == engineabi.OpRead && f.wal != nil; ignoresQueue {
		c.Queue = nil
		return nil
	}
	f.queueCopy = append(f.queueCopy[:0], c.Queue[:state.QueueSize]...)
	c.Queue = f.queueCopy
	return validateQueue(c.Queue, f.wal != nil)
}

// copyHistoryHeader copies all fields but PrefetchedBlocks.
func copyHistoryHeader(destination, source *engineabi.ReadHistory) {
	type header = [unsafe.Offsetof(source.PrefetchedBlocks)]byte
	*(*header)(unsafe.Pointer(destination)) = *(*header)(unsafe.Pointer(source))
}

func importHistory(history, shared *engineabi.ReadHistory) error {
	copyHistoryHeader(history, shared)
	hasPages := history.InteriorCount > 0 || history.IndexLeafOffset != 0 || history.TableLeafOffset != 0
	isValid := history.PrefetchedCount <= engineabi.PrefetchedReadCapacity && (isValidPageSize(history.PageSize) || history.PageSize == 0 && !hasPages) &&
		isValidOffset(history.IndexLeafOffset) && isValidOffset(history.TableLeafOffset)
	for _, offset := range history.InteriorOffsets {
		isValid = isValid && isValidOffset(offset)
	}
	if !isValid {
		return fmt.Errorf("invalid history of reads, with page size %d and %d prefetched blocks", history.PageSize, history.PrefetchedCount)
	}
	copy(history.PrefetchedBlocks[:], shared.PrefetchedBlocks[:history.PrefetchedCount])
	return nil
}

// exportState copies f.state, apart from the Claims, to the worker.
func (f *file) exportState() {
	state, shared := &f.state, f.sharedState
	const size = unsafe.Offsetof(state.History) - unsafe.Offsetof(state.Snapshot)
	*(*[size]byte)(unsafe.Pointer(&shared.Snapshot)) = *(*[size]byte)(unsafe.Pointer(&state.Snapshot))
	copyHistoryHeader(&shared.History, &state.History)
}
