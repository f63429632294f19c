package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

func TestMedianLatencyFollowsMostSamplesWithinBounds(t *testing.T) {
	var median medianLatency
	addSamples := func(samples ...time.Duration) time.Duration {
		for range 100 {
			for _, sample := range samples {
				median.addSample(sample)
			}
		}
		return median.getEstimate()
	}
	const fast, slow = 100 * time.Microsecond, 10 * time.Millisecond
	require.Equal(t, minMedianReadLatency, addSamples(time.Minute, fast, fast))
	require.InEpsilon(t, slow, addSamples(fast, slow, slow, slow, time.Minute), 0.2)
	require.Equal(t, timing.MaxMedianReadLatency, addSamples(time.Minute))
	require.Equal(t, minMedianReadLatency, addSamples(fast))
}
