package wire

import (
	"encoding/binary"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A load writes the content of an empty database to its shards, between two records. Recovery and
// repair must recognize those, so their payload formats are here; package volume has the others.
const (
	// formatLoadIntent is followed by the size to come, as a uvarint. The record
	// directly follows a stored checkpoint, and its LSN is the version of the load's batches.
	formatLoadIntent = 3
	// formatLoadCommit stands alone, in the record that directly follows the intent.
	formatLoadCommit = 4
)

// EncodeLoadIntent returns the payload that precedes a load of size bytes.
func EncodeLoadIntent(size uint64) []byte {
	return binary.AppendUvarint([]byte{formatLoadIntent}, size)
}

// DecodeLoadIntent returns the argument of EncodeLoadIntent, or 0 for any other payload.
func DecodeLoadIntent(payload []byte) (size uint64) {
	if len(payload) > 0 && payload[0] == formatLoadIntent {
		size, _ = binary.Uvarint(payload[1:])
	}
	return size
}

// EncodeLoadCommit returns the payload that commits a load.
func EncodeLoadCommit() []byte { return []byte{formatLoadCommit} }

// IsLoadCommit reports whether payload commits a load.
func IsLoadCommit(payload []byte) bool { return len(payload) == 1 && payload[0] == formatLoadCommit }

// ApplyLoad returns the checkpoint that the commit of a load at position implies after v.
func (v *Checkpoint) ApplyLoad(position Position, layout placement.Layout) Checkpoint {
	versions := make([]uint64, layout.ShardCount)
	copy(versions, v.ShardVersions)
	for shard := range layout.CountShards(position.Size) {
		versions[shard] = position.LSN - 1
	}
	return Checkpoint{Position: position, ShardVersions: versions}
}
