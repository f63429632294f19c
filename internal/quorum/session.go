package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// maxCommitLanePayloadSize is the size in bytes above which a record would delay
// other databases' commits, and so takes the bulk lane.
const maxCommitLanePayloadSize = 64 << 10

// Session is the ownership of one database, from a successful Open to Close.
type Session struct {
	client     *Client
	name       string
	owner      wire.Owner
	layout     placement.Layout
	groupIndex placement.GroupIndex
	// awaitsAllGrants lets recovery read more than the first majority, of which one member is corrupt.
	awaitsAllGrants bool

	epoch atomic.Uint64
	// leaseDeadline is the end of the lease on the client's clock.
	leaseDeadline atomic.Int64
	// checkpointLSN is that of the latest checkpoint that the session has sent.
	checkpointLSN atomic.Uint64
	failure       atomic.Pointer[error]
	isReacquiring atomic.Bool
	// foreignGrantEnd is when the contender's grant that last prevented a reacquisition expires, or nil.
	foreignGrantEnd atomic.Pointer[time.Time]
	needsRenewal    atomic.Bool
	// typicalLatency is the moving average of the latency of a write.
	typicalLatency     atomic.Int64
	hedgeCount         atomic.Uint64
	twoCopyCommitCount atomic.Uint64

	// appendSignal and appendRequest are reused by the one Append in flight.
	appendSignal  transport.Signal
	appendRequest wire.Append

	mutex sync.Mutex
	// committed is the last record that has its quorum, and inFlight the last one sent.
	committed, inFlight wire.Position
	// leaseChanged is closed when the lease or the failure changes. It is nil while nobody waits.
	leaseChanged chan struct{}
}

// SessionStatus describes a session to its user.
type SessionStatus struct {
	Owner wire.Owner
	Epoch uint64
	LSN   uint64
	// HedgeCount counts the records and chunks sent to a standby because a replica was late.
	HedgeCount uint64
	// TwoCopyCommitCount counts the writes that a three-node cluster acknowledged with two copies.
	TwoCopyCommitCount uint64
}

// Commit is the content of a record.
type Commit struct {
	// Size is the file size in bytes after the commit.
	Size uint64
	// Exists is false for the commit that deletes the database.
	Exists  bool
	Payload []byte
}

// GetName returns the database name.
func (s *Session) GetName() string { return s.name }

// GetLayout returns the cluster's layout.
func (s *Session) GetLayout() placement.Layout { return s.layout }

// GetStatus returns the session's current state.
func (s *Session) GetStatus() SessionStatus {
	return SessionStatus{
		Owner: s.owner, Epoch: s.epoch.Load(), LSN: s.getCommitted().LSN,
		HedgeCount: s.hedgeCount.Load(), TwoCopyCommitCount: s.twoCopyCommitCount.Load(),
	}
}

func (s *Session) getCommitted() wire.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed
}

func (s *Session) setCommitted(position wire.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.committed = position
}

// Append makes commit the next record, and returns once three members have it
// on disk. Calls must not overlap. It does not retain commit.Payload.
func (s *Session) Append(commit Commit) (wire.Position, error) {
	if len(commit.Payload) > wire.MaxPayloadSize {
		return wire.Position{}, fmt.Errorf("record payload has %d bytes, limit %d", len(commit.Payload), wire.MaxPayloadSize)
	}
	if err := s.CheckLease(); err != nil {
		return wire.Position{}, err
	}
	record := s.buildRecord(commit)
	if err := s.replicateRecord(record); err != nil {
		return wire.Position{}, s.recordFailure(fmt.Errorf("the outcome of the commit at LSN %d is unknown: %w", record.LSN, err))
	}
	return record.Position, nil
}

func (s *Session) buildRecord(commit Commit) wire.Record {
	previous := s.getCommitted()
	record := wire.Record{
		Position:         wire.Position{LSN: previous.LSN + 1, Size: commit.Size, Exists: commit.Exists},
		PreviousChecksum: previous.Checksum, OriginEpoch: s.epoch.Load(), Payload: commit.Payload,
	}
	record.Checksum = record.ComputeChecksum()
	return record
}

func (s *Session) replicateRecord(record wire.Record) error {
	s.mutex.Lock()
	s.inFlight = record.Position
	s.mutex.Unlock()
	s.appendRequest.Record = record
	var err error
	if len(record.Payload) > maxCommitLanePayloadSize {
		err = s.replicateLargeWrite(write{transport.LaneBulk, &s.appendRequest, &s.appendRequest.Guard, s.appendSignal}, len(record.Payload))
	} else {
		err = s.replicateWrite(write{transport.LaneCommit, &s.appendRequest, &s.appendRequest.Guard, s.appendSignal})
	}
	s.appendRequest.Record.Payload = nil
	if err == nil {
		s.setCommitted(record.Position)
	}
	return err
}

