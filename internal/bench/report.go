package bench

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/procfs"
)

// Summary describes the transactions that ended in one period. Latency counts from the scheduled start.
type Summary struct {
	CommitCount      int64   `json:"commits"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	MeanMilliseconds float64 `json:"mean_ms"`
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
}

// Interval is one row of the timeline.
type Interval struct {
	// StartSeconds counts from the end of the warmup.
	StartSeconds float64 `json:"start_seconds"`
	Summary
}

// Report is the result of a run. The storage figures are sums over the nodes.
type Report struct {
	Options
	// Seconds exceeds Options.Duration if the cluster fell behind Options.Rate.
	Seconds float64 `json:"seconds"`
	Summary
	StorageCPUMicroseconds float64 `json:"storage_cpu_us_per_commit"`
	ClientCPUMicroseconds  float64 `json:"client_cpu_us_per_commit"`
	// NetworkBytes counts what the nodes received and sent.
	NetworkBytes          float64 `json:"network_bytes_per_commit"`
	DiskBytes             float64 `json:"disk_bytes_per_commit"`
	ReadCount             float64 `json:"node_reads_per_commit"`
	CommitsPerStorageCore float64 `json:"commits_per_second_per_storage_core"`
	// CommitLogMiB awaits checkpoints, and UnfoldedMiB folds, at the end of the load.
	CommitLogMiB float64 `json:"commit_log_mib"`
	UnfoldedMiB  float64 `json:"unfolded_mib"`
	NodeCount    int     `json:"nodes"`
	// SampledNodeCount omits the nodes that were down or restarted, as do the storage figures.
	SampledNodeCount int `json:"sampled_nodes"`
	// LoadAverage is the one-minute load average of the client machine at the end of the load.
	LoadAverage float64    `json:"load_average"`
	IsVerified  bool       `json:"verified"`
	Timeline    []Interval `json:"timeline,omitempty"`
}

func summarizeHistogram(histogram *hdrhistogram.Histogram, period time.Duration) Summary {
	getMilliseconds := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1e6 }
	return Summary{
		CommitCount:      histogram.TotalCount(),
		CommitsPerSecond: float64(histogram.TotalCount()) / period.Seconds(),
		MeanMilliseconds: histogram.Mean() / 1e6,
		P50Milliseconds:  getMilliseconds(50),
		P99Milliseconds:  getMilliseconds(99),
		P999Milliseconds: getMilliseconds(99.9),
		MaxMilliseconds:  getMilliseconds(100),
	}
}

// summarizeIntervals extends the last interval to the end of the run, so that none is too short to be meaningful.
func summarizeIntervals(latencies *Timeline, length, elapsed time.Duration) []Interval {
	intervals := make([]Interval, max(1, elapsed/length))
	for index := range intervals {
		start := time.Duration(index) * length
		period, endIndex := length, index+1
		if endIndex == len(intervals) {
			period, endIndex = elapsed-start, len(latencies.intervals)
		}
		intervals[index] = Interval{start.Seconds(), latencies.Summarize(index, endIndex, period)}
	}
	return intervals
}

func createReport(options *Options, responses []workerResponse, usage storageUsage, elapsed time.Duration) (*Report, error) {
	report := &Report{Options: *options, Seconds: elapsed.Seconds(), NodeCount: usage.nodeCount, SampledNodeCount: usage.sampledNodeCount}
	var latencies Timeline
	var clientCPUTime time.Duration
	for _, response := range responses {
		latencies.MergeIntervals(response.Intervals)
		clientCPUTime += response.CPUTime
	}
	report.Summary = latencies.Summarize(0, len(latencies.intervals), elapsed)
	if options.TimelineInterval > 0 {
		report.Timeline = summarizeIntervals(&latencies, options.TimelineInterval, elapsed)
	}
	if report.CommitCount == 0 {
		return nil, errors.New("no transaction ended after --warmup: raise --duration or --rate")
	}
	commitCount := float64(report.CommitCount)
	report.StorageCPUMicroseconds = float64(usage.cpuTime.Microseconds()) / commitCount
	report.ClientCPUMicroseconds = float64(clientCPUTime.Microseconds()) / commitCount
	report.NetworkBytes = float64(usage.networkBytes) / commitCount
	report.DiskBytes = float64(usage.diskBytes) / commitCount
	report.ReadCount = float64(usage.readCount) / commitCount
	report.CommitLogMiB, report.UnfoldedMiB = float64(usage.commitLogSize)/(1<<20), float64(usage.unfoldedSize)/(1<<20)
	if usage.cpuTime > 0 {
		report.CommitsPerStorageCore = commitCount / usage.cpuTime.Seconds()
	}
	if processFileSystem, err := procfs.NewDefaultFS(); err == nil {
		if load, err := processFileSystem.LoadAvg(); err == nil {
			report.LoadAverage = load.Load1
		}
	}
	return report, nil
}

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	var text strings.Builder
	if len(r.Timeline) > 0 {
		fmt.Fprintf(&text, "%8s %10s %9s %9s %9s %9s\n", "second", "commits/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
		for _, row := range r.Timeline {
			fmt.Fprintf(&text, "%8.2f %10.0f %9.3f %9.3f %9.3f %9.3f\n", row.StartSeconds, row.CommitsPerSecond,
				row.P50Milliseconds, row.P99Milliseconds, row.P999Milliseconds, row.MaxMilliseconds)
		}
		text.WriteString("\n")
	}
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-12s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	offeredLoad := "closed loop"
	if r.Rate > 0 {
		offeredLoad = fmt.Sprintf("%g transactions/s per database", r.Rate)
	}
	addLine("Workload", "%s, %s, journal mode %s", r.Workload, offeredLoad, r.JournalMode)
	addLine("Databases", "%d named %s-N, %d rows each, client processes: %d", r.DatabaseCount, r.Prefix, r.RowCount, r.ProcessCount)
	addLine("Throughput", "%.0f commits/s (%d in %.1f s, load average %.1f)", r.CommitsPerSecond, r.CommitCount, r.Seconds, r.LoadAverage)
	addLine("Latency", "p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms, max %.3f ms, mean %.3f ms",
		r.P50Milliseconds, r.P99Milliseconds, r.P999Milliseconds, r.MaxMilliseconds, r.MeanMilliseconds)
	addLine("Storage CPU", "%.1f µs per commit, %.0f commits/s per core (%d of %d nodes sampled)",
		r.StorageCPUMicroseconds, r.CommitsPerStorageCore, r.SampledNodeCount, r.NodeCount)
	addLine("Client CPU", "%.1f µs per commit", r.ClientCPUMicroseconds)
	addLine("Network", "%.0f bytes and %.2f reads per commit", r.NetworkBytes, r.ReadCount)
	addLine("Disk", "%.0f bytes written per commit", r.DiskBytes)
	addLine("Backlog", "%.0f MiB of commit logs and %.0f MiB of unfolded deltas", r.CommitLogMiB, r.UnfoldedMiB)
	addLine("Verified", "%t (every row after reopening, and integrity_check)", r.IsVerified)
	return text.String()
}
