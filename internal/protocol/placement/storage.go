package placement

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// storageVersion is the format version of a stored update, which has the layout of codec.EncodeFile.
const storageVersion = 2

// EncodeUpdate returns the update that takes version since to m, in the format for disks.
func (m *Map) EncodeUpdate(since uint64) []byte {
	update := m.CreateUpdate(since)
	update.HistoryKey = m.HistoryKey
	return codec.EncodeFile(storageVersion, &update)
}

// ApplyEncodedUpdate is ApplyServerUpdate for a result of EncodeUpdate.
func (m *Map) ApplyEncodedUpdate(data []byte) (*Map, error) {
	formatVersion, fields, err := codec.SplitFile(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	var update Update
	var value codec.Value
	switch formatVersion {
	case 1:
		value = format1Update{&update}
	case storageVersion:
		value = &update
	default:
		return nil, fmt.Errorf("%w: format version is %d, expected 1 to %d", ErrInvalidUpdate, formatVersion, storageVersion)
	}
	if err := codec.DecodeCopy(fields, value); err != nil {
		return nil, err
	}
	return m.ApplyServerUpdate(&update)
}
