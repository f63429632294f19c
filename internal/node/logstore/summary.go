package logstore

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListGroups returns the groups of which the store has any state, in ascending order.
func (s *Store) ListGroups() []placement.GroupIndex {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Keys(s.groups))
}

// SummarizeLog describes the log without reading the disk. It lists the records and chunks only if listsCopies is set.
func (d *Database) SummarizeLog(listsCopies bool) wire.LogSummary {
	summary := wire.LogSummary{Database: wire.HashName(d.name)}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	summary.Last = d.checkpoint.Position
	if len(d.records) > 0 {
		last := d.records[len(d.records)-1].getHeader().Record
		summary.Last, summary.PreviousChecksum = last.Position, last.PreviousChecksum
	}
	summary.TrimLSN, summary.LastLSN, summary.RequiredLSN = d.checkpoint.LSN, summary.Last.LSN, d.requiredLSN
	if listsCopies {
		summary.Ranges = listIntactRanges(d.records)
		for _, id := range d.listChunksLocked() {
			if d.chunks[id].isLost {
				summary.CorruptChunks = append(summary.CorruptChunks, id)
			} else {
				summary.IntactChunks = append(summary.IntactChunks, id)
			}
		}
	}
	return summary
}

// listIntactRanges omits a record that is corrupt, or whose successor shows that another one was committed at its LSN.
func listIntactRanges(records []indexedRecord) (ranges []wire.RecordRange) {
	for index := range records {
		record, next := &records[index], &records[min(index+1, len(records)-1)]
		if record.isLost || next.lsn == record.lsn+1 && next.previousChecksum != record.checksum {
			continue
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].GetEnd() == record.lsn && ranges[last].OriginEpoch == record.originEpoch {
			ranges[last].Count++
		} else {
			ranges = append(ranges, wire.RecordRange{FirstLSN: record.lsn, Count: 1, OriginEpoch: record.originEpoch})
		}
	}
	return ranges
}

// HasCorruptRecord reports whether the replay or a read has found a record's payload to be corrupt.
func (d *Database) HasCorruptRecord() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.records, func(record indexedRecord) bool { return record.isLost })
}
