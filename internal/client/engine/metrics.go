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
	return metrics.FormatText()
}
