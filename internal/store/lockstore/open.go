package lockstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path"

	"github.com/pumice-fleetworks/picket/internal/disk"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/store/wal"
)

// Open opens or creates the store in directory.
func Open(fileSystem disk.FileSystem, directory string, options Options) (*Store, error) {
	s := &Store{
		logger:    cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		databases: make(map[string]*Database),
		groups:    make(map[placement.GroupIndex]*groupState),
	}
	s.encoders.New = func() any { return &encoder{} }
	logOptions := wal.Options{SegmentSize: options.SegmentSize, Logger: s.logger, OnFatalError: options.OnFatalError}

	var err error
	commitReplay := replayer{store: s}
	if s.commitLog, err = wal.Open(fileSystem, path.Join(directory, "commits"), logOptions, commitReplay.applyCommitEntry); err != nil {
		return nil, err
	}
	commitReplay.freeDeadEntries(s.commitLog)

	logOptions.IsBulk, logOptions.IsLazy, logOptions.MustExist = true, true, len(s.groups) > 0
	chunkReplay := replayer{store: s}
	if s.chunkLog, err = wal.Open(fileSystem, path.Join(directory, "chunks"), logOptions, chunkReplay.applyChunkEntry); err != nil {
		return nil, errors.Join(err, s.commitLog.Close())
	}
	chunkReplay.freeDeadEntries(s.chunkLog)

	for _, database := range sortDatabases(s.databases) {
		if database.id == 0 {
			// The lock object was in a damaged part of the log.
			s.assignDatabaseIDLocked(database)
		}
	}
	if s.commitLog.IsDamaged() || s.chunkLog.IsDamaged() {
		if err := s.resetMergedGenerations(); err != nil {
			return nil, errors.Join(fmt.Errorf("record the damage of %s: %w", directory, err), s.Close())
		}
	}
	s.commitLog.StartCompaction(s.evacuateCommitSegment)
	s.chunkLog.StartCompaction(s.evacuateChunkSegment)
	return s, nil
}

// resetMergedGenerations durably makes every group blank, so that no merge counts this disk as a source.
func (s *Store) resetMergedGenerations() error {
	location, sequence, err := s.appendEntry(entry{kind: kindResetMerged}, s.commitLog.AppendCopy)
	if err != nil {
		return err
	}
	s.commitLog.Free(location)
	s.clearMergedGenerations(s.commitLog.Free)
	return s.commitLog.WaitDurable(sequence)
}

func (s *Store) clearMergedGenerations(free freeFunc) {
	for _, state := range s.groups {
		state.setMerged(0, wal.Location{}, free)
	}
}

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

func (r *replayer) freeDeadEntries(log *wal.Log) {
	for _, location := range r.deadLocations {
		log.Free(location)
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
		database.applyStateLocked(e.lock, e.checkpoint, location, r.addDeadLocation)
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
	case kindMerged:
		s.ensureGroupLocked(e.group).setMerged(e.generation, location, r.addDeadLocation)
	case kindDropGroup:
		s.removeGroupLocked(e.group, r.addDeadLocation)
		r.addDeadLocation(location)
	case kindResetMerged:
		s.clearMergedGenerations(r.addDeadLocation)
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
	if e.kind != kindChunk {
		return fmt.Errorf("entry kind %d does not belong in the chunk log", e.kind)
	}
	r.store.lastDatabaseID = max(r.store.lastDatabaseID, e.databaseID)
	database := r.store.databases[e.name]
	if database == nil || database.id != e.databaseID || e.chunkID.LSN <= database.checkpoint.LSN {
		r.addDeadLocation(location)
	} else {
		database.setChunkLocked(e.chunkID, indexedChunk{location: location}, r.addDeadLocation)
	}
	return nil
}
