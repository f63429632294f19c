package sqlite_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// BenchmarkMove reports the median and the maximum of the times until the next owner's first commit: from a committing owner's last one,
// and from the start of the command for an idle owner, a stuck transaction and a stopped process.
func BenchmarkMove(b *testing.B) {
	cluster := harness.StartCluster(b)
	const rowCount = 20_000
	loader := openConnection(b, cluster, "moved?_journal_mode=WAL")
	loader.executeStatements(createItems, insertItems("item", rowCount, 1000))
	loader.close()
	update := fmt.Sprintf("UPDATE item SET value = hex(randomblob(8)) || substr(value, 17) WHERE id = (SELECT 1 + abs(random()) %% %d)", rowCount)
	for _, state := range []string{"committing", "idle", "stuck", "stopped"} {
		b.Run(state, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				durations = append(durations, measureMove(b, cluster, state, update))
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
		})
	}
}

func measureMove(b *testing.B, cluster *harness.Cluster, state, update string) time.Duration {
	owner, next := cluster.StartClient(harness.Driver, "moved?owner_address=old"), cluster.StartClient(harness.Driver, "moved?owner_address=new")
	defer owner.Kill()
	defer next.Kill()
	next.MustExecute(update) // A running server has its connections to the nodes.
	next.MustClose()
	owner.MustExecute(update)
	waitForCommits := func() time.Time { return time.Time{} }
	if state == "committing" {
		wait := startCommits(b, owner.Execute, update)
		waitForCommits = func() time.Time {
			_, lastCommitTime := wait()
			return lastCommitTime
		}
	}
	time.Sleep(time.Second + rand.N(2*time.Second)) // The command comes at any phase of the owner's renewals.
	switch state {
	case "stuck":
		owner.MustExecute("BEGIN", update)
	case "stopped":
		owner.Pause()
	}
	start := time.Now()
	cluster.MustRunPicket("db", "move", "moved", "--to", "new")
	next.MustExecute(update)
	end := time.Now()
	next.MustClose()
	return end.Sub(slices.MaxFunc([]time.Time{start, waitForCommits()}, time.Time.Compare))
}
