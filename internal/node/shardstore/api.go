package shardstore

import (
	"io"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Interface is the contract of a stripe store, without anything about its files. shardtest.RunConformance
// checks it. Each method is documented at Store, the only implementation.
type Interface interface {
	ClientInterface
	RepairInterface
	io.Closer
}

// ClientInterface serves the owners and readers of databases.
type ClientInterface interface {
	Fence(name string, index placement.ShardIndex, epoch uint64) error
	WritePart(name string, index placement.ShardIndex, epoch uint64, part *wire.ShardPart) error
	ReadBlocks(*wire.ReadBlocks) (*wire.BlockRange, error)
	ReportCorruption(name string, block uint64)

	CreatePin(key Key, id uint64, identity string, timeout time.Duration) (wire.PinnedVersion, error)
	RenewPin(key Key, id uint64, timeout time.Duration) error
	ReleasePin(key Key, id uint64)
	ReadPinnedBlocks(*wire.ReadPinnedBlocks) (*wire.BlockRange, error)
	ListChecksums(*wire.ListChecksums) (*wire.ChecksumList, error)
	ListChangedBlocks(*wire.ListChangedBlocks) (*wire.ChangedBlockPage, error)
	MeasureSnapshots(Key) uint64
}

// RepairInterface serves the comparison, copying and scrubbing of replicas.
type RepairInterface interface {
	ListGroups() []placement.GroupIndex
	ListShards([]placement.GroupIndex) []wire.ShardState
	GetState(Key) (state wire.ShardState, refusedTarget uint64)
	GetRepairSignal() <-chan struct{}

	ListRelatives(Key) *wire.RelativeList
	ReadChanges(*wire.ReadChanges) (*wire.ChangePage, error)
	StartTransfer(Key) Receiver
	IsDeltaSuperseded(key Key, change delta.Block, version uint64) (bool, error)
	DropShard(key Key, maxVersion uint64) error
	// IsPinned reports whether a reader has a pin on the shard.
	IsPinned(Key) bool
	// DropObsoleteShard deletes a replica with its epoch, unless it has a higher epoch or has begun a higher version than obsolete.
	// The process still refuses lower epochs until fenceDuration after it has adopted the epoch.
	DropObsoleteShard(obsolete wire.ShardState, fenceDuration time.Duration) error

	InspectFile(Key) (wasTruncated bool, err error)
	VerifyBlocks(key Key, firstBlock uint64) (nextBlock uint64, blockCount int, err error)
	ListUnverifiedRanges() []UnverifiedRange
	ListUnverifiedShards(placement.GroupIndex) []Key
	RequestVerification(Key)
	GetVerificationSignal() <-chan struct{}
	ListDamagedShards(placement.GroupIndex) []Key
	FindDamage(key Key, firstBlock uint64) (block uint64, isFound bool)
	FindBlockingDamage(Key) (block uint64, isFound bool)
	PatchBlocks(key Key, firstBlock uint64, page *wire.ChangePage) error
	DiscardVersion(key Key, version uint64) error
	GetUnreadableTime(Key) time.Time
	DiscardUnreadableReplica(key Key, peerVersion uint64, since time.Time) error
}

// Receiver is the receiving side of one copy of a replica. Its methods are documented at Transfer.
type Receiver interface {
	AllowReplacement(version uint64)
	RequireWholeAddedBlocks()
	CanAdoptRelative() bool
	AdoptRelative(*wire.RelativeList) error
	GetRequest() *wire.ReadChanges
	ApplyPage(*wire.ChangePage) error
	IsComplete() bool
}
