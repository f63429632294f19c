package acceptor

import "github.com/pumice-fleetworks/picket/internal/protocol/wire"

// FindGrowth returns the size to which request grows its database, or 0 if a size limit must not refuse it.
// preceding is the member's last position below the record, or zero. A client of release 0.2.1 does not declare growth.
func FindGrowth(request *wire.GuardedRecord, preceding wire.Position, declaresGrowth bool) (size uint64) {
	record := &request.Record
	if record.OriginEpoch < request.Epoch {
		return 0 // A takeover or a settlement writes a record again that may be committed.
	}
	switch kind := wire.GetRecordKind(record.Payload); {
	case kind == wire.RecordBulkLoadIntent:
		return wire.DecodeBulkLoadIntent(record.Payload)
	case kind != wire.RecordDeltas && kind != wire.RecordChunkIndex && kind != wire.RecordBulkLoadCommit:
		return 0
	}
	// A standby lacks the predecessor. Without the declaration it uses an older size, or a settlement would find each refused record there.
	isComparable := preceding.LSN > 0 && (preceding.Checksum == record.PreviousChecksum || !declaresGrowth)
	if request.IsGrowth || isComparable && record.Size > preceding.Size {
		return record.Size
	}
	return 0
}
