// Package logstore holds a storage node's lock objects, commit logs and chunks.
//
// All databases share one write-ahead log, and a second one for chunks. Memory
// holds the lock objects and an index; payloads are read from the logs.
//
// A mutator changes the state in memory at once, never blocks, and returns the
// sequence at which the change is durable. It changes nothing if it fails. The
// caller decides what is allowed.
package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Options configures a Store.
type Options struct {
	Logger *slog.Logger
	// OnFatalError is called if an I/O error stops one of the logs. It must not block.
	OnFatalError func(error)
	// SegmentSize is wal.Options.SegmentSize.
	SegmentSize int64
	// ErasureInterval is wal.Options.ErasureInterval.
	ErasureInterval time.Duration
	// DiscardsBadSectors is wal.Options.DiscardsBadSectors.
	DiscardsBadSectors bool
	// BeginWrite, if set, returns the history that must be durable no later than the next mutation, or nil. It must not block.
	BeginWrite func() *placement.History
}

type groupState struct {
	databases         map[string]*Database
	catchUpGeneration uint64
	// catchUpLocation is zero if the group has no entry of kindCatchUp.
	catchUpLocation wal.Location
	floors          wire.Floors
	// floorsLocation is zero if the group has no entry of kindFloors.
	floorsLocation wal.Location
	logEnds        catchup.LogEndsList
	// logEndsLocation is zero if the group has no entry of kindLogEnds.
	logEndsLocation wal.Location
}

// Store is the lock objects of one node. It is safe for concurrent use.
type Store struct {
	commitLog, chunkLog *wal.Log
	logger              *slog.Logger
	encoders            sync.Pool
	chunkAppendSlots    chan struct{}
	corruptEntryCount   atomic.Uint64
	history             historyState

	// mutex is locked before that of a Database.
	mutex            sync.RWMutex
	databaseCount    int
	groups           map[placement.GroupIndex]*groupState
	lastDatabaseID   uint64
	lastDropSequence wal.Sequence
}

// Close flushes and closes the logs.
func (s *Store) Close() error { return errors.Join(s.commitLog.Close(), s.chunkLog.Close()) }

// AddWaiter is wal.Log.AddWaiter for the sequences that mutators return.
func (s *Store) AddWaiter(sequence wal.Sequence, waiter wal.Waiter) {
	s.commitLog.AddWaiter(sequence, waiter)
}

// Flush is wal.Log.Flush.
func (s *Store) Flush() { s.commitLog.Flush() }

// StartFlush is wal.Log.StartFlush.
func (s *Store) StartFlush() { s.commitLog.StartFlush() }

// WaitDurable is wal.Log.WaitDurable.
func (s *Store) WaitDurable(sequence wal.Sequence) error { return s.commitLog.WaitDurable(sequence) }

// WaitForSpace blocks while a mutator with payloadSize bytes would fail with wire.StatusOverloaded.
func (s *Store) WaitForSpace(payloadSize int) error {
	const maxEntryOverhead = wire.MaxNameSize + 128
	return walwire.WrapError(s.commitLog.WaitForSpace(payloadSize + maxEntryOverhead))
}

// GetFlushLatency returns the recent mean time of a flush of the commit log.
func (s *Store) GetFlushLatency() time.Duration { return s.commitLog.GetStatistics().FlushLatency }

// IsDiskFull is wal.Log.IsDiskFull for the commit log.
func (s *Store) IsDiskFull() bool { return s.commitLog.IsDiskFull() }

// ReclaimIfSpaceIsLow is wal.Log.ReclaimIfSpaceIsLow for both logs.
func (s *Store) ReclaimIfSpaceIsLow() {
	s.commitLog.ReclaimIfSpaceIsLow()
	s.chunkLog.ReclaimIfSpaceIsLow()
}

// GetLiveSize returns the bytes of the live entries of both logs. Checkpoints free nearly all of them.
func (s *Store) GetLiveSize() uint64 {
	return s.commitLog.GetStatistics().LiveBytes + s.chunkLog.GetStatistics().LiveBytes
}

