package quorum

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/spin"
)

const (
	// probeInterval is the minimum time between probes of an avoided node.
	probeInterval = 20 * time.Millisecond
	// requiredProbeCount is the number of consecutive timely probes that end the avoidance.
	requiredProbeCount = 3
	// penaltyLifetime is the time without a probe after which the groups of an avoided node can be chosen again.
	penaltyLifetime = time.Minute
	// failurePenalty ranks a node that failed behind every node that is merely slow.
	failurePenalty = 10 * time.Second
)

// appendHealth tracks whether commits avoid a node. A probe is an extra copy of
// a real record, so it measures the node's disk as well as its network.
type appendHealth struct {
	// penalty is 0 for a healthy node, and otherwise its latest known latency.
	penalty atomic.Int64

	mutex            spin.Mutex
	isProbing        bool
	probeStart       time.Time
	timelyProbeCount int
}

func (h *appendHealth) getPenalty() time.Duration { return time.Duration(h.penalty.Load()) }

// isSlow reports whether the node has recently failed, or been late by more than a routine hedge explains.
func (h *appendHealth) isSlow() bool {
	if h.getPenalty() < pollInterval {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.probeStart) < penaltyLifetime
}

// recordLateness avoids the node, which took at least latency or failed.
func (h *appendHealth) recordLateness(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.penalty.Store(int64(max(latency, h.getPenalty(), 1)))
	h.timelyProbeCount = 0
}

// startProbe reports whether the caller must send a probe and then call finishProbe.
func (h *appendHealth) startProbe(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	elapsed := now.Sub(h.probeStart)
	if h.isProbing {
		h.penalty.Store(int64(max(elapsed, h.getPenalty())))
		return false
	}
	if elapsed < probeInterval {
		return false
	}
	h.isProbing, h.probeStart = true, now
	return true
}

func (h *appendHealth) finishProbe(latency time.Duration, isTimely bool) {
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
