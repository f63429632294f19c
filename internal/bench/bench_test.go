package bench

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/wire"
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
	for workload, expectedIncrements := range map[Workload]uint64{WorkloadSmall: 20, WorkloadWide: 20 * wideUpdateCount, WorkloadRead: 0, WorkloadCold: 0} {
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
	schedules := createSchedules(&Options{DatabaseCount: 3, Rate: 110, DatabaseSkew: 1, BurstSize: 4})
	for index, expected := range []float64{180, 90, 60} {
		schedule := schedules[index]
		if actual := 4 / (schedule.getStartSeconds(4) - schedule.getStartSeconds(0)); math.Abs(actual-expected) > 1e-6 {
			t.Errorf("database %d has rate %g, expected %g", index, actual, expected)
		}
		if first, last := schedule.getStartSeconds(0), schedule.getStartSeconds(3); first != last {
			t.Errorf("database %d: a burst starts at %g and ends at %g, expected equal times", index, first, last)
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
	responses := make([]workerResponse, 2)
	for index := range responses {
		latencies := Timeline{IntervalLength: options.TimelineInterval}
		for range 100 {
			latencies.RecordLatency(time.Duration(2*index)*time.Second, time.Duration(1+9*index)*time.Millisecond)
		}
		responses[index] = workerResponse{Intervals: latencies.ExportIntervals(), CPUTime: 10 * time.Millisecond}
	}
	createNodeReport := func(bootID, value uint64) *wire.NodeReport {
		return &wire.NodeReport{BootID: bootID, Counters: []wire.Counter{
			{Name: "cpu_nanoseconds", Value: 1000 * value}, {Name: "a_written_bytes", Value: value}, {Name: "b_written_bytes", Value: value},
		}}
	}
	usage := usageSample{createNodeReport(1, 3000), createNodeReport(3, 5), nil}.
		subtractSample(usageSample{createNodeReport(1, 1000), createNodeReport(2, 1000), createNodeReport(4, 1000)})
	report, err := createReport(options, responses, usage, 4*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	for name, values := range map[string][2]float64{
		"commits/s":               {report.CommitsPerSecond, 50},
		"p50":                     {report.P50Milliseconds, 1},
		"p99":                     {report.P99Milliseconds, 10},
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
