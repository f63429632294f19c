package catalog

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta/deltatest"
)

func TestVerificationAcceptsOnlyAnEqualCopy(t *testing.T) {
	const size = 2*copyBufferSize + 512
	source := make([]byte, size)
	rand.Read(source)
	deltatest.SetCollidingFields(source[deltatest.FieldOffset:], 1)
	file, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	require.NoError(t, err)
	hash, err := copyContent(t.Context(), copyPass{source: bytes.NewReader(source), size: size, destination: streamedFile{file}}, &Progress{})
	require.NoError(t, err)
	require.NoError(t, file.Close())
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, source))

	verifyCopy := func() error { return verifyContent(t.Context(), bytes.NewReader(content), size, hash, &Progress{}) }
	require.NoError(t, verifyCopy())
	for _, offset := range []int{0, copyBufferSize, size - 1} {
		content[offset] ^= 1
		require.Error(t, verifyCopy(), "a copy that differs at offset %d", offset)
		content[offset] ^= 1
	}
	deltatest.SetCollidingFields(content[deltatest.FieldOffset:], 2)
	require.Error(t, verifyCopy(), "a copy with the same XXH3")
	content = slices.Concat(source[copyBufferSize:2*copyBufferSize], source[:copyBufferSize], source[2*copyBufferSize:])
	require.Error(t, verifyCopy(), "a copy with two buffers swapped")
}
