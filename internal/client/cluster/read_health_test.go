package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

func TestOnlyRepeatedMissesDivertReads(t *testing.T) {
	var health readHealth
	now := time.Hour
	missReads := func(concurrentCount int) (avoidance time.Duration) {
		startTime := now + health.getRemainingAvoidance(now)
		now = startTime + timing.ReadHedgeDelay
		for range concurrentCount {
			health.recordMiss(startTime, now)
		}
		return health.getRemainingAvoidance(now)
	}
	for range 3 {
		require.Zero(t, missReads(50), "one pause")
		for expected := avoidanceGrowth * timing.ReadHedgeDelay; expected < timing.ReadAvoidanceDuration; expected *= avoidanceGrowth {
			health.recordAnswer()
			require.Equal(t, expected, missReads(1))
		}
		require.Equal(t, timing.ReadAvoidanceDuration, missReads(1))
		for range requiredAnswerCount {
			health.recordAnswer()
		}
	}
}
