package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferGrowsOnlyToThePendingLimit(t *testing.T) {
	const entrySize = 7 << 17
	var b batch
	for len(b.data)+entrySize <= maxPendingSize {
		b.extendData(entrySize)
	}
	require.LessOrEqual(t, cap(b.data), maxPendingSize+minBufferSize)
	require.Len(t, b.extendData(2*entrySize), 2*entrySize, "a reserved entry")
}
