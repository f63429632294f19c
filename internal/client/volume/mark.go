package volume

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// A checksum identifies a chunk, and a record with all its predecessors. A member takes a record with an equal checksum for a resend.
// Rows can be chosen to give two payloads one checksum, and clones of one process can make equal changes.
//
// Invariant: each chunk has a delta.Mark that nobody can predict, and the checksum of each record that writes blocks
// depends on a nonce of its commit. See journal/bugs/bug-equal-checksums.md and journal/bugs/bug-clones-commit-equal-change.md.

// markChunk marks the last delta of payload, which begins at start and is whole. Equal payloads with one key stay equal.
func markChunk(payload []byte, start int, key uint64) []byte {
	hash := sha256.New()
	_, _ = hash.Write(binary.LittleEndian.AppendUint64(nil, key)) // A hash accepts every write.
	_, _ = hash.Write(payload)
	last, _, _ := delta.SplitBlock(slices.Clone(payload[start:]))
	content := make([]byte, blockSize)
	last.Apply(content)
	return delta.AppendMarkedBlock(payload[:start], last, content, delta.Mark(hash.Sum(nil)))
}

// markPayload returns getPayload, which must not be empty, with a new nonce in its first delta. unmarked is that delta
// without it. Both are valid until the next change of the encoder.
func (e *inlineEncoder) markPayload() (payload []byte, unmarked delta.Block) {
	const typicalDeltaSize = 512
	unmarked, rest, _ := delta.SplitBlock(e.buffer[1:])
	marked := delta.AppendMarkedBlock(make([]byte, 0, typicalDeltaSize), unmarked, e.firstContent[:], delta.NewMark(e.session.GenerateNonce()))
	// The unmarked ranges move behind the payload.
	buffer := slices.Replace(append(e.buffer, unmarked.Ranges...), 1, len(e.buffer)-len(rest), marked...)
	size := 1 + len(marked) + len(rest)
	e.buffer, unmarked.Ranges = buffer[:size], buffer[size:]
	return e.buffer, unmarked
}
