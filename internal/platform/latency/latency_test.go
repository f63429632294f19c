package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketsIncludeTheirUpperBounds(t *testing.T) {
	for index := range BucketCount - 1 {
		require.Equal(t, index, findBucket(GetUpperBound(index)))
		require.Equal(t, index+1, findBucket(GetUpperBound(index)+1))
	}
	require.Zero(t, findBucket(-time.Second))
	require.Equal(t, BucketCount-1, findBucket(time.Hour))
}

func TestQuantilesOfAnInterval(t *testing.T) {
	var histogram Histogram
	histogram.AddSample(time.Minute)
	earlier := histogram.GetDistribution()
	for index := range 1000 {
		histogram.AddSample(time.Duration(index) * time.Millisecond)
	}
	interval := histogram.GetDistribution()
	interval.RemoveSamples(&earlier)
	require.EqualValues(t, 1000, interval.CountSamples())
	require.Equal(t, 499500*time.Millisecond, interval.Sum)
	require.InEpsilon(t, 500*time.Millisecond, interval.EstimateQuantile(0.5), 0.01)
	require.InEpsilon(t, 990*time.Millisecond, interval.EstimateQuantile(0.99), 0.1)
	interval.AddSamples(&earlier)
	require.Equal(t, histogram.GetDistribution(), interval)
	require.Zero(t, new(Distribution).EstimateQuantile(0.5))
}

func TestStopwatchIncludesRunningIntervals(t *testing.T) {
	for _, origin := range []time.Duration{0, 200 * 365 * 24 * time.Hour} {
		var stopwatch Stopwatch
		readClock := func() time.Duration { return origin + 10*time.Second }
		stopwatch.StartInterval(origin + time.Second)
		stopwatch.StartInterval(origin + 2*time.Second)
		require.Equal(t, 17*time.Second, stopwatch.GetTotal(readClock))
		stopwatch.StopInterval(origin + 3*time.Second)
		require.Equal(t, 10*time.Second, stopwatch.GetTotal(readClock))
		stopwatch.StopInterval(origin + 4*time.Second)
		require.Equal(t, 4*time.Second, stopwatch.GetTotal(readClock))
	}
}

// BenchmarkTimedOperation has all that the measurement of one commit costs.
func BenchmarkTimedOperation(b *testing.B) {
	var histogram Histogram
	var stopwatch Stopwatch
	origin := time.Now()
	b.ReportAllocs()
	for b.Loop() {
		start := time.Since(origin)
		stopwatch.StartInterval(start)
		end := time.Since(origin)
		stopwatch.StopInterval(end)
		histogram.AddSample(end - start)
	}
}
