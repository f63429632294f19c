package volume

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/observable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// session is what a volume needs from the owner's side of the protocol. The
// methods are those of quorum.Session.
type session interface {
	readSession
	writeSession
}

// readSession is the part that a volume without a lease has too.
type readSession interface {
	GetName() string
	GetLayout() placement.Layout
	GetStatus() quorum.SessionStatus
	CheckLease() error
	GetReadDeadline() *observable.Integer[int64]
	ReadChunk(context.Context, wire.ChunkID) ([]byte, error)
	ReadBlocks(ctx context.Context, read quorum.BlockRead, verify func(*wire.BlockRange) error) error
	ListChangedBlocks(ctx context.Context, request wire.ListChangedBlocks, addBlock func(uint64)) error
}

type writeSession interface {
	Append(quorum.Commit) (wire.Position, error)
	GenerateNonce() uint64
	CheckGrowth(ctx context.Context, size uint64) error
	DelayWrite(ctx context.Context, size int) error
	SettleCommit(ctx context.Context, install func(wire.Record) error) error
	WriteChunk(payload []byte) (wire.ChunkID, error)
	ConfirmChunks(context.Context) (isComplete bool, err error)
	ReleaseChunks()
	StartBatch(shard placement.ShardIndex, base uint64, target wire.Position) batch
	SetCheckpoint(context.Context, wire.Checkpoint) error
	GetCheckpointRequests() <-chan struct{}
	MoveLogHome(head wire.Position) wire.Position
	Close(ctx context.Context, final *wire.Checkpoint) error
}

type batch interface {
	WritePart(ctx context.Context, deltas []byte, isLast bool) error
}

// quorumSession adapts the result type of StartBatch.
type quorumSession struct{ *quorum.Session }

func (s quorumSession) StartBatch(shard placement.ShardIndex, base uint64, target wire.Position) batch {
	return s.Session.StartBatch(shard, base, target)
}
