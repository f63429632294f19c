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
	return measureFeedbackFor(t, feedbackTestDuration, computeLatency)
}

func measureFeedbackFor(t *testing.T, duration time.Duration, computeLatency func(int64, time.Duration) time.Duration) (float64, time.Duration) {
	return measureLoad(t, feedbackLoad{duration, maxPageSize, time.Millisecond, false}, computeLatency)
}

type feedbackLoad struct {
	duration        time.Duration
	pageSize        int
	requestInterval time.Duration
	isMissingCopy   bool
}

func measureLoad(t *testing.T, load feedbackLoad, computeLatency func(int64, time.Duration) time.Duration) (meanPageCount float64, meanLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var appends latency.Histogram
		var runningCount, finishedCount atomic.Int64
		clusterMap := &placement.Map{
			Settings: placement.Settings{ClusterVersion: placement.HistoryVersion}, Nodes: []placement.Node{{ID: 1, MachineID: 1}, {ID: 2, MachineID: 1, IsUp: true}},
		}
		shared := New(Options{
			NodeID: 1, Network: neighborNetwork{&appends}, IsServingCommits: func() bool { return false }, GetMap: func() *placement.Map { return clusterMap },
		}).feedback
		ctx, cancel := context.WithTimeout(t.Context(), load.duration)
		defer cancel()
		var goroutines sync.WaitGroup
		goroutines.Go(func() { shared.runMeasurements(ctx) })
		pageThrottle := newGuaranteedThrottle(shared, math.MaxInt, defaultGuaranteedRate, func() bool { return load.isMissingCopy })
		storePage := func() (int, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			return load.pageSize, clock.Sleep(ctx, pageTime)
		}
		for range largeTasksPerQueue {
			goroutines.Go(func() {
				for pageThrottle.runPage(ctx, storePage) == nil {
					finishedCount.Add(1)
				}
			})
		}
		for start := time.Now(); clock.Sleep(ctx, load.requestInterval) == nil; {
			appends.AddSample(computeLatency(runningCount.Load(), time.Since(start)))
		}
		goroutines.Wait()
		total := appends.GetDistribution()
		meanPageCount, meanLatency = float64(finishedCount.Load())*pageTime.Seconds()/load.duration.Seconds(), total.Sum/time.Duration(total.CountSamples())
	})
	return meanPageCount, meanLatency
}

func TestRepairSpeedsUpAfterLatencyRisesForAnotherReason(t *testing.T) {
	computeLatency := func(_ int64, elapsed time.Duration) time.Duration {
		return 2*time.Millisecond + min(elapsed, 2*time.Second)/500
	}
	pageCount, _ := measureFeedback(t, computeLatency)
	require.Greater(t, pageCount, largeTasksPerQueue/4.0)
	pageCount, _ = measureFeedbackFor(t, 2*feedbackTestDuration, computeLatency)
	require.Greater(t, pageCount, largeTasksPerQueue/2.0)
}

// The baseline is a median of earlier pauses, and so stays below a latency that keeps rising.
func TestKnownBugRisingLatencyKeepsRebalancingSlow(t *testing.T) {
	pageCount, _ := measureFeedbackFor(t, 2*feedbackTestDuration, func(_ int64, elapsed time.Duration) time.Duration {
		return 2*time.Millisecond + elapsed/1000
	})
	var violation error
	if pageCount <= largeTasksPerQueue/2.0 {
		violation = fmt.Errorf("repair has %.2f pages in progress, expected more than %d", pageCount, largeTasksPerQueue/2)
	}
	knownbug.ExpectFailure(t, "a latency that keeps rising for another reason slows rebalancing", violation)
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

func TestMissingCopiesKeepTheGuaranteedRateIfEveryPageRaisesLatency(t *testing.T) {
	for name, test := range map[string]struct {
		pageSize     int
		expectedRate float64
	}{
		"fast disk": {maxPageSize, defaultGuaranteedRate},
		"slow disk": {32 << 10, largeTasksPerQueue * (32 << 10) / pageTime.Seconds() / 2},
	} {
		t.Run(name, func(t *testing.T) {
			pageCount, _ := measureLoad(t, feedbackLoad{feedbackTestDuration, test.pageSize, time.Millisecond, true}, func(pageCount int64, elapsed time.Duration) time.Duration {
				return time.Duration(1+10*pageCount)*time.Millisecond + elapsed/100
			})
			rate := pageCount / pageTime.Seconds() * float64(test.pageSize)
			require.GreaterOrEqual(t, rate, test.expectedRate)
			require.Less(t, rate, 1.35*test.expectedRate)
		})
	}
}

func TestFeedbackAddsToTheGuaranteedRate(t *testing.T) {
	pageCount, _ := measureLoad(t, feedbackLoad{feedbackTestDuration, maxPageSize, time.Millisecond, true}, func(int64, time.Duration) time.Duration {
		return 2 * time.Millisecond
	})
	require.Greater(t, pageCount/pageTime.Seconds()*maxPageSize, 4.0*defaultGuaranteedRate)
}

// The 100 requests per second of this load allow no comparison within the test.
func TestLightLoadLeavesHalfOfTheIdleRateFromTheStart(t *testing.T) {
	pageCount, _ := measureLoad(t, feedbackLoad{3 * time.Second, maxPageSize, 10 * time.Millisecond, true}, func(int64, time.Duration) time.Duration {
		return 200 * time.Microsecond
	})
	require.InDelta(t, largeTasksPerQueue/2, pageCount, 0.5)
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
