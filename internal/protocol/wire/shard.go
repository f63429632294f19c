package wire

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ShardState describes one replica of a shard. Each of its blocks has the
// content of some LSN in [AppliedLSN, MaxWrittenLSN].
type ShardState struct {
	Name          string
	Shard         placement.ShardIndex
	Epoch         uint64
	AppliedLSN    uint64
	MaxWrittenLSN uint64
	// BlockCount is the size of the whole database at AppliedLSN, in blocks.
	BlockCount uint64
}

// CodeFields implements codec.Value.
func (s *ShardState) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &s.Name)
	codec.CodeInteger(c, &s.Shard)
	codec.CodeInteger(c, &s.Epoch)
	codec.CodeInteger(c, &s.AppliedLSN)
	codec.CodeInteger(c, &s.MaxWrittenLSN)
	codec.CodeInteger(c, &s.BlockCount)
}

// ShardPart is one message of a batch, which takes a replica from any version
// in [Base, Target] to Target.
type ShardPart struct {
	Base   uint64
	Target uint64
	// StreamID is random and the same for all parts of a batch.
	StreamID uint64
	// Index counts the parts of the batch from 0. A replica applies them in order.
	Index uint32
	// IsLast marks the part that sets the version to Target and drops the blocks from BlockCount on.
	IsLast bool
	// BlockCount is the size of the whole database at Target, in blocks.
	BlockCount uint64
	// Deltas is a sequence of block deltas in ascending block order; see package delta.
	Deltas []byte
	// Source, if set, makes the replica start from a pinned version of another shard instead of Base, and share
	// its files. The first part then has no deltas and is not the last.
	Source ForkSource
}

// CodeFields implements codec.Value.
func (s *ShardPart) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &s.Base)
	codec.CodeInteger(c, &s.Target)
	codec.CodeFixed64(c, &s.StreamID)
	codec.CodeInteger(c, &s.Index)
	codec.CodeBool(c, &s.IsLast)
	codec.CodeInteger(c, &s.BlockCount)
	s.Source.CodeFields(c)
	codec.CodeBytes(c, &s.Deltas)
}

// FenceShard raises the epoch of a shard replica. The reply is sent once it is durable.
type FenceShard struct {
	Claim
	Shard placement.ShardIndex
}

// CodeFields implements codec.Value.
func (f *FenceShard) CodeFields(c *codec.Codec) {
	f.Claim.CodeFields(c)
	codec.CodeInteger(c, &f.Shard)
}

// GetType implements Message.
func (*FenceShard) GetType() Type { return 30 }

// WriteShard applies a part of a checkpoint batch. The reply is sent once it is durable.
type WriteShard struct {
	Guard
	Shard placement.ShardIndex
	Part  ShardPart
}

// CodeFields implements codec.Value.
func (w *WriteShard) CodeFields(c *codec.Codec) {
	w.Guard.CodeFields(c)
	codec.CodeInteger(c, &w.Shard)
	w.Part.CodeFields(c)
}

// GetType implements Message.
func (*WriteShard) GetType() Type { return 31 }

// MaxListedBlockCount limits ReadBlocks.Blocks.
const MaxListedBlockCount = 64

// ReadBlocks reads consecutive blocks of one stripe, or scattered blocks of one shard. The reply is a BlockRange.
type ReadBlocks struct {
	Route
	FirstBlock uint64
	BlockCount uint32
	// MinVersion is the lowest ShardState.AppliedLSN that may answer.
	MinVersion uint64
	// MaxVersion is the highest ShardState.MaxWrittenLSN that may answer.
	MaxVersion uint64
	// Blocks, unless it is empty, replaces FirstBlock and BlockCount.
	Blocks []uint64
	// IsSpeculative says that no statement waits for the blocks. A node serves such reads within a budget, and refuses the excess with StatusOverloaded.
	IsSpeculative bool
}

// CodeFields implements codec.Value.
func (r *ReadBlocks) CodeFields(c *codec.Codec) {
	r.Route.CodeFields(c)
	codec.CodeInteger(c, &r.FirstBlock)
	codec.CodeInteger(c, &r.BlockCount)
	codec.CodeInteger(c, &r.MinVersion)
	codec.CodeInteger(c, &r.MaxVersion)
	codec.CodeSlice(c, &r.Blocks, codec.CodeInteger)
	if c.HasVersion(version6) {
		codec.CodeBool(c, &r.IsSpeculative)
	}
}

// GetType implements Message.
func (*ReadBlocks) GetType() Type { return 32 }

// BlockRange holds the requested blocks, each with the content of some LSN in [AppliedLSN, MaxWrittenLSN].
type BlockRange struct {
	AppliedLSN    uint64
	MaxWrittenLSN uint64
	// Checksums has one element for each requested block. It is 0 for a block
	// that the replica lacks or found corrupt, whose bytes in Data are meaningless.
	Checksums []uint64
	Data      []byte
}

