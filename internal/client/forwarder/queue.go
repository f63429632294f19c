package forwarder

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxRequestSize bounds the bytes of a batch and of a request, unless they have only one record.
	maxRequestSize = 1 << 20
	// flushTimeout bounds the delay that a service adds to the close of a database, and flushPause the frequency of that delay.
	flushTimeout = 500 * time.Millisecond
	flushPause   = time.Minute
)

// Queue holds the records of one open database until the dispatcher takes them. It is safe for concurrent use.
type Queue struct {
	forwarder *Forwarder
	name      string
	// unsentCount is the number of this database's batches here and in all destinations. drained is notified when it reaches 0.
	unsentCount atomic.Int64
	drained     chan struct{}

	mutex   sync.Mutex
	batches []batch
	// lastRecordCount is that of the latest batch that the dispatcher has taken.
	lastRecordCount int
}

// batch has records that are immutable once it has left its queue.
type batch struct {
	wire.ForwardedLog
	queue *Queue
	size  int
	// isReleased says that queue.unsentCount omits this copy; see destination.skipsFlush.
	isReleased bool
}

// NewQueue returns a queue for the database called name.
func (f *Forwarder) NewQueue(name string) *Queue {
	return &Queue{forwarder: f, name: name, drained: make(chan struct{}, 1)}
}

// AddRecord copies a committed record, reports it as a gap, or drops it. It never waits for a service. isLate is wire.TimedRecord.IsLate.
func (q *Queue) AddRecord(record *wire.Record, isLate bool) {
	switch {
	case !q.forwarder.isEnabled():
	case record.IsSelfContained():
		q.appendRecord(record, isLate, false)
	case wire.GetRecordKind(record.Payload) == wire.RecordChunkIndex:
		q.appendRecord(&wire.Record{Position: record.Position}, isLate, true)
	}
}

// AddDeletion reports that of a snapshot. The queue must get no record.
func (q *Queue) AddDeletion() {
	if q.forwarder.isEnabled() {
		q.appendRecord(&wire.Record{}, false, false)
	}
}

func (q *Queue) appendRecord(record *wire.Record, isLate, isGap bool) {
	f := q.forwarder
	timed := wire.TimedRecord{Record: *record, Time: f.client.Clock().Microseconds(), IsLate: isLate}
	size := timed.EstimateSize()
	if queuedSize := f.queuedSize.Add(int64(size)); queuedSize > maxQueuedSize {
		f.queuedSize.Add(-int64(size))
		return
	} else if queuedSize >= maxRequestSize/2 {
		defer channels.Notify(f.flushRequests)
	}
	timed.Payload = bytes.Clone(record.Payload)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.batches) == 0 {
		f.addReadyQueue(q)
	}
	if len(q.batches) == 0 || isGap || q.batches[len(q.batches)-1].IsGap || q.batches[len(q.batches)-1].size+size > maxRequestSize {
		timelineID := f.client.GetView().Tracker.GetHistory().GetPosition().TimelineID
		q.batches = append(q.batches, batch{wire.ForwardedLog{Name: q.name, TimelineID: timelineID, Records: make([]wire.TimedRecord, 0, q.lastRecordCount+1), IsGap: isGap}, q, 0, false})
		q.unsentCount.Add(1)
	}
	last := &q.batches[len(q.batches)-1]
	last.Records, last.size = append(last.Records, timed), last.size+size
}

func (q *Queue) takeBatches() (batches []batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches, q.batches = q.batches, nil
	for _, taken := range batches {
		q.forwarder.queuedSize.Add(-int64(taken.size))
		q.lastRecordCount = len(taken.Records)
	}
	return batches
}

func releaseBatches(batches []batch) {
	for _, released := range batches {
		if !released.isReleased && released.queue.unsentCount.Add(-1) == 0 {
			channels.Notify(released.queue.drained)
		}
	}
}

// StartFlush sends the queued records without the usual delay.
func (q *Queue) StartFlush() {
	if q.unsentCount.Load() > 0 {
		channels.Notify(q.forwarder.flushRequests)
	}
}

// AwaitFlush follows StartFlush. It waits up to flushTimeout until the services have the records, because the process may exit next.
func (q *Queue) AwaitFlush(ctx context.Context) {
	f := q.forwarder
	defer time.AfterFunc(lateCopyDelay, f.sendLateCopies).Stop()
	for deadline := time.Now().Add(flushTimeout); q.unsentCount.Load() > 0 && int64(f.client.Clock()) >= f.flushResumeTime.Load(); {
		select {
		case <-q.drained:
		case <-time.After(time.Until(deadline)):
			f.flushResumeTime.Store(int64(f.client.Clock() + flushPause))
		case <-ctx.Done():
			return
		}
	}
}