// replicateLargeWrite is replicateWrite within the members' transfer windows. Only a valid lease lets it outlast a timeout.
func (s *Session) replicateLargeWrite(w write, size int) error {
	nodes := placement.ListNodes(s.client.view.Load().Groups[s.groupIndex].Members)
	isRepetition := false
	return s.client.commitTransfers.runTransfer(s.client.ctx, nodes, size, func() error {
		if isRepetition {
			if err := s.CheckLease(); err != nil {
				return err
			}
		}
		isRepetition = true
		return s.replicateWrite(w)
	})
}

// WriteChunk stores payload on three members for the next Append to index.
// Concurrent calls are pipelined. A failure commits nothing.
func (s *Session) WriteChunk(payload []byte) (wire.ChunkID, error) {
	if err := s.CheckLease(); err != nil {
		return wire.ChunkID{}, err
	}
	id := wire.ChunkID{LSN: s.getCommitted().LSN + 1, Checksum: wire.ComputeChunkChecksum(payload)}
	request := &wire.WriteChunk{ID: id, Payload: payload}
	signal := transport.NewSignal(s.client.options.Network)
	if err := s.replicateLargeWrite(write{transport.LaneBulk, request, &request.Guard, signal}, len(payload)); err != nil {
		return wire.ChunkID{}, fmt.Errorf("%w: write a chunk for LSN %d: %w", ErrUnavailable, id.LSN, err)
	}
	return id, nil
}

// SetCheckpoint records on a majority that the stripes hold every commit up to checkpoint.
func (s *Session) SetCheckpoint(ctx context.Context, checkpoint wire.Checkpoint) error {
	return s.retryWithLease(ctx, func(ctx context.Context, view *clusterView) error {
		return s.sendCheckpoint(ctx, view, checkpoint, false)
	})
}

func (s *Session) sendCheckpoint(ctx context.Context, view *clusterView, checkpoint wire.Checkpoint, releasesLease bool) error {
	s.checkpointLSN.Store(checkpoint.LSN)
	epoch := s.epoch.Load()
	// On the commit lane the request shares a flush with records, instead of making them wait for its own.
	lane := transport.LaneCommit
	if releasesLease {
		lane = transport.LaneControl
	}
	collector := s.client.sendToMembers(view, s.name, lane, func(route wire.Route, peer *peer) wire.Message {
		return &wire.SetCheckpoint{Guard: s.buildGuard(route, epoch, peer), Checkpoint: checkpoint, ReleasesLease: releasesLease}
	})
	return collector.AwaitSuccesses(ctx, view.Groups[s.groupIndex].CountMajority())
}

// Close releases the lease, after storing final if it is not nil. The session ends even on an error.
func (s *Session) Close(ctx context.Context, final *wire.Checkpoint) error {
	isUsable := s.getFailure() == nil && s.hasValidLease()
	s.endSession()
	if !isUsable {
		s.releaseGrants(ctx)
		return nil
	}
	return s.client.retryOperation(ctx, func(ctx context.Context, view *clusterView) error {
		// The checkpoint only shortens the next recovery, so one attempt is enough.
		if checkpoint := final; checkpoint != nil {
			if final = nil; s.sendCheckpoint(ctx, view, *checkpoint, true) == nil {
				return nil
			}
		}
		return s.sendRelease(ctx, view)
	})
}

// releaseTimeout bounds a release that only saves the next owner a wait.
const releaseTimeout = 200 * time.Millisecond

// releaseGrants makes one attempt to release whatever grants the session holds.
func (s *Session) releaseGrants(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	if err := s.sendRelease(ctx, s.client.view.Load()); err != nil {
		s.client.options.Logger.Debug("lease is left to expire", "database", s.name, "error", err)
	}
}

func (s *Session) sendRelease(ctx context.Context, view *clusterView) error {
	collector := s.client.sendToMembers(view, s.name, transport.LaneControl, func(route wire.Route, _ *peer) wire.Message {
		return &wire.Release{Claim: wire.Claim{Route: route, Epoch: s.epoch.Load(), Token: s.owner.Token}}
	})
	return collector.AwaitSuccesses(ctx, view.Groups[s.groupIndex].CountMajority())
}

func (s *Session) endSession() { s.setFailure(errors.New("the session is closed")) }

// setFailure is recordFailure for a cause that only later calls report.
func (s *Session) setFailure(cause error) { _ = s.recordFailure(cause) }

// recordFailure ends the session and its renewals. It returns the error of the first failure.
func (s *Session) recordFailure(cause error) error {
	err := fmt.Errorf("%w: %q: %w", ErrFailed, s.name, cause)
	if s.failure.CompareAndSwap(nil, &err) {
		s.client.mutex.Lock()
		s.client.sessions = slices.DeleteFunc(s.client.sessions, func(other *Session) bool { return other == s })
		s.client.mutex.Unlock()
		s.announceLeaseChange()
	}
	return s.getFailure()
}

func (s *Session) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
