package metrics

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListNodeSamples returns the samples of a node, and an error unless it votes in all its groups.
func ListNodeSamples(report *wire.NodeReport) ([]Sample, error) {
	var catchUpCount, staleShardCount float64
	for _, group := range report.Groups {
		catchUpCount += convertBool(group.CatchUpGeneration == 0)
		staleShardCount += float64(group.StaleShardCount)
	}
	samples := []Sample{
		{Name: "map_version", Value: float64(report.MapVersion)},
		{Name: "disk_capacity_bytes", Value: float64(report.DiskCapacity)},
		{Name: "disk_available_bytes", Value: float64(report.DiskAvailable)},
		{Name: "flush_latency_seconds", Value: report.FlushLatency.Seconds()},
		{Name: "unmerged_group_count", Value: catchUpCount},
		{Name: "stale_shard_count", Value: staleShardCount},
	}
	for _, counter := range report.Counters {
		samples = append(samples, Sample{Name: counter.Name, Value: float64(counter.Value)})
	}
	samples = append(samples, listLatencySamples(report.Activity.Latencies)...)
	if !report.IsInitialized {
		return samples, errors.New("the node has not reached a monitor")
	}
	if catchUpCount > 0 {
		return samples, fmt.Errorf("the node does not vote in %v groups", catchUpCount)
	}
	return samples, nil
}

var requestNames = [wire.OperationFlush]string{
	wire.OperationOther: "other", wire.OperationAppend: "append", wire.OperationReadBlocks: "read_blocks",
	wire.OperationWriteChunk: "write_chunk", wire.OperationWriteShard: "write_shard", wire.OperationAcquire: "acquire",
}

// listLatencySamples takes wire.NodeActivity.Latencies.
func listLatencySamples(latencies []latency.Distribution) []Sample {
	samples := []Sample{{Name: "flush_duration_seconds", Distribution: &latencies[wire.OperationFlush]}}
	for operation, name := range requestNames {
		samples = append(samples, Sample{Name: "request_duration_seconds", Labels: prometheus.Labels{"operation": name}, Distribution: &latencies[operation]})
	}
	return samples
}

// ListClusterSamples returns the samples of a monitor. cluster is nil unless it leads.
func ListClusterSamples(cluster *status.Cluster) []Sample {
	samples := []Sample{{Name: "is_leader", Value: convertBool(cluster != nil)}}
	if cluster == nil {
		return samples
	}
	samples = append(samples,
		Sample{Name: "map_version", Value: float64(cluster.MapVersion)},
		Sample{Name: "waiting_groups", Value: float64(cluster.Groups.Waiting)},
		Sample{Name: "two_copy_groups", Value: float64(cluster.Groups.TwoCopy)},
		Sample{Name: "unverified_groups", Value: float64(cluster.Groups.Unverified)},
		Sample{Name: "damaged_databases", Value: float64(cluster.DamagedDatabaseCount)},
		Sample{Name: "under_replicated_shards", Value: float64(cluster.UnderReplicatedShardCount)},
		Sample{Name: "under_replicated_logs", Value: float64(cluster.UnderReplicatedLogCount)},
		Sample{Name: "stale_shards", Value: float64(cluster.StaleShardCount)},
	)
	for health, count := range map[status.Health]int{
		status.Healthy: cluster.Groups.Healthy, status.Rebalancing: cluster.Groups.Rebalancing,
		status.Degraded: cluster.Groups.Degraded, status.Unavailable: cluster.Groups.Unavailable,
	} {
		samples = append(samples, Sample{Name: "groups", Labels: prometheus.Labels{"health": string(health)}, Value: float64(count)})
	}
	for state, count := range cluster.CountNodesByState() {
		samples = append(samples, Sample{Name: "nodes", Labels: prometheus.Labels{"state": string(state)}, Value: float64(count)})
	}
	return samples
}
