package fault

import (
	"encoding/json"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/bench"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var repairMegabytes = flag.Int("repair-megabytes", 3200, "size of the databases in BenchmarkRepair, before replication")

// BenchmarkRepair wipes one of five nodes, and reports the speed of its repair and
// the commit latency at 3,200 commits/s before and during it.
func BenchmarkRepair(b *testing.B) {
	const coldDatabaseCount = 16
	cluster := harness.StartCluster(b)
	for index := range coldDatabaseCount {
		writer := cluster.StartClient(harness.Extension, fmt.Sprint("cold-", index))
		writer.MustExecute(fmt.Sprintf(`CREATE TABLE item AS WITH RECURSIVE series(id) AS
			(SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < %d) SELECT randomblob(1000000) FROM series`, *repairMegabytes/coldDatabaseCount))
		writer.MustClose()
	}
	measureP99 := func(flags ...string) float64 {
		var report bench.Report
		require.NoError(b, json.Unmarshal(cluster.MustRunPicket(append([]string{
			"bench", "--json", "--prefix", "hot", "--databases", "16", "--rate", "200", "--warmup", "1s", "--duration", "8s",
		}, flags...)...), &report))
		return report.P99Milliseconds
	}
	measureP99("--keep")
	node := cluster.GetNode(0)
	for b.Loop() {
		waitUntilHealthy(b, cluster)
		healthyP99 := measureP99("--reuse")
		node.Kill()
		node.Wipe()
		cluster.Start()
		start := time.Now()
		repairP99, benchTime := measureP99("--reuse"), time.Since(start)
		bytesDuringBench := node.FetchCounter("repair_pulled_bytes")
		waitUntilHealthy(b, cluster)
		repairTime, totalBytes := time.Since(start), node.FetchCounter("repair_pulled_bytes")
		b.Logf("p99 %.2f ms healthy, %.2f ms during repair; repair %.0f MB/s under load, %d MB in %.1f s in all",
			healthyP99, repairP99, float64(bytesDuringBench)/1e6/benchTime.Seconds(), totalBytes/1e6, repairTime.Seconds())
	}
}
