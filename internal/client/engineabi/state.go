package engineabi

import (
	"math"
	"sync/atomic"
)

const (
	// BlockSize is placement.BlockSize.
	BlockSize = 4096
	// BlockClassCount is the number of classes of blocks. The class of a block is its index modulo this.
	BlockClassCount = 512
	// HeadCount exceeds the number of pending commits by at least 2.
	HeadCount = 64
)

// The parts of DatabaseState.Status. The bits from StatusGenerationUnit on count the commits with an unknown outcome, and the failed groups.
const (
	StatusFailed uint32 = 1 << iota
	StatusUnsettled
	StatusHandover
	StatusGenerationUnit
)

// DatabaseState is shared by all connections to a database. Only the engine writes it.
type DatabaseState struct {
	Status atomic.Uint32
	// The difference of WALOpenCount and WALCloseCount is the number of connections in WAL mode.
	WALOpenCount, WALCloseCount atomic.Uint32
	// HolderCount exceeds every FileState.Holder.
	HolderCount atomic.Uint32
	Volume      VolumeState

	// BackfillCount is the number of frames that checkpoints have passed. See Snapshot.FrameCount.
	BackfillCount atomic.Uint32
	// CommitNumber is that of the head, and DurableNumber that of the last commit that is not pending. A transaction starts at one of them.
	// Each rises after the engine has filled its element of Heads. So a copy of Heads[n%HeadCount] is valid if the number was n before and after.
	CommitNumber, DurableNumber atomic.Uint64
	// PendingNamespace is that of the block cache in which a block, if it is there, has its content after the pending commits.
	PendingNamespace atomic.Uint64
	Heads            [HeadCount]Snapshot
	// ClassCommitNumbers has, for each class, the last commit that may have changed one of its blocks in the volume.
	// It rises before that change. So a cached block belongs to a snapshot unless this is higher after the copy.
	ClassCommitNumbers [BlockClassCount]atomic.Uint64

	// IsCommitting is not 0 during a worker's commit in a rollback mode. It refuses a shared lock even if the LockTable is damaged.
	IsCommitting atomic.Uint32
	// RemoteCommitCount counts the workers' commits in progress. Unless it is 0, a transaction starts in the engine.
	RemoteCommitCount atomic.Uint32
	Ownership         Ownership
	Queue             LockQueue
}

// Ownership lets a later owner decide whether a connection may continue. It outlasts the agent, and the glue only copies it.
type Ownership struct {
	LineageID uint64
	// LSN and Checksum are those of a recent committed record.
	LSN, Checksum, Epoch uint64
	// The other fields are set only for a reader, and once a connection has reacquire=1.
	OriginHash, SchemaHash uint64
	SchemaCookie, Encoding uint32
}

// VolumeState is what the glue needs to read a database from the block cache.
type VolumeState struct {
	CacheNamespace atomic.Uint64
	Size           atomic.Int64
	// LeaseDeadline is in nanoseconds of CLOCK_BOOTTIME. Reads are current until then.
	LeaseDeadline atomic.Int64
}

// Snapshot is a committed state of a database in WAL mode.
type Snapshot struct {
	// CommitNumber counts from 1 for each ownership. A restart of the WAL counts as a commit.
	CommitNumber uint64
	Size         int64
	// FrameCount is the length that the WAL of a local file would have. It decides when SQLite
	// runs a checkpoint, and what that reports. No content depends on it.
	FrameCount uint32
	// PageSize is that of the frames, if there are any.
	PageSize uint32
}

// The values of Claims.ReadMark that are no frame count.
const (
	NoReadMark   = math.MaxInt32
	MainFileMark = -1
)

// Claims is the part of a FileState that the engine reads at any time.
type Claims struct {
	// CommitNumber is that of the running transaction's snapshot, or 0. The glue stores it before it checks
	// that this is still the head's, and the engine reads it after it has published a head.
	CommitNumber atomic.Uint64
	// ReadMark is the frame count beyond which the transaction would block a checkpoint of a local file.
	ReadMark atomic.Int32
	// Level is that of the lock that SQLite has requested. Exclusive mode can keep a higher one in the LockTable.
	Level atomic.Int32
	// RefusedLevel is that of a refused lock, until OpWaitForLock or the next transaction.
	RefusedLevel atomic.Int32
	// HeldLevel, modulo HolderUnit, is at least the connection's level in the LockTable. The rest of it rises before each attempt to take a lock.
	HeldLevel atomic.Uint32
	// MayPassLock is not 0 if the engine may release the write lock within the commit's call.
	// With UsesGroupCommit, the transaction then starts after the pending commits, and its own commit may be pending.
	MayPassLock atomic.Uint64
	// Token is a random number for a worker's connection. Any other value shows that the worker has overwritten this memory.
	Token atomic.Uint64
}

// FileState belongs to one connection. Apart from Claims, the engine accesses it only during that connection's calls.
type FileState struct {
	Claims Claims
	// Snapshot is that of the running or the last transaction in WAL mode. The connection's own commits advance it.
	Snapshot Snapshot
	// Holder is unique among the open connections to the database.
	Holder uint32
	// Generation is the database's Status, without flags, at the start of the transaction.
	Generation uint32
	// QueueSize is the number of bytes in the write queue, which has the writes that the engine has not applied.
	QueueSize int32
	// WriteCount counts the writes and truncations that the glue has acknowledged, or in WAL mode the frames that it has queued.
	// Only the commit that stores all of them, or the end of the transaction, clears it.
	WriteCount uint32
	// IsReader marks a read-only connection. The engine sees the start and the end of each of its transactions.
	IsReader bool
	// UsesGroupCommit marks a connection with group_commit=1.
	UsesGroupCommit bool
	// UsesRunAhead is false for a connection with run_ahead=0.
	UsesRunAhead bool
	// NeedsEngine makes the glue pass the next callback on, for example after an error.
	NeedsEngine bool
	// HasFailedRead counts from when SQLite has taken its read lock.
	HasFailedRead bool
	// HasTransaction reports uncommitted writes in a rollback mode, and HasFrames in WAL mode, queued or not.
	HasTransaction, HasFrames bool
	// HasUnsyncedPages lasts from a write to the next SQLITE_FCNTL_SYNC, or until SQLite has seen an error or discarded its page cache.
	HasUnsyncedPages bool
	// HasFailedCommit lasts from the connection's commit that has an unknown outcome, or whose group has failed, to its next transaction.
	HasFailedCommit bool
	History         ReadHistory
}

// The capacities of a ReadHistory.
const (
	InteriorReadCapacity   = 4
	PrefetchedReadCapacity = 256
)

// ReadHistory has the reads that the glue has served from the block cache, and that steer read-ahead.
type ReadHistory struct {
	InteriorCount, PrefetchedCount uint64
	// DeferredCount is the number of prefetched blocks below which the engine needs no report.
	DeferredCount uint64
	PageSize      int64
	// IndexLeafOffset and TableLeafOffset are those of the latest such pages, or 0.
	IndexLeafOffset, TableLeafOffset int64
	// InteriorOffsets is a ring of the latest interior B-tree pages.
	InteriorOffsets  [InteriorReadCapacity]int64
	PrefetchedBlocks [PrefetchedReadCapacity]uint32
}
