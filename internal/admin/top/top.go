// Package top ranks the databases and nodes of a cluster by their recent load and latency.
package top

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Report is the output of `picket top --json`.
type Report struct {
	Time time.Time `json:"time"`
	// UnreachableNodes did not answer. The databases of the processes that report to them are missing.
	UnreachableNodes []string   `json:"unreachable_nodes"`
	BusiestDatabases []Database `json:"busiest_databases"`
	SlowestDatabases []Database `json:"slowest_databases"`
	BusiestNodes     []Node     `json:"busiest_nodes"`
	SlowestNodes     []Node     `json:"slowest_nodes"`
}

// BuildReport returns rankings of up to rankCount entries. The databases are those of
// current, and the rates and latencies of nodes cover the time since previous.
func BuildReport(previous, current *status.Cluster, rankCount int) *Report {
	databases, nodes := listDatabases(current), describeNodes(previous, current)
	report := &Report{
		Time: time.Now(), UnreachableNodes: []string{},
		BusiestDatabases: rankDatabases(current, databases, rankCount, (*wire.DatabaseActivity).GetLoad),
		SlowestDatabases: rankDatabases(current, databases, rankCount, (*wire.DatabaseActivity).GetWaitPerCommit),
		BusiestNodes:     rankNodes(nodes, rankCount, func(node Node) float64 { return node.CoreCount }),
		SlowestNodes: rankNodes(nodes, rankCount, func(node Node) float64 {
			return max(node.ClientLatency, node.AppendP99, node.FlushP99, node.ReadP99).Seconds()
		}),
	}
	for _, node := range current.Nodes {
		if !node.IsReachable && node.MemberCount > 0 {
			report.UnreachableNodes = append(report.UnreachableNodes, node.ID.GetName())
		}
	}
	return report
}
