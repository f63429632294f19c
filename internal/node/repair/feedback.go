package repair

import (
	"context"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
)

const (
	// The share is the mean number of pages in progress beside commits; see journal/rebuilds.md.
	// minShare lets a rebuild end on a machine where any repair raises the latency.
	minShare     = 1.0 / 8
	initialShare = 1.0 / 2
	maxShare     = workersPerQueue
	// Each comparison multiplies the share by one of these.
	shareIncrease = 1.4
	shareDecrease = 0.7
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
	// A comparison needs minSampleCount requests on each side. Its baseline also has the pauses of earlier comparisons.
	minSampleCount      = 100
	baselineWindowCount = 16
)

// Latencies has the times that the node has taken for the requests on which a transaction waits.
type Latencies struct {
	Appends, Reads latency.Distribution
}

// addInterval adds the samples that end has and start lacks.
func (l *Latencies) addInterval(start, end *Latencies) {
	l.Appends.AddSamples(&end.Appends)
	l.Appends.RemoveSamples(&start.Appends)
	l.Reads.AddSamples(&end.Reads)
	l.Reads.RemoveSamples(&start.Reads)
}

func (l *Latencies) countSamples() uint64 { return l.Appends.CountSamples() + l.Reads.CountSamples() }

// estimateTail returns the latency of a slow transaction that has one read.
func (l *Latencies) estimateTail() time.Duration {
	return l.Appends.EstimateQuantile(latencyQuantile) + l.Reads.EstimateQuantile(latencyQuantile)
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
	resumed := f.options.GetLatencies()
	for idleCount := 0; idleCount < maxIdlePeriodCount; idleCount++ {
		if clock.Sleep(ctx, time.Until(time.Now().Truncate(feedbackPeriod).Add(feedbackPeriod))) != nil {
			return
		}
		paused := f.options.GetLatencies()
		if len(f.activity) == 0 {
			resumed = paused
			continue
		}
		<-f.activity
		f.startPause(paused.countSamples() > resumed.countSamples())
		samples.active.addInterval(&resumed, &paused)
		_ = clock.Sleep(ctx, drainDuration) // The loop checks ctx.
		drained := f.options.GetLatencies()
		_ = clock.Sleep(ctx, pauseDuration-drainDuration)
		resumed, idleCount = f.options.GetLatencies(), 0
		samples.baselines[0].addInterval(&drained, &resumed)
		f.scaleShare(samples.takeFactor())
	}
}

func (f *feedback) startPause(hasRequests bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasRequests = hasRequests; hasRequests {
		f.pauseEnd = time.Now().Add(pauseDuration)
	}
}

func (f *feedback) scaleShare(factor float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.share = min(max(f.share*factor, minShare), maxShare)
}

// comparison collects the samples for the next change of the share.
type comparison struct {
	active Latencies
	// baselines has the newest first.
	baselines [baselineWindowCount]Latencies
}

// takeFactor returns the factor for the share and starts the next comparison. With too few samples it returns 1.
func (c *comparison) takeFactor() float64 {
	var baseline Latencies
	for index := range c.baselines {
		baseline.addInterval(&Latencies{}, &c.baselines[index])
	}
	if min(c.active.countSamples(), baseline.countSamples()) < minSampleCount {
		return 1
	}
	factor := shareIncrease
	if float64(c.active.estimateTail()-latencySlack) > maxLatencyFactor*float64(baseline.estimateTail()) {
		factor = shareDecrease
	}
	copy(c.baselines[1:], c.baselines[:])
	c.active, c.baselines[0] = Latencies{}, Latencies{}
	return factor
}
