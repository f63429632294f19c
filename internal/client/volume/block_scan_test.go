package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestScannerReadsAChangedBlockOnce(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, _ *modelCluster, v *Volume) {
		expected, actual := generateBytes(1, blockSize), make([]byte, blockSize)
		commitBytes(t, v, expected, 0)
		scanner := NewBlockScanner(v)
		require.NoError(t, scanner.ReadDigests(t.Context(), 0, make([]wire.BlockDigest, 1)))
		closeVolume(t, v) // A second download would fail with ErrClosed.
		require.NoError(t, scanner.ReadBlocks(t.Context(), []uint64{0}, actual))
		require.Equal(t, expected, actual)
	})
}
