package heapgoal

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentKeepsHeapWithinGoal(t *testing.T) {
	for liveSize, expected := range map[int64]int{0: 100, 50: 100, 60: 60, 70: 40, 90: 20, 500: 20} {
		require.Equal(t, expected, computePercent(liveSize, 100, defaultPercent), "liveSize %d", liveSize)
	}
	for liveSize, expected := range map[int64]int{0: 400, 25: 300, 50: 100, 90: 20} {
		require.Equal(t, expected, computePercent(liveSize, 100, maxFixedPercent), "liveSize %d", liveSize)
	}
}

func TestPercentFollowsGoal(t *testing.T) {
	t.Setenv("GOGC", "")
	var goal atomic.Int64
	Follow(func(int64) int64 { return goal.Load() })
	waitForPercent := func(expected uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() == expected
		}, time.Minute, time.Millisecond)
	}
	waitForPercent(minPercent)
	goal.Store(1 << 40)
	waitForPercent(defaultPercent)
}
