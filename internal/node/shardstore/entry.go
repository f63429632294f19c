package shardstore

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// An entry has a manifest, and version 2, only if its shard has run files, has taken part in a fork, or is being replaced.
// Version 3 has the fields of version 2. It stops a release that would delete a shard file with a random generation as invalid.
// Version 4 adds CopiedSerial, and is only that of a copy. Version 5 adds the IndexEnd of run files, and is that of a shard with any.
const (
	entryFormatVersion           = 1
	manifestEntryFormatVersion   = 2
	generationEntryFormatVersion = 3
	copyEntryFormatVersion       = 4
	runsEntryFormatVersion       = 5
)

// header is the durable state of a replica.
type header struct {
	wire.ShardState
	// Serial numbers the runs. Those above FoldedSerial exist only in the log. It starts at the
	// end of the log, so the runs of a dropped replica cannot fill a gap in those of its successor.
	Serial       uint64
	FoldedSerial uint64
	// FoldedVersion is the version that the files hold without those runs.
	FoldedVersion uint64
	// FileGeneration identifies the content of the file; see fileFormatVersion.
	FileGeneration uint64
	// FileExtent is the end of the slots in the file. If it is 0, there is no file.
	FileExtent slot
	IsDropped  bool
	RunFiles   manifest
	// FileID is part of the name of the shard file, unless it is 0.
	FileID uint64
	Image  *image
	// Replacement applies to one entry. It is zero in a published header.
	Replacement replacementStep
}

// entry is the only type of log entry. Each one repeats the whole header, so
// recovery needs just a shard's last entry and its unfolded runs. The fields are
// in the encoding of package codec, and the log's checksum covers them.
type entry struct {
	header
	// Stamp is an upper bound of the LSN that last changed the blocks in Deltas.
	Stamp uint64
	// CopiedSerial, unless it is 0, makes the entry a copy of the unfolded part with that number; see copyParts.
	CopiedSerial uint64
	// Deltas, if not empty, is the run numbered Serial, or CopiedSerial.
	Deltas []byte
}

// CodeFields implements codec.Value.
func (e *entry) CodeFields(c *codec.Codec) {
	formatVersion := uint8(entryFormatVersion)
	switch {
	case !e.RunFiles.isEmpty():
		formatVersion = runsEntryFormatVersion
	case e.CopiedSerial != 0:
		formatVersion = copyEntryFormatVersion
	case e.FileGeneration >= minRandomGeneration:
		formatVersion = generationEntryFormatVersion
	case e.FileID != 0 || e.Replacement != 0:
		formatVersion = manifestEntryFormatVersion
	}
	if codec.CodeInteger(c, &formatVersion); formatVersion < entryFormatVersion || formatVersion > runsEntryFormatVersion {
		c.Reject("shard log entry has format version %d, expected %d to %d", formatVersion, entryFormatVersion, runsEntryFormatVersion)
	}
	codec.CodeString(c, &e.Name)
	codec.CodeInteger(c, &e.Shard)
	codec.CodeInteger(c, &e.Epoch)
	codec.CodeInteger(c, &e.AppliedLSN)
	codec.CodeInteger(c, &e.MaxWrittenLSN)
	codec.CodeInteger(c, &e.BlockCount)
	codec.CodeInteger(c, &e.Serial)
	codec.CodeInteger(c, &e.FoldedSerial)
	codec.CodeInteger(c, &e.FoldedVersion)
	codec.CodeInteger(c, &e.FileGeneration)
	codec.CodeInteger(c, &e.FileExtent)
	codec.CodeBool(c, &e.IsDropped)
	if formatVersion >= manifestEntryFormatVersion {
		e.RunFiles.codeReferences(c, formatVersion)
		codec.CodeInteger(c, &e.FileID)
		codeImageReference(c, &e.Image)
		codec.CodeInteger(c, &e.Replacement)
	}
	if formatVersion >= copyEntryFormatVersion {
		codec.CodeInteger(c, &e.CopiedSerial)
	}
	codec.CodeInteger(c, &e.Stamp)
	codec.CodeBytes(c, &e.Deltas)
}

