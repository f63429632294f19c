package repair

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// neighborNetwork answers wire.GetLatencies.
type neighborNetwork struct{ appends *latency.Histogram }

func (n neighborNetwork) Send(_ transport.Endpoint, _ transport.TrafficClass, _ wire.Message, completion transport.Completion) {
	completion.Complete(&wire.Reply{RecordRate: 1, Body: &wire.Latencies{Appends: n.appends.GetDistribution()}}, nil)
}

const pageTime, feedbackTestDuration = 4 * time.Millisecond, 20 * time.Second

// measureFeedback runs pages of 4 ms beside a neighbor's requests, whose latency depends on the pages in progress.
// It returns the mean number of those pages, and the mean latency.
func measureFeedback(t *testing.T, computeLatency func(pageCount int64, elapsed time.Duration) time.Duration) (meanPageCount float64, meanLatency time.Duration) {
	return measureFeedbackFor(t, feedbackTestDuration, 4*minBulkSize, computeLatency)
}

func measureFeedbackFor(t *testing.T, duration time.Duration, pageSize int, computeLatency func(int64, time.Duration) time.Duration) (
	meanPageCount float64, meanLatency time.Duration,
) {
	synctest.Test(t, func(t *testing.T) {
		var appends latency.Histogram
		var runningCount, finishedCount atomic.Int64
		clusterMap := &placement.Map{
			Settings: placement.Settings{ClusterVersion: placement.HistoryVersion}, Nodes: []placement.Node{{ID: 1, MachineID: 1}, {ID: 2, MachineID: 1, IsUp: true}},
		}
		shared := New(Options{
			NodeID: 1, Network: neighborNetwork{&appends}, IsServingCommits: func() bool { return false }, GetMap: func() *placement.Map { return clusterMap },
		}).feedback
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var goroutines sync.WaitGroup
		goroutines.Go(func() { shared.runMeasurements(ctx) })
		pageThrottle, storePage := newThrottle(shared, math.MaxInt), func() (int, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			return pageSize, clock.Sleep(ctx, pageTime)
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

func TestRepairSpeedsUpAfterLatencyRisesForAnotherReason(t *testing.T) {
	computeLatency := func(_ int64, elapsed time.Duration) time.Duration {
		return 2*time.Millisecond + min(elapsed, 2*time.Second)/500
	}
	pageCount, _ := measureFeedback(t, computeLatency)
	require.Greater(t, pageCount, workersPerQueue/4.0)
	pageCount, _ = measureFeedbackFor(t, 2*feedbackTestDuration, 4*minBulkSize, computeLatency)
	require.Greater(t, pageCount, workersPerQueue/2.0)
}

// The baseline is a median of earlier pauses, and so stays below a latency that keeps rising.
func TestKnownBugRisingLatencyKeepsRepairSlow(t *testing.T) {
	pageCount, _ := measureFeedbackFor(t, 2*feedbackTestDuration, 4*minBulkSize, func(_ int64, elapsed time.Duration) time.Duration {
		return 2*time.Millisecond + elapsed/1000
	})
	var violation error
	if pageCount <= workersPerQueue/2.0 {
		violation = fmt.Errorf("repair has %.2f pages in progress, expected more than %d", pageCount, workersPerQueue/2)
	}
	knownbug.ExpectFailure(t, "a latency that keeps rising for another reason slows repair", violation)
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
	require.GreaterOrEqual(t, pageCount, 1.0/8)
}

func TestRepairKeepsMinRateInSpiteOfPauses(t *testing.T) {
	const pageSize = 32 << 10
	pageCount, _ := measureFeedbackFor(t, feedbackTestDuration, pageSize, func(pageCount int64, _ time.Duration) time.Duration {
		return time.Duration(1+10*pageCount) * time.Millisecond
	})
	require.GreaterOrEqual(t, pageCount/pageTime.Seconds()*pageSize, float64(minRate))
}

// More than one page builds a queue that takes many pauses to drain.
func TestQueueThatOutlastsThePausesLowersTheShare(t *testing.T) {
	var queueTime time.Duration
	pageCount, _ := measureFeedback(t, func(pageCount int64, _ time.Duration) time.Duration {
		queueTime = min(max(queueTime+time.Duration(pageCount-1)*20*time.Microsecond, 0), 20*time.Millisecond)
		return 2*time.Millisecond + queueTime
	})
	require.Less(t, pageCount, 1.2)
}

// The failure that starts a repair delays requests for a few seconds, in the pauses too.
func TestDelaysOfTheFailureDoNotRaiseTheShare(t *testing.T) {
	var maxPageCount int64
	measureFeedback(t, func(pageCount int64, elapsed time.Duration) time.Duration {
		if maxPageCount = max(maxPageCount, pageCount); elapsed < time.Second {
			maxPageCount = 0 // The first pages have no estimate of their time.
		}
		if elapsed < 2*time.Second {
			return 20 * time.Millisecond
		}
		return time.Duration(1+4*pageCount) * time.Millisecond
	})
	require.EqualValues(t, 1, maxPageCount)
}

func TestOnlyAUsedShareRises(t *testing.T) {
	for usedShare, expected := range map[float64]float64{initialShare / 4: initialShare, initialShare: initialShare * shareIncrease} {
		f := newFeedback(nil)
		f.workTime.Add(int64(usedShare * float64(feedbackPeriod-pauseDuration)))
		f.scaleShare(shareIncrease)
		require.InEpsilon(t, expected, f.share, 1e-9, "used share %v", usedShare)
	}
}
