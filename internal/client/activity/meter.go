// Package activity measures where a client's databases spend their time, for the client's metrics and for `picket top`.
package activity

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Meter times the operations of one database. It is safe for concurrent use, and shares no memory with other databases.
type Meter struct {
	// Origin is any recent time. It must be set before the first wait.
	Origin                                 time.Time
	commitTime, backpressureTime, readTime latency.Stopwatch
	commitLatencies, readLatencies         latency.Histogram
	failedCommitCount                      atomic.Uint64
}

// Wait is a running operation.
type Wait struct {
	meter     *Meter
	stopwatch *latency.Stopwatch
	start     time.Duration
}

func (m *Meter) readClock() time.Duration { return time.Since(m.Origin) }

func (m *Meter) startWait(stopwatch *latency.Stopwatch) Wait {
	now := m.readClock()
	stopwatch.StartInterval(now)
	return Wait{m, stopwatch, now}
}

// StartCommit returns a wait for FinishCommit.
func (m *Meter) StartCommit() Wait { return m.startWait(&m.commitTime) }

// StartBackpressure returns a commit's wait for a checkpoint.
func (m *Meter) StartBackpressure() Wait { return m.startWait(&m.backpressureTime) }

// StartRead returns a wait for blocks that the cache lacks.
func (m *Meter) StartRead() Wait { return m.startWait(&m.readTime) }

// FinishWait ends the wait, and returns its duration.
func (w Wait) FinishWait() time.Duration {
	now := w.meter.readClock()
	w.stopwatch.StopInterval(now)
	return now - w.start
}

// FinishCommit is FinishWait for a commit that has ended with err.
func (w Wait) FinishCommit(err error) {
	w.meter.commitLatencies.AddSample(w.FinishWait())
	if err != nil {
		w.meter.failedCommitCount.Add(1)
	}
}

// FinishFetch is FinishWait for a read that has sent its own requests.
func (w Wait) FinishFetch() { w.meter.readLatencies.AddSample(w.FinishWait()) }

// FillSample sets the fields of sample that the meter measures.
func (m *Meter) FillSample(sample *Sample) {
	sample.Counts[wire.ActivityFailedCommits] = m.failedCommitCount.Load()
	sample.Counts[wire.ActivityBackpressureNanoseconds] = uint64(m.backpressureTime.GetTotal(m.readClock))
	sample.Counts[wire.ActivityCommitNanoseconds] = uint64(m.commitTime.GetTotal(m.readClock))
	sample.Counts[wire.ActivityReadNanoseconds] = uint64(m.readTime.GetTotal(m.readClock))
	sample.CommitLatencies, sample.ReadLatencies = m.commitLatencies.GetDistribution(), m.readLatencies.GetDistribution()
}

// Totals are the measurements that add up over time and over databases.
type Totals struct {
	Counts                         wire.ActivityCounts
	CommitLatencies, ReadLatencies latency.Distribution
}

func (t *Totals) addTotals(other *Totals) {
	for index, count := range other.Counts {
		t.Counts[index] += count
	}
	t.CommitLatencies.AddSamples(&other.CommitLatencies)
	t.ReadLatencies.AddSamples(&other.ReadLatencies)
}

// subtractTotals leaves no count below 0. A stopwatch that is read while it stops can exceed its final total.
func (t *Totals) subtractTotals(earlier *Totals) {
	for index, count := range earlier.Counts {
		t.Counts[index] -= min(count, t.Counts[index])
	}
	t.CommitLatencies.RemoveSamples(&earlier.CommitLatencies)
	t.ReadLatencies.RemoveSamples(&earlier.ReadLatencies)
}

// Sample is the state of an open database, with its totals since the open.
type Sample struct {
	Totals
	Name         string
	LogGroup     placement.GroupIndex
	BacklogBytes uint64
}
