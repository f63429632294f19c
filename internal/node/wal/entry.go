package wal

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Entry layout, little-endian:
//
//	size (4 bytes) | link (2 bytes) | tag (2 bytes) | checksum (8 bytes) | payload (size bytes)
//
// A batch is the entries of one flush. It starts at a sector boundary and is
// padded with zeros to the next one. link is 0, except in the first entry of a
// batch, where it is 1 plus the size of the preceding padding.
//
// The identity of an entry is the 128-bit XXH3 of its position, size and link,
// seeded with the number of its run. checksum is the XXH3 of payload XOR the low
// half of the identity. tag is 16 bits of the high half, and rejects most
// invalid headers before their payload is read.
//
// An erased entry has erasedMark in the highest byte of size, and a payload of which at least one sector is zeroed.
// The mark is ignored while the payload still matches checksum.
const (
	headerSize       = 16
	erasedMarkOffset = 3
	erasedMark       = 0xe5
)

// MaxEntrySize is the limit in bytes of one entry.
const MaxEntrySize = 8 << 20

// header is the decoded header of an entry.
type header struct {
	size        uint32
	link        uint16
	payloadHash uint64
	isErased    bool
}

func (h header) isFirstInBatch() bool { return h.link != 0 }

func (h header) getPaddingSize() uint64 { return uint64(max(h.link, 1) - 1) }

func (h header) matchesPayload(payload []byte) bool {
	return len(payload) == int(h.size) && xxh3.Hash(payload) == h.payloadHash
}

func (h header) computeIdentity(runNumber, position uint64) xxh3.Uint128 {
	var fields [14]byte
	binary.LittleEndian.PutUint64(fields[0:], position)
	binary.LittleEndian.PutUint32(fields[8:], h.size)
	binary.LittleEndian.PutUint16(fields[12:], h.link)
	return xxh3.Hash128Seed(fields[:], runNumber)
}

func encodeHeader(destination []byte, h header, runNumber, position uint64) {
	identity := h.computeIdentity(runNumber, position)
	binary.LittleEndian.PutUint32(destination[0:], h.size)
	binary.LittleEndian.PutUint16(destination[4:], h.link)
	binary.LittleEndian.PutUint16(destination[6:], uint16(identity.Hi))
	binary.LittleEndian.PutUint64(destination[8:], h.payloadHash^identity.Lo)
}

// decodeHeader reports whether data starts with a plausible header. Only matchesPayload proves it valid.
func decodeHeader(data []byte, runNumber, position uint64) (header, bool) {
	h := header{size: binary.LittleEndian.Uint32(data[0:]), link: binary.LittleEndian.Uint16(data[4:])}
	if h.isErased = data[erasedMarkOffset] == erasedMark; h.isErased {
		h.size -= erasedMark << (8 * erasedMarkOffset)
	}
	if h.size > MaxEntrySize {
		return header{}, false
	}
	identity := h.computeIdentity(runNumber, position)
	h.payloadHash = binary.LittleEndian.Uint64(data[8:]) ^ identity.Lo
	return h, binary.LittleEndian.Uint16(data[6:]) == uint16(identity.Hi)
}

func alignDown(value, alignment uint64) uint64 { return value - value%alignment }

func alignUp(value, alignment uint64) uint64 { return alignDown(value+alignment-1, alignment) }
