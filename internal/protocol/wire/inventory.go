package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// NameHash stands for a database name in an Inventory, which it makes several times smaller.
type NameHash uint64

// HashName uses a cryptographic hash, because clients choose database names.
func HashName(name string) NameHash {
	hash := sha256.Sum256([]byte(name))
	return NameHash(binary.LittleEndian.Uint64(hash[:]))
}

// CodeFields implements codec.Value.
func (h *NameHash) CodeFields(c *codec.Codec) { codec.CodeFixed64(c, (*uint64)(h)) }

// GetInventory reads what a node stores in the groups from FirstGroup on. It needs the monitor role. The reply is an Inventory.
type GetInventory struct {
	FirstGroup placement.GroupIndex
	// ListsCopies asks for the shards, records and chunks instead of the checkpoints.
	ListsCopies bool
}

// CodeFields implements codec.Value.
func (g *GetInventory) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &g.FirstGroup)
	codec.CodeBool(c, &g.ListsCopies)
}

// GetType implements Message.
func (*GetInventory) GetType() Type { return 110 }

// Inventory is one page of a node's groups, in ascending order.
type Inventory struct {
	Groups     []GroupInventory
	IsLastPage bool
}

// CodeFields implements codec.Value.
func (i *Inventory) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &i.Groups)
	codec.CodeBool(c, &i.IsLastPage)
}

// GetType implements Message.
func (*Inventory) GetType() Type { return 111 }

// GroupInventory is what one node stores in one group.
type GroupInventory struct {
	Group       placement.GroupIndex
	IsVoter     bool
	Checkpoints []CheckpointSummary
	Logs        []LogSummary
	Shards      []ShardSummary
	Hints       []HintRange
	// HasUnreadHints says that Hints is empty because the process has yet to read its hint log.
	HasUnreadHints bool
	// PurgedFloor is Floors.Purged, read after Logs.
	PurgedFloor uint64
}

// CodeFields implements codec.Value.
func (g *GroupInventory) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &g.Group)
	codec.CodeBool(c, &g.IsVoter)
	codec.CodeValues(c, &g.Checkpoints)
	codec.CodeValues(c, &g.Logs)
	codec.CodeValues(c, &g.Shards)
	codec.CodeValues(c, &g.Hints)
	codec.CodeBool(c, &g.HasUnreadHints)
	codec.CodeInteger(c, &g.PurgedFloor)
}

// CheckpointSummary is the checkpoint of a lock object, or the one that a committed load implies.
type CheckpointSummary struct {
	Name string
	Checkpoint
}

// CodeFields implements codec.Value.
func (s *CheckpointSummary) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &s.Name)
	s.Checkpoint.CodeFields(c)
}

// LogSummary is one member's part of the commit log of one database in one group.
type LogSummary struct {
	Database NameHash
	IsHome   bool
	// IsDeleted says that a home member has nothing but a tombstone, which other members may have purged.
	IsDeleted bool
	// The member has discarded the records up to TrimLSN, because the stripes hold them. LastLSN is at least TrimLSN.
	TrimLSN, LastLSN uint64
	// Ranges holds the intact records in ascending order.
	Ranges                      []RecordRange
	IntactChunks, CorruptChunks []ChunkID
	// Last is the position at LastLSN.
	Last Position
	// RequiredLSN is that of LockState.
	RequiredLSN uint64
	// PreviousChecksum is that of the record at LastLSN, or 0 if the member has trimmed it.
	PreviousChecksum uint64
}

// CodeFields implements codec.Value.
func (s *LogSummary) CodeFields(c *codec.Codec) {
	s.Database.CodeFields(c)
	codec.CodeBool(c, &s.IsHome)
	codec.CodeBool(c, &s.IsDeleted)
	codec.CodeInteger(c, &s.TrimLSN)
	codec.CodeInteger(c, &s.LastLSN)
	codec.CodeValues(c, &s.Ranges)
	codec.CodeValues(c, &s.IntactChunks)
	codec.CodeValues(c, &s.CorruptChunks)
	s.Last.CodeFields(c)
	if c.HasVersion(version4) {
		codec.CodeInteger(c, &s.RequiredLSN)
		codec.CodeFixed64(c, &s.PreviousChecksum)
	}
}

// RecordRange is consecutive records with the same Record.OriginEpoch, which together with an LSN identifies a record.
type RecordRange struct {
	FirstLSN, Count, OriginEpoch uint64
}

// GetEnd returns the LSN that follows the range.
func (r *RecordRange) GetEnd() uint64 { return r.FirstLSN + r.Count }

// CodeFields implements codec.Value.
func (r *RecordRange) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.FirstLSN)
	codec.CodeInteger(c, &r.Count)
	codec.CodeInteger(c, &r.OriginEpoch)
}

// ShardCondition is what a replica knows about its blocks.
type ShardCondition uint8

// The conditions of a replica.
const (
	ShardIntact ShardCondition = iota
	// ShardUninspected belongs to a process that has yet to check its shard files.
	ShardUninspected
	// ShardDamaged has lost blocks, and has yet to copy them from a peer.
	ShardDamaged
	// ShardUnpatchable has lost blocks that no reachable peer has.
	ShardUnpatchable
)

// ShardSummary is one replica of a shard.
type ShardSummary struct {
	Database   NameHash
	Shard      placement.ShardIndex
	Condition  ShardCondition
	AppliedLSN uint64
}

// CodeFields implements codec.Value.
func (s *ShardSummary) CodeFields(c *codec.Codec) {
	s.Database.CodeFields(c)
	codec.CodeInteger(c, &s.Shard)
	codec.CodeInteger(c, &s.Condition)
	codec.CodeInteger(c, &s.AppliedLSN)
}

// RepairGroup makes a member compare its shards of Group with its peers', and copy
// what it lacks of the logs of Databases, also if they have owners. It needs the monitor role.
type RepairGroup struct {
	Group placement.GroupIndex
	// Databases is in ascending order.
	Databases []NameHash
}

// CodeFields implements codec.Value.
func (r *RepairGroup) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.Group)
	codec.CodeValues(c, &r.Databases)
}

// GetType implements Message.
func (*RepairGroup) GetType() Type { return 112 }

func init() {
	registerMessage[GetInventory]()
	registerMessage[Inventory]()
	registerMessage[RepairGroup]()
}
