package quorum

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/logwriter"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/platform/observable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// SessionStatus describes a session to its user.
type SessionStatus struct {
	Owner wire.Owner
	Epoch uint64
	// LSN and Checksum are those of the last committed record.
	LSN, Checksum uint64
	// LogGroup is the group that will store the next record.
	LogGroup placement.GroupIndex
	// HedgeCount counts the records and chunks sent to a standby because a replica was late.
	HedgeCount uint64
	// TwoCopyCommitCount counts the writes that a three-node cluster acknowledged with two copies.
	TwoCopyCommitCount uint64
}

type (
	// LockedError is ErrLocked with the lock of the owner.
	LockedError = lease.LockedError
	// Commit is the content of a record.
	Commit = logwriter.Commit
	// Recovery is the state of a database that a new owner finds.
	Recovery = logreader.Recovery
	// BlockRead selects consecutive blocks of one stripe.
	BlockRead = shardclient.BlockRead
	// CorruptBlockError is returned by the verify function of ReadBlocks for a block whose checksum is wrong.
	CorruptBlockError = shardclient.CorruptBlockError
)

// Session is the ownership of one database, from a successful Open to Close.
// Each method that only delegates has its full contract at the method that it calls.
type Session struct {
	lease  *lease.Lease
	writer *logwriter.Writer
	shards *shardclient.Client
	// cloneTime is wire.Checkpoint.CloneTime.
	cloneTime    atomic.Int64
	writeLimiter writeLimiter
}

func (c *Client) newSession(name string, awaitsAllStates bool) *Session {
	ownerLease := c.leases.NewLease(name, awaitsAllStates)
	return &Session{lease: ownerLease, writer: c.streams.NewWriter(ownerLease), shards: shardclient.New(ownerLease), writeLimiter: writeLimiter{lock: semaphore.NewWeighted(1)}}
}

// GetName returns the database name.
func (s *Session) GetName() string { return s.lease.Name }

// GetLayout returns the cluster's layout.
func (s *Session) GetLayout() placement.Layout { return s.lease.Layout }

// GetStatus returns the session's current state.
func (s *Session) GetStatus() SessionStatus {
	log := s.writer.GetStatus()
	committed, _ := s.writer.GetPositions()
	return SessionStatus{
		Owner: s.lease.Owner, Epoch: s.lease.GetEpoch(), LSN: log.LSN, Checksum: committed.Checksum, LogGroup: log.LogGroup,
		HedgeCount: log.HedgeCount, TwoCopyCommitCount: log.TwoCopyCommitCount,
	}
}

// GenerateNonce returns a number that no clone of this process gets.
func (s *Session) GenerateNonce() uint64 { return s.lease.Client.GenerateToken() }

// CheckLease returns nil while no other owner can have opened the database.
func (s *Session) CheckLease() error { return s.lease.CheckLease() }

// GetReadDeadline is that of lease.Lease.
func (s *Session) GetReadDeadline() *observable.Integer[int64] { return s.lease.GetReadDeadline() }

// Append makes commit the next record, and returns once three members have it on disk.
func (s *Session) Append(commit Commit) (wire.Position, error) {
	commit.Origin = s.shards.GetOrigin()
	position, err := s.writer.Append(commit)
	if errors.Is(err, wire.StatusSizeLimit) {
		return s.settleRefusedCommit(err)
	}
	return position, err
}

// SettleCommit follows ErrUnknownOutcome. It passes the commit's record to install if that is stored.
func (s *Session) SettleCommit(ctx context.Context, install func(wire.Record) error) error {
	return s.writer.SettleCommit(ctx, install)
}

// WriteChunk stores payload on three members for the next Append to index.
func (s *Session) WriteChunk(payload []byte) (wire.ChunkID, error) {
	return s.writer.WriteChunk(payload)
}

// ConfirmChunks reports whether each chunk for the next Append still has its copies. If not, the caller repeats every WriteChunk.
func (s *Session) ConfirmChunks(ctx context.Context) (isComplete bool, err error) {
	return s.writer.ConfirmChunks(ctx)
}

// ReleaseChunks follows the end of each transaction that may have called WriteChunk.
func (s *Session) ReleaseChunks() { s.writer.ReleaseChunks() }

// ReadChunk returns the verified content of a chunk.
func (s *Session) ReadChunk(ctx context.Context, id wire.ChunkID) ([]byte, error) {
	return logreader.ReadChunk(ctx, s.lease, s.writer, id)
}

// ReadBlocks passes one replica's answer after another to verify, until it returns nil.
func (s *Session) ReadBlocks(ctx context.Context, read BlockRead, verify func(*wire.BlockRange) error) error {
	return s.shards.ReadBlocks(ctx, read, verify)
}

// ListRecentBlocks returns some of the blocks of shard that have changed last.
func (s *Session) ListRecentBlocks(ctx context.Context, shard placement.ShardIndex) []uint64 {
	return s.shards.ListRecentBlocks(ctx, shard)
}

// StartBatch prepares the batch that holds the shard's changes in (base, target.LSN].
func (s *Session) StartBatch(shard placement.ShardIndex, base uint64, target wire.Position) *shardclient.Batch {
	return s.shards.StartBatch(shard, base, target)
}

// SetCheckpoint records on a majority that the stripes hold every commit up to checkpoint.
func (s *Session) SetCheckpoint(ctx context.Context, checkpoint wire.Checkpoint) error {
	s.addOrigin(&checkpoint)
	return s.writer.SetCheckpoint(ctx, checkpoint)
}

// GetCheckpointRequests returns a channel that asks for a call of SetCheckpoint.
func (s *Session) GetCheckpointRequests() <-chan struct{} { return s.writer.GetCheckpointRequests() }

// AcceptHandover returns nil if the lease is reserved for another open. HandOver should then follow at once.
func (s *Session) AcceptHandover(ctx context.Context) error { return s.lease.AcceptHandover(ctx) }

// HandOver releases the lease, and reports whether the session has ended. Otherwise it regains the lease, unless another open succeeds first.
func (s *Session) HandOver(ctx context.Context) (hasFailed bool) {
	s.writer.PrepareHandover()
	return s.lease.HandOver(ctx)
}

// MoveLogHome prepares for Close, and returns the position that replaces head.
func (s *Session) MoveLogHome(head wire.Position) wire.Position { return s.writer.MoveLogHome(head) }

// Close releases the lease, after storing final if it is not nil. The session ends even on an error.
func (s *Session) Close(ctx context.Context, final *wire.Checkpoint) error {
	s.writer.Backup.StartFlush()
	defer s.writer.Backup.AwaitFlush(ctx)
	isUsable := s.lease.IsValid()
	s.lease.Close()
	if !isUsable {
		s.lease.ReleaseGrants(ctx)
		return nil
	}
	return s.lease.Client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		// The checkpoint only shortens the next recovery, so one attempt is enough.
		if checkpoint := final; checkpoint != nil {
			s.addOrigin(checkpoint)
			releasesLease := !s.lease.HasNextAddress() // Only a wire.Release carries that.
			if final = nil; s.writer.SendCheckpoint(ctx, view, *checkpoint, releasesLease) == nil && releasesLease {
				return nil
			}
		}
		return s.lease.SendRelease(ctx, view)
	})
}
