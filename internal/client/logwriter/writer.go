// Package logwriter appends to commit logs, moves them between groups, and trims them at checkpoints.
//
// A Writer builds the records of one database. A stream gathers the records of all writers that use one group into
// frames. A round replicates one frame or chunk to three members, and replaces those that fail or are late.
package logwriter

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/forwarder"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Commit is the content of a record.
type Commit struct {
	// Size is the file size in bytes after the commit.
	Size uint64
	// Exists is false for the commit that deletes the database.
	Exists  bool
	Payload []byte
	// Chunks are those that Payload indexes.
	Chunks []wire.ChunkID
	// Origin is wire.Checkpoint.Origin, which locates the shards of a bulk load.
	Origin string
	// Coroutine is nil, or the caller. After a successful Append it may be running on a poller, and must not block.
	Coroutine *coroutine.Coroutine
}

// Writer appends the records of one database. Beside the caller's commits it has its own
// empty records: a move without a commit, and the barrier after a reacquisition.
type Writer struct {
	client  *cluster.Client
	streams *Streams
	lease   *lease.Lease
	// Backup receives each committed record.
	Backup *forwarder.Queue
	positions
	chunks                         chunkTable
	hedgeCount, twoCopyCommitCount atomic.Uint64

	// chunkLSN is that of the running transaction's chunks, or 0. An own record would separate them from their index.
	chunkLSN atomic.Uint64
	// discardedLSN is that of the last chunks whose transaction has ended without a commit, or 0.
	discardedLSN atomic.Uint64

	// checkpointLSN is that of the latest checkpoint that the writer has sent.
	checkpointLSN         atomic.Uint64
	checkpointRequests    chan struct{}
	checkpointRequestTime time.Time
	// batchVerificationCount is the lease's verification count at the last successful verifyBatches.
	batchVerificationCount atomic.Uint64
	// contentVerificationCount is the same for verifyContent. hasStagedContent is set while a record that needs it is in flight.
	contentVerificationCount atomic.Uint64
	hasStagedContent         atomic.Bool

	// lock is full while a record is being appended, and guards the remaining fields.
	lock        chan struct{}
	commitCount int
	// barrierVerificationCount is the lease's verification count before the last barrier of prepareNextLSN.
	barrierVerificationCount uint64
	// isClosed stops a commit that has raced with MoveLogHome, and whose chunks that may have passed.
	isClosed bool
	// unfinished is an own record without a quorum, or nil. It changes no content, so it is sent again instead of failing the lease.
	unfinished *wire.Record
	// abandonedCommit is the last commit with an unknown outcome. storedCommit is its record, from its quorum until SettleCommit takes it.
	abandonedCommit wire.Position
	storedCommit    *wire.Record
	// stream is that of group, which stored the latest record.
	group  placement.LogGroup
	stream *stream
	entry  streamEntry
	// coroutineSignal is the signal of entry during replicateInCoroutine.
	coroutineSignal *transport.CoroutineSignal
}

// Status describes a writer.
type Status struct {
	// LSN is that of the last record of which the caller knows.
	LSN uint64
	// LogGroup is the group that will store the next record.
	LogGroup                       placement.GroupIndex
	HedgeCount, TwoCopyCommitCount uint64
}

// NewWriter returns the writer of the log that ownerLease protects. AppendBarrier must precede its first commit.
func (s *Streams) NewWriter(ownerLease *lease.Lease) *Writer {
	w := &Writer{client: s.client, streams: s, lease: ownerLease, lock: make(chan struct{}, 1), checkpointRequests: make(chan struct{}, 1)}
	w.entry.writer, w.entry.signal = w, transport.NewSignal(s.client.Network)
	w.Backup = s.forwarder.NewQueue(ownerLease.Name)
	w.coroutineSignal = transport.NewCoroutineSignal(s.client.Network)
	ownerLease.SetLog(w)
	return w
}

// GetStatus returns the writer's current state.
func (w *Writer) GetStatus() Status {
	reported, next := w.getReported()
	return Status{
		LSN: reported.LSN, LogGroup: w.lease.Layout.ResolveLogGroup(w.lease.Name, next),
		HedgeCount: w.hedgeCount.Load(), TwoCopyCommitCount: w.twoCopyCommitCount.Load(),
	}
}

func (w *Writer) releaseLock() { <-w.lock }

