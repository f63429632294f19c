package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// The share is the mean number of pages in progress beside commits; see journal/rebuilds.md.
	// minShare lets rebalancing end on a machine where any repair raises the latency. It gives an eighth of the time, including the pauses.
	minShare     = 1.0 / 8 / activeFraction
	initialShare = 1.0 / 4
	maxShare     = largeTasksPerQueue
	// A machine that serves hardly any requests starts at maxInitialShare instead. The first loadSampleDuration shows that.
	maxInitialShare    = maxShare / 2
	loadSampleDuration = 50 * time.Millisecond
	// Each comparison multiplies the share by one of these.
	shareIncrease = 1.25
	shareDecrease = 0.75
	// Repair may raise the node's latency to maxLatencyFactor times the baseline, plus latencySlack. The
	// factor leaves a margin for the target of 1.5. The slack is small beside a commit's time in the client and the network.
	maxLatencyFactor = 1.25
	latencySlack     = 250 * time.Microsecond
	latencyQuantile  = 0.99
	// Repair pauses for pauseDuration of each feedbackPeriod. The pages in progress end within drainDuration, and the rest
	// of the pause measures the baseline. The period is prime, so that no periodic task always falls into the pause.
	feedbackPeriod = 467 * time.Millisecond
	pauseDuration  = 80 * time.Millisecond
	drainDuration  = 20 * time.Millisecond
	activeFraction = float64(feedbackPeriod-pauseDuration) / float64(feedbackPeriod)
	// A comparison needs minSampleCount requests on each side.
	minSampleCount = 100
	// A window has pausesPerWindow pauses, and so is as long as the rest of a period. The baseline is the median of the latest
	// windows. Queues that repair has built outlast a pause, and would otherwise raise the baseline and with it the share.
	pausesPerWindow     = 6
	baselineWindowCount = 16
	// The share rises only after minWindowCount windows. The first has the failure's own delays, and so is too high a baseline.
	minWindowCount = 2
)

// estimateTail returns the latency of a slow transaction that has one read.
func estimateTail(latencies *wire.Latencies) time.Duration {
	return latencies.Appends.EstimateQuantile(latencyQuantile) + latencies.Reads.EstimateQuantile(latencyQuantile)
}

// feedback gives repair the share of the node that the latency of transactions leaves.
//
// It compares the latency during repair with that in short pauses, since neither a restarted node nor one that has
// taken over a failed node's load has an earlier baseline. The pauses follow the wall clock. All nodes so
// pause together, and each baseline also lacks their load on a shared network. A wrong clock only loses that.
type feedback struct {
	options *Options
	// activity is ready if a page has started since the last pause.
	activity chan struct{}
	// workTime is the time.Duration of the pages since the last change of the share.
	workTime atomic.Int64

	mutex    sync.Mutex
	share    float64
	pauseEnd time.Time
	// hasRequests says that the last period had samples. A node can serve reads without being in any client's log group.
	hasRequests bool
}

func newFeedback(options *Options) *feedback {
	return &feedback{options: options, activity: make(chan struct{}, 1), share: initialShare}
}

// getShare returns isLimited=false if the node serves no transactions.
func (f *feedback) getShare() (share float64, isLimited bool) {
	f.mutex.Lock()
	share, isLimited = f.share, f.hasRequests
	f.mutex.Unlock()
	return share, isLimited || f.options.IsServingCommits()
}

// chargePage returns the interval that the share gives a page on which the node has worked for workTime.
func (f *feedback) chargePage(workTime time.Duration) time.Duration {
	f.workTime.Add(int64(workTime))
	if share, isLimited := f.getShare(); isLimited {
		return time.Duration(float64(workTime) / share)
	}
	return 0
}

// requestPage keeps the measurement running, and returns the end of the latest pause.
func (f *feedback) requestPage() (pauseEnd time.Time) {
	channels.Notify(f.activity)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pauseEnd
}

// runMeasurements adjusts the share until ctx ends. It has no timer while repair is idle.
func (f *feedback) runMeasurements(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.activity:
			f.measureUntilIdle(ctx)
		}
		f.mutex.Lock()
		f.share, f.hasRequests = initialShare, false
		f.mutex.Unlock()
	}
}

