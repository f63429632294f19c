package logstore

import (
	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// An entry of either log is formatVersion, its kind and the fields of that kind,
// in the encoding of package codec. Package wal adds the checksum.
//
// Version 1 is the subset without kindDropDatabase and origins, in which each database is only in its home group.
// Only an entry of kindRecordEpoch has version 3.
const (
	formatVersion            uint8 = 2
	recordEpochFormatVersion uint8 = 3
)

type entryKind uint8

// The values are part of the disk format.
const (
	// kindState holds the whole lock object. The last one wins.
	kindState entryKind = iota + 1
	// kindRecord holds a record. For each LSN the highest epoch wins, and then the last one.
	kindRecord
	// kindLostRecord is a kindRecord whose payload compaction found corrupt.
	kindLostRecord
	// kindCatchUp holds the catch-up generation of a group. The last one wins.
	kindCatchUp
	// kindDropGroup cancels all earlier entries of a group.
	kindDropGroup
	// kindResetCatchUps cancels all earlier entries of kindCatchUp.
	kindResetCatchUps
	// kindChunk and kindLostChunk are the only kinds in the chunk log.
	kindChunk
	// kindDropDatabase cancels all earlier entries of a name in a group.
	kindDropDatabase
	// kindFloors holds the floors of a group. The last one wins.
	kindFloors
	// kindLostChunk is a kindChunk whose payload compaction found corrupt.
	kindLostChunk
	// kindRecordEpoch has no payload, and raises the epoch of an earlier entry of the same record.
	kindRecordEpoch
	// kindHistory holds the history under which the later entries were written. The last one wins.
	kindHistory
	// kindLogEnds holds the catchup.LogEndsList of a group. The last one wins.
	kindLogEnds
)

type entry struct {
	kind  entryKind
	group placement.GroupIndex
	name  string
	// databaseID tells a database from an earlier one of the same name that DropGroup removed.
	databaseID  uint64
	lock        wire.Lock
	checkpoint  wire.Checkpoint
	requiredLSN uint64
	logEntry    wire.LogEntry
	generation  uint64
	floors      wire.Floors
	chunkID     wire.ChunkID
	chunk       []byte
	history     *placement.History
	logEnds     catchup.LogEndsList
}

// CodeFields implements codec.Value.
func (e *entry) CodeFields(c *codec.Codec) {
	version := formatVersion
	if e.kind == kindRecordEpoch {
		version = recordEpochFormatVersion
	}
	codec.CodeInteger(c, &version)
	if version == 0 || version > recordEpochFormatVersion {
		c.Reject("entry has format version %d, expected 1 to %d", version, recordEpochFormatVersion)
	}
	flags := e.codeKind(c)
	if (e.kind == kindRecordEpoch) != (version == recordEpochFormatVersion) {
		c.Reject("entry of kind %d has format version %d, expected version %d exactly for kind %d", e.kind, version, recordEpochFormatVersion, kindRecordEpoch)
	}
	codec.CodeInteger(c, &e.group)
	codec.CodeString(c, &e.name)
	switch e.kind {
	case kindState:
		codec.CodeInteger(c, &e.databaseID)
		(*storedLock)(&e.lock).codeFields(c)
		(*storedCheckpoint)(&e.checkpoint).codeFields(c)
		if flags&originFlag != 0 {
			codec.CodeString(c, &e.checkpoint.Origin)
			codec.CodeInteger(c, &e.checkpoint.CloneTime)
		}
		if flags&addressFlag != 0 {
			codec.CodeString(c, &e.lock.Owner.Address)
		}
		if flags&requiredLSNFlag != 0 {
			codec.CodeInteger(c, &e.requiredLSN)
		}
		if flags&sectionFlag != 0 {
			codec.CodeSection(c, func() { e.codeSection(c) })
		}
	case kindRecord, kindLostRecord, kindRecordEpoch:
		(*storedRecord)(&e.logEntry).codeFields(c)
	case kindCatchUp:
		codec.CodeInteger(c, &e.generation)
	case kindFloors:
		codec.CodeInteger(c, &e.floors.Epoch)
		codec.CodeInteger(c, &e.floors.Purged)
	case kindHistory:
		if c.IsDecoding() {
			e.history = new(placement.History)
		}
		e.history.CodeFields(c)
	case kindLogEnds:
		codec.CodeValues(c, (*[]catchup.LogEnds)(&e.logEnds))
	case kindDropGroup, kindResetCatchUps, kindDropDatabase:
	case kindChunk, kindLostChunk:
		codec.CodeInteger(c, &e.databaseID)
		(*storedChunkID)(&e.chunkID).codeFields(c)
		codec.CodeBytes(c, &e.chunk)
	default:
		c.Reject("unknown entry kind %d", e.kind)
	}
}

// The flags in the kind of a state say which of the optional fields follow its checkpoint.
const (
	requiredLSNFlag entryKind = 0x80
	originFlag      entryKind = 0x40
	addressFlag     entryKind = 0x20
	sectionFlag     entryKind = 0x10
)

// codeSection codes the fields of a state that release 0.3.1 lacks. A new field goes to the end.
func (e *entry) codeSection(c *codec.Codec) {
	codec.CodeSlice(c, (*[]wire.Ownership)(&e.checkpoint.Ownerships), codeStoredOwnership)
}

// needsSection reports whether a field of codeSection is not zero.
func (e *entry) needsSection() bool { return len(e.checkpoint.Ownerships) > 0 }

func (e *entry) codeKind(c *codec.Codec) (flags entryKind) {
	kind := e.kind
	if e.checkpoint.Origin != "" {
		kind |= originFlag
	}
	if e.lock.Owner.Address != "" {
		kind |= addressFlag
	}
	if e.requiredLSN != 0 {
		kind |= requiredLSNFlag
	}
	if e.needsSection() {
		kind |= sectionFlag
	}
	codec.CodeInteger(c, &kind)
	e.kind = kind &^ (requiredLSNFlag | originFlag | addressFlag | sectionFlag)
	return kind &^ e.kind
}

// decodeEntry returns an entry whose payloads alias data.
func decodeEntry(data []byte) (*entry, error) {
	e := &entry{}
	return e, codec.DecodeValue(data, e)
}

// encoder is the reusable memory for encoding one entry.
type encoder struct {
	entry  entry
	buffer []byte
}

// appendFunc is one of the append methods of a log.
type appendFunc func([]byte) (wal.Location, wal.Sequence, error)

func (s *Store) appendEntry(e entry, appendBytes appendFunc) (wal.Location, wal.Sequence, error) {
	// A chunk counts only through a record.
	if e.kind != kindHistory && e.kind != kindChunk {
		if err := s.recordHistory(appendBytes); err != nil {
			return wal.Location{}, 0, err
		}
	}
	scratch := s.encoders.Get().(*encoder)
	defer s.encoders.Put(scratch)
	scratch.entry = e
	scratch.buffer = codec.AppendValue(scratch.buffer[:0], &scratch.entry)
	scratch.entry = entry{}
	location, sequence, err := appendBytes(scratch.buffer)
	return location, sequence, walwire.WrapError(err)
}
