package wire

import (
	"encoding/binary"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A bulk load writes the content of an empty database to its shards, between two records. The intent directly
// follows a stored checkpoint, and its LSN is the version of the batches. The commit directly follows the intent,
// and counts as a checkpoint: until the next one is stored, only the log tells which shard versions the database needs.

// EncodeBulkLoadIntent returns the payload that precedes a bulk load of size bytes.
// No record has the loaded content, so nonce makes the checksums differ from those of another load at the same LSN.
func EncodeBulkLoadIntent(size, nonce uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint([]byte{byte(RecordBulkLoadIntent)}, size), nonce)
}

// DecodeBulkLoadIntent returns the size of EncodeBulkLoadIntent, or 0 for any other payload.
func DecodeBulkLoadIntent(payload []byte) (size uint64) {
	if len(payload) > 0 && RecordKind(payload[0]) == RecordBulkLoadIntent {
		size, _ = binary.Uvarint(payload[1:])
	}
	return size
}

// EncodeBulkLoadCommit returns the payload that commits a bulk load.
func EncodeBulkLoadCommit() []byte { return []byte{byte(RecordBulkLoadCommit)} }

// RestoreBulkLoadCommit sets the payload of a record that was read without it, if its checksum is that of a bulk load's commit.
func (v *Record) RestoreBulkLoadCommit() {
	restored := *v
	if restored.Payload = EncodeBulkLoadCommit(); restored.ComputeChecksum() == v.Checksum {
		*v = restored
	}
}

// GetBulkLoadCommitLSN returns the LSN that commits a bulk load that has started at the stored checkpoint v.
func (v *Checkpoint) GetBulkLoadCommitLSN() uint64 { return v.LSN + 2 }

// FindBulkLoad returns the checkpoint that the commit of a bulk load among records implies after v, or nil.
func (v *Checkpoint) FindBulkLoad(layout placement.Layout, records ...Record) *Checkpoint {
	for _, record := range records {
		if GetRecordKind(record.Payload) == RecordBulkLoadCommit {
			return new(v.ApplyBulkLoad(record.Position, layout))
		}
	}
	return nil
}

// ApplyBulkLoad returns the checkpoint that the commit of a bulk load at position implies after v.
func (v *Checkpoint) ApplyBulkLoad(position Position, layout placement.Layout) Checkpoint {
	versions := make([]uint64, layout.ShardCount)
	copy(versions, v.ShardVersions)
	for shard := range layout.CountShards(position.Size) {
		versions[shard] = position.LSN - 1
	}
	return Checkpoint{Position: position, ShardVersions: versions, Origin: v.Origin}
}
