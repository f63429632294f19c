package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxChunkAppendCount bounds the chunks that have an encoded copy while they wait for the log.
const maxChunkAppendCount = 4

type indexedChunk struct {
	location wal.Location
	// sequence is that of the chunk log.
	sequence wal.Sequence
	// The entry of a lost payload stays live, since a catch-up must not conclude that the chunk was never committed.
	payloadCondition
}

// PutChunk stores a chunk and blocks until it is durable. It ignores a chunk that the checkpoint has passed.
func (d *Database) PutChunk(id wire.ChunkID, payload []byte) error {
	return d.wrapChunkError(id, d.putChunk(id, payload, d.store.chunkLog.AppendBlocking))
}

// PutRecoveredChunk is PutChunk for a chunk that may be committed already. It may use a part of the log's reserve.
func (d *Database) PutRecoveredChunk(id wire.ChunkID, payload []byte) error {
	err := d.PutChunk(id, payload)
	if errors.Is(err, wal.ErrFull) {
		return d.wrapChunkError(id, d.putChunk(id, payload, d.store.chunkLog.AppendRecovery))
	}
	return err
}

func (d *Database) wrapChunkError(id wire.ChunkID, err error) error {
	if err != nil {
		return fmt.Errorf("store chunk %+v of database %q: %w", id, d.name, err)
	}
	return nil
}

func (d *Database) putChunk(id wire.ChunkID, payload []byte, appendBytes appendFunc) error {
	s := d.store
	// The append waits for space, so it cannot hold the lock. Chunks are immutable and need no order.
	e := entry{kind: kindChunk, group: d.group, name: d.name, databaseID: d.id, chunkID: id, chunk: payload}
	stateSequence, chunkSequence, isNeeded, err := d.admitChunk(id, nil)
	if err == nil && isNeeded {
		var chunk indexedChunk
		s.chunkAppendSlots <- struct{}{}
		chunk.location, chunk.sequence, err = s.appendEntry(e, appendBytes)
		if <-s.chunkAppendSlots; err != nil {
			return err
		}
		stateSequence, chunkSequence, isNeeded, err = d.admitChunk(id, &chunk)
		if !isNeeded {
			s.chunkLog.FreeAndErase(chunk.location)
		}
	}
	if err != nil {
		return err
	}
	// Replay keeps a chunk only if it finds the database's lock object.
	return errors.Join(s.chunkLog.WaitDurable(chunkSequence), s.commitLog.WaitDurable(stateSequence))
}

// admitChunk reports whether the database needs the chunk, and if so indexes
// chunk unless it is nil. The sequences are those that the answer depends on.
func (d *Database) admitChunk(id wire.ChunkID, chunk *indexedChunk) (stateSequence, chunkSequence wal.Sequence, isNeeded bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.ensureStoredLocked(); err != nil {
		return 0, 0, false, err
	}
	isNeeded = !d.hasIntactChunkLocked(id) && id.LSN > d.checkpoint.LSN
	if isNeeded && chunk != nil {
		d.setChunkLocked(id, *chunk, d.store.chunkLog.FreeAndErase)
	}
	return d.sequence, d.chunks[id].sequence, isNeeded, nil
}

func (d *Database) setChunkLocked(id wire.ChunkID, chunk indexedChunk, free freeFunc) {
	if previous, isStored := d.chunks[id]; isStored {
		free(previous.location)
	} else if d.chunks == nil {
		d.chunks = make(map[wire.ChunkID]indexedChunk)
	}
	d.chunks[id] = chunk
}

// GetChunkLSN returns the highest LSN of a chunk, or 0.
func (d *Database) GetChunkLSN() (lsn uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id := range d.chunks {
		lsn = max(lsn, id.LSN)
	}
	return lsn
}

// LacksChunk reports whether the database has no intact copy of a chunk.
func (d *Database) LacksChunk(id wire.ChunkID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.hasIntactChunkLocked(id)
}

func (d *Database) hasIntactChunkLocked(id wire.ChunkID) bool {
	chunk, isStored := d.chunks[id]
	return isStored && !chunk.isLost
}

// ReadChunk returns a chunk. The error wraps wire.StatusNotFound, or
// wire.StatusCorrupt until PutChunk replaces the chunk.
func (d *Database) ReadChunk(id wire.ChunkID) ([]byte, error) {
	data, _, err := d.readChunkEntry(id)
	var e *entry
	if err == nil {
		e, err = decodeEntry(data)
	}
	if err != nil {
		return nil, fmt.Errorf("read chunk %+v of database %q: %w", id, d.name, err)
	}
	return e.chunk, nil
}

func (d *Database) readChunkEntry(id wire.ChunkID) ([]byte, wal.Location, error) {
	for {
		d.mutex.Lock()
		chunk, isStored := d.chunks[id]
		d.mutex.Unlock()
		if chunk.isCorrupt() {
			return nil, chunk.location, wire.StatusCorrupt
		} else if !isStored {
			return nil, wal.Location{}, wire.StatusNotFound
		}
		data, err := d.store.chunkLog.Read(chunk.location)
		if d.noteChunkRead(id, chunk.location, err); !errors.Is(err, wal.ErrReleased) {
			return data, chunk.location, walwire.WrapError(err)
		}
	}
}

func (d *Database) noteChunkRead(id wire.ChunkID, location wal.Location, readErr error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	chunk, isStored := d.chunks[id]
	if !isStored || chunk.location != location {
		return
	}
	if chunk.noteRead(readErr) {
		d.store.corruptEntryCount.Add(1)
		d.store.logger.Error("chunk is corrupt or unreadable", "database", d.name, "lsn", id.LSN, "error", readErr)
	}
	d.chunks[id] = chunk
}

// ListCorruptChunks returns the chunks that ReadLog lists but ReadChunk cannot return.
func (d *Database) ListCorruptChunks() []wire.ChunkID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(d.listChunksLocked(), d.hasIntactChunkLocked)
}

func (d *Database) listChunksLocked() []wire.ChunkID {
	return slices.SortedFunc(maps.Keys(d.chunks), compareChunkIDs)
}

func compareChunkIDs(a, b wire.ChunkID) int {
	return cmp.Or(cmp.Compare(a.LSN, b.LSN), cmp.Compare(a.Checksum, b.Checksum))
}

// trimmedChunks frees chunks once the entry that trims them is durable in the commit log.
type trimmedChunks struct {
	log       *wal.Log
	locations []wal.Location
}

func (t *trimmedChunks) NotifyDurable(err error) {
	if err != nil {
		return
	}
	for _, location := range t.locations {
		t.log.FreeAndErase(location)
	}
}

func (t *trimmedChunks) FinishNotify() {}

// trimChunksLocked removes the chunks up to lastLSN from the index. It keeps the pinned ones, unless d is dropped.
func (d *Database) trimChunksLocked(lastLSN uint64) *trimmedChunks {
	trimmed := &trimmedChunks{log: d.store.chunkLog}
	for id, chunk := range d.chunks {
		if id.LSN <= lastLSN && (d.isDropped || d.chunkPins[id.LSN] == nil) {
			trimmed.locations = append(trimmed.locations, chunk.location)
			delete(d.chunks, id)
		}
	}
	if len(d.chunks) == 0 {
		d.chunks = nil
	}
	return trimmed
}