// CodeFields implements codec.Value.
func (b *BlockRange) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &b.AppliedLSN)
	codec.CodeInteger(c, &b.MaxWrittenLSN)
	codec.CodeSlice(c, &b.Checksums, codec.CodeFixed64)
	codec.CodePooledBytes(c, &b.Data)
}

// GetType implements Message.
func (*BlockRange) GetType() Type { return 33 }

// ReportCorruption tells a replica that a reader found one of its blocks corrupt.
type ReportCorruption struct {
	Route
	Block uint64
}

// CodeFields implements codec.Value.
func (r *ReportCorruption) CodeFields(c *codec.Codec) {
	r.Route.CodeFields(c)
	codec.CodeInteger(c, &r.Block)
}

// GetType implements Message.
func (*ReportCorruption) GetType() Type { return 34 }

// ListShards reads the state of the receiver's shards in some groups. The reply is a ShardList.
type ListShards struct {
	Groups []placement.GroupIndex
	// BootID, unless it is 0, is the sending node's process. A receiver whose map has not registered it answers StatusStaleGeneration.
	BootID uint64
}

// CodeFields implements codec.Value.
func (l *ListShards) CodeFields(c *codec.Codec) {
	codec.CodeSlice(c, &l.Groups, codec.CodeInteger)
	codec.CodeFixed64(c, &l.BootID)
}

// GetType implements Message.
func (*ListShards) GetType() Type { return 35 }

// ShardList answers ListShards.
type ShardList struct {
	Shards []ShardState
	// DamagedShards repeats those of Shards that are known to have lost blocks, to need a verification, or to have an unreadable file.
	DamagedShards []ShardState
	// IsInspected is false until the process has checked its shard files and read its hints.
	IsInspected bool
	Hints       []HintRange
	// UnpatchableShards repeats those of Shards that have the condition ShardUnpatchable.
	UnpatchableShards []ShardState
	// UnverifiedShards repeats those of Shards with blocks that the process has not read yet. A peer of release 0.3.1 receives them as damaged.
	UnverifiedShards []ShardState
}

// CodeFields implements codec.Value.
func (s *ShardList) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &s.Shards)
	if c.HasVersion(version6) || c.IsDecoding() {
		codec.CodeValues(c, &s.DamagedShards)
	} else {
		codec.CodeValues(c, new(slices.Concat(s.DamagedShards, s.UnverifiedShards)))
	}
	codec.CodeBool(c, &s.IsInspected)
	codec.CodeValues(c, &s.Hints)
	codec.CodeValues(c, &s.UnpatchableShards)
	if c.HasVersion(version6) {
		codec.CodeValues(c, &s.UnverifiedShards)
	}
}

// GetType implements Message.
func (*ShardList) GetType() Type { return 36 }

// ReadChanges reads a shard's blocks that changed after version Since, from
// FirstBlock on. The reply is a ChangePage.
type ReadChanges struct {
	Name       string
	Shard      placement.ShardIndex
	Since      uint64
	FirstBlock uint64
	// KnownDigests, unless it is empty, has those of the sender's blocks from FirstBlock on.
	// The page then covers at most these blocks, and holds the ones that differ.
	KnownDigests []BlockDigest
	// IsRebalancing says that the sender restores no missing copy, so the receiver need not guarantee a rate.
	IsRebalancing bool
}

// CodeFields implements codec.Value.
func (r *ReadChanges) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &r.Name)
	codec.CodeInteger(c, &r.Shard)
	codec.CodeInteger(c, &r.Since)
	codec.CodeInteger(c, &r.FirstBlock)
	if codeDigests(c, &r.KnownDigests); c.HasVersion(version6) {
		codec.CodeBool(c, &r.IsRebalancing)
	}
}

// GetType implements Message.
func (*ReadChanges) GetType() Type { return 37 }

// ChangePage answers ReadChanges.
type ChangePage struct {
	// State bounds the content of the blocks in Deltas.
	State ShardState
	// Deltas holds whole blocks, in the encoding of package delta.
	Deltas []byte
	// NextBlock is the FirstBlock of the next page.
	NextBlock  uint64
	IsLastPage bool
	// Ages, unless it is empty, has for each delta the distance of State.MaxWrittenLSN from an upper bound of the block's last change.
	Ages []uint32
}

// CodeFields implements codec.Value.
func (v *ChangePage) CodeFields(c *codec.Codec) {
	v.State.CodeFields(c)
	codec.CodeBytes(c, &v.Deltas)
	codec.CodeInteger(c, &v.NextBlock)
	codec.CodeBool(c, &v.IsLastPage)
	if c.HasVersion(version6) {
		codec.CodeSlice(c, &v.Ages, codec.CodeInteger)
	}
}

// GetType implements Message.
func (*ChangePage) GetType() Type { return 38 }

func init() {
	registerMessage[FenceShard]()
	registerMessage[WriteShard]()
	registerMessage[ReadBlocks]()
	registerMessage[BlockRange]()
	registerMessage[ReportCorruption]()
	registerMessage[ListShards]()
	registerMessage[ShardList]()
	registerMessage[ReadChanges]()
	registerMessage[ChangePage]()
}
