package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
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

// ProcessSummary describes the transactions of one client process.
type ProcessSummary struct {
	Index int `json:"index"`
	Summary
}

// The keys of Report.MachineCounters.
const (
	RoleStorage = "storage"
	RoleClient  = "client"
	RoleShared  = "shared"
)

// Report is the result of a run. The storage figures are sums over the nodes.
type Report struct {
	Options
	// Seconds exceeds Options.Duration if the cluster fell behind Options.Rate.
	Seconds float64 `json:"seconds"`
	Summary
	// Jobs describes the runs of each job. Their work counts in the costs per commit.
	Jobs map[Job]Summary `json:"jobs,omitempty"`
	// WorstProcess has the highest p99.
	WorstProcess             ProcessSummary `json:"worst_process"`
	ClientContextSwitchCount float64        `json:"client_context_switches_per_commit"`
	StorageCPUMicroseconds   float64        `json:"storage_cpu_us_per_commit"`
	ClientCPUMicroseconds    float64        `json:"client_cpu_us_per_commit"`
	Waits                    Waits          `json:"client_waits_per_commit,omitzero"`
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
	// NodeCounters has the increase per commit of each counter of the nodes.
	NodeCounters Counters `json:"node_counters_per_commit"`
	// RecordShares has each node's fraction of the records.
	RecordShares []float64 `json:"node_record_shares"`
	// MachineCounters has the kernel's counters per commit, summed over the machines of each role. They include unrelated processes.
	MachineCounters map[string]Counters `json:"machine_counters_per_commit"`
	// LoadAverage is the highest one-minute load average of a machine at the end of the load.
	LoadAverage   float64 `json:"load_average"`
	IsVerified    bool    `json:"verified"`
	VerifiedCount int     `json:"verified_databases"`
	// Problems are the reasons why the run is invalid.
	Problems []string   `json:"problems,omitempty"`
	Timeline []Interval `json:"timeline,omitempty"`
	Recovery *Recovery  `json:"recovery,omitempty"`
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

// CreateReport summarizes the measurement.
func (m *Measurement) CreateReport() *Report {
	report := &Report{
		Options: m.Options, Seconds: m.Elapsed.Seconds(), NodeCount: len(m.Nodes), Recovery: m.Recovery,
		VerifiedCount: m.VerifiedCount, IsVerified: m.VerifiedCount == m.Options.DatabaseCount,
	}
	report.addLatencies(m)
	report.addJobLatencies(m)
	report.AddUsage(m)
	report.addProblems(m.Processes)
	return report
}

// AddUsage divides the work in m by CommitCount.
func (r *Report) AddUsage(m *Measurement) {
	if r.CommitCount > 0 {
		r.addClientUsage(m.Processes)
		r.addNodeUsage(m.Nodes)
		r.addMachineUsage(m.Machines)
	}
}

func (r *Report) addLatencies(m *Measurement) {
	var latencies Timeline
	for _, process := range m.Processes {
		var own Timeline
		own.MergeIntervals(process.Intervals)
		latencies.MergeIntervals(process.Intervals)
		if summary := own.Summarize(0, len(own.intervals), m.Elapsed); summary.P99Milliseconds > r.WorstProcess.P99Milliseconds {
			r.WorstProcess = ProcessSummary{process.Index, summary}
		}
	}
	r.Summary = latencies.Summarize(0, len(latencies.intervals), m.Elapsed)
	if r.TimelineInterval > 0 {
		r.Timeline = summarizeIntervals(&latencies, r.TimelineInterval, m.Elapsed)
	}
}

func (r *Report) addJobLatencies(m *Measurement) {
	r.Jobs = map[Job]Summary{}
	for _, job := range r.ListJobs() {
		var latencies Timeline
		for _, process := range m.Processes {
			latencies.MergeIntervals(process.JobIntervals[job])
		}
		r.Jobs[job] = latencies.Summarize(0, len(latencies.intervals), m.Elapsed)
	}
}

func (r *Report) addClientUsage(processes []ProcessResult) {
	r.Waits = computeWaits(processes)
	for _, process := range processes {
		r.ClientCPUMicroseconds += float64(process.CPUTime.Microseconds()) / float64(r.CommitCount)
		r.ClientContextSwitchCount += float64(process.ContextSwitchCount) / float64(r.CommitCount)
	}
}

func (r *Report) addNodeUsage(nodes []NodeUsage) {
	perCommit, finalMiB := Counters{}, Counters{}
	for _, node := range nodes {
		if len(node.Increases) > 0 {
			r.SampledNodeCount++
		}
		perCommit.addScaled(node.Increases, 1/float64(r.CommitCount))
		finalMiB.addScaled(node.FinalValues, 1.0/(1<<20))
	}
	r.NodeCounters, r.StorageCPUMicroseconds = perCommit, perCommit["cpu_nanoseconds"]/1e3
	r.NetworkBytes = perCommit["network_received_bytes"] + perCommit["network_sent_bytes"]
	r.DiskBytes, r.ReadCount = perCommit.sumBySuffix("_written_bytes"), perCommit["shard_cached_reads"]+perCommit["shard_blocking_reads"]
	r.CommitLogMiB, r.UnfoldedMiB = finalMiB["commit_log_live_bytes"], finalMiB["shard_unfolded_bytes"]
	if r.StorageCPUMicroseconds > 0 {
		r.CommitsPerStorageCore = 1e6 / r.StorageCPUMicroseconds
	}
	if recordCount := perCommit[RecordCounter] * float64(r.CommitCount); recordCount > 0 {
		for _, node := range slices.SortedFunc(slices.Values(nodes), func(a, b NodeUsage) int { return a.Index - b.Index }) {
			r.RecordShares = append(r.RecordShares, node.Increases[RecordCounter]/recordCount)
		}
	}
}

func (r *Report) addMachineUsage(machines []MachineUsage) {
	r.MachineCounters = map[string]Counters{}
	for _, machine := range machines {
		r.LoadAverage = max(r.LoadAverage, machine.LoadAverage)
		role := RoleShared
		if !machine.HasClients {
			role = RoleStorage
		} else if !machine.HasNodes {
			role = RoleClient
		}
		if r.MachineCounters[role] == nil {
			r.MachineCounters[role] = Counters{}
		}
		r.MachineCounters[role].addScaled(machine.Increases, 1/float64(r.CommitCount))
	}
}

func (r *Report) addProblems(processes []ProcessResult) {
	var failedCount, idleCount int
	for _, process := range processes {
		failedCount += process.FailedCount
		if len(process.Intervals) == 0 && (r.Rate == 0 || r.CommitCount == 0) {
			idleCount++
		}
	}
	addProblem := func(count int, description string) {
		if count != 0 {
			r.Problems = append(r.Problems, fmt.Sprintf("%d %s", count, description))
		}
	}
	addProblem(r.DatabaseCount-r.VerifiedCount, "databases are not verified")
	addProblem(failedCount, "databases have returned an error")
	addProblem(idleCount, "processes have measured no transaction: raise --duration or --rate")
}

// PrintReports writes the report of each measurement, and returns the first problem as an error.
func PrintReports(output io.Writer, measurements []Measurement, printsJSON bool) (err error) {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	for index := range measurements {
		report := measurements[index].CreateReport()
		var writeErr error
		if printsJSON {
			writeErr = encoder.Encode(report)
		} else {
			_, writeErr = fmt.Fprintln(output, report.FormatText())
		}
		if err = cmp.Or(err, writeErr); err == nil && len(report.Problems) > 0 {
			err = errors.New(report.Problems[0])
		}
	}
	return err
}
