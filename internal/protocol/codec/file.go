package codec

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// ChecksumSize is the number of bytes that AppendChecksum adds.
const ChecksumSize = 8

// EncodeFile returns the content of a small file: formatVersion (1 byte) | value | XXH3 of the preceding bytes (8, little-endian).
func EncodeFile(formatVersion uint8, value Value) []byte {
	return AppendChecksum(AppendValue([]byte{formatVersion}, value))
}

// AppendChecksum appends the checksum of content to it.
func AppendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

// SplitFile verifies a result of EncodeFile, and returns its version and its encoded value.
func SplitFile(data []byte) (formatVersion uint8, fields []byte, err error) {
	size := len(data) - ChecksumSize
	if size < 1 || binary.LittleEndian.Uint64(data[size:]) != xxh3.Hash(data[:size]) {
		return 0, nil, fmt.Errorf("its %d bytes have a wrong checksum", len(data))
	}
	return data[0], data[1:size], nil
}

// DecodeFile reverses EncodeFile for a format with one version.
func DecodeFile(data []byte, expectedVersion uint8, value Value) error {
	formatVersion, fields, err := SplitFile(data)
	if err != nil {
		return err
	}
	if formatVersion != expectedVersion {
		return fmt.Errorf("format version is %d, expected %d", formatVersion, expectedVersion)
	}
	return DecodeCopy(fields, value)
}
