package top

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/node/clientreports"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// createReport returns the report of a process with 133 databases. Higher numbers commit more often, and lower ones more slowly.
func createReport(processIndex int) *wire.ReportActivity {
	report := &wire.ReportActivity{Process: wire.Owner{Token: uint64(processIndex), Host: "app", ProcessID: processIndex}, Observations: []wire.NodeObservation{
		{Node: 8, MedianLatency: time.Second, IsSlow: true}, {Node: 9, MedianLatency: time.Millisecond, IsSlow: processIndex == 0},
	}}
	for number := processIndex * 133; number < (processIndex+1)*133; number++ {
		report.Databases = append(report.Databases, wire.DatabaseActivity{
			Name: fmt.Sprint("tenants/", number), Interval: wire.ActivityInterval,
			Counts: wire.ActivityCounts{wire.ActivityCommits: uint64(1 + number), wire.ActivityCommitNanoseconds: uint64(time.Second)},
		})
	}
	return report
}

func TestRankingsOfAFleetAreExactAndRepliesAreSmall(t *testing.T) {
	for _, nodeCount := range []int{10, 1000} {
		synctest.Test(t, func(t *testing.T) {
			rows, tables := make([]placement.Node, nodeCount), make([]clientreports.Table, nodeCount)
			for index := range rows {
				rows[index].Address = fmt.Sprint("host-", index)
			}
			clusterMap, err := placement.CreateMap(placement.Layout{GroupCount: 1, StripeBlockCount: 1, ShardCount: 1}, time.Second, rows)
			require.NoError(t, err)
			peer, reports, maxSize := &transport.Peer{Role: transport.RoleClient}, status.Reports{}, 0
			for processIndex := range 301 {
				require.NoError(t, tables[processIndex%nodeCount].AddReport(peer, createReport(processIndex), nodeCount))
			}
			for index := range tables {
				report := &wire.NodeReport{Node: placement.NodeID(index + 1), Activity: wire.NodeActivity{
					Latencies: make([]latency.Distribution, wire.OperationCount), Observations: tables[index].SummarizeObservations(),
					Databases: tables[index].ListDatabases(peer, &wire.ActivityQuery{RankCount: 10}),
				}}
				reports.AddReport(report)
				maxSize = max(maxSize, len(codec.AppendValue(nil, report)))
			}
			t.Logf("%d nodes: a reply has up to %d bytes, and a client's report %d", nodeCount, maxSize, len(codec.AppendValue(nil, createReport(300))))
			require.Less(t, maxSize, 2048)
			cluster := status.Evaluate(clusterMap, reports, nil)
			report := BuildReport(cluster, cluster, 10)
			for rank := range 10 {
				require.Equal(t, fmt.Sprint("tenants/", 301*133-1-rank), report.BusiestDatabases[rank].Name)
				require.Equal(t, fmt.Sprint("tenants/", rank), report.SlowestDatabases[rank].Name)
			}
			require.Equal(t, status.ClientView{ClientCount: 301, SlowClientCount: 301, ClientLatency: time.Second}, report.SlowestNodes[0].ClientView)
			require.True(t, cluster.GetNode(8).IsSlowForClients())
			require.False(t, cluster.GetNode(9).IsSlowForClients(), "one process of 301")
		})
	}
}
