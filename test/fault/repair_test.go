package fault

import (
	"encoding/json"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var (
	repairMegabytes  = flag.Int("repair-megabytes", 3200, "size of the databases in BenchmarkRepair, before replication")
	repairCommitRate = flag.Int("repair-commit-rate", 3200, "commits per second in BenchmarkRepair")
	repairDuration   = flag.Duration("repair-duration", 8*time.Second, "length of each measurement in BenchmarkRepair; the repair must take longer")
)

// BenchmarkRepair wipes one of five nodes, and reports the speed of its repair and the commit
// latency before and during it. On a shared host it also reports the time that the hypervisor took.
func BenchmarkRepair(b *testing.B) {
	const coldDatabaseCount = 16
	cluster := harness.StartCluster(b)
	for index := range coldDatabaseCount {
		writer := cluster.StartClient(harness.Extension, fmt.Sprint("cold-", index))
		writer.MustExecute(fmt.Sprintf(`CREATE TABLE item AS WITH RECURSIVE series(id) AS
			(SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < %d) SELECT randomblob(1000000) FROM series`, *repairMegabytes/coldDatabaseCount))
		writer.MustClose()
	}
	measureLatency := func(duration time.Duration, reuseFlag string) string {
		const hotDatabaseCount = 16
		initialSteal := readStealSeconds(b)
		var report bench.Report
		require.NoError(b, json.Unmarshal(cluster.MustRunPicket(
			"bench", "--json", "--prefix", "hot", "--databases", fmt.Sprint(hotDatabaseCount), reuseFlag,
			"--rate", fmt.Sprint(*repairCommitRate/hotDatabaseCount), "--warmup", "1s", "--duration", duration.String(),
		), &report))
		return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, %.1f s stolen", report.P50Milliseconds, report.P99Milliseconds, readStealSeconds(b)-initialSteal)
	}
	measureLatency(time.Second, "--keep")
	node := cluster.GetNode(0)
	for b.Loop() {
		waitUntilHealthy(b, cluster)
		healthyLatency := measureLatency(*repairDuration, "--reuse")
		node.Kill()
		node.Wipe()
		cluster.Start()
		start := time.Now()
		repairLatency, benchTime := measureLatency(*repairDuration, "--reuse"), time.Since(start)
		bytesDuringBench := node.FetchCounter("repair_pulled_bytes")
		waitUntilHealthy(b, cluster)
		b.Logf("healthy: %s; repair: %s, %.0f MB/s, %d of %d MB; complete after %.0f s", healthyLatency, repairLatency,
			float64(bytesDuringBench)/1e6/benchTime.Seconds(), bytesDuringBench/1e6, node.FetchCounter("repair_pulled_bytes")/1e6, time.Since(start).Seconds())
	}
}

func readStealSeconds(b *testing.B) float64 {
	fileSystem, err := procfs.NewDefaultFS()
	require.NoError(b, err)
	statistics, err := fileSystem.Stat()
	require.NoError(b, err)
	return statistics.CPUTotal.Steal
}
