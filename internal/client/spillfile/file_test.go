package spillfile

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func createFile(t testing.TB) *File {
	t.Helper()
	file, err := Create(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return file
}

func TestFileMatchesAByteSlice(t *testing.T) {
	file, source := createFile(t), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	drawSize := func(maxBlockCount int) int {
		return random.IntN(maxBlockCount)*blockSize + random.IntN(2)*random.IntN(blockSize)
	}
	var model []byte
	growModel := func(size int) { model = append(model, make([]byte, max(size-len(model), 0))...) }
	for range 5000 {
		offset, data := drawSize(3*segmentBlockCount), make([]byte, max(drawSize(20), 1))
		switch operation := random.IntN(20); {
		case operation == 0:
			require.NoError(t, file.Truncate(int64(offset)))
			growModel(offset)
			model = model[:offset]
		case operation < 10:
			_, _ = source.Read(data)
			_, err := file.WriteAt(data, int64(offset))
			require.NoError(t, err)
			growModel(offset + len(data))
			copy(model[offset:], data)
		default:
			expected := make([]byte, len(data))
			expectedCount, expectedErr := bytes.NewReader(model).ReadAt(expected, int64(offset))
			count, err := file.ReadAt(data, int64(offset))
			require.Equal(t, expectedErr, err)
			require.Equal(t, expected[:expectedCount], data[:count])
		}
		require.EqualValues(t, len(model), file.GetSize())
	}
}

func TestFileDetectsCorruption(t *testing.T) {
	fillBlock := func(value byte) []byte { return bytes.Repeat([]byte{value}, blockSize) }
	for name, stored := range map[string][]byte{
		"zeros": fillBlock(0), "lost overwrite": fillBlock(1), "flipped bit": append(fillBlock(2)[1:], 3), "truncation": nil,
	} {
		t.Run(name, func(t *testing.T) {
			file := createFile(t)
			for _, value := range []byte{1, 2} {
				_, err := file.WriteAt(fillBlock(value), blockSize)
				require.NoError(t, err)
			}
			require.NoError(t, file.file.Truncate(blockSize))
			_, err := file.file.WriteAt(stored, blockSize)
			require.NoError(t, err)

			_, err = file.ReadAt(make([]byte, 2*blockSize), 0)
			require.ErrorIs(t, err, ErrCorrupt)
			_, err = file.WriteAt([]byte{2}, blockSize+1)
			require.ErrorIs(t, err, ErrCorrupt, "a partial write must not give the block a valid checksum")
			require.ErrorIs(t, file.Truncate(blockSize+2), ErrCorrupt)
			_, err = file.ReadAt(make([]byte, 1), blockSize+1)
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}