func (f *feedback) measureUntilIdle(ctx context.Context) {
	// A move waits for several periods between two groups, and keeps its share.
	const maxIdlePeriodCount = 8
	var samples comparison
	machine := machineSampler{options: f.options}
	resumed := machine.sampleLatencies(ctx)
	f.recordLoad(machine.hasBusyNeighbor(), time.Time{})
	startTime := time.Now()
	_ = clock.Sleep(ctx, loadSampleDuration) // The loop checks ctx.
	f.setInitialShare(&resumed, new(machine.sampleLatencies(ctx)), time.Since(startTime))
	for idleCount := 0; idleCount < maxIdlePeriodCount; idleCount++ {
		pauseStart := time.Now().Truncate(feedbackPeriod).Add(feedbackPeriod)
		if clock.Sleep(ctx, time.Until(pauseStart)) != nil {
			return
		}
		pauseEnd := time.Now().Add(pauseDuration)
		paused := machine.sampleLatencies(ctx)
		if len(f.activity) == 0 {
			resumed = paused
			continue
		}
		<-f.activity
		f.recordLoad(paused.CountSamples() > resumed.CountSamples(), pauseEnd)
		samples.active.AddInterval(&resumed, &paused)
		_ = clock.Sleep(ctx, drainDuration) // The loop checks ctx.
		drained := machine.sampleLatencies(ctx)
		_ = clock.Sleep(ctx, time.Until(pauseEnd)-timerSlack)
		resumed, idleCount = machine.sampleLatencies(ctx), 0
		samples.paused.AddInterval(&drained, &resumed)
		f.scaleShare(samples.takeFactor())
	}
}

// setInitialShare gives repair the time between the samples start and end in which the machine had no request in progress.
// A light load has too few requests for a comparison within seconds, and leaves most of the machine unused.
func (f *feedback) setInitialShare(start, end *wire.Latencies, duration time.Duration) {
	var interval wire.Latencies
	interval.AddInterval(start, end)
	// Without a request, the samples say nothing: the failure may have stopped the commits for a moment.
	if interval.CountSamples() == 0 {
		return
	}
	idleFraction := 1 - float64(interval.Appends.Sum+interval.Reads.Sum)/float64(duration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.share = max(initialShare, maxInitialShare*idleFraction)
}

// recordLoad pauses repair until pauseEnd if hasRequests.
func (f *feedback) recordLoad(hasRequests bool, pauseEnd time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasRequests = hasRequests; hasRequests {
		f.pauseEnd = pauseEnd
	}
}

// scaleShare ends a period. It does not raise a share that is mostly unused, since the latency says nothing about that.
func (f *feedback) scaleShare(factor float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if usedShare := float64(f.workTime.Swap(0)) / float64(feedbackPeriod-pauseDuration); usedShare < f.share/2 {
		factor = min(factor, 1)
	}
	f.share = min(max(f.share*factor, minShare), maxShare)
}

// comparison collects the samples for the next change of the share.
type comparison struct {
	active wire.Latencies
	// paused has the pauseCount pauses of the unfinished window.
	paused     wire.Latencies
	pauseCount int
	// windowTails has the oldest first.
	windowTails []time.Duration
}

// takeFactor follows each pause. It returns the factor for the share, which is 1 until there are enough samples.
func (c *comparison) takeFactor() float64 {
	baseline, hasBaseline := estimateTail(&c.paused), c.paused.CountSamples() >= minSampleCount
	if c.pauseCount++; hasBaseline && c.pauseCount >= pausesPerWindow {
		c.windowTails = append(c.windowTails[max(len(c.windowTails)+1-baselineWindowCount, 0):], baseline)
		c.paused, c.pauseCount = wire.Latencies{}, 0
	}
	if len(c.windowTails) > 0 {
		baseline, hasBaseline = slices.Sorted(slices.Values(c.windowTails))[(len(c.windowTails)-1)/2], true
	}
	if !hasBaseline || c.active.CountSamples() < minSampleCount {
		return 1
	}
	tail := estimateTail(&c.active)
	if c.active = (wire.Latencies{}); float64(tail-latencySlack) > maxLatencyFactor*float64(baseline) {
		return shareDecrease
	} else if len(c.windowTails) < minWindowCount {
		return 1
	}
	return shareIncrease
}
