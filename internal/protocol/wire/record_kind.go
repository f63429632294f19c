package wire

import "slices"

// RecordKind classifies the payload of a record. Unless the payload is empty, its first byte is its kind.
// The values are stored, and the record's checksum covers them.
type RecordKind byte

const (
	// RecordEmpty has no payload and changes no block: a barrier, a move, a truncation or a deletion.
	RecordEmpty RecordKind = 0
	// RecordDeltas is followed by block deltas (package delta) in ascending
	// block order. A chunk has this format too, with whole blocks of one shard.
	RecordDeltas RecordKind = 1
	// RecordChunkIndex is followed by a ChunkIndex.
	RecordChunkIndex RecordKind = 2
	// RecordBulkLoadIntent is followed by the size to come, as a positive uvarint, and optionally by a nonce.
	RecordBulkLoadIntent RecordKind = 3
	// RecordBulkLoadCommit is the whole payload.
	RecordBulkLoadCommit RecordKind = 4
	// RecordOrigin is followed by the new Checkpoint.Origin. Its database is empty, and has no blocks in any shard.
	RecordOrigin RecordKind = 5
	// RecordSkip is the whole payload. No record follows it, but a checkpoint at a higher LSN. Only a name without a database has one.
	RecordSkip RecordKind = 15
	// RecordUnknown stands for every other payload. It is never stored.
	RecordUnknown RecordKind = 255
)

// GetRecordKind returns the kind of payload. It does not validate deltas or a chunk index.
func GetRecordKind(payload []byte) RecordKind {
	if len(payload) == 0 {
		return RecordEmpty
	}
	switch kind := RecordKind(payload[0]); {
	case kind == RecordDeltas, kind == RecordChunkIndex, kind == RecordOrigin && len(payload) > 1,
		DecodeBulkLoadIntent(payload) > 0, (kind == RecordBulkLoadCommit || kind == RecordSkip) && len(payload) == 1:
		return kind
	default:
		return RecordUnknown
	}
}

// EncodeOrigin returns the payload of a RecordOrigin.
func EncodeOrigin(origin string) []byte { return append([]byte{byte(RecordOrigin)}, origin...) }

// FindOrigin returns the origin after records, which follow v.
func (v *Checkpoint) FindOrigin(records []Record) string {
	for _, record := range slices.Backward(records) {
		if GetRecordKind(record.Payload) == RecordOrigin {
			return string(record.Payload[1:])
		}
	}
	return v.Origin
}
