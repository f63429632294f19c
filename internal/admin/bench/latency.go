package bench

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the limit of the histograms. A higher latency counts as maxLatency.
const maxLatency = time.Hour

// newHistogram returns a histogram of nanoseconds with an error below 1%.
func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, int64(maxLatency), 2) }

// Timeline collects latencies by the interval in which their transactions ended.
// It is safe for concurrent use.
type Timeline struct {
	// IntervalLength is 0 for a single, unbounded interval.
	IntervalLength time.Duration
	mutex          sync.Mutex
	intervals      []*hdrhistogram.Histogram
}

func (t *Timeline) getIntervalLocked(index int) *hdrhistogram.Histogram {
	for len(t.intervals) <= index {
		t.intervals = append(t.intervals, newHistogram())
	}
	return t.intervals[index]
}

// RecordLatency adds a transaction that ended endOffset after the start of the measurement.
func (t *Timeline) RecordLatency(endOffset, latency time.Duration) {
	index := 0
	if t.IntervalLength > 0 {
		index = int(endOffset / t.IntervalLength)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = t.getIntervalLocked(index).RecordValue(int64(min(latency, maxLatency))) // The value is in range.
}

// Summarize describes the intervals from firstIndex up to, but excluding, endIndex, which span period.
func (t *Timeline) Summarize(firstIndex, endIndex int, period time.Duration) Summary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	merged := newHistogram()
	for index := firstIndex; index < min(endIndex, len(t.intervals)); index++ {
		merged.Merge(t.intervals[index])
	}
	return summarizeHistogram(merged, period)
}

// ExportIntervals returns the histograms, for MergeIntervals in another process.
func (t *Timeline) ExportIntervals() []*hdrhistogram.Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshots := make([]*hdrhistogram.Snapshot, len(t.intervals))
	for index, histogram := range t.intervals {
		snapshots[index] = histogram.Export()
	}
	return snapshots
}

// MergeIntervals adds the result of ExportIntervals.
func (t *Timeline) MergeIntervals(snapshots []*hdrhistogram.Snapshot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, snapshot := range snapshots {
		t.getIntervalLocked(index).Merge(hdrhistogram.Import(snapshot))
	}
}
