package clientreports

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func createReport(token uint64, name string, interval time.Duration, databaseCount int) *wire.ReportActivity {
	return &wire.ReportActivity{
		Process: wire.Owner{Token: token}, Databases: slices.Repeat([]wire.DatabaseActivity{{Name: name, Interval: interval}}, databaseCount),
		Observations: []wire.NodeObservation{{Node: 1, Age: 20 * time.Second}, {Node: 99}},
	}
}

func TestReportsAreValidatedBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		peer, query := &transport.Peer{Role: transport.RoleClient, NamePrefix: "shop/"}, &wire.ActivityQuery{RankCount: 10000}
		require.ErrorIs(t, table.AddReport(peer, createReport(1, "bank/1", time.Second, 1), 5), wire.StatusDenied)
		require.ErrorIs(t, table.AddReport(peer, createReport(1, "shop/\x1b", time.Second, 1), 5), wire.StatusInvalid)
		require.ErrorIs(t, table.AddReport(peer, createReport(1, "shop/1", 0, 1), 5), wire.StatusInvalid)
		require.ErrorIs(t, table.AddReport(peer, createReport(1, "shop/1", time.Second, 513), 5), wire.StatusInvalid)
		for range 2 {
			require.NoError(t, table.AddReport(peer, createReport(1, "shop/1", time.Second, 1), 5))
		}
		require.Len(t, table.ListDatabases(peer, query), 1)
		require.Empty(t, table.ListDatabases(&transport.Peer{Role: transport.RoleMonitor}, query))

		for token := range uint64(200) {
			require.NoError(t, table.AddReport(peer, createReport(token, "shop/1", time.Second, 512), 5))
		}
		require.Len(t, table.listReports(), maxEntryCount/514)
		require.Len(t, table.ListDatabases(peer, query), wire.MaxRankCount)
		time.Sleep(databaseLifetime)
		require.Empty(t, table.ListDatabases(peer, query))
		require.Len(t, table.SummarizeObservations(), 1)
		time.Sleep(10 * time.Second)
		require.Empty(t, table.SummarizeObservations())
		time.Sleep(wire.ObservationLifetime)
		require.Empty(t, table.listReports())
	})
}
