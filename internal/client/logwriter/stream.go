package logwriter

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// maxFrameSize bounds the bytes in a frame of several records. A node reads that much without an allocation.
	maxFrameSize = 60 << 10
	// recordOverhead is the usual size in bytes of a wire.GuardedRecord without its name and payload.
	recordOverhead = 96
	// Up to defaultBusyRecordCount writers never wait for each other's round trips.
	defaultBusyRecordCount = 2
	// In the typical latency of one frame, a busy stream sends as many as it has waiting
	// records, up to maxFramesInFlight. The alternatives are in journal/commit-stream.md.
	maxFramesInFlight = 4
)

// stream carries the records of all of a process's databases whose logs are in one group.
//
// It has no goroutine and no timer. A writer that may send a frame becomes its leader: it sends the
// waiting records with its own, waits for the quorum, and wakes the other writers.
type stream struct {
	client     *cluster.Client
	shared     *Streams
	groupIndex placement.GroupIndex
	// typicalLatencies holds, by traffic class, the moving average of the latency of a write.
	typicalLatencies [transport.ClassCount]atomic.Int64

	mutex sync.Mutex
	queue []*streamEntry
	// inFlightCount is the number of records in the frames that are neither answered nor late. It is positive unless queue is empty.
	inFlightCount int
	lastSendTime  time.Time
}

type entryState uint32

const (
	entryWaiting entryState = iota
	// entryLeading obliges the writer to send the entry's frame.
	entryLeading
	entryCommitted
	// entryRejected means that the frame has ended without a quorum for this record.
	entryRejected
)

// streamEntry is the one record that a writer has in flight.
type streamEntry struct {
	writer *Writer
	// signal can differ between records, so other writers read it only while the state is entryWaiting.
	signal   transport.Signal
	record   wire.Record
	group    placement.LogGroup
	deadline time.Time
	state    atomic.Uint32
	// isGrowth is wire.GuardedRecord.IsGrowth.
	isGrowth bool

	// frame lists the entries of which this one is the leader, oldest first. The other fields are kept for their memory.
	frame     []*streamEntry
	request   wire.Append
	parts     []writePart
	followers []transport.Signal
}

// appendEntry returns once three members have the record of e.
func (s *stream) appendEntry(e *streamEntry, timeout time.Duration) error {
	defer func() { clear(e.request.Records) }()
	if size := len(e.record.Payload); size > cluster.MaxCommitClassPayloadSize {
		return s.replicateLargeWrite(e.buildWrite(e), size)
	}
	now := time.Now()
	e.deadline = now.Add(timeout)
	e.state.Store(uint32(entryWaiting))
	if isLeader := s.enqueueEntry(e, now); isLeader {
		e.state.Store(uint32(entryLeading))
	}
	for {
		switch entryState(e.state.Load()) {
		case entryWaiting:
			e.signal.Wait(transport.NoTimeout)
		case entryLeading:
			if err := s.replicateFrame(e); len(e.frame) == 1 {
				return err
			}
		case entryCommitted:
			return nil
		case entryRejected:
			// Alone, the record can wait for its lease or its epoch without delaying others.
			return s.replicateWrite(e.buildWrite(e))
		}
	}
}

func (s *stream) enqueueEntry(e *streamEntry, now time.Time) (isLeader bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isLeader = s.isFrameDueLocked(now); isLeader {
		s.startFrameLocked(e, now)
	} else {
		s.queue = append(s.queue, e)
	}
	return isLeader
}

// isFrameDueLocked spaces the frames of a busy stream evenly, so that a record waits at most one round trip.
func (s *stream) isFrameDueLocked(now time.Time) bool {
	frameCount := min(max(len(s.queue), 1), maxFramesInFlight)
	return s.inFlightCount < s.shared.busyRecordCount || now.Sub(s.lastSendTime) >= s.getTypicalLatency(transport.ClassCommit)/time.Duration(frameCount)
}

func (s *stream) getTypicalLatency(class transport.TrafficClass) time.Duration {
	return time.Duration(s.typicalLatencies[class].Load())
}

// startFrameLocked gives leader the oldest waiting entries that fit in its frame.
func (s *stream) startFrameLocked(leader *streamEntry, now time.Time) {
	count := 0
	for size := leader.getSize(); count < len(s.queue) && size+s.queue[count].getSize() <= maxFrameSize; count++ {
		size += s.queue[count].getSize()
	}
	leader.frame = append(append(leader.frame[:0], s.queue[:count]...), leader)
	s.inFlightCount += len(leader.frame)
	if s.queue = slices.Delete(s.queue, 0, count); len(s.queue) == 0 {
		// After a full frame, the next one is due at once.
		s.lastSendTime = now
	}
}

// releaseRecords ends the flight of count records, and starts the next frame if it is due.
func (s *stream) releaseRecords(count int) {
	now := time.Now()
	s.mutex.Lock()
	if s.inFlightCount -= count; len(s.queue) == 0 || !s.isFrameDueLocked(now) {
		s.mutex.Unlock()
		return
	}
	leader := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	s.startFrameLocked(leader, now)
	s.mutex.Unlock()
	signal := leader.signal
	leader.state.Store(uint32(entryLeading))
	signal.Notify()
}

// replicateFrame sets the state of each entry in the frame of leader.
func (s *stream) replicateFrame(leader *streamEntry) (err error) {
	w := leader.buildWrite(leader.frame...)
	w.inFlightCount = len(leader.frame)
	s.shared.selector.recordCount.Add(int64(len(leader.frame)))
	// The other writers must wake even after a panic.
	defer func() {
		for index, e := range leader.frame {
			state := entryRejected
			if w.parts[index].hasQuorum {
				state = entryCommitted
			}
			if e != leader {
				leader.followers = append(leader.followers, e.signal)
			}
			e.state.Store(uint32(state))
		}
		transport.NotifyAll(leader.followers)
		leader.followers = leader.followers[:0]
	}()
	return s.replicateWrite(w)
}

func (e *streamEntry) getSize() int {
	return recordOverhead + len(e.writer.lease.Name) + len(e.record.Payload)
}

// buildWrite returns the write of entries, in the memory of e.
func (e *streamEntry) buildWrite(entries ...*streamEntry) write {
	e.request.Records, e.parts = slices.Grow(e.request.Records[:0], len(entries))[:len(entries)], e.parts[:0]
	for index, entry := range entries {
		e.request.Records[index].Record, e.request.Records[index].IsGrowth = entry.record, entry.isGrowth
		e.parts = append(e.parts, writePart{writer: entry.writer, group: entry.group, guard: &e.request.Records[index].Guard})
	}
	return write{class: transport.ClassCommit, request: &e.request, parts: e.parts, signal: e.signal, deadline: entries[0].deadline}
}