// Append makes commit the next record, and returns once three members have it
// on disk. Calls must not overlap. It does not retain commit.Payload.
func (w *Writer) Append(commit Commit) (wire.Position, error) {
	if len(commit.Payload) > wire.MaxPayloadSize {
		return wire.Position{}, fmt.Errorf("record payload has %d bytes, limit %d", len(commit.Payload), wire.MaxPayloadSize)
	}
	if err := w.lease.CheckLease(); err != nil {
		return wire.Position{}, err
	}
	w.lock <- struct{}{}
	defer w.releaseLock()
	if w.isClosed {
		return wire.Position{}, fmt.Errorf("%w: %q is being closed", lease.ErrFailed, w.lease.Name)
	}
	err := w.prepareNextLSN(timing.OperationTimeout)
	if err == nil && !commit.Exists {
		// The home group alone shows whether a database exists.
		err = w.moveLog(placement.HomeGroup, timing.OperationTimeout)
	}
	if err != nil {
		return wire.Position{}, err
	}
	w.commitCount++
	record := w.buildRecord(commit, w.chooseNextGroup(commit.Size))
	if err := w.replicateCommit(record, &commit); err != nil {
		return wire.Position{}, w.abandonCommit(record.Position, err)
	}
	return record.Position, nil
}

// chooseNextGroup keeps the log of an empty database at home, where repair looks for the records of a bulk load.
// That of a suspended one stays there too, so that the home group alone shows the suspension.
func (w *Writer) chooseNextGroup(size uint64) placement.LogGroup {
	view := w.client.GetView()
	if size == 0 || w.getCommitted().IsSuspended || view.Settings.ClusterVersion < placement.MovableLogVersion {
		return placement.HomeGroup
	}
	current := view.GetLogGroup(w.getLogAddress()).Index
	var next placement.GroupIndex
	if choose := w.client.ChooseLogGroup; choose != nil {
		next = choose(w.lease.Name, current)
	} else {
		next = w.streams.selector.chooseGroup(view, w, current, w.commitCount)
	}
	return w.lease.Layout.GetLogGroup(w.lease.Name, next)
}

func (w *Writer) buildRecord(commit Commit, next placement.LogGroup) wire.Record {
	previous := w.getCommitted()
	record := wire.Record{
		Position:         wire.Position{LSN: previous.LSN + 1, Size: commit.Size, Exists: commit.Exists, IsSuspended: previous.IsSuspended && commit.Exists, Next: next},
		PreviousChecksum: previous.Checksum, OriginEpoch: w.lease.GetEpoch(), Payload: commit.Payload,
	}
	record.Checksum = record.ComputeChecksum()
	return record
}

// replicateRecord stores record in the group that its committed predecessor names.
func (w *Writer) replicateRecord(record wire.Record, timeout time.Duration) error {
	stream := w.selectStream()
	w.entry.isGrowth = w.setInFlight(record.Position)
	w.entry.record, w.entry.group = record, w.group
	err := stream.appendEntry(&w.entry, timeout)
	w.entry.record.Payload = nil
	if err == nil {
		w.setCommitted(record.Position, w.unfinished != nil)
		w.Backup.AddRecord(&record, record.OriginEpoch != w.lease.GetEpoch())
	}
	return err
}

// replicateInCoroutine is replicateRecord for a record in a frame, all of whose waits park caller.
func (w *Writer) replicateInCoroutine(record wire.Record, caller *coroutine.Coroutine) error {
	blockingSignal, isCommitted := w.entry.signal, false
	defer func() {
		if w.entry.signal = blockingSignal; !isCommitted {
			caller.Detach() // The handling of an error or a panic may block.
		}
	}()
	w.coroutineSignal.SetWaiter(caller)
	w.entry.signal = w.coroutineSignal
	err := w.replicateRecord(record, timing.OperationTimeout)
	isCommitted = err == nil
	return err
}

// selectStream sets group and stream to those of the next LSN.
func (w *Writer) selectStream() *stream {
	if group := w.getCommitted().Next; w.stream == nil || group != w.group {
		w.group, w.stream = group, w.streams.getStream(w.lease.Layout.ResolveLogGroup(w.lease.Name, group))
	}
	return w.stream
}

// getLogAddress returns the address of the next record.
func (w *Writer) getLogAddress() cluster.LogAddress {
	return cluster.LogAddress{Name: w.lease.Name, Group: w.getCommitted().Next}
}
