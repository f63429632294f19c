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

// timeline collects latencies by the interval in which their transactions ended.
// It is safe for concurrent use.
type timeline struct {
	// intervalLength is 0 for a single, unbounded interval.
	intervalLength time.Duration
	mutex          sync.Mutex
	intervals      []*hdrhistogram.Histogram
}

func (t *timeline) getIntervalLocked(index int) *hdrhistogram.Histogram {
	for len(t.intervals) <= index {
		t.intervals = append(t.intervals, newHistogram())
	}
	return t.intervals[index]
}

// recordLatency adds a transaction that ended endOffset after the start of the measurement.
func (t *timeline) recordLatency(endOffset, latency time.Duration) {
	index := 0
	if t.intervalLength > 0 {
		index = int(endOffset / t.intervalLength)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = t.getIntervalLocked(index).RecordValue(int64(min(latency, maxLatency))) // The value is in range.
}

func (t *timeline) exportIntervals() []*hdrhistogram.Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshots := make([]*hdrhistogram.Snapshot, len(t.intervals))
	for index, histogram := range t.intervals {
		snapshots[index] = histogram.Export()
	}
	return snapshots
}

func (t *timeline) mergeIntervals(snapshots []*hdrhistogram.Snapshot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, snapshot := range snapshots {
		t.getIntervalLocked(index).Merge(hdrhistogram.Import(snapshot))
	}
}
