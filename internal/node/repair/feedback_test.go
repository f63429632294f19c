package repair

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
)

// measureFeedback runs pages of 4 ms beside requests whose latency depends on the pages in progress.
// It returns the mean number of those pages, and the mean latency.
func measureFeedback(t *testing.T, computeLatency func(pageCount int64, elapsed time.Duration) time.Duration) (meanPageCount float64, meanLatency time.Duration) {
	const pageTime, duration = 4 * time.Millisecond, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var appends latency.Histogram
		var runningCount, finishedCount atomic.Int64
		shared := newFeedback(&Options{
			IsServingCommits: func() bool { return true }, GetLatencies: func() Latencies { return Latencies{Appends: appends.GetDistribution()} },
		})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var goroutines sync.WaitGroup
		goroutines.Go(func() { shared.runMeasurements(ctx) })
		pageThrottle, storePage := newThrottle(shared, math.MaxInt), func() (int, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			return 4 * partSize, clock.Sleep(ctx, pageTime)
		}
		for range workersPerQueue {
			goroutines.Go(func() {
				for pageThrottle.runPage(ctx, storePage) == nil {
					finishedCount.Add(1)
				}
			})
		}
		for start := time.Now(); clock.Sleep(ctx, time.Millisecond) == nil; {
			appends.AddSample(computeLatency(runningCount.Load(), time.Since(start)))
		}
		goroutines.Wait()
		total := appends.GetDistribution()
		meanPageCount, meanLatency = float64(finishedCount.Load())*pageTime.Seconds()/duration.Seconds(), total.Sum/time.Duration(total.CountSamples())
	})
	return meanPageCount, meanLatency
}

func TestRepairTakesAllWorkersIfLatencyRisesForAnotherReason(t *testing.T) {
	pageCount, _ := measureFeedback(t, func(_ int64, elapsed time.Duration) time.Duration { return 2*time.Millisecond + elapsed/1000 })
	require.Greater(t, pageCount, workersPerQueue/2.0)
}

func TestRepairStopsAtThePageCountThatRaisesLatency(t *testing.T) {
	const baseline = 2 * time.Millisecond
	pageCount, meanLatency := measureFeedback(t, func(pageCount int64, _ time.Duration) time.Duration {
		return baseline * time.Duration(max(pageCount-1, 1))
	})
	require.InDelta(t, 1.6, pageCount, 0.6)
	require.Less(t, meanLatency, baseline*3/2)
}

func TestRepairKeepsMinShareIfEveryPageRaisesLatency(t *testing.T) {
	pageCount, _ := measureFeedback(t, func(pageCount int64, _ time.Duration) time.Duration {
		return time.Duration(1+10*pageCount) * time.Millisecond
	})
	require.InEpsilon(t, minShare, pageCount, 0.3)
}
