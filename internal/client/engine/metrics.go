package engine

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/activity"
)

// FormatMetrics returns the metrics of all databases of the process, in the Prometheus text format.
func FormatMetrics() string {
	processRegistry.mutex.Lock()
	managers := slices.Collect(maps.Values(processRegistry.managersByFingerprint))
	for _, k := range processRegistry.keyrings {
		managers = append(managers, k.manager)
	}
	processRegistry.mutex.Unlock()
	var metrics activity.Metrics
	for _, manager := range managers {
		manager.AddMetrics(&metrics)
	}
	counters := shadowPool.GetCounters()
	metrics.AddCounter("run_ahead_passes_total", "Statements that ran on a shadow connection to find their uncached pages.", counters.PassCount)
	metrics.AddCounter("run_ahead_requested_pages_total", "Uncached pages that those passes found.", counters.RequestedPageCount)
	metrics.AddCounter("run_ahead_used_pages_total", "Those pages that the real statement read.", counters.UsedPageCount)
	metrics.AddCounter("run_ahead_waits_before_lock_total", "Round trips for such pages that writers waited for before their lock.", counters.LockFreeWaitCount)
	return metrics.FormatText()
}
