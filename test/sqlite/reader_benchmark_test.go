package sqlite_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// readerBenchmark has a database called "live", whose owner is in this process.
type readerBenchmark struct {
	cluster  *harness.Cluster
	owner    *connection
	rowCount int
}

func startReaderBenchmark(b *testing.B, megabyteCount int) *readerBenchmark {
	r := &readerBenchmark{cluster: harness.StartCluster(b, "--nodes", "5"), rowCount: megabyteCount * 1000}
	path := filepath.Join(b.TempDir(), "source.db")
	source := takeConnection(b, openLocalPool(b, path))
	source.executeStatements(createItems, insertItems("item", r.rowCount, 980))
	source.close()
	r.cluster.MustRunPicket("db", "import", path, "live")
	require.NoError(b, os.Remove(path))
	r.owner = openConnection(b, r.cluster, "live?_journal_mode=WAL")
	return r
}

func (r *readerBenchmark) formatQuery() string {
	return fmt.Sprint("SELECT length(value) FROM item WHERE id = ", 1+rand.IntN(r.rowCount))
}

func (r *readerBenchmark) commitRow() {
	r.owner.executeStatements(fmt.Sprint("UPDATE item SET value = hex(randomblob(50)) || substr(value, 101) WHERE id = ", 1+rand.IntN(r.rowCount)))
}

func (r *readerBenchmark) countRequests() (count float64) {
	for _, node := range r.cluster.ListNodes() {
		count += float64(node.FetchCounter("received_requests"))
	}
	return count
}

func getMilliseconds(latencies []time.Duration, percentile int) float64 {
	slices.Sort(latencies)
	return latencies[len(latencies)*percentile/100].Seconds() * 1000
}

// measureOperation times run. The count of the nodes' requests includes those of prepare.
func (r *readerBenchmark) measureOperation(b *testing.B, name string, prepare, run func()) {
	b.Run(name, func(b *testing.B) {
		var latencies []time.Duration
		initialCount := r.countRequests()
		for b.Loop() {
			prepare()
			start := time.Now()
			run()
			latencies = append(latencies, time.Since(start))
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(getMilliseconds(latencies, 50), "p50-ms")
		b.ReportMetric(getMilliseconds(latencies, 99), "p99-ms")
		b.ReportMetric((r.countRequests()-initialCount)/float64(b.N), "requests/op")
	})
}

// BenchmarkReader times reads without the lease. A transaction reads one random row.
func BenchmarkReader(b *testing.B) {
	for _, megabyteCount := range []int{1, 1000} {
		b.Run(fmt.Sprint(megabyteCount, "MB"), func(b *testing.B) {
			r, exportPath := startReaderBenchmark(b, megabyteCount), filepath.Join(b.TempDir(), "export.db")
			r.cluster.MustRunPicket("snapshot", "create", "live", "first")
			for _, name := range interfaces {
				reader, snapshot := r.cluster.StartClient(name, "live?mode=ro"), r.cluster.StartClient(name, "live?snapshot=first")
				readRow := func() { reader.MustExecute(r.formatQuery()) }
				r.measureOperation(b, string(name)+"/unchanged", func() {}, readRow)
				r.measureOperation(b, string(name)+"/after-commit", r.commitRow, readRow)
				r.measureOperation(b, string(name)+"/open", func() { r.commitRow(); reader.MustExecute() }, readRow)
				r.measureOperation(b, string(name)+"/open-snapshot", func() { snapshot.MustExecute() }, func() { snapshot.MustExecute(r.formatQuery()) })
			}
			for _, parameter := range []string{"mode=ro", "snapshot=first"} {
				r.measureOperation(b, "shell/"+parameter, r.commitRow, func() {
					harness.MustRunCommand(b, r.cluster.NewCommand(harness.RequireTool(b, "sqlite3"), "-bail", ":memory:",
						".load "+harness.BuildExtension(b), ".open file:live?vfs=picket&"+parameter, r.formatQuery()))
				})
			}
			r.measureOperation(b, "export", r.commitRow, func() { r.cluster.MustRunPicket("db", "export", "live", exportPath, "--overwrite") })
		})
	}
}

// runAtRate returns the latency of each call from its scheduled start.
func runAtRate(duration time.Duration, rate int, run func()) (latencies []time.Duration) {
	interval, start := time.Second/time.Duration(rate), time.Now()
	for due := start.Add(rand.N(interval)); due.Sub(start) < duration; due = due.Add(interval) {
		time.Sleep(time.Until(due))
		run()
		latencies = append(latencies, time.Since(due))
	}
	return latencies
}

// BenchmarkOwnerBesideReaders alternates between half a second without readers, and half a second with four.
func BenchmarkOwnerBesideReaders(b *testing.B) {
	const readerCount, commitRate, readRate, duration = 4, 400, 100, time.Second / 2
	r := startReaderBenchmark(b, 100)
	var readers []*harness.Client
	for range readerCount {
		readers = append(readers, r.cluster.StartClient(harness.Extension, "live?mode=ro"))
	}
	var latencies [2][]time.Duration
	var requestCounts [2]float64
	for b.Loop() {
		for index := range latencies {
			requestCounts[index] -= r.countRequests()
			var running sync.WaitGroup
			for _, reader := range readers[:index*readerCount] {
				running.Go(func() { runAtRate(duration, readRate, func() { reader.MustExecute(r.formatQuery()) }) })
			}
			latencies[index] = append(latencies[index], runAtRate(duration, commitRate, r.commitRow)...)
			running.Wait()
			requestCounts[index] += r.countRequests()
		}
	}
	b.ReportMetric(0, "ns/op")
	for index, name := range []string{"alone", "with-readers"} {
		b.ReportMetric(getMilliseconds(latencies[index], 50), name+"-p50-ms")
		b.ReportMetric(getMilliseconds(latencies[index], 99), name+"-p99-ms")
		b.ReportMetric(requestCounts[index]/float64(len(latencies[index])), name+"-requests/commit")
	}
}
