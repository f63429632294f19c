package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// minSampleCount keeps a single late reply from making a node slow. An avoided node gets few appends.
const minSampleCount = 3

// nodeEstimate is the median latency of the appends to one node between two updates.
type nodeEstimate struct {
	// used has the samples up to updateTime.
	used          latency.Distribution
	medianLatency time.Duration
	// serviceTime is medianLatency without the baseline of the node's zone.
	serviceTime time.Duration
	updateTime  time.Time
	isSlow      bool
}

// updateEstimatesLocked compares only estimates of the same interval, so a stall of the client itself makes no node slow.
func (t *Tracker) updateEstimatesLocked(view *cluster.View) {
	var updated []*nodeEstimate
	var latencies []time.Duration
	for index := range view.Nodes {
		node := view.Nodes[index].ID
		all := view.GetPeer(node).AppendLatencies.GetDistribution()
		recent := all
		if previous := t.nodes[node]; previous != nil {
			recent.RemoveSamples(&previous.used)
		}
		if recent.CountSamples() >= minSampleCount {
			estimate := &nodeEstimate{used: all, medianLatency: recent.EstimateQuantile(0.5), updateTime: time.Now()}
			estimate.serviceTime = estimate.medianLatency - view.GetZoneBaseline(node)
			t.nodes[node], updated, latencies = estimate, append(updated, estimate), append(latencies, estimate.serviceTime)
		}
	}
	threshold := latency.ComputeSlowThreshold(latencies)
	for _, estimate := range updated {
		estimate.isSlow = estimate.serviceTime >= threshold
	}
}

// listObservationsLocked returns the recent estimates, slowest first.
func (t *Tracker) listObservationsLocked() (observations []wire.NodeObservation) {
	for node, estimate := range t.nodes {
		if age := time.Since(estimate.updateTime); age < wire.ObservationLifetime {
			observations = append(observations, wire.NodeObservation{Node: node, MedianLatency: estimate.medianLatency, Age: age, IsSlow: estimate.isSlow})
		}
	}
	slices.SortFunc(observations, func(left, right wire.NodeObservation) int {
		return cmp.Or(cmp.Compare(right.MedianLatency, left.MedianLatency), cmp.Compare(left.Node, right.Node))
	})
	return observations
}
