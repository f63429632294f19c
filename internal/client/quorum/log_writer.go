package quorum

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// ownRecordTimeout bounds the wait for a record that no commit depends on yet.
const ownRecordTimeout = time.Second

// logWriter appends the records of one session. Beside the caller's commits it has its own
// empty records: a move without a commit, and the barrier after a reacquisition.
type logWriter struct {
	session *Session
	// lock is full while a record is being appended, and guards the other fields.
	lock        chan struct{}
	commitCount int
	// isClosed stops a commit that has raced with MoveLogHome, and whose chunks that may have passed.
	isClosed bool
	// chunkLSN is the LSN for which chunks were last written. An own record would separate them from their index.
	chunkLSN uint64
	// unfinished is an own record without a quorum, or nil. It changes no content, so it is sent again instead of failing the session.
	unfinished *wire.Record
	// stream is that of group, which stored the latest record.
	group  placement.LogGroup
	stream *stream
	entry  streamEntry
}

func newLogWriter(s *Session) *logWriter {
	return &logWriter{session: s, lock: make(chan struct{}, 1), entry: streamEntry{session: s, signal: transport.NewSignal(s.client.options.Network)}}
}

func (w *logWriter) releaseLock() { <-w.lock }

// Append makes commit the next record, and returns once three members have it
// on disk. Calls must not overlap. It does not retain commit.Payload.
func (s *Session) Append(commit Commit) (wire.Position, error) {
	if len(commit.Payload) > wire.MaxPayloadSize {
		return wire.Position{}, fmt.Errorf("record payload has %d bytes, limit %d", len(commit.Payload), wire.MaxPayloadSize)
	}
	if err := s.CheckLease(); err != nil {
		return wire.Position{}, err
	}
	w := s.writer
	w.lock <- struct{}{}
	defer w.releaseLock()
	if w.isClosed {
		return wire.Position{}, fmt.Errorf("%w: %q is being closed", ErrFailed, s.name)
	}
	err := w.finishOwnRecord(operationTimeout)
	if err == nil && !commit.Exists {
		// The home group alone shows whether a database exists.
		err = w.moveLog(placement.HomeGroup, operationTimeout)
	}
	if err != nil {
		return wire.Position{}, err
	}
	w.commitCount++
	record := s.buildRecord(commit, w.chooseNextGroup(commit.Size))
	if err := w.replicateRecord(record, operationTimeout); err != nil {
		return wire.Position{}, s.recordFailure(fmt.Errorf("the outcome of the commit at LSN %d is unknown: %w", record.LSN, err))
	}
	return record.Position, nil
}

// chooseNextGroup keeps the log of an empty database at home, where repair looks for the records of a load.
func (w *logWriter) chooseNextGroup(size uint64) placement.LogGroup {
	s := w.session
	view := s.client.view.Load()
	if size == 0 || view.Settings.ClusterVersion < placement.MovableLogVersion {
		return placement.HomeGroup
	}
	current := view.getLogGroup(s.getLogAddress()).Index
	if choose := s.client.options.ChooseLogGroup; choose != nil {
		return s.layout.GetLogGroup(s.name, choose(s.name, current))
	}
	return s.layout.GetLogGroup(s.name, s.client.selector.chooseGroup(view, s, current, w.commitCount))
}

func (s *Session) buildRecord(commit Commit, next placement.LogGroup) wire.Record {
	previous := s.getCommitted()
	record := wire.Record{
		Position:         wire.Position{LSN: previous.LSN + 1, Size: commit.Size, Exists: commit.Exists, Next: next},
		PreviousChecksum: previous.Checksum, OriginEpoch: s.epoch.Load(), Payload: commit.Payload,
	}
	record.Checksum = record.ComputeChecksum()
	return record
}

// replicateRecord stores record in the group that its committed predecessor names.
func (w *logWriter) replicateRecord(record wire.Record, timeout time.Duration) error {
	stream := w.selectStream()
	w.session.setInFlight(record.Position)
	w.entry.record, w.entry.group = record, w.group
	err := stream.appendEntry(&w.entry, timeout)
	w.entry.record.Payload = nil
	if err == nil {
		w.session.setCommitted(record.Position, w.unfinished != nil)
	}
	return err
}

// selectStream sets group and stream to those of the next LSN.
func (w *logWriter) selectStream() *stream {
	s := w.session
	if group := s.getCommitted().Next; w.stream == nil || group != w.group {
		w.group, w.stream = group, s.client.getStream(s.layout.ResolveLogGroup(s.name, group))
	}
	return w.stream
}

// WriteChunk stores payload on three members for the next Append to index.
// Concurrent calls are pipelined. A failure commits nothing.
func (s *Session) WriteChunk(payload []byte) (wire.ChunkID, error) {
	if err := s.CheckLease(); err != nil {
		return wire.ChunkID{}, err
	}
	w, request := s.writer, &wire.WriteChunk{Payload: payload}
	deadline := time.Now().Add(operationTimeout)
	w.lock <- struct{}{}
	err := w.finishOwnRecord(time.Until(deadline))
	w.chunkLSN = s.getCommitted().LSN + 1
	request.ID.LSN = w.chunkLSN
	stream := w.selectStream()
	part := writePart{session: s, group: w.group, guard: &request.Guard}
	if w.releaseLock(); err != nil {
		return wire.ChunkID{}, err
	}
	request.ID.Checksum = wire.ComputeChunkChecksum(payload)
	large := write{request: request, parts: []writePart{part}, signal: transport.NewSignal(s.client.options.Network)}
	if err := stream.replicateLargeWrite(large, len(payload)); err != nil {
		return wire.ChunkID{}, fmt.Errorf("%w: write a chunk for LSN %d: %w", ErrUnavailable, request.ID.LSN, err)
	}
	return request.ID, nil
}
