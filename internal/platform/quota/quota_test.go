package quota

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachHolderLeavesFifthOfFreeAmount(t *testing.T) {
	pool := NewPool[string](125)
	acquireAll := func(holder string) int {
		for {
			if heldAmount, isAcquired := pool.TryAcquire(holder, 1); !isAcquired {
				return heldAmount
			}
		}
	}
	require.Equal(t, []int{100, 20, 4}, []int{acquireAll("a"), acquireAll("b"), acquireAll("c")})
	_, isAcquired := pool.TryAcquire("d", 2)
	require.False(t, isAcquired, "1 unit is free")
	pool.Release("a", 100)
	pool.Release("c", 4)
	require.Equal(t, 100, acquireAll("b"))
	require.Len(t, pool.heldAmounts, 1)
}
