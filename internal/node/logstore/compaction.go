package logstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// recordMove is a record that compaction is about to copy.
type recordMove struct {
	database *Database
	lsn      uint64
	location wal.Location
}

// compactCommitSegment copies the live entries up to segment to the end of the commit log.
func (s *Store) compactCommitSegment(segment uint64) error {
	if err := errors.Join(s.compactHistory(segment), s.compactGroupStates(segment)); err != nil {
		return err
	}
	var moves []recordMove
	for _, database := range s.listDatabasesInSegments(segment) {
		var err error
		if moves, err = database.compactState(segment, moves); err != nil {
			return err
		}
	}
	slices.SortFunc(moves, func(a, b recordMove) int {
		return cmp.Or(cmp.Compare(a.location.Segment, b.location.Segment), cmp.Compare(a.location.Offset, b.location.Offset))
	})
	locations := make([]wal.Location, len(moves))
	for index, move := range moves {
		locations[index] = move.location
	}
	for data, err := range s.commitLog.ReadEntriesToCompact(locations) {
		move := moves[0]
		moves = moves[1:]
		move.database.noteRecordRead(move.lsn, move.location, err)
		if err != nil && !errors.Is(err, wal.ErrCorrupt) && !errors.Is(err, wal.ErrReleased) {
			return err
		}
		if err := move.database.copyRecord(move, data); err != nil {
			return err
		}
	}
	return nil
}

// listDatabasesInSegments returns those that may have an entry up to lastSegment. It sorts only these, which are few.
func (s *Store) listDatabasesInSegments(lastSegment uint64) (databases []*Database) {
	s.mutex.RLock()
	for _, state := range s.groups {
		databases = slices.AppendSeq(databases, maps.Values(state.databases))
	}
	s.mutex.RUnlock()
	databases = slices.DeleteFunc(databases, func(d *Database) bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.minSegment > lastSegment
	})
	slices.SortFunc(databases, func(a, b *Database) int { return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.name, b.name)) })
	return databases
}

func isInSegments(location wal.Location, lastSegment uint64) bool {
	return location != wal.Location{} && location.Segment <= lastSegment
}

func (s *Store) compactGroupStates(segment uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, group := range slices.Sorted(maps.Keys(s.groups)) {
		state := s.groups[group]
		if isInSegments(state.floorsLocation, segment) {
			if _, err := s.writeFloorsLocked(group, state.floors, s.commitLog.AppendCopy); err != nil {
				return err
			}
		}
		if isInSegments(state.logEndsLocation, segment) {
			if _, err := s.writeLogEndsLocked(group, state.logEnds, s.commitLog.AppendCopy); err != nil {
				return err
			}
		}
		if isInSegments(state.catchUpLocation, segment) {
			if _, err := s.writeCatchUpLocked(group, state.catchUpGeneration, s.commitLog.AppendCopy); err != nil {
				return err
			}
		}
	}
	return nil
}

// compactState copies the lock object if it is in a segment up to segment, and appends the records there to moves.
func (d *Database) compactState(segment uint64, moves []recordMove) ([]recordMove, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isInSegments(d.stateLocation, segment) {
		if _, err := d.writeStateLocked(d.lock, d.checkpoint, d.requiredLSN, d.store.commitLog.AppendCopy); err != nil {
			return nil, err
		}
	}
	d.minSegment = d.stateLocation.Segment
	for index := range d.records {
		record := &d.records[index]
		d.minSegment = min(d.minSegment, record.location.Segment)
		if record.location.Segment <= segment {
			moves = append(moves, recordMove{database: d, lsn: record.lsn, location: record.location})
		}
	}
	return moves, nil
}

// copyRecord appends data, the entry that was read for move, unless the record has died since.
func (d *Database) copyRecord(move recordMove, data []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := d.findStoredRecordLocked(move.lsn, move.location)
	if record == nil {
		return nil
	}
	if record.isCorrupt() {
		// The header stays: a member must never deny a record that it has acknowledged.
		data = codec.AppendValue(nil, &entry{kind: kindLostRecord, group: d.group, name: d.name, logEntry: record.getHeader()})
	} else if record.hasRaisedEpoch {
		e, err := decodeEntry(data)
		if err != nil {
			return err
		}
		e.logEntry.Epoch = record.epoch
		data = codec.AppendValue(nil, e)
	}
	location, _, err := d.store.commitLog.AppendCopy(data)
	if err == nil {
		replaceLocation(&record.location, location, d.store.commitLog.Free)
	}
	return err
}

// compactChunkSegment copies the live chunks up to segment to the end of the chunk log.
// It tries every chunk, so that one repair can replace all unreadable ones.
func (s *Store) compactChunkSegment(segment uint64) (readErr error) {
	for _, database := range s.listAllDatabases() {
		for _, id := range database.listChunksInSegments(segment) {
			if err := database.copyChunk(id); errors.Is(err, wal.ErrUnreadable) {
				readErr = err
			} else if err != nil {
				return err
			}
		}
	}
	return readErr
}

func (d *Database) listChunksInSegments(lastSegment uint64) []wire.ChunkID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var ids []wire.ChunkID
	for id, chunk := range d.chunks {
		if isInSegments(chunk.location, lastSegment) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareChunkIDs)
	return ids
}

func (d *Database) copyChunk(id wire.ChunkID) error {
	data, oldLocation, err := d.readChunkEntry(id)
	isLost := errors.Is(err, wire.StatusCorrupt)
	switch {
	case isLost:
		data = codec.AppendValue(nil, &entry{kind: kindLostChunk, group: d.group, name: d.name, databaseID: d.id, chunkID: id})
	case errors.Is(err, wire.StatusNotFound):
		return nil
	case err != nil:
		return err
	}
	log := d.store.chunkLog
	location, sequence, err := log.AppendCopy(data)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.chunks[id].location == oldLocation {
		d.setChunkLocked(id, indexedChunk{location: location, sequence: sequence, payloadCondition: payloadCondition{isLost: isLost}}, log.FreeAndErase)
	} else {
		log.FreeAndErase(location)
	}
	return nil
}
