package shardstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultBudgetFollowsDiskAndMemory(t *testing.T) {
	for _, test := range []struct{ diskCapacity, memorySize, expected int64 }{
		{6 << 40, 128 << 30, 8 << 30},
		{24 << 40, 128 << 30, 12 << 30},
		{24 << 40, 8 << 30, 2 << 30},
		{24 << 40, 0, 256 << 20},
		{100 << 30, 128 << 30, 256 << 20},
		{100 << 30, 512 << 20, 128 << 20},
		{2 << 30, 128 << 30, 64 << 20},
	} {
		require.Equal(t, test.expected, computeMemoryBudget(test.diskCapacity, test.memorySize), "%+v", test)
	}
}
