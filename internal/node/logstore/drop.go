package logstore

import (
	"fmt"
	"math"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// DropGroup durably removes the databases, the floors, the log ends and the catch-up generation of group.
// The mutators of a removed Database fail with wire.StatusNotFound.
func (s *Store) DropGroup(group placement.GroupIndex) error {
	sequence, databases, err := s.appendDropGroup(group)
	if err == nil {
		err = s.commitLog.WaitDurable(sequence)
	}
	if err != nil {
		return fmt.Errorf("drop group %d: %w", group, err)
	}
	for _, database := range databases {
		database.mutex.Lock()
		chunks := database.trimChunksLocked(math.MaxUint64)
		database.mutex.Unlock()
		chunks.NotifyDurable(nil)
	}
	return nil
}

func (s *Store) appendDropGroup(group placement.GroupIndex) (wal.Sequence, []*Database, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.groups[group]
	if state == nil {
		return s.lastDropSequence, nil, nil
	}
	// No mutator or compaction may append an entry of these databases after the tombstone.
	databases := sortDatabases(state.databases)
	for _, database := range databases {
		database.mutex.Lock()
		defer database.mutex.Unlock()
	}
	location, sequence, err := s.appendEntry(entry{kind: kindDropGroup, group: group}, s.commitLog.AppendReserved)
	if err != nil {
		return 0, nil, err
	}
	s.commitLog.Free(location)
	s.removeGroupLocked(group, s.commitLog.Free)
	s.commitLog.EraseDeadEntries()
	s.lastDropSequence = sequence
	return sequence, databases, nil
}

// removeGroupLocked also requires the locks of the group's databases.
func (s *Store) removeGroupLocked(group placement.GroupIndex, free freeFunc) {
	state := s.ensureGroupLocked(group)
	state.setCatchUp(0, wal.Location{}, free)
	state.setFloors(wire.Floors{}, wal.Location{}, free)
	state.setLogEnds(nil, wal.Location{}, free)
	for _, database := range state.databases {
		s.removeDatabaseLocked(database, free)
	}
	delete(s.groups, group)
}

// removeDatabaseLocked also requires the lock of database.
func (s *Store) removeDatabaseLocked(database *Database, free freeFunc) {
	database.isDropped = true
	database.trimRecordsLocked(math.MaxUint64, free)
	replaceLocation(&database.stateLocation, wal.Location{}, free)
	delete(s.groups[database.group].databases, database.name)
	s.databaseCount--
}

// DropIfEmpty is a mutator that removes the database from its group, unless it has a record or a chunk.
func (d *Database) DropIfEmpty() (isDropped bool, err error) { return d.dropDatabase(false) }

// Drop is a mutator that removes the database from its group, with its records and chunks.
func (d *Database) Drop() error {
	_, err := d.dropDatabase(true)
	return err
}

func (d *Database) dropDatabase(dropsData bool) (isDropped bool, err error) {
	s := d.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDropped || d.hasDataLocked() && !dropsData {
		return d.isDropped, nil
	}
	location, sequence, err := s.appendEntry(entry{kind: kindDropDatabase, group: d.group, name: d.name}, s.commitLog.AppendReserved)
	if err != nil {
		return false, fmt.Errorf("drop database %q from group %d: %w", d.name, d.group, err)
	}
	s.commitLog.Free(location)
	s.removeDatabaseLocked(d, s.commitLog.Free)
	s.commitLog.EraseDeadEntries()
	if d.hasDataLocked() {
		s.commitLog.AddWaiter(sequence, d.trimChunksLocked(math.MaxUint64))
	}
	return true, nil
}
