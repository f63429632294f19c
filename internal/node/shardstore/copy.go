package shardstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// copyParts moves the shard's live entries up to segment to the end of the log. It replaces a fold that
// has failed, so that the shard does not keep the log from reusing all later segments.
//
// The copies change no state, so it does not wait for their flush. It keeps the order of the entries, on which trackDeltas relies.
func (s *Store) copyParts(shard *shard, segment uint64) error {
	shard.lockFile()
	defer shard.fileLock.release()
	shard.writeLock.acquire()
	defer shard.writeLock.release()
	if shard.header.IsDropped || shard.oldestSegment > segment {
		return nil
	}
	state := shard.header
	if shard.replacedSerial.Load() > 0 {
		state.Replacement = replacementWritten
	}
	if len(shard.parts) == 0 {
		return s.commitHeader(shard, state, nil, s.log.AppendCopy)
	}
	parts := slices.DeleteFunc(slices.Clone(shard.parts), func(part loggedPart) bool { return part.location.Segment > segment })
	slices.SortFunc(parts, func(a, b loggedPart) int {
		return cmp.Or(cmp.Compare(a.location.Segment, b.location.Segment), cmp.Compare(a.location.Offset, b.location.Offset))
	})
	for _, part := range parts {
		if err := s.copyPart(shard, state, part); err != nil {
			return fmt.Errorf("copy part %d of %v: %w", part.serial, shard.key, err)
		}
	}
	return nil
}

// copyPart logs the deltas of part again, with state as the header. The caller holds fileLock and writeLock.
func (s *Store) copyPart(shard *shard, state header, part loggedPart) error {
	var record entry
	data, err := s.log.Read(part.location)
	if err := cmp.Or(err, codec.DecodeValue(data, &record)); err != nil {
		return err
	}
	record.header, record.CopiedSerial = state, part.serial
	location, _, err := s.log.AppendCopy(codec.AppendValue(nil, &record))
	if err != nil {
		return err
	}
	for _, obsolete := range s.publishCopy(shard, &record, location) {
		s.log.Free(obsolete)
	}
	return nil
}

// publishCopy is publishHeader for an entry of copyPart. In a replay the original may be gone, and reloadParts then reads the copy.
func (s *Store) publishCopy(shard *shard, record *entry, location wal.Location) (obsolete []wal.Location) {
	obsolete = s.publishHeader(shard, record.header, nil, location)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	// The entry stays live as a part, until an entry with a later header frees it.
	shard.headerLocation, shard.deltaLocations = nil, append(shard.deltaLocations, location)
	index, isFound := slices.BinarySearchFunc(shard.parts, record.CopiedSerial, func(part loggedPart, serial uint64) int { return cmp.Compare(part.serial, serial) })
	if isFound {
		obsolete, shard.parts[index].location = append(obsolete, shard.parts[index].location), location
	} else {
		shard.parts = slices.Insert(shard.parts, index, loggedPart{record.CopiedSerial, location})
		if len(shard.runs) > 0 && record.CopiedSerial > shard.runs[0].firstSerial {
			s.setRunsLocked(shard, nil) // They have a gap.
		}
	}
	shard.updateOldestSegment(location)
	return obsolete
}
