package latency

import (
	"slices"
	"time"
)

const (
	// MinSlowLatency is the latency below which no node counts as slow.
	MinSlowLatency = 10 * time.Millisecond
	slowFactor     = 5
)

// ComputeSlowThreshold returns the latency from which a node is slow among nodes with latencies, which it sorts.
func ComputeSlowThreshold(latencies []time.Duration) time.Duration {
	if len(latencies) == 0 {
		return MinSlowLatency
	}
	slices.Sort(latencies)
	return max(MinSlowLatency, slowFactor*latencies[(len(latencies)-1)/2])
}
