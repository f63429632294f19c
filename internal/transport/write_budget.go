package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxChunkBudgetSize keeps a log busy: it flushes one buffer of 16 MiB while it fills another.
	maxChunkBudgetSize = 40 << 20
	maxPartBudgetSize  = 48 << 20
	// maxChunkWait leaves a chunk that is admitted as long again for its write.
	maxChunkWait = CallTimeout / 2
	// maxPartWait is short because the records and chunks of a process wait behind its part in the socket.
	maxPartWait = time.Second
	// writeCheckInterval is the longest time for which an incomplete frame counts, so that slow senders cannot fill a budget.
	writeCheckInterval = 100 * time.Millisecond
)

// writeBudget bounds the memory of one kind of large request that waits for the disk. Such a frame is read only while
// the unanswered ones leave space for it. Connections wait in the order of their arrival, and so take turns.
type writeBudget struct {
	maxSize int
	// maxWait is the time after which a waiting frame is read for its handler to refuse; see ExceedsWriteBudget.
	maxWait time.Duration

	mutex sync.Mutex
	// unansweredSize counts the complete requests, and incompleteSize the frames that were admitted since the last check.
	unansweredSize, incompleteSize int
	checkCount                     int
	waiting                        []*writeAdmission
	isCheckScheduled               bool
}

// writeBudgets separates chunks from parts, so that a commit never needs the memory of a checkpoint that waits for a fold.
type writeBudgets struct {
	chunks, parts writeBudget
}

func newWriteBudgets() *writeBudgets {
	return &writeBudgets{
		chunks: writeBudget{maxSize: maxChunkBudgetSize, maxWait: maxChunkWait},
		parts:  writeBudget{maxSize: maxPartBudgetSize, maxWait: maxPartWait},
	}
}

// findBudget returns nil for a request that holds its payload only briefly, as a frame of records does.
func (b *writeBudgets) findBudget(requestType wire.Type) *writeBudget {
	switch requestType {
	case (*wire.WriteChunk)(nil).GetType():
		return &b.chunks
	case (*wire.WriteShard)(nil).GetType(), (*wire.WriteHint)(nil).GetType():
		return &b.parts
	}
	return nil
}

// writeAdmission is the state of one request. writeBudget.mutex guards the fields after size, which are constant once it has waited.
type writeAdmission struct {
	budget     *writeBudget
	connection *serverConnection
	size       int

	// checkCount is that of the budget at the arrival of the frame, and from its admission on at that.
	checkCount           int
	isWaiting, isRefused bool
}

// requestAdmission keeps connection saturated while its frame of size bytes waits.
func (b *writeBudget) requestAdmission(connection *serverConnection, size int) *writeAdmission {
	b.mutex.Lock()
	admission := &writeAdmission{budget: b, connection: connection, size: size, checkCount: b.checkCount, isWaiting: true}
	connection.activeSize.Add(maxActiveSize)
	b.waiting = append(b.waiting, admission)
	b.dispatchAndUnlock(admission)
	return admission
}

// dispatchAndUnlock resumes the connections whose wait has ended. The caller itself continues with running, which may be nil.
func (b *writeBudget) dispatchAndUnlock(running *writeAdmission) {
	var resumed []*serverConnection
	endedCount := 0
	for _, next := range b.waiting {
		// Counting checks, and not time, keeps a pause of the server from refusing any.
		if b.unansweredSize+b.incompleteSize < b.maxSize {
			b.incompleteSize, next.checkCount = b.incompleteSize+next.size, b.checkCount
		} else if next.isRefused = time.Duration(b.checkCount-next.checkCount)*writeCheckInterval > b.maxWait; !next.isRefused {
			break
		}
		next.isWaiting, endedCount = false, endedCount+1
		if next.connection.activeSize.Add(-maxActiveSize); next != running {
			resumed = append(resumed, next.connection)
		}
	}
	b.waiting = slices.Delete(b.waiting, 0, endedCount)
	if len(b.waiting) > 0 && !b.isCheckScheduled {
		b.isCheckScheduled = true
		time.AfterFunc(writeCheckInterval, b.checkWaitingFrames)
	}
	b.mutex.Unlock()
	for _, connection := range resumed {
		connection.flushFrames()
	}
}

func (b *writeBudget) checkWaitingFrames() {
	b.mutex.Lock()
	b.checkCount, b.incompleteSize, b.isCheckScheduled = b.checkCount+1, 0, false
	b.dispatchAndUnlock(nil)
}

func (a *writeAdmission) isPending() bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.isWaiting
}

// startRequest follows the last byte of the frame, and finishRequest its reply. a may be nil for both.
func (a *writeAdmission) startRequest() {
	if a == nil || a.isRefused {
		return
	}
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unansweredSize += a.size; a.checkCount == b.checkCount {
		b.incompleteSize -= a.size
	}
}

func (a *writeAdmission) finishRequest() {
	if a == nil || a.isRefused {
		return
	}
	a.budget.mutex.Lock()
	a.budget.unansweredSize -= a.size
	a.budget.dispatchAndUnlock(nil)
}

// ExceedsWriteBudget reports whether the request of responder has waited in vain for memory. The handler must refuse it at once.
func ExceedsWriteBudget(responder Responder) bool {
	call, hasConnection := responder.(*serverCall)
	return hasConnection && call.admission != nil && call.admission.isRefused
}
