package logstore

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// These types have the disk encoding of the values in an entry. They share the memory layout of the wire's
// structs, so a conversion copies nothing, but not their encoding: a field is stored only if it is listed here.
type (
	storedLock       wire.Lock
	storedPosition   wire.Position
	storedCheckpoint wire.Checkpoint
	storedRecord     wire.LogEntry
	storedChunkID    wire.ChunkID
)

func (l *storedLock) codeFields(c *codec.Codec) {
	codec.CodeInteger(c, &l.Epoch)
	codec.CodeFixed64(c, &l.Owner.Token)
	codec.CodeString(c, &l.Owner.Host)
	codec.CodeInteger(c, &l.Owner.ProcessID)
	codec.CodeBool(c, &l.IsReleased)
}

func (p *storedPosition) codeFields(c *codec.Codec) {
	codec.CodeInteger(c, &p.LSN)
	codec.CodeFixed64(c, &p.Checksum)
	codec.CodeInteger(c, &p.Size)
	// Exists is bit 0, and Next is above it. Version 1 has only that bit.
	flags := uint64(p.Next) << 1
	if p.Exists {
		flags |= 1
	}
	const suspendedFlag = 1 << 33
	if p.IsSuspended {
		flags |= suspendedFlag
	}
	if codec.CodeInteger(c, &flags); c.IsDecoding() {
		p.Exists, p.Next, p.IsSuspended = flags&1 != 0, placement.LogGroup(flags>>1), flags&suspendedFlag != 0
	}
}

func (v *storedCheckpoint) codeFields(c *codec.Codec) {
	(*storedPosition)(&v.Position).codeFields(c)
	codec.CodeSlice(c, &v.ShardVersions, codec.CodeInteger)
}

func codeStoredOwnership(c *codec.Codec, o *wire.Ownership) {
	codec.CodeFixed64(c, &o.ID)
	codec.CodeInteger(c, &o.LastLSN)
	codec.CodeFixed64(c, &o.LastChecksum)
}

func (r *storedRecord) codeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.Epoch)
	(*storedPosition)(&r.Record.Position).codeFields(c)
	codec.CodeFixed64(c, &r.Record.PreviousChecksum)
	codec.CodeInteger(c, &r.Record.OriginEpoch)
	codec.CodeBytes(c, &r.Record.Payload)
}

func (v *storedChunkID) codeFields(c *codec.Codec) {
	codec.CodeInteger(c, &v.LSN)
	codec.CodeFixed64(c, &v.Checksum)
}
