package logstore

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Database is the lock object, commit log and chunks of one name in one group. It is safe for concurrent use.
type Database struct {
	store *Store
	name  string
	group placement.GroupIndex
	id    uint64

	mutex sync.Mutex
	// maxLSN is at least the LSN of each record. It saves an append a cache miss in records.
	maxLSN     uint64
	lock       wire.Lock
	checkpoint wire.Checkpoint
	// requiredLSN is above the checkpoint, or 0.
	requiredLSN uint64
	// absentLSN is wire.LockState.AbsentLSN.
	absentLSN uint64
	// stateLocation is zero until the lock object is stored.
	stateLocation wal.Location
	// records are above the checkpoint, in LSN order.
	records []indexedRecord
	chunks  map[wire.ChunkID]indexedChunk
	// chunkPins has, by LSN, the timer that ends each pin.
	chunkPins map[uint64]*time.Timer
	sequence  wal.Sequence
	// minSegment is a lower bound of the segments of the database's entries in the commit log.
	minSegment uint64
	isDropped  bool
}

// GetName returns the name.
func (d *Database) GetName() string { return d.name }

// GetLock returns the lock.
func (d *Database) GetLock() wire.Lock {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lock
}

// GetState returns one snapshot of the lock, the checkpoint, and the position of
// the highest record or else of the checkpoint. The caller must not modify ShardVersions.
func (d *Database) GetState() (lock wire.Lock, checkpoint wire.Checkpoint, last wire.Position) {
	state := d.GetLockState()
	return state.Lock, state.Checkpoint, state.Last
}

// GetLockState is GetState for a reply. It sets only the stored fields.
func (d *Database) GetLockState() wire.LockState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := wire.LockState{Name: d.name, Lock: d.lock, Checkpoint: d.checkpoint, Last: d.checkpoint.Position, LastEpoch: math.MaxUint64, RequiredLSN: d.requiredLSN, AbsentLSN: d.absentLSN}
	if len(d.records) > 0 {
		last := d.records[len(d.records)-1].getHeader()
		state.Last, state.LastEpoch = last.Record.Position, last.Epoch
	}
	return state
}

// HasData reports whether the database has a record or a chunk.
func (d *Database) HasData() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.hasDataLocked()
}

func (d *Database) hasDataLocked() bool { return len(d.records)+len(d.chunks) > 0 }

// GetSequence returns the sequence of the latest mutation.
func (d *Database) GetSequence() wal.Sequence {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sequence
}

// SetLock is a mutator. It works on a full disk.
func (d *Database) SetLock(lock wire.Lock) (wal.Sequence, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.checkNotDroppedLocked(); err != nil || lock == d.lock {
		return d.sequence, err
	}
	return d.mutateStateLocked(lock, d.checkpoint, d.requiredLSN)
}

// SetCheckpoint is a mutator that trims the records and chunks up to checkpoint.
// It ignores a checkpoint that is not higher than the current one, and works on a full disk.
func (d *Database) SetCheckpoint(checkpoint wire.Checkpoint) (wal.Sequence, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.checkNotDroppedLocked(); err != nil || checkpoint.LSN <= d.checkpoint.LSN {
		return d.sequence, err
	}
	checkpoint.ShardVersions, checkpoint.Ownerships = slices.Clone(checkpoint.ShardVersions), slices.Clone(checkpoint.Ownerships)
	recordCount := len(d.records)
	sequence, err := d.mutateStateLocked(d.lock, checkpoint, d.requiredLSN)
	if len(d.records) < recordCount {
		// A node that has left the log's group would not learn of a later deletion.
		d.store.commitLog.EraseDeadEntries()
	}
	if err == nil && len(d.chunks) > 0 {
		d.store.commitLog.AddWaiter(sequence, d.trimChunksLocked(checkpoint.LSN))
	}
	return sequence, err
}

// RaiseRequiredLSN is a mutator for wire.LockState.RequiredLSN. It works on a full disk.
func (d *Database) RaiseRequiredLSN(lsn uint64) (wal.Sequence, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.checkNotDroppedLocked(); err != nil || lsn <= max(d.requiredLSN, d.checkpoint.LSN) {
		return d.sequence, err
	}
	return d.mutateStateLocked(d.lock, d.checkpoint, lsn)
}

func (d *Database) checkNotDroppedLocked() error {
	if d.isDropped {
		return fmt.Errorf("%w: database %q was dropped from group %d", wire.StatusNotFound, d.name, d.group)
	}
	return nil
}

// ensureStoredLocked stores the lock object of a new database, which its records and chunks refer to.
func (d *Database) ensureStoredLocked() error {
	if err := d.checkNotDroppedLocked(); err != nil || d.stateLocation != (wal.Location{}) {
		return err
	}
	_, err := d.mutateStateLocked(d.lock, d.checkpoint, d.requiredLSN)
	return err
}

func (d *Database) mutateStateLocked(lock wire.Lock, checkpoint wire.Checkpoint, requiredLSN uint64) (wal.Sequence, error) {
	sequence, err := d.writeStateLocked(lock, checkpoint, requiredLSN, d.store.commitLog.AppendReserved)
	if err == nil {
		d.sequence = sequence
	}
	return sequence, err
}

func (d *Database) writeStateLocked(lock wire.Lock, checkpoint wire.Checkpoint, requiredLSN uint64, appendBytes appendFunc) (wal.Sequence, error) {
	if requiredLSN <= checkpoint.LSN {
		requiredLSN = 0
	}
	e := entry{kind: kindState, group: d.group, name: d.name, databaseID: d.id, lock: lock, checkpoint: checkpoint, requiredLSN: requiredLSN}
	location, sequence, err := d.store.appendEntry(e, appendBytes)
	if err != nil {
		return 0, fmt.Errorf("store the lock object of database %q: %w", d.name, err)
	}
	d.applyStateLocked(lock, checkpoint, requiredLSN, location, d.store.commitLog.Free)
	return sequence, nil
}

func (d *Database) applyStateLocked(lock wire.Lock, checkpoint wire.Checkpoint, requiredLSN uint64, location wal.Location, free freeFunc) {
	// Release 0.2.0 has stored origins of any size, with which no list of the group's locks fits in a message.
	checkpoint.Origin = checkpoint.Origin[:min(len(checkpoint.Origin), wire.MaxNameSize)]
	d.lock, d.checkpoint, d.requiredLSN = lock, checkpoint, requiredLSN
	if !checkpoint.Exists {
		d.absentLSN = checkpoint.LSN
	}
	replaceLocation(&d.stateLocation, location, free)
	d.trimRecordsLocked(checkpoint.LSN, free)
}
