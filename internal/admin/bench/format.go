package bench

import (
	"fmt"
	"slices"
	"strings"
)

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
		fmt.Fprintf(&text, "%-13s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine("Workload", "%s", r.describeLoad())
	addLine("Databases", "%d named %s-N, %d rows each, client processes: %d", r.DatabaseCount, r.Prefix, r.RowCount, r.ProcessCount)
	addLine("Throughput", "%.0f commits/s (%d in %.1f s, load average %.1f)", r.CommitsPerSecond, r.CommitCount, r.Seconds, r.LoadAverage)
	addLine("Latency", "%s", r.describeLatency())
	if r.ProcessCount > 1 {
		addLine("Worst process", "%s (process %d)", r.WorstProcess.describeLatency(), r.WorstProcess.Index)
	}
	for _, job := range r.ListJobs() {
		summary := r.Jobs[job]
		addLine("Job "+string(job), "%s (%d runs)", summary.describeLatency(), summary.CommitCount)
	}
	addLine("Storage CPU", "%.1f µs per commit, %.0f commits/s per core (%d of %d nodes sampled)",
		r.StorageCPUMicroseconds, r.CommitsPerStorageCore, r.SampledNodeCount, r.NodeCount)
	addLine("Client CPU", "%.1f µs and %.2f context switches per commit", r.ClientCPUMicroseconds, r.ClientContextSwitchCount)
	if r.Waits != (Waits{}) {
		addLine("Client waits", "%s", r.Waits.describeMeans())
	}
	addLine("Nodes", "per commit: %.2f records, %.2f socket reads, %.2f socket writes, %.0f network bytes, %.2f block reads, %.3f flushes, %.0f disk bytes",
		r.NodeCounters[RecordCounter], r.NodeCounters["network_read_calls"], r.NodeCounters["network_write_calls"],
		r.NetworkBytes, r.ReadCount, r.NodeCounters.sumBySuffix("_flushes"), r.DiskBytes)
	if len(r.RecordShares) > 0 {
		nodeCount := float64(len(r.RecordShares))
		addLine("Node shares", "%.2f to %.2f times an even share of the records", slices.Min(r.RecordShares)*nodeCount, slices.Max(r.RecordShares)*nodeCount)
	}
	for _, role := range [][2]string{{RoleShared, "Machine"}, {RoleStorage, "Storage hosts"}, {RoleClient, "Client hosts"}} {
		if c := r.MachineCounters[role[0]]; c != nil {
			addLine(role[1], "per commit: %.1f µs CPU (%.0f%% busy), %.1f µs stolen, %.2f context switches, %.2f TCP segments sent, %.3f disk reads, %.3f disk writes",
				c["cpu_us"], 100*c["cpu_us"]/(c["cpu_us"]+c["idle_cpu_us"]), c["stolen_cpu_us"], c["context_switches"], c["sent_tcp_segments"], c["disk_reads"], c["disk_writes"])
		}
	}
	addLine("Backlog", "%.0f MiB of commit logs and %.0f MiB of unfolded deltas", r.CommitLogMiB, r.UnfoldedMiB)
	if r.Recovery != nil {
		addLine("Recovery", "%s", r.Recovery.describeTimes())
		addLine("Repair", "%s", r.Recovery.describeSizes())
	}
	addLine("Verified", "%d of %d databases (every row after reopening, and integrity_check)", r.VerifiedCount, r.DatabaseCount)
	for _, problem := range r.Problems {
		addLine("INVALID", "%s", problem)
	}
	return text.String()
}

func (s *Summary) describeLatency() string {
	return fmt.Sprintf("p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms, max %.3f ms, mean %.3f ms",
		s.P50Milliseconds, s.P99Milliseconds, s.P999Milliseconds, s.MaxMilliseconds, s.MeanMilliseconds)
}

func (o *Options) describeLoad() string {
	parts := []string{string(o.Workload), "closed loop", "journal mode " + o.JournalMode, "Go driver"}
	if o.Rate > 0 {
		parts[1] = fmt.Sprintf("%g transactions/s per database (%.0f in all)", o.Rate, o.Rate*float64(o.DatabaseCount))
	}
	if o.ExtensionPath != "" {
		parts[3] = "extension"
	}
	if o.Rate > 0 && o.IsPoisson {
		parts = append(parts, "Poisson arrivals")
	}
	if o.hasPools() {
		parts = append(parts, fmt.Sprintf("%d connections per database", o.ConnectionCount))
	}
	if o.UsesGroupCommit {
		parts = append(parts, "group commit")
	}
	if o.Begin == beginDeferred || o.Begin == beginNone {
		parts = append(parts, "begin "+o.Begin)
	}
	if o.URIParameters != "" {
		parts = append(parts, o.URIParameters)
	}
	if o.RoundTrip > 0 {
		parts = append(parts, fmt.Sprintf("%v added to each round trip", o.RoundTrip))
	}
	if o.DatabaseSkew > 0 || o.ProcessSkew > 0 {
		parts = append(parts, fmt.Sprintf("database skew %g, process skew %g", o.DatabaseSkew, o.ProcessSkew))
	}
	if o.Fault != "" {
		parts = append(parts, "fault: "+o.Fault)
	}
	return strings.Join(parts, ", ")
}
