package logstore

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/platform/prefetch"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxPageSize bounds the bytes in a page of ReadLog, except that a page has at least one entry.
	maxPageSize = 1 << 20
	// maxHeaderSize bounds the encoding of a wire.LogEntry without its payload.
	maxHeaderSize = 64
)

// indexedRecord is a wire.LogEntry with a location in place of its payload. It takes 72 bytes.
type indexedRecord struct {
	lsn, checksum, size, previousChecksum, originEpoch, epoch uint64

	location            wal.Location
	next                placement.LogGroup
	exists, isSuspended bool
	// hasRaisedEpoch says that the entry at location may have an epoch below epoch.
	hasRaisedEpoch bool
	indexesChunks  bool
	payloadCondition
}

func (r *indexedRecord) raiseEpoch(epoch uint64) {
	r.epoch, r.hasRaisedEpoch = max(r.epoch, epoch), true
}

func newIndexedRecord(epoch uint64, record *wire.Record, location wal.Location) indexedRecord {
	return indexedRecord{
		lsn: record.LSN, checksum: record.Checksum, size: record.Size, exists: record.Exists, isSuspended: record.IsSuspended, next: record.Next,
		previousChecksum: record.PreviousChecksum, originEpoch: record.OriginEpoch, epoch: epoch, location: location,
		indexesChunks: wire.GetRecordKind(record.Payload) == wire.RecordChunkIndex,
	}
}

func (r *indexedRecord) getHeader() wire.LogEntry {
	position := wire.Position{LSN: r.lsn, Checksum: r.checksum, Size: r.size, Exists: r.exists, IsSuspended: r.isSuspended, Next: r.next}
	return wire.LogEntry{Epoch: r.epoch, Record: wire.Record{Position: position, PreviousChecksum: r.previousChecksum, OriginEpoch: r.originEpoch}}
}

// GetSlot returns what the log holds for lsn.
func (d *Database) GetSlot(lsn uint64) acceptor.Slot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	slot := acceptor.Slot{Trimmed: d.checkpoint.Position}
	if index, isFound := d.findRecordLocked(lsn); isFound {
		slot.HasRecord, slot.Epoch, slot.Checksum = true, d.records[index].epoch, d.records[index].checksum
	}
	return slot
}

// GetPrecedingPosition returns the position of the last record below lsn, or else that of the checkpoint.
func (d *Database) GetPrecedingPosition(lsn uint64) wire.Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index, _ := d.findRecordLocked(lsn); index > 0 {
		return d.records[index-1].getHeader().Record.Position
	}
	return d.checkpoint.Position
}

// PrefetchNextRecord prepares the processor's cache for PutRecord.
func (d *Database) PrefetchNextRecord() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if unused := d.records[len(d.records):cap(d.records)]; len(unused) > 0 {
		prefetch.LoadValue(&unused[0])
	}
}

// PutRecord is a mutator that copies record. For each LSN the entry with the
// highest epoch is kept, and an LSN up to the checkpoint is ignored. A full
// disk accepts a record without a payload, and a higher epoch for a stored record.
func (d *Database) PutRecord(epoch uint64, record *wire.Record) (wal.Sequence, error) {
	return d.putRecord(epoch, record, d.store.commitLog.Append)
}

// PutRecoveredRecord is PutRecord for a record that may be committed already. It may use a part of the log's reserve.
func (d *Database) PutRecoveredRecord(epoch uint64, record *wire.Record) (wal.Sequence, error) {
	return d.putRecord(epoch, record, d.store.commitLog.AppendRecovery)
}

func (d *Database) putRecord(epoch uint64, record *wire.Record, appendBytes appendFunc) (wal.Sequence, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.ensureStoredLocked(); err != nil || record.LSN <= d.checkpoint.LSN {
		return d.sequence, err
	}
	index, isFound := d.findRecordLocked(record.LSN)
	if isFound {
		if stored := &d.records[index]; stored.epoch > epoch || stored.epoch == epoch && !stored.isLost {
			return d.sequence, nil
		}
	}
	log := d.store.commitLog
	if len(record.Payload) == 0 {
		appendBytes = log.AppendReserved
	} else if log.IsDiskFull() {
		if stored := d.findEqualRecordLocked(record); stored != nil && !stored.isLost {
			return d.writeEpochLocked(stored, epoch)
		}
	}
	e := entry{kind: kindRecord, group: d.group, name: d.name, logEntry: wire.LogEntry{Epoch: epoch, Record: *record}}
	location, sequence, err := d.store.appendEntry(e, appendBytes)
	if err != nil {
		return 0, fmt.Errorf("store record %d of database %q: %w", record.LSN, d.name, err)
	}
	d.insertRecordLocked(index, isFound, newIndexedRecord(epoch, record, location), log.Free)
	d.sequence = sequence
	return sequence, nil
}

// writeEpochLocked raises the epoch of a stored record without a copy of its payload.
func (d *Database) writeEpochLocked(stored *indexedRecord, epoch uint64) (wal.Sequence, error) {
	e := entry{kind: kindRecordEpoch, group: d.group, name: d.name, logEntry: stored.getHeader()}
	e.logEntry.Epoch = epoch
	location, sequence, err := d.store.appendEntry(e, d.store.commitLog.AppendReserved)
	if err != nil {
		return 0, fmt.Errorf("store epoch %d for record %d of database %q: %w", epoch, stored.lsn, d.name, err)
	}
	// The entry outlives that of the record, and compaction puts the epoch into the record's copy.
	d.store.commitLog.Free(location)
	stored.raiseEpoch(epoch)
	d.sequence = sequence
	return sequence, nil
}

