package wire

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Position is the state of a database after the record at LSN. The zero value
// precedes the first record. A name's LSNs never reset, even after a delete.
type Position struct {
	LSN uint64
	// Checksum is the record's checksum, which covers the whole chain of records.
	Checksum uint64
	// Size is the file size in bytes.
	Size uint64
	// Exists is false before the database is created and after it is deleted.
	Exists bool
	// IsSuspended keeps applications from opening the database. Such a record is in the home group, and so is its successor.
	// Release 0.3.1 drops the value, and must still verify the record, so Checksum does not cover it.
	IsSuspended bool
	// Next is the group that stores the next LSN. A record that changes it is a move.
	Next placement.LogGroup
}

// ErrSuspended explains the refusal of a database whose last position has IsSuspended.
var ErrSuspended = errors.New("the database is suspended; `picket db resume` ends that")

// suspendedFlag is the bit of IsSuspended, above those of packFlags.
const suspendedFlag = 1 << 33

// packFlags returns Exists in bit 0 and Next above it. At home that is the boolean of format 1.
func (p *Position) packFlags() uint64 {
	flags := uint64(p.Next) << 1
	if p.Exists {
		flags |= 1
	}
	return flags
}

// CodeFields implements codec.Value.
func (p *Position) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &p.LSN)
	codec.CodeFixed64(c, &p.Checksum)
	codec.CodeInteger(c, &p.Size)
	flags := p.packFlags()
	if p.IsSuspended {
		flags |= suspendedFlag
	}
	if codec.CodeInteger(c, &flags); c.IsDecoding() {
		p.Exists, p.Next, p.IsSuspended = flags&1 != 0, placement.LogGroup(flags>>1), flags&suspendedFlag != 0
	}
}

// Record is one entry of a commit log. Its bytes never change once it is sent.
type Record struct {
	Position
	PreviousChecksum uint64
	// OriginEpoch is the epoch of the owner that built the record.
	OriginEpoch uint64
	// Payload is opaque to the storage nodes, except for that of a bulk load. It is empty in a barrier.
	Payload []byte
}

// CodeFields implements codec.Value.
func (r *Record) CodeFields(c *codec.Codec) {
	r.Position.CodeFields(c)
	codec.CodeFixed64(c, &r.PreviousChecksum)
	codec.CodeInteger(c, &r.OriginEpoch)
	codec.CodeBytes(c, &r.Payload)
}

// ComputeChecksum returns the XXH3 of every field other than Checksum and IsSuspended.
func (r *Record) ComputeChecksum() uint64 {
	var header [5 * 8]byte
	for index, field := range [...]uint64{xxh3.Hash(r.Payload), r.LSN, r.Size, r.PreviousChecksum, r.OriginEpoch} {
		binary.LittleEndian.PutUint64(header[8*index:], field)
	}
	return xxh3.HashSeed(header[:], r.packFlags())
}

// LogEntry is a record as one member accepted it.
type LogEntry struct {
	// Epoch is the epoch under which the member accepted Record.
	Epoch  uint64
	Record Record
}

// CodeFields implements codec.Value.
func (l *LogEntry) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &l.Epoch)
	l.Record.CodeFields(c)
}

// Checkpoint says that the stripes hold every commit up to Position.
type Checkpoint struct {
	Position
	// ShardVersions holds, by shard index, the minimum version of a replica that
	// has those commits. It is 0, or absent, for a shard that was never written.
	ShardVersions []uint64
	// Origin is empty unless the name has been the destination of a clone. It is that of the last RecordOrigin.
	Origin string
	// CloneTime is the time of that record in milliseconds since the Unix epoch, or 0 if it is unknown.
	CloneTime int64
	// Ownerships is empty if the owner or a member has not kept the list; see ListOwnerships.
	Ownerships OwnershipList
}

// CodeFields implements codec.Value.
func (v *Checkpoint) CodeFields(c *codec.Codec) {
	v.Position.CodeFields(c)
	codec.CodeSlice(c, &v.ShardVersions, codec.CodeInteger)
	if codec.CodeString(c, &v.Origin); v.Origin != "" {
		codec.CodeInteger(c, &v.CloneTime)
	}
	if c.HasVersion(version6) {
		codec.CodeValues(c, (*[]Ownership)(&v.Ownerships))
	}
}

// GetShardName returns the name of the shards of the lock object called lockName, whose checkpoint v is.
func (v *Checkpoint) GetShardName(lockName string) string {
	return placement.GetShardName(lockName, v.Origin)
}

// GetShardVersion returns the element of ShardVersions for shard, or 0 if it is absent.
func (v *Checkpoint) GetShardVersion(shard placement.ShardIndex) uint64 {
	if int(shard) >= len(v.ShardVersions) {
		return 0
	}
	return v.ShardVersions[shard]
}

// ChunkID names a piece of a transaction that is too large for one record.
type ChunkID struct {
	// LSN is that of the record that will index the chunk. A checkpoint at or above it frees the chunk.
	LSN uint64
	// Checksum is ComputeChunkChecksum of the chunk.
	Checksum uint64
}

// CodeFields implements codec.Value.
func (v *ChunkID) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &v.LSN)
	codec.CodeFixed64(c, &v.Checksum)
}

// ComputeChunkChecksum returns the checksum that names a chunk.
func ComputeChunkChecksum(payload []byte) uint64 { return xxh3.Hash(payload) }
