package fault

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// BenchmarkDelayedNode reports the commit latency before and after the requests to the busiest
// node are delayed by 50 ms. All of the client's traffic passes through proxies in both phases.
func BenchmarkDelayedNode(b *testing.B) {
	b.Run("small", func(b *testing.B) { measureDelayedNode(b, 64, "--rate", "400") })
	b.Run("wide", func(b *testing.B) {
		measureDelayedNode(b, 1, "--workload", "wide", "--rows", "100000", "--rate", "100")
	})
}

func measureDelayedNode(b *testing.B, databaseCount uint64, flags ...string) {
	const warmup, phase, interval = 2 * time.Second, 6 * time.Second, 500 * time.Millisecond
	cluster := harness.StartCluster(b)
	proxies, configPath := cluster.StartProxies()
	flags = append([]string{
		"bench", "--config", configPath, "--json", "--prefix", "delay", "--processes", "1",
		"--databases", fmt.Sprint(databaseCount), "--warmup", warmup.String(),
	}, flags...)
	cluster.MustRunPicket(append(flags, "--keep", "--duration", "1s")...)
	for b.Loop() {
		initialCounts := fetchRecordCounts(cluster, nil)
		var output []byte
		result := make(chan error)
		go func() {
			var err error
			output, err = cluster.RunPicket(append(flags, "--reuse", "--duration", (2 * phase).String(), "--timeline", interval.String())...)
			result <- err
		}()
		// An open appends at most two records, so more mean that the load has begun.
		harness.WaitUntil(b, time.Minute, func() error {
			if count := slices.Max(fetchRecordCounts(cluster, initialCounts)); count <= 2*databaseCount {
				return fmt.Errorf("the busiest node has %d new records", count)
			}
			return nil
		})
		time.Sleep(warmup + phase)
		counts := fetchRecordCounts(cluster, initialCounts)
		link := &proxies[slices.Index(counts, slices.Max(counts))].Requests
		link.SetDelay(50 * time.Millisecond)
		require.NoError(b, <-result)
		link.SetDelay(0)

		var report bench.Report
		require.NoError(b, json.Unmarshal(output, &report))
		// The delay begins no earlier than phase after the warmup.
		onsetIndex := int(phase / interval)
		logIntervals(b, "healthy", report.Timeline[:onsetIndex])
		logIntervals(b, "delayed", report.Timeline[onsetIndex:])
	}
}

// fetchRecordCounts returns each node's count of records, minus its element of initialCounts if that is not nil.
func fetchRecordCounts(cluster *harness.Cluster, initialCounts []uint64) (counts []uint64) {
	for _, node := range cluster.ListNodes() {
		counts = append(counts, node.FetchCounter("appended_records"))
	}
	for index, initialCount := range initialCounts {
		counts[index] -= initialCount
	}
	return counts
}

// logIntervals logs the medians of the intervals' p50 and p99, and the slowest commit.
func logIntervals(b *testing.B, label string, intervals []bench.Interval) {
	sortValues := func(getValue func(bench.Interval) float64) []float64 {
		values := make([]float64, len(intervals))
		for index, interval := range intervals {
			values[index] = getValue(interval)
		}
		slices.Sort(values)
		return values
	}
	b.Logf("%s: p50 %.2f ms, p99 %.2f ms, slowest commit %.1f ms", label,
		sortValues(func(i bench.Interval) float64 { return i.P50Milliseconds })[len(intervals)/2],
		sortValues(func(i bench.Interval) float64 { return i.P99Milliseconds })[len(intervals)/2],
		slices.Max(sortValues(func(i bench.Interval) float64 { return i.MaxMilliseconds })))
}
