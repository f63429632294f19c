package logstore

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListIndexedChunks returns the chunks that the records index. It omits a record that is unreadable or malformed, which no owner can use either.
func (d *Database) ListIndexedChunks() (ids []wire.ChunkID) {
	var lsns []uint64
	d.mutex.Lock()
	for index := range d.records {
		if d.records[index].indexesChunks {
			lsns = append(lsns, d.records[index].lsn)
		}
	}
	d.mutex.Unlock()
	for _, lsn := range lsns {
		page, err := d.ReadLog(lsn, lsn, false)
		if err != nil {
			continue
		}
		for _, entry := range page.Entries {
			var index wire.ChunkIndex
			if payload := entry.Record.Payload; wire.GetRecordKind(payload) == wire.RecordChunkIndex && codec.DecodeValue(payload[1:], &index) == nil {
				ids = append(ids, index.ListChunks()...)
			}
		}
	}
	return ids
}
