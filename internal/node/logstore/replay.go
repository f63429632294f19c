package logstore

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
)

// replayer rebuilds the state from one log. It has the store to itself and takes no locks.
//
// Compaction moves live entries behind younger ones, so the result must not
// depend on the order of the records of a database, or on whether they precede
// its lock object. A copy is only made of a live entry, so it never follows the
// entry that replaces or cancels it.
type replayer struct {
	store         *Store
	deadLocations []wal.Location
}

func (r *replayer) addDeadLocation(location wal.Location) {
	r.deadLocations = append(r.deadLocations, location)
}

func (r *replayer) freeDeadEntries(free freeFunc) {
	for _, location := range r.deadLocations {
		free(location)
	}
}

func (r *replayer) applyCommitEntry(location wal.Location, data []byte) error {
	e, err := decodeEntry(data)
	if err != nil {
		return err
	}
	s := r.store
	switch e.kind {
	case kindState:
		database := s.ensureDatabaseLocked(e.name, e.group)
		database.id, s.lastDatabaseID = e.databaseID, max(s.lastDatabaseID, e.databaseID)
		database.applyStateLocked(e.lock, e.checkpoint, e.requiredLSN, location, r.addDeadLocation)
	case kindRecord, kindLostRecord:
		database := s.ensureDatabaseLocked(e.name, e.group)
		record := newIndexedRecord(e.logEntry.Epoch, &e.logEntry.Record, location)
		record.isLost = e.kind == kindLostRecord
		index, isFound := database.findRecordLocked(record.lsn)
		if record.lsn <= database.checkpoint.LSN || isFound && database.records[index].epoch > record.epoch {
			r.addDeadLocation(location)
		} else {
			database.insertRecordLocked(index, isFound, record, r.addDeadLocation)
		}
	case kindRecordEpoch:
		if database := s.GetDatabase(e.name, e.group); database != nil {
			if record := database.findEqualRecordLocked(&e.logEntry.Record); record != nil {
				record.raiseEpoch(e.logEntry.Epoch)
			}
		}
		r.addDeadLocation(location)
	case kindCatchUp:
		s.ensureGroupLocked(e.group).setCatchUp(e.generation, location, r.addDeadLocation)
	case kindFloors:
		s.ensureGroupLocked(e.group).setFloors(e.floors, location, r.addDeadLocation)
	case kindLogEnds:
		s.ensureGroupLocked(e.group).setLogEnds(e.logEnds, location, r.addDeadLocation)
	case kindHistory:
		s.history.setEntry(e.history, location, r.addDeadLocation)
	case kindDropGroup:
		s.removeGroupLocked(e.group, r.addDeadLocation)
		r.addDeadLocation(location)
	case kindDropDatabase:
		s.removeDatabaseLocked(s.ensureDatabaseLocked(e.name, e.group), r.addDeadLocation)
		r.addDeadLocation(location)
	case kindResetCatchUps:
		s.clearCatchUpGenerations(r.addDeadLocation)
		r.addDeadLocation(location)
	default:
		return fmt.Errorf("entry kind %d does not belong in the commit log", e.kind)
	}
	return nil
}

// applyChunkEntry runs after the whole commit log, so the checkpoints are final.
func (r *replayer) applyChunkEntry(location wal.Location, data []byte) error {
	e, err := decodeEntry(data)
	if err != nil {
		return err
	}
	if e.kind != kindChunk && e.kind != kindLostChunk {
		return fmt.Errorf("entry kind %d does not belong in the chunk log", e.kind)
	}
	r.store.lastDatabaseID = max(r.store.lastDatabaseID, e.databaseID)
	database := r.store.GetDatabase(e.name, e.group)
	switch {
	case database == nil || database.id != e.databaseID || e.chunkID.LSN <= database.checkpoint.LSN:
		r.addDeadLocation(location)
	case e.kind == kindLostChunk && database.hasIntactChunkLocked(e.chunkID):
		r.addDeadLocation(location) // Compaction has raced with the replacement.
	default:
		database.setChunkLocked(e.chunkID, indexedChunk{location: location, payloadCondition: payloadCondition{isLost: e.kind == kindLostChunk}}, r.addDeadLocation)
	}
	return nil
}
