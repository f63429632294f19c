package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

func FuzzSavedLineagesNeedTheirChecksum(f *testing.F) {
	f.Add([]byte{1, 2, 3}, uint64(7), uint16(9))
	f.Fuzz(func(t *testing.T, arbitrary []byte, id uint64, bitIndex uint16) {
		if decoded, isValid := decodeLineage(arbitrary); isValid {
			require.Equal(t, arbitrary, encodeLineage(decoded))
		}
		expected := savedLineage{Key: ServerKey{1}, OwnID: id, InheritedID: id + 1, LastMark: volume.LogMark{LSN: 2, Checksum: 3, Epoch: 4}}
		content := encodeLineage(expected)
		actual, isValid := decodeLineage(content)
		require.True(t, isValid)
		require.Equal(t, expected, actual)
		content[int(bitIndex/8)%len(content)] ^= 1 << (bitIndex % 8)
		_, isValid = decodeLineage(content)
		require.False(t, isValid)
	})
}
