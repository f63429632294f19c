package bench

import "fmt"

// Recovery describes the cluster's work after the fault of a phase, until the end of that phase.
// Its times count from the fault, and are 0 for a state that the cluster has not reached.
type Recovery struct {
	// VotingSeconds ends when a restarted node votes in all of its groups.
	VotingSeconds      float64 `json:"voting_seconds"`
	ThreeCopiesSeconds float64 `json:"three_copies_seconds"`
	HealthySeconds     float64 `json:"healthy_seconds"`
	// CopiedBytes counts whole blocks. RebuildBytes is the part of it that preceded ThreeCopiesSeconds, for each node.
	CopiedBytes  float64   `json:"copied_bytes"`
	RebuildBytes []float64 `json:"node_rebuild_bytes"`
	// HintBytes is the size of the batches that replicas have missed.
	HintBytes         float64 `json:"hint_bytes"`
	ReplayedHintBytes float64 `json:"replayed_hint_bytes"`
}

func (r *Recovery) describeTimes() string {
	formatTime := func(seconds float64) string {
		if seconds == 0 {
			return "not reached"
		}
		return fmt.Sprintf("%.1f s", seconds)
	}
	return fmt.Sprintf("node votes: %s, three copies: %s, healthy: %s", formatTime(r.VotingSeconds), formatTime(r.ThreeCopiesSeconds), formatTime(r.HealthySeconds))
}

func (r *Recovery) describeSizes() string {
	megabytes := make([]float64, len(r.RebuildBytes))
	for index, size := range r.RebuildBytes {
		megabytes[index] = size / 1e6
	}
	return fmt.Sprintf("%.1f MB of hints stored, %.1f MB replayed, %.1f MB of blocks copied (by node until three copies: %.0f)",
		r.HintBytes/1e6, r.ReplayedHintBytes/1e6, r.CopiedBytes/1e6, megabytes)
}
