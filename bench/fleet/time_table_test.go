package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// createClosedLoopRun has one storage machine, and ten app machines that make 100 commits/s for 10 s. The last makes 25, with half of its time stolen.
func createClosedLoopRun(t *testing.T) *run {
	t.Helper()
	p, err := parsePlan(t, "slice", 1, "--processes", "10", "--databases", "20", "--phase", "--name loop --warmup 0s --duration 10s")
	require.NoError(t, err)
	r := &run{plan: p}
	for index := range p.countMachines() {
		record := &machineRecord{Index: index, Plan: *p, Seconds: make([]secondRecord, p.getEnd()), Phases: make([]phaseRecord, 1), EndedPhaseCount: 1}
		rate, cores := 100, coreTimes{Computing: 0.3, Sending: 0.1, Idle: 0.6}
		if index == p.countMachines()-1 {
			rate, cores = 25, coreTimes{Computing: 0.5, Stolen: 0.5}
		}
		for second := range p.getEnd() + 1 {
			sample := timeSample{Second: float64(second), RoundTrip: 2 * time.Millisecond}
			sample.Cores.addScaled(cores, float64(second))
			record.Times = append(record.Times, sample)
			for count := 0; count < rate && r.isApp(record); count++ {
				record.addSample(seriesSmall, bench.Sample{EndTime: p.getTime(second).UnixNano(), Latency: 10 * time.Millisecond, ServiceTime: 10 * time.Millisecond})
			}
		}
		r.records = append(r.records, record)
	}
	r.records[0].Phases[0].Usage.Nodes = []bench.NodeUsage{{Increases: bench.Counters{"flush_duration_seconds_sum": 1, "flush_duration_seconds_count": 1000, "shard_blocking_reads": 30_000}}}
	r.records[1].Phases[0].Usage.Processes = []bench.ProcessResult{{Counters: bench.ClientCounters{CommitCount: 100, MissCount: 300}}}
	return r
}

func TestTimeTableFindsTheLimitAndTheSlowMachineOfAClosedLoop(t *testing.T) {
	rows := createClosedLoopRun(t).createReport(0).Times
	row := rows[2]
	require.Equal(t, "loop", row.Name)
	require.InDelta(t, 5, row.Commit.Limit, 0.001, "two round trips and a flush, although a commit has three misses")
	require.InDelta(t, 250*0.005/2, row.LimitSeconds, 0.001)
	require.Equal(t, []float64{2.5, 2.5, 10}, row.FinishSeconds)
	require.InDelta(t, 5, row.AppPercent.Stolen, 0.001)
	require.InDelta(t, 10, row.StoragePercent.Sending, 0.001)
	require.Equal(t, "slower machines: 50% stolen, the others 0%", row.TailCause)
	require.Contains(t, formatTimeTable(rows), "| loop | 625.0 ms | 2.5 s | 2.5 s | 10.0 s |")
}

func TestLimitOmitsMissesThatReachNoNode(t *testing.T) {
	r := createClosedLoopRun(t)
	delete(r.records[0].Phases[0].Usage.Nodes[0].Increases, "shard_blocking_reads")
	require.InDelta(t, 3, r.createReport(0).Times[2].Commit.Limit, 0.001)
}

func TestTimeTableCountsAMachineThatStillCopiesAsUnfinished(t *testing.T) {
	p, err := parsePlan(t, "server", 3, "--phase", "--warmup 0s --duration 10s --node-fault lose --nodes 2")
	require.NoError(t, err)
	r := &run{plan: p}
	for index, seconds := range [][]int{{2, 4}, {3, 9}, nil} {
		r.records = append(r.records, &machineRecord{Index: index, Seconds: make([]secondRecord, p.getEnd())})
		for _, second := range seconds {
			r.records[index].Seconds[second].CopiedSize = 1e6
		}
	}
	row := r.describeRebuild(0)
	require.Equal(t, []float64{3, 8, 8}, row.FinishSeconds)
	require.Equal(t, 1, row.UnfinishedCount)
}