// findEqualRecordLocked returns the stored record with the LSN and the checksum of record, or nil.
func (d *Database) findEqualRecordLocked(record *wire.Record) *indexedRecord {
	if index, isFound := d.findRecordLocked(record.LSN); isFound && d.records[index].checksum == record.Checksum {
		return &d.records[index]
	}
	return nil
}

// findRecordLocked returns the index of the first record at or above lsn, and whether it is at lsn.
func (d *Database) findRecordLocked(lsn uint64) (index int, isFound bool) {
	count := len(d.records)
	if lsn > d.maxLSN || count == 0 || d.records[count-1].lsn < lsn {
		return count, false
	}
	index = sort.Search(count, func(index int) bool { return d.records[index].lsn >= lsn })
	return index, d.records[index].lsn == lsn
}

// countRecordsLocked returns the number of records up to and including lsn.
func (d *Database) countRecordsLocked(lsn uint64) int {
	index, isFound := d.findRecordLocked(lsn)
	if isFound {
		return index + 1
	}
	return index
}

// insertRecordLocked takes the results of findRecordLocked.
func (d *Database) insertRecordLocked(index int, isFound bool, record indexedRecord, free freeFunc) {
	if isFound {
		free(d.records[index].location)
		d.records[index] = record
	} else {
		d.records, d.maxLSN = slices.Insert(d.records, index, record), max(d.maxLSN, record.lsn)
	}
}

func (d *Database) trimRecordsLocked(lastLSN uint64, free freeFunc) {
	count := d.countRecordsLocked(lastLSN)
	if count == 0 {
		return
	}
	for index := range count {
		free(d.records[index].location)
	}
	// A database that commits during its checkpoints keeps the array. One that goes idle frees it.
	if d.records = slices.Delete(d.records, 0, count); len(d.records) == 0 {
		d.records = nil
	}
}

// findStoredRecordLocked returns the record at lsn if it is still at location, or nil.
func (d *Database) findStoredRecordLocked(lsn uint64, location wal.Location) *indexedRecord {
	if index, isFound := d.findRecordLocked(lsn); isFound && d.records[index].location == location {
		return &d.records[index]
	}
	return nil
}

// ReadLog returns a durable snapshot of the checkpoint and of the first entries
// in [firstLSN, lastLSN] that lsns selects; see wire.ReadLog. The error wraps wire.StatusCorrupt if a requested
// payload is corrupt; PutRecord of the same entry repairs it.
func (d *Database) ReadLog(firstLSN, lastLSN uint64, omitsPayloads bool, lsns ...uint64) (*wire.LogPage, error) {
	for {
		page, locations, sequence, err := d.snapshotPage(firstLSN, lastLSN, omitsPayloads, lsns)
		if err == nil {
			err = d.store.commitLog.WaitDurable(sequence)
		}
		if err == nil {
			err = d.readPayloads(page.Entries, locations)
		}
		if err == nil {
			return page, nil
		}
		// Otherwise a checkpoint or compaction has overtaken the snapshot.
		if !errors.Is(err, wal.ErrReleased) {
			return nil, fmt.Errorf("read the log of database %q from LSN %d: %w", d.name, firstLSN, walwire.WrapError(err))
		}
	}
}

// snapshotPage returns a page without payloads and, unless omitsPayloads is set, the locations of its entries.
func (d *Database) snapshotPage(firstLSN, lastLSN uint64, omitsPayloads bool, lsns []uint64) (*wire.LogPage, []wal.Location, wal.Sequence, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	page := &wire.LogPage{Checkpoint: d.checkpoint}
	var locations []wal.Location
	index, _ := d.findRecordLocked(firstLSN)
	endIndex := d.countRecordsLocked(lastLSN)
	page.Entries = slices.Grow(page.Entries, min(max(endIndex-index, 0), maxPageSize/maxHeaderSize))
	for pageSize := 0; index < endIndex; index++ {
		record := &d.records[index]
		if _, isSelected := slices.BinarySearch(lsns, record.lsn); !isSelected && len(lsns) > 0 {
			continue
		}
		if omitsPayloads {
			pageSize += maxHeaderSize
		} else {
			pageSize += int(record.location.Size)
		}
		if pageSize > maxPageSize && len(page.Entries) > 0 {
			break
		}
		page.Entries = append(page.Entries, record.getHeader())
		if omitsPayloads {
			continue
		}
		if record.isCorrupt() {
			return nil, nil, 0, fmt.Errorf("%w: the payload of record %d is lost", wire.StatusCorrupt, record.lsn)
		}
		locations = append(locations, record.location)
	}
	page.IsLastPage = index >= endIndex
	if page.IsLastPage && omitsPayloads {
		page.Chunks = d.listChunksLocked()
	}
	return page, locations, d.sequence, d.checkNotDroppedLocked()
}

func (d *Database) readPayloads(entries []wire.LogEntry, locations []wal.Location) error {
	index := 0
	for data, err := range d.store.commitLog.ReadEntries(locations) {
		record := &entries[index].Record
		if d.noteRecordRead(record.LSN, locations[index], err); err != nil {
			return err
		}
		e, err := decodeEntry(data)
		if err != nil {
			return err
		}
		// The buffer of the read also holds the entries of other databases.
		record.Payload = slices.Clone(e.logEntry.Record.Payload)
		index++
	}
	return nil
}

func (d *Database) noteRecordRead(lsn uint64, location wal.Location, readErr error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := d.findStoredRecordLocked(lsn, location); record != nil && record.noteRead(readErr) {
		d.store.corruptEntryCount.Add(1)
		d.store.logger.Error("record is corrupt or unreadable", "database", d.name, "lsn", lsn, "error", readErr)
	}
}
