package delta_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func TestMarksChangeOnlyTheEncoding(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	previous, zeros := make([]byte, placement.BlockSize), make([]byte, placement.BlockSize)
	_, _ = random.Read(previous)
	shifted := bytes.Clone(previous)
	copy(shifted[102:], shifted[100:600])
	for _, example := range []struct{ encoded, content []byte }{
		{delta.AppendDifferenceWithCopies([]byte{1}, 7, 9, previous, shifted), shifted},
		{delta.AppendWholeBlock([]byte{1}, 7, 9, shifted), shifted},
		{delta.AppendWholeBlock([]byte{1}, 7, 9, zeros), zeros},
	} {
		original, _, _ := delta.SplitBlock(example.encoded[1:])
		isSeen := map[string]bool{}
		for range 1000 {
			var mark delta.Mark
			_, _ = random.Read(mark[:])
			marked := delta.AppendMarkedBlock([]byte{1}, original, example.content, mark)
			block, rest, err := delta.ParseBlock(marked[1:])
			require.NoError(t, err)
			require.Empty(t, rest)
			require.Equal(t, []any{original.Index, original.Checksum, original.IsWhole(), original.HasCopies()}, []any{block.Index, block.Checksum, block.IsWhole(), block.HasCopies()})
			actual := bytes.Clone(previous)
			block.Apply(actual)
			require.True(t, bytes.Equal(example.content, actual))
			require.False(t, isSeen[string(marked)])
			isSeen[string(marked)] = true
		}
	}
}
