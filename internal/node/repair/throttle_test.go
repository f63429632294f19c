package repair

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushWaitsCountOnlyTowardsTheDiskDutyCycle(t *testing.T) {
	const storeTime = 8 * time.Millisecond
	for flushLatency, expected := range map[time.Duration]time.Duration{0: 4 * storeTime, time.Millisecond: 3 * storeTime, time.Second: 2 * storeTime} {
		pageThrottle := newThrottle(&Options{
			RepairRate: math.MaxInt, IsServingCommits: func() bool { return true }, GetFlushLatency: func() time.Duration { return flushLatency },
		}, 4*dutyCyclePerCore)
		pageThrottle.finishPage(0, partSize, 0, storeTime)
		require.Equal(t, expected, pageThrottle.lastInterval, "flushLatency=%v", flushLatency)
	}
}
