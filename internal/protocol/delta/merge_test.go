package delta

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// createRandomRanges returns ranges of bytes and of zeros. Their lengths and gaps are below maxLength.
func createRandomRanges(random *rand.Rand, maxLength int) []byte {
	var encoder blockEncoder
	content := make([]byte, blockSize)
	for index := range content {
		content[index] = byte(random.Uint32())
	}
	for start := random.IntN(maxLength); start < blockSize; {
		end := min(start+1+random.IntN(maxLength), blockSize)
		if random.IntN(3) == 0 {
			encoder.appendHeader(start, end, 1)
		} else {
			encoder.appendBytes(content, start, end)
		}
		start = end + random.IntN(2)*random.IntN(maxLength)
	}
	return encoder.buffer
}

func FuzzMergedRangesEqualUnion(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		var union Union
		var merged []byte
		for range 1 + random.IntN(6) {
			ranges := createRandomRanges(random, 1<<random.IntN(14))
			union.AddBlock(Block{Ranges: ranges})
			merged = AppendMergedRanges([]byte{9}, merged, ranges)[1:]
		}
		expected, _, _ := SplitBlock(union.Flush(nil))
		actual, _, err := ParseBlock(AppendBlock(nil, Block{Ranges: merged}))
		require.NoError(t, err)
		for _, background := range []byte{1, 2} {
			expectedContent, actualContent := bytes.Repeat([]byte{background}, blockSize), bytes.Repeat([]byte{background}, blockSize)
			expected.Apply(expectedContent)
			actual.Apply(actualContent)
			require.Equal(t, expectedContent, actualContent)
		}
	})
}

func TestOverwriteWithinRangeDoesNotFragmentIt(t *testing.T) {
	require.Equal(t, []byte{5, 3 << 1, 1, 9, 3}, AppendMergedRanges(nil, []byte{5, 3 << 1, 1, 2, 3}, []byte{6, 1 << 1, 9}))
}
