package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/metrics"
)

// computeLag returns the seconds since currentTime, which is zero if the backup is not known to be current up to any time.
func computeLag(currentTime time.Time) float64 {
	if currentTime.IsZero() {
		return math.Inf(1)
	}
	return time.Since(currentTime).Seconds()
}

// ListSamples is a metrics.Source.
func (s *Service) ListSamples(context.Context) ([]metrics.Sample, error) {
	state := &s.schedule
	state.mutex.Lock()
	defer state.mutex.Unlock()
	lag := max(computeLag(state.listTime), computeLag(s.collector.getStoredTime()))
	databaseCount := 0
	var auditErr error
	for _, entry := range state.entries {
		if entry.name != "" {
			if databaseCount++; auditErr == nil {
				auditErr = entry.checkRestorability()
			}
		}
		// A series with neither a database nor a readable point can lack no commit.
		if entry.name != "" || !entry.currentTime.IsZero() || entry.failureCount == 0 {
			lag = max(lag, computeLag(entry.currentTime))
		}
	}
	err := cmp.Or(state.roundErr, s.collector.getUploadError(), auditErr)
	if duration := time.Since(state.roundStartTime); err == nil && !state.roundStartTime.IsZero() && duration > responseTimeout {
		err = fmt.Errorf("the cluster or the bucket has not answered a listing for %v", duration.Round(time.Second))
	}
	return []metrics.Sample{
		{Name: "lag_seconds", Value: lag},
		{Name: "assigned_databases", Value: float64(databaseCount)},
		{Name: "passes", Value: float64(state.passCount)},
		{Name: "failures", Value: float64(state.failureCount)},
		{Name: "copied_bytes", Value: float64(state.copiedSize)},
		{Name: "log_records", Value: float64(s.collector.recordCount.Load())},
		{Name: "log_bundles", Value: float64(s.collector.bundleCount.Load())},
		{Name: "log_refusals", Value: float64(s.collector.refusalCount.Load())},
	}, err
}
