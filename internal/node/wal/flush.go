package wal

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	minBufferSize = 16 << 10
	// A buffer is never freed, so it exceeds maxBufferSize only if reserved entries need that.
	maxBufferSize = maxPendingSize + minBufferSize
	// latencySampleCount is the inverse of the weight of one flush in Statistics.FlushLatency.
	latencySampleCount = 8
	// latencyLifetime is the time without a flush after which Statistics.FlushLatency is unknown.
	latencyLifetime = 10 * time.Second
)

// Waiter learns the outcome of a flush. Its methods must not block.
type Waiter interface {
	// NotifyDurable is called once, with nil if the sequence is durable.
	NotifyDurable(err error)
	// FinishNotify is called after NotifyDurable of all waiters of the same flush, so that they can batch their replies.
	FinishNotify()
}

// batch is the entries of one flush.
type batch struct {
	start   uint64
	data    []byte
	waiters []Waiter
	extents []extent
	hasCopy bool
}

func (b *batch) getEnd() uint64 { return b.start + uint64(len(b.data)) }

// extendData adds size bytes to the data and returns them. The capacity stays a multiple of the sector size.
func (b *batch) extendData(size int) []byte {
	oldSize := len(b.data)
	if oldSize+size > cap(b.data) {
		capacity := max(minBufferSize, 2*cap(b.data), int(alignUp(uint64(oldSize+size), disk.Alignment)))
		if oldSize+size <= maxBufferSize {
			capacity = min(capacity, maxBufferSize)
		}
		b.data = append(disk.AllocateAligned(capacity)[:0], b.data...)
	}
	b.data = b.data[:oldSize+size]
	return b.data[oldSize:]
}

func notifyWaiters(waiters []Waiter, err error) {
	for _, waiter := range waiters {
		waiter.NotifyDurable(err)
	}
	for _, waiter := range waiters {
		waiter.FinishNotify()
	}
}

// AddWaiter notifies waiter when sequence is durable or the log has stopped,
// on the caller's goroutine if that is already so. It does not start a flush.
func (l *Log) AddWaiter(sequence Sequence, waiter Waiter) {
	l.mutex.Lock()
	var err error
	switch {
	case uint64(sequence) <= l.durableEnd:
	case l.err != nil:
		err = l.err
	default:
		target := l.pending
		if uint64(sequence) <= l.pending.start {
			target = l.flushing
		}
		target.waiters = append(target.waiters, waiter)
		l.mutex.Unlock()
		return
	}
	l.mutex.Unlock()
	waiter.NotifyDurable(err)
	waiter.FinishNotify()
}

type channelWaiter chan error

func (c channelWaiter) NotifyDurable(err error) { c <- err }
func (c channelWaiter) FinishNotify()           {}

// WaitDurable flushes and blocks until sequence is durable.
func (l *Log) WaitDurable(sequence Sequence) error {
	result := make(channelWaiter, 1)
	l.AddWaiter(sequence, result)
	if len(result) == 0 {
		l.writePending()
	}
	return <-result
}

// StartFlush makes all appended entries durable in the background.
func (l *Log) StartFlush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending.data) > 0 {
		channels.Notify(l.flushSignal)
	}
}

// Flush returns when the waiters of the appended entries have been notified. It writes on the caller's
// goroutine unless a flush is running. A caller that went on appending meanwhile would keep all later
// flushes in the background, at the cost of a wake-up for each entry.
func (l *Log) Flush() {
	if isDeferred := l.writePending(); isDeferred {
		// The waiters receive the error.
		_ = l.WaitDurable(l.GetEnd())
	}
}

// writePending writes the appended entries and notifies their waiters. If a flush is
// running it returns at once, and the entries are flushed in the background after that one.
func (l *Log) writePending() (isDeferred bool) {
	l.mutex.Lock()
	if isEmpty := len(l.pending.data) == 0; isEmpty || l.flushing != nil || l.err != nil {
		l.mutex.Unlock()
		return !isEmpty
	}
	current := l.beginFlushLocked()
	l.mutex.Unlock()

	startTime := time.Now()
	err := l.writeExtents(current)
	latency := time.Since(startTime)
	if err != nil {
		err = l.stopLog(fmt.Errorf("flush %d bytes at position %d of log %s: %w", len(current.data), current.start, l.pool.directory, err))
	}

	l.mutex.Lock()
	l.flushing = nil
	if err == nil {
		l.durableEnd = current.getEnd()
		l.updateMirrorLocked()
		l.flushLatencies.AddSample(latency)
		l.statistics.FlushCount++
		l.statistics.WrittenBytes += alignUp(uint64(len(current.data)), l.sectorSize)
		l.statistics.FlushLatency += (latency - l.statistics.FlushLatency) / latencySampleCount
		l.flushTime = startTime.Add(latency)
	}
	l.mutex.Unlock()
	l.StartFlush()

	notifyWaiters(current.waiters, err)
	clear(current.waiters)
	current.data, current.waiters = current.data[:0], current.waiters[:0]
	l.mutex.Lock()
	l.freeBatches = append(l.freeBatches, current)
	l.mutex.Unlock()
	l.goroutines.Done()
	return false
}

// beginFlushLocked pads the pending batch, replaces it with an empty one and returns it.
func (l *Log) beginFlushLocked() *batch {
	// Close waits for a flush on a caller's goroutine as for its own goroutines.
	l.goroutines.Add(1)
	current := l.pending
	padded := current.data[:alignUp(uint64(len(current.data)), l.sectorSize)]
	clear(padded[len(current.data):])
	current.extents = l.appendExtentsLocked(current.extents[:0], current.start, padded)
	if current.hasCopy {
		current.hasCopy = false
		padding := uint64(len(padded) - len(current.data))
		l.segments[(current.getEnd()-1)/l.segmentSize-l.firstSegment].copyPadding += padding
		l.copyPadding += padding
	}

	if last := len(l.freeBatches) - 1; last >= 0 {
		l.pending, l.freeBatches = l.freeBatches[last], l.freeBatches[:last]
	} else {
		l.pending = &batch{}
	}
	l.pending.start = current.start + uint64(len(padded))
	l.flushing = current
	l.signalProgressLocked()
	return current
}

func (l *Log) writeExtents(b *batch) error {
	for _, part := range b.extents {
		if err := l.overwriteExtent(part); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) runFlusher() {
	for {
		select {
		case <-l.flushSignal:
			l.writePending()
		case <-l.stopped:
			return
		}
	}
}
