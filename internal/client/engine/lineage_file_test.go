package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

func FuzzSavedLineagesNeedTheirChecksum(f *testing.F) {
	f.Add([]byte{1, 2, 3}, uint64(7), uint16(9))
	f.Fuzz(func(t *testing.T, arbitrary []byte, id uint64, bitIndex uint16) {
		if decoded := decodeLineages(arbitrary); decoded != nil {
			require.Equal(t, arbitrary, encodeLineages(decoded))
		}
		expected := []savedLineage{{Key: lineageKey{1}, OwnID: id, InheritedID: id + 1, LastMark: volume.LogMark{LSN: 2, Checksum: 3, Epoch: 4}, JoinTime: 5}}
		content := encodeLineages(expected)
		require.Equal(t, expected, decodeLineages(content))
		content[int(bitIndex/8)%len(content)] ^= 1 << (bitIndex % 8)
		require.Empty(t, decodeLineages(content))
	})
}
