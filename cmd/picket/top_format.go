package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pumice-fleetworks/picket/internal/admin/top"
)

func formatTopReport(report *top.Report) []string {
	rows := []string{report.Time.Format(time.DateTime)}
	if len(report.UnreachableNodes) > 0 {
		rows = append(rows, fmt.Sprintf("No answer from %s; some databases may be missing", strings.Join(report.UnreachableNodes, ", ")))
	}
	return slices.Concat(rows,
		formatTopDatabases("BUSIEST DATABASES", report.BusiestDatabases), formatTopDatabases("SLOWEST DATABASES", report.SlowestDatabases),
		formatTopNodes("BUSIEST NODES", report.BusiestNodes), formatTopNodes("SLOWEST NODES", report.SlowestNodes))
}

func formatTopDatabases(title string, databases []top.Database) []string {
	if len(databases) == 0 {
		return []string{"", title + ": none is active"}
	}
	rows := []string{"", title + "\tCOMMITS/S\tWRITE/S\tFETCH/S\tMISSES/S\tP99\tCOMMIT WAIT\tBACKLOG WAIT\tREAD WAIT\tGROUP\tOWNER\tCAUSE"}
	for _, database := range databases {
		cause := string(database.Cause)
		if database.Cause == top.CauseImpairedNodes {
			cause += ": " + strings.Join(database.ImpairedNodes, ", ")
		}
		rows = append(rows, fmt.Sprintf("%s\t%.1f\t%s\t%s\t%.0f\t%s\t%.0f%%\t%.0f%%\t%.0f%%\t%d\t%s:%d\t%s", escapeText(database.Name), database.CommitRate,
			formatByteRate(database.LogRate+database.CheckpointRate), formatByteRate(database.FetchRate), database.CacheMissRate, formatLatency(database.CommitP99),
			100*database.CommitWait, 100*database.BackpressureWait, 100*database.ReadWait,
			database.LogGroup, escapeText(database.OwnerHost), database.OwnerProcessID, cause))
	}
	return rows
}

func formatTopNodes(title string, nodes []top.Node) []string {
	rows := []string{"", title + "\tSTATE\tCPU\tRECORDS/S\tIN/S\tOUT/S\tAPPEND P99\tFLUSH P99\tREAD P99\tCHECKPOINT P99\tCLIENT P50\tSLOW FOR"}
	for _, node := range nodes {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%.0f%%\t%.0f\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d of %d", node.Name, node.State, 100*node.CoreCount, node.RecordRate,
			formatByteRate(node.ReceivedRate), formatByteRate(node.SentRate), formatLatency(node.AppendP99), formatLatency(node.FlushP99),
			formatLatency(node.ReadP99), formatLatency(node.BatchP99), formatLatency(node.ClientLatency), node.SlowClientCount, node.ClientCount))
	}
	return rows
}

func formatByteRate(rate float64) string { return humanize.IBytes(uint64(rate)) }

func formatLatency(latency time.Duration) string {
	if latency == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f ms", float64(latency)/float64(time.Millisecond))
}
