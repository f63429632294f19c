package codec_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

type fileContent struct{ text string }

func (f *fileContent) CodeFields(c *codec.Codec) { codec.CodeString(c, &f.text) }

func TestDecodeFileRejectsDamageAndOtherVersions(t *testing.T) {
	expected, actual := fileContent{"content"}, fileContent{}
	data := codec.EncodeFile(3, &expected)
	require.NoError(t, codec.DecodeFile(data, 3, &actual))
	require.Equal(t, expected, actual)
	require.ErrorContains(t, codec.DecodeFile(data, 4, &actual), "format version is 3, expected 4")
	for index := range data {
		damaged := slices.Clone(data)
		damaged[index] ^= 1
		require.ErrorContains(t, codec.DecodeFile(damaged, 3, &actual), "checksum", "byte %d is flipped", index)
		require.ErrorContains(t, codec.DecodeFile(data[:index], 3, &actual), "checksum", "%d bytes remain", index)
	}
}
