package diskcache

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeIndex(f *testing.F) {
	seed := encodeIndex(&storedIndex{
		indexHeader: indexHeader{Generation: 2, Position: Position{LSN: 7, Size: 8 << 20}}, name: "a",
		extents: []storedExtent{{1, 2, residentExtent{allocated: bitmap{3}, valid: bitmap{1}}}, {index: 7}},
	})
	f.Add(seed[:len(seed)-sha256.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		digest := sha256.Sum256(data)
		data = append(slices.Clip(data), digest[:]...)
		if index, err := decodeIndex(data); err == nil {
			require.Equal(t, data, encodeIndex(index))
		} else {
			require.NotEqual(t, seed, data)
		}
	})
}