// commitHeader makes next, and added unless it is nil, durable and then visible.
// The caller holds writeLock.
func (s *Store) commitHeader(shard *shard, next header, added *run, appendEntry func([]byte) (wal.Location, wal.Sequence, error)) error {
	record := entry{header: next}
	if added != nil {
		record.Serial++
		record.Stamp, record.Deltas = added.stamp, added.deltas
	}
	if record.FoldedSerial == record.Serial {
		record.FoldedVersion = record.AppliedLSN
	}
	if shard.endsReplacement(&record.header) {
		record.Replacement = replacementFolded
	}
	// Unlike make, the growth for Deltas does not clear the memory.
	const usualFieldsSize = 256
	encoding := codec.AppendValue(make([]byte, 0, usualFieldsSize), &record)
	location, sequence, err := appendEntry(encoding)
	for errors.Is(err, wal.ErrOverloaded) {
		if err = s.log.WaitForSpace(len(encoding)); err == nil {
			location, sequence, err = appendEntry(encoding)
		}
	}
	if err == nil {
		if shard.delaysFlush {
			s.partFlushes.waitForSharedFlush(s.log)
		}
		err = s.log.WaitDurable(sequence)
	}
	if err != nil {
		return fmt.Errorf("log %d bytes for %v: %w", len(encoding), shard.key, walwire.WrapError(err))
	}
	if added != nil {
		// Deltas is the last field. Unlike the request's buffer, encoding has no other user.
		added.deltas = encoding[len(encoding)-len(added.deltas):]
	}
	previousFiles, previousImage := shard.header.RunFiles, shard.header.Image
	if shard.countSlots(shard.header.BlockCount) > 0 && shard.countSlots(next.BlockCount) == 0 {
		defer s.requestShadowErasure(shard.key)
	}
	for _, obsolete := range s.publishHeader(shard, record.header, added, location) {
		s.log.Free(obsolete)
	}
	s.removeRunFiles(shard.key, previousFiles, next.RunFiles)
	if previousImage != next.Image {
		s.releaseImage(shard.key, previousImage, "")
	}
	return nil
}

// publishHeader applies the log entry at location to the state in memory. It
// returns the entries that recovery no longer needs.
func (s *Store) publishHeader(shard *shard, next header, added *run, location wal.Location) (obsolete []wal.Location) {
	files := s.openNextPointFiles(shard, &next)
	defer func() { files.releaseFiles() }()
	var deadRuns []*runIndex
	defer func() { s.dropCachedPages(deadRuns) }() // Reads continue meanwhile.
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	obsolete = s.releaseRuns(shard, next, added != nil)
	keepsOldestPart := len(obsolete) == 0 && len(shard.parts) > 0
	if shard.headerLocation != nil {
		obsolete = append(obsolete, *shard.headerLocation)
	}
	if next.AppliedLSN != shard.header.AppliedLSN {
		shard.extent = shard.countSlots(next.BlockCount)
	}
	deadRuns = shard.publishRunIndexes(next.RunFiles)
	files = shard.swapPointFilesLocked(&next, files)
	next.Name = shard.key.Name
	shard.header, shard.headerLocation = next, nil
	switch {
	case next.IsDropped:
		obsolete = append(obsolete, location)
		s.forgetShard(shard.key)
	case added == nil:
		shard.headerLocation = &location
	default:
		s.appendRunLocked(shard, added, location)
	}
	s.trackDeltas(shard, added != nil, location)
	if !keepsOldestPart {
		shard.updateOldestSegment(location)
	}
	return obsolete
}

// updateOldestSegment takes the location of the shard's latest entry. The caller holds writeLock and mutex.
func (h *shard) updateOldestSegment(latest wal.Location) {
	h.oldestSegment = latest.Segment
	for _, part := range h.parts {
		h.oldestSegment = min(h.oldestSegment, part.location.Segment)
	}
}