// GetCounters returns the counters of the store and its logs.
func (s *Store) GetCounters() []wire.Counter {
	s.mutex.RLock()
	databaseCount := s.databaseCount
	s.mutex.RUnlock()
	return slices.Concat(walwire.GetCounters(s.commitLog, "commit_log"), walwire.GetCounters(s.chunkLog, "chunk_log"), []wire.Counter{
		{Name: "lock_objects", Value: uint64(databaseCount)},
		{Name: "corrupt_log_entries", Value: s.corruptEntryCount.Load()},
	})
}

// GetDatabase returns the database called name in group, or nil.
func (s *Store) GetDatabase(name string, group placement.GroupIndex) *Database {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if state := s.groups[group]; state != nil {
		return state.databases[name]
	}
	return nil
}

// CreateDatabase returns the database called name in group, and adds it if it
// does not exist. A new database is not stored before its first mutation.
func (s *Store) CreateDatabase(name string, group placement.GroupIndex) *Database {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	database := s.ensureDatabaseLocked(name, group)
	if database.id == 0 {
		s.assignDatabaseIDLocked(database)
	}
	return database
}

func (s *Store) ensureDatabaseLocked(name string, group placement.GroupIndex) *Database {
	databases := s.ensureGroupLocked(group).databases
	if databases[name] == nil {
		databases[name] = &Database{store: s, name: name, group: group}
		s.databaseCount++
	}
	return databases[name]
}

func (s *Store) assignDatabaseIDLocked(database *Database) {
	s.lastDatabaseID++
	database.id = s.lastDatabaseID
}

func (s *Store) ensureGroupLocked(group placement.GroupIndex) *groupState {
	state := s.groups[group]
	if state == nil {
		state = &groupState{databases: make(map[string]*Database)}
		s.groups[group] = state
	}
	return state
}

// ListDatabases returns the databases of group in name order.
func (s *Store) ListDatabases(group placement.GroupIndex) []*Database {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if state := s.groups[group]; state != nil {
		return sortDatabases(state.databases)
	}
	return nil
}

func (s *Store) listAllDatabases() (databases []*Database) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, group := range slices.Sorted(maps.Keys(s.groups)) {
		databases = append(databases, sortDatabases(s.groups[group].databases)...)
	}
	return databases
}

func sortDatabases(databases map[string]*Database) []*Database {
	return slices.SortedFunc(maps.Values(databases), func(a, b *Database) int { return cmp.Compare(a.name, b.name) })
}

// GetCatchUpGeneration returns the last value of SetCatchUpGeneration. It is 0
// for a blank group, and for all groups after Open has found a log damaged.
func (s *Store) GetCatchUpGeneration(group placement.GroupIndex) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if state := s.groups[group]; state != nil {
		return state.catchUpGeneration
	}
	return 0
}

// SetCatchUpGeneration is a mutator. It becomes durable after all earlier mutations.
func (s *Store) SetCatchUpGeneration(group placement.GroupIndex, generation uint64) (wal.Sequence, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeCatchUpLocked(group, generation, s.commitLog.AppendReserved)
}

func (s *Store) writeCatchUpLocked(group placement.GroupIndex, generation uint64, appendBytes appendFunc) (wal.Sequence, error) {
	location, sequence, err := s.appendEntry(entry{kind: kindCatchUp, group: group, generation: generation}, appendBytes)
	if err != nil {
		return 0, fmt.Errorf("store catch-up generation %d of group %d: %w", generation, group, err)
	}
	s.ensureGroupLocked(group).setCatchUp(generation, location, s.commitLog.Free)
	return sequence, nil
}

func (g *groupState) setCatchUp(generation uint64, location wal.Location, free freeFunc) {
	g.catchUpGeneration = generation
	replaceLocation(&g.catchUpLocation, location, free)
}

// freeFunc marks an entry as dead.
type freeFunc func(wal.Location)

// replaceLocation frees the entry that field refers to, if any, and sets field.
func replaceLocation(field *wal.Location, location wal.Location, free freeFunc) {
	if *field != (wal.Location{}) {
		free(*field)
	}
	*field = location
}
