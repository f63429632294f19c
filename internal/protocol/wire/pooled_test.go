package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

func TestRecycledBlockRangeAffectsNoOtherBytes(t *testing.T) {
	for _, decode := range []func([]byte, codec.Value) error{codec.DecodeCopy, codec.DecodeValue} {
		for size := 4 << 10; size <= 64<<10; size += 4 << 10 {
			var decoded [3]BlockRange
			var encodings [len(decoded)][]byte
			createRange := func(index int) *BlockRange { return &BlockRange{Data: bytes.Repeat([]byte{byte(index)}, size)} }
			for index := range decoded {
				encodings[index] = codec.AppendValue(nil, createRange(index))
			}
			require.NoError(t, decode(encodings[0], &decoded[0]))
			codec.RecycleBytes(&decoded[0].Data)
			require.Nil(t, decoded[0].Data)
			require.NoError(t, codec.DecodeCopy(encodings[1], &decoded[1]))
			require.NoError(t, codec.DecodeCopy(encodings[2], &decoded[2]))
			clear(encodings[1])
			require.Equal(t, createRange(1), &decoded[1])
			require.Equal(t, codec.AppendValue(nil, createRange(0)), encodings[0])
		}
	}
}
