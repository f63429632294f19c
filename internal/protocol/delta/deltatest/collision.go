// Package deltatest builds different contents with equal checksums.
package deltatest

import "encoding/binary"

// XXH3 XORs each 8-byte word with its public secret, and multiplies the halves. If the low half equals the secret's,
// the product is 0, and the high half is only added to an accumulator. Words at a distance of 64 bytes share that accumulator.
const (
	// FieldOffset is the offset of the fields in a block, or in any other input of XXH3 that is longer than FieldOffset + 256 bytes.
	FieldOffset = 2048 + 64
	// FieldSize is the number of bytes from the start of the first field to the end of the second.
	FieldSize = fieldDistance + 8

	fieldDistance             = 64
	firstSecret, secondSecret = 0x2c81017c, 0xe96dd4de
	sumOfValues               = 1 << 16
)

// SetCollidingFields writes two fields at the start of data, which must lie at FieldOffset of the hashed bytes.
// Their hash is then the same for every value.
func SetCollidingFields(data []byte, value uint16) {
	binary.LittleEndian.PutUint64(data, firstSecret|uint64(value)<<32)
	binary.LittleEndian.PutUint64(data[fieldDistance:], secondSecret|uint64(sumOfValues-int(value))<<32)
}
