package cluster_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func runBench(t *testing.T, cluster *harness.Cluster, flags string) (report bench.Report) {
	t.Helper()
	output := cluster.MustRunPicket(strings.Fields("bench --json --warmup 0s --duration 1s " + flags)...)
	if err := json.Unmarshal(output, &report); err != nil || !report.IsVerified {
		t.Fatalf("bench %s printed %s (%v), expected a verified report", flags, output, err)
	}
	return report
}

func TestBenchReportsFixedRateRun(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	report := runBench(t, cluster, "--databases 4 --processes 2 --rate 20 --burst 2 --delete-fraction 0.5 --timeline 250ms --prefix fixed")
	var timelineCount int64
	for _, interval := range report.Timeline {
		timelineCount += interval.CommitCount
	}
	if report.CommitCount != 80 || timelineCount != 80 {
		t.Errorf("the report has %d commits and its timeline %d, expected 80", report.CommitCount, timelineCount)
	}
	if report.SampledNodeCount != 5 || min(report.StorageCPUMicroseconds, report.ClientCPUMicroseconds, report.NetworkBytes, report.DiskBytes) <= 0 {
		t.Errorf("the report is %+v, expected 5 sampled nodes and positive costs", report)
	}
	if _, err := cluster.StartClient(harness.Driver, "fixed-0?mode=rw").Execute("SELECT * FROM sqlite_schema"); err == nil {
		t.Error("database fixed-0 exists after the run")
	}
}

func TestBenchReusesKeptDatabases(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	runBench(t, cluster, "--prefix kept --keep")
	if _, err := cluster.RunPicket("bench", "--prefix", "kept"); err == nil || !strings.Contains(err.Error(), "--reuse") {
		t.Errorf("a run on an existing database returned %v, expected an error that names --reuse", err)
	}
	runBench(t, cluster, "--prefix kept --reuse --workload wide")
	runBench(t, cluster, "--prefix kept --reuse --workload read")
}

func TestBenchReportsEachPhase(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	output := cluster.MustRunPicket("bench", "--json", "--warmup=0s", "--duration=500ms", "--rate=20", "--phase=--key-skew 0", "--phase=--rate 40")
	decoder := json.NewDecoder(bytes.NewReader(output))
	for _, expectedCount := range []int64{10, 20} {
		var report bench.Report
		if err := decoder.Decode(&report); err != nil || !report.IsVerified || report.CommitCount != expectedCount {
			t.Fatalf("bench printed %s (%v), expected a verified report of %d commits", output, err, expectedCount)
		}
	}
	if _, err := cluster.RunPicket("bench", "--phase=--rows 5"); err == nil || !strings.Contains(err.Error(), "--phase") {
		t.Errorf("a phase with --rows returned %v, expected an error that names --phase", err)
	}
}
