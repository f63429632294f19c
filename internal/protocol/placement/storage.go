package placement

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// A stored update is: storageVersion (1 byte) | Update | XXH3 of the preceding bytes (8, little-endian).
const (
	storageVersion = 2
	checksumSize   = 8
)

// EncodeUpdate returns the update that takes version since to m, in the format for disks.
func (m *Map) EncodeUpdate(since uint64) []byte {
	update := m.CreateUpdate(since)
	return appendChecksum(codec.AppendValue([]byte{storageVersion}, &update))
}

func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

// ApplyEncodedUpdate is ApplyServerUpdate for a result of EncodeUpdate.
func (m *Map) ApplyEncodedUpdate(data []byte) (*Map, error) {
	size := len(data) - checksumSize
	if size < 1 || binary.LittleEndian.Uint64(data[size:]) != xxh3.Hash(data[:size]) {
		return nil, fmt.Errorf("%w: its %d bytes have a wrong checksum", ErrInvalidUpdate, len(data))
	}
	var update Update
	var value codec.Value
	switch data[0] {
	case 1:
		value = format1Update{&update}
	case storageVersion:
		value = &update
	default:
		return nil, fmt.Errorf("%w: format version is %d, expected 1 to %d", ErrInvalidUpdate, data[0], storageVersion)
	}
	if err := codec.DecodeCopy(data[1:size], value); err != nil {
		return nil, err
	}
	return m.ApplyServerUpdate(&update)
}
