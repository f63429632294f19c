package bench

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createOptions() *Options {
	return &Options{
		Workload: WorkloadSmall, DatabaseCount: 1, ProcessCount: 1, RowCount: MinWideRowCount,
		JournalMode: "memory", KeySkew: 0.99, BurstSize: 1, Duration: time.Second, Prefix: "test",
	}
}

// runLocalWorkload runs transactions on a local SQLite file.
func runLocalWorkload(t *testing.T, options *Options) *Database {
	t.Helper()
	d := &Database{
		driverName: "sqlite3", dataSourceName: filepath.Join(t.TempDir(), "test.db?_sync=0"),
		options: options, keys: NewKeySampler(options), random: rand.New(rand.NewPCG(1, 2)),
	}
	err := d.SetUp()
	for count := 0; count < 20 && err == nil; count++ {
		err = d.RunTransaction()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func TestWorkloadsMatchTheirModel(t *testing.T) {
	for workload, expectedIncrements := range map[Workload]uint64{WorkloadSmall: 20, WorkloadWide: 20 * wideUpdateCount, WorkloadReopen: 20, WorkloadIndex: 0, WorkloadRead: 0, WorkloadCold: 0} {
		options := createOptions()
		options.Workload, options.DeleteFraction = workload, 0.5
		d := runLocalWorkload(t, options)
		if err := d.Verify(); err != nil || d.attempted.CounterSum != expectedIncrements {
			t.Errorf("%s: verify returned %v with %d increments, expected nil and %d", workload, err, d.attempted.CounterSum, expectedIncrements)
		}
	}
}

func TestVerificationDetectsWrongContent(t *testing.T) {
	for _, statement := range []string{
		"DELETE FROM event WHERE id = 20",
		"UPDATE event SET payload = upper(payload) WHERE id = 1",
		"UPDATE account SET payload = lower(payload) WHERE id = 7",
		"UPDATE account SET counter = counter + 2 * id - 1 WHERE id < 2",
	} {
		d := runLocalWorkload(t, createOptions())
		if _, err := d.connection.ExecContext(t.Context(), statement); err != nil {
			t.Fatal(err)
		}
		if err := d.Verify(); err == nil || !strings.Contains(err.Error(), "verification failed") {
			t.Errorf("after %s verify returned %v, expected a failed verification", statement, err)
		}
	}
}

func TestSchedulesKeepTheMeanRate(t *testing.T) {
	const burstCount = 100_000
	for _, isPoisson := range []bool{false, true} {
		options := &Options{DatabaseCount: 6, ProcessCount: 2, Rate: 165, DatabaseSkew: 1, ProcessSkew: 1, BurstSize: 4, IsPoisson: isPoisson}
		schedules, random := append(createSchedules(options, 0), createSchedules(options, 1)...), rand.New(rand.NewPCG(1, 2))
		for index, expectedRate := range []float64{360, 180, 120, 180, 90, 60} {
			var start, longGapCount float64
			for burstIndex := range burstCount {
				previous := start
				if start = schedules[index].drawStartSeconds(random); start-previous > 2*4/expectedRate {
					longGapCount++
				}
				if !isPoisson && burstIndex == 1 {
					require.InDelta(t, expectedRate, 4/(start-previous), 1e-6)
				}
				for range 3 {
					if next := schedules[index].drawStartSeconds(random); next != start {
						t.Fatalf("database %d: a burst starts at %g and continues at %g, expected equal times", index, start, next)
					}
				}
			}
			require.InEpsilon(t, expectedRate, 4*burstCount/start, map[bool]float64{false: 2.0 / burstCount, true: 0.01}[isPoisson])
			require.InDelta(t, map[bool]float64{true: math.Exp(-2)}[isPoisson], longGapCount/burstCount, 0.005, "the fraction of gaps above twice the mean")
		}
	}
}

func TestKeySamplerFollowsTheSkew(t *testing.T) {
	const sampleCount = 100_000
	for skew, expectedShare := range map[float64]float64{0: 1.0 / 4, 1: 12.0 / 25} {
		sampler, random := NewKeySampler(&Options{RowCount: 4, KeySkew: skew}), rand.New(rand.NewPCG(1, 2))
		var counts [4]float64
		for range sampleCount {
			counts[sampler.sampleRowID(random)]++
		}
		if share := counts[0] / sampleCount; math.Abs(share-expectedShare) > 0.01 {
			t.Errorf("skew %g: counts %v, expected a share of %g for row 0", skew, counts, expectedShare)
		}
	}
}

func TestReportMergesWorkersAndOmitsRestartedNodes(t *testing.T) {
	options := &Options{TimelineInterval: time.Second}
	processes := make([]ProcessResult, 2)
	for index := range processes {
		latencies := Timeline{IntervalLength: options.TimelineInterval}
		for range 100 {
			latencies.RecordLatency(time.Duration(2*index)*time.Second, time.Duration(1+9*index)*time.Millisecond)
		}
		processes[index] = ProcessResult{Index: index, Intervals: latencies.ExportIntervals(), CPUTime: 10 * time.Millisecond}
	}
	createSample := func(bootID uint64, value float64) NodeSample {
		return NodeSample{BootID: bootID, Counters: Counters{"cpu_nanoseconds": 1000 * value, "a_written_bytes": value, "b_written_bytes": value}}
	}
	nodes := subtractSamples([]NodeSample{createSample(1, 3000), createSample(3, 5), {}}, []NodeSample{createSample(1, 1000), createSample(2, 1000), createSample(4, 1000)})
	report := (&Measurement{Options: *options, Elapsed: 4 * time.Second, Processes: processes, Nodes: nodes}).CreateReport()
	for name, values := range map[string][2]float64{
		"commits/s":               {report.CommitsPerSecond, 50},
		"p50":                     {report.P50Milliseconds, 1},
		"p99":                     {report.P99Milliseconds, 10},
		"worst process":           {float64(report.WorstProcess.Index), 1},
		"client CPU":              {report.ClientCPUMicroseconds, 100},
		"storage CPU":             {report.StorageCPUMicroseconds, 10},
		"disk bytes":              {report.DiskBytes, 20},
		"sampled nodes":           {float64(report.SampledNodeCount), 1},
		"commits/s of interval 1": {report.Timeline[1].CommitsPerSecond, 0},
		"commits/s of interval 2": {report.Timeline[2].CommitsPerSecond, 100},
	} {
		if actual, expected := values[0], values[1]; math.Abs(actual-expected) > expected/100 {
			t.Errorf("%s is %g, expected %g", name, actual, expected)
		}
	}
}

func TestValidateNamesTheFlag(t *testing.T) {
	for flag, invalidate := range map[string]func(*Options){
		"--workload":      func(o *Options) { o.Workload = "unknown" },
		"--processes":     func(o *Options) { o.ProcessCount = 2 },
		"--rows":          func(o *Options) { o.Workload, o.RowCount = WorkloadWide, 100 },
		"--rate":          func(o *Options) { o.Rate = math.NaN() },
		"--database-skew": func(o *Options) { o.DatabaseSkew = 1 },
		"--prefix":        func(o *Options) { o.Prefix = "" },
	} {
		options := createOptions()
		invalidate(options)
		if err := options.Validate(); err == nil || !strings.HasPrefix(err.Error(), flag) {
			t.Errorf("Validate(%+v) = %v, expected an error about %s", options, err, flag)
		}
	}
}
