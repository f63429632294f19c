package activity

import (
	"fmt"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const metricPrefix = "picket_client_"

var counterDefinitions = [len(wire.ActivityCounts{})]struct{ name, help string }{
	wire.ActivityCommits:                 {"commits_total", "Acknowledged commits."},
	wire.ActivityFailedCommits:           {"failed_commits_total", "Commits that returned an error."},
	wire.ActivityThrottledCommits:        {"throttled_commits_total", "Commits that waited for a checkpoint."},
	wire.ActivityHedges:                  {"hedges_total", "Late copies of a write that were also sent to another node."},
	wire.ActivityLogBytes:                {"log_bytes_total", "Payload bytes of commit records and chunks, without replication."},
	wire.ActivityCheckpointBytes:         {"checkpoint_bytes_total", "Bytes written to stripes, without replication."},
	wire.ActivityFetchedBytes:            {"fetched_bytes_total", "Bytes requested from stripes, read-ahead included."},
	wire.ActivityCacheHits:               {"cache_hits_total", "Block reads that the cache served."},
	wire.ActivityCacheMisses:             {"cache_misses_total", "Block reads that the cache did not serve."},
	wire.ActivityCommitNanoseconds:       {"commit_wait_seconds_total", "Time in commits, unfinished ones and backpressure included."},
	wire.ActivityBackpressureNanoseconds: {"backpressure_wait_seconds_total", "Time that commits waited for checkpoints."},
	wire.ActivityReadNanoseconds:         {"read_wait_seconds_total", "Time that reads waited for uncached blocks."},
}

// Metrics are the measurements of a process, summed by Tracker.AddMetrics. They name no database and no node.
type Metrics struct {
	totals                       Totals
	backlogBytes                 uint64
	databaseCount, slowNodeCount int
	diskCache                    diskcache.Status
	otherCounters                exposition
}

// AddDiskCache adds the counters of one disk cache.
func (m *Metrics) AddDiskCache(status diskcache.Status) {
	m.diskCache.HitCount += status.HitCount
	m.diskCache.WrittenCount += status.WrittenCount
	m.diskCache.DroppedCount += status.DroppedCount
	m.diskCache.MissCount += status.MissCount
	m.diskCache.FilledCount += status.FilledCount
	m.diskCache.EvictedCount += status.EvictedCount
	m.diskCache.StaleCount += status.StaleCount
	m.diskCache.UsedSize += status.UsedSize
	m.diskCache.Size += status.Size
	m.diskCache.ErrorCount += status.ErrorCount
	m.diskCache.TimeoutCount += status.TimeoutCount
}

// AddCounter adds a counter of a higher layer.
func (m *Metrics) AddCounter(name, help string, value uint64) {
	m.otherCounters.addMetric(name, "counter", help, value)
}

// FormatText returns the Prometheus text format 0.0.4. The Prometheus library would add net/http and Protocol Buffers to every application.
func (m *Metrics) FormatText() string {
	var text exposition
	for index, definition := range counterDefinitions {
		var value any = m.totals.Counts[index]
		if strings.HasSuffix(definition.name, "_seconds_total") {
			value = time.Duration(m.totals.Counts[index]).Seconds()
		}
		text.addMetric(definition.name, "counter", definition.help, value)
	}
	text.addMetric("disk_cache_read_bytes_total", "counter", "Bytes that the disk cache served, read-ahead included.", m.diskCache.HitCount*placement.BlockSize)
	text.addMetric("disk_cache_written_bytes_total", "counter", "Bytes written to the disk cache.", m.diskCache.WrittenCount*placement.BlockSize)
	text.addMetric("disk_cache_dropped_bytes_total", "counter", "Bytes that the disk cache omitted because its write buffer was full.", m.diskCache.DroppedCount*placement.BlockSize)
	text.addMetric("disk_cache_errors_total", "counter", "Failed I/O and wrong checksums in the disk cache.", m.diskCache.ErrorCount)
	text.addMetric("disk_cache_timeouts_total", "counter", "Reads of the disk cache that timed out.", m.diskCache.TimeoutCount)
	text.addMetric("disk_cache_misses_total", "counter", "Reads that the disk cache left to the nodes.", m.diskCache.MissCount)
	text.addMetric("disk_cache_filled_bytes_total", "counter", "Bytes that fills added to the disk cache.", m.diskCache.FilledCount*placement.BlockSize)
	text.addMetric("disk_cache_evicted_bytes_total", "counter", "Bytes that left the disk cache to make room.", m.diskCache.EvictedCount*placement.BlockSize)
	text.addMetric("disk_cache_stale_bytes_total", "counter", "Bytes of the disk cache that other processes had changed.", m.diskCache.StaleCount*placement.BlockSize)
	text.addMetric("disk_cache_used_bytes", "gauge", "Space of the disk cache's files, except those that other processes use.", m.diskCache.UsedSize)
	text.addMetric("disk_cache_size_bytes", "gauge", "Configured size of the disk cache.", m.diskCache.Size)
	text.addMetric("open_databases", "gauge", "Databases that the process owns.", m.databaseCount)
	text.addMetric("backlog_bytes", "gauge", "Committed bytes that no checkpoint has written to stripes yet.", m.backlogBytes)
	text.addMetric("slow_nodes", "gauge", "Nodes that the process finds slow.", m.slowNodeCount)
	text.addHistogram("commit_duration_seconds", "Time from an encoded commit to its result.", &m.totals.CommitLatencies)
	text.addHistogram("read_duration_seconds", "Time of a read that missed the cache.", &m.totals.ReadLatencies)
	return text.String() + m.otherCounters.String()
}

type exposition struct{ strings.Builder }

func (e *exposition) addHeader(name, metricType, help string) {
	fmt.Fprintf(&e.Builder, "# HELP %s %s\n# TYPE %[1]s %[3]s\n", metricPrefix+name, help, metricType)
}

func (e *exposition) addSample(name string, value any) {
	fmt.Fprintln(&e.Builder, metricPrefix+name, value)
}

func (e *exposition) addMetric(name, metricType, help string, value any) {
	e.addHeader(name, metricType, help)
	e.addSample(name, value)
}

func (e *exposition) addHistogram(name, help string, distribution *latency.Distribution) {
	e.addHeader(name, "histogram", help)
	for seconds, count := range distribution.ListCumulativeCounts {
		e.addSample(fmt.Sprintf(`%s_bucket{le="%v"}`, name, seconds), count)
	}
	e.addSample(name+`_bucket{le="+Inf"}`, distribution.CountSamples())
	e.addSample(name+"_sum", distribution.Sum.Seconds())
	e.addSample(name+"_count", distribution.CountSamples())
}
