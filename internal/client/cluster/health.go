package cluster

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

const (
	// requiredProbeCount is the number of consecutive timely probes that end the avoidance.
	requiredProbeCount = 3
	// maxLateCount consecutive late acknowledgements are no jitter, and start the avoidance even without a hedge.
	maxLateCount = 12
)

// AppendHealth tracks whether commits avoid a node. A probe is an extra copy of
// a real record, so it measures the node's disk as well as its network.
type AppendHealth struct {
	// penalty is 0 for a healthy node, and otherwise its latest known latency.
	penalty   atomic.Int64
	lateCount atomic.Int32

	mutex            sync.Mutex
	isProbing        bool
	probeStart       time.Time
	timelyProbeCount int
}

// GetPenalty returns 0 for a healthy node, and otherwise its latest known latency.
func (h *AppendHealth) GetPenalty() time.Duration { return time.Duration(h.penalty.Load()) }

// isSlow reports whether the node has recently failed, or been late by more than a routine hedge explains.
func (h *AppendHealth) isSlow() bool {
	if h.GetPenalty() < timing.PollInterval {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.probeStart) < timing.PenaltyLifetime
}

// RecordLateness avoids the node, which took at least latency or failed.
func (h *AppendHealth) RecordLateness(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.penalty.Store(int64(max(latency, h.GetPenalty(), 1)))
	h.timelyProbeCount = 0
}

// RecordAcknowledgement takes no lock and writes nothing while the node is timely.
func (h *AppendHealth) RecordAcknowledgement(latency time.Duration, isTimely bool) {
	if !isTimely && h.lateCount.Add(1) >= maxLateCount {
		h.RecordLateness(latency)
	} else if isTimely && h.lateCount.Load() != 0 {
		h.lateCount.Store(0)
	}
}

// StartProbe reports whether the caller must send a probe and then call FinishProbe. interval is the pause after a late probe.
func (h *AppendHealth) StartProbe(now time.Time, interval time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	elapsed := now.Sub(h.probeStart)
	if h.isProbing {
		h.penalty.Store(int64(max(elapsed, h.GetPenalty())))
		return false
	}
	if h.timelyProbeCount > 0 {
		interval = timing.ProbeInterval
	}
	if elapsed < interval {
		return false
	}
	h.isProbing, h.probeStart = true, now
	return true
}

// FinishProbe records the outcome of the probe that StartProbe has admitted.
func (h *AppendHealth) FinishProbe(latency time.Duration, isTimely bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isProbing = false
	h.timelyProbeCount++
	if !isTimely {
		h.timelyProbeCount = 0
	}
	if h.timelyProbeCount >= requiredProbeCount {
		h.penalty.Store(0)
	} else {
		h.penalty.Store(int64(max(latency, 1)))
	}
}
