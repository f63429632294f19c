package volume

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// A checksum identifies a chunk, and a record with all its predecessors. Rows can be chosen to give two payloads one checksum, so
// each chunk and an owner's first deltas have a delta.Mark, which nobody can predict. See journal/bug-equal-checksums.md.

// markPayload marks the last delta of payload, which begins at start and results in content. Equal payloads of one owner stay equal.
func (d *database) markPayload(payload []byte, start int, content []byte) []byte {
	hash := sha256.New()
	_, _ = hash.Write(binary.LittleEndian.AppendUint64(nil, d.ownerToken)) // A hash accepts every write.
	_, _ = hash.Write(payload)
	return delta.MarkBlock(payload, start, content, delta.Mark(hash.Sum(nil)))
}
