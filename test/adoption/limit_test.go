package adoption

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestSizeLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	clients := map[string]*harness.Client{"wal": cluster.StartClient(harness.Extension, "tenant/wal"), "delete": cluster.StartClient(harness.Driver, "tenant/delete")}
	for journalMode, client := range clients {
		client.MustExecute("PRAGMA journal_mode="+journalMode, createTable, insertRows(1, 6000))
	}
	cluster.MustRunPicket("limit", "set", "tenant/", "--max-size", "1MiB")
	for _, client := range clients {
		// The nodes refuse the first statement, unless a renewal has announced the map.
		for _, lastRow := range []int{6100, 30_000} {
			_, err := client.Execute(insertRows(6001, lastRow))
			require.Equal(t, engineabi.SQLiteFull, sqlclient.GetCode(err), err)
			require.Contains(t, client.MustExecute("PRAGMA picket_last_error"), `the prefix "tenant/" has a maximum size of 1048576 bytes`)
		}
		client.MustExecute("DELETE FROM item WHERE id > 5900", "VACUUM")
		client.MustClose()
		client.ExpectOutput(selectRows, formatRows(5900))
	}

	path := t.TempDir() + "/export.db"
	cluster.MustRunPicket("db", "export", "tenant/wal", path)
	cluster.MustRunPicket("snapshot", "create", "tenant/wal", "label")
	expectPicketError(t, cluster, "size limit exceeded", "db", "import", path, "tenant/import")
	expectPicketError(t, cluster, "size limit exceeded", "db", "clone", "tenant/wal", "tenant/clone")
	require.Len(t, queryPicket[[]any](t, cluster, "list"), len(clients))

	cluster.MustRunPicket("limit", "set", "tenant/w", "--max-size", "unlimited")
	cluster.MustRunPicket("limit", "set", "tenant/", "--max-write-rate", "1GB")
	require.JSONEq(t, `[{"prefix": "tenant/", "max_size_bytes": 1048576, "max_write_bytes_per_second": 1000000000},
		{"prefix": "tenant/w", "max_size_bytes": 0, "max_write_bytes_per_second": 0}]`, string(cluster.MustRunPicket("limit", "list", "--json")))
	clients["wal"].MustExecute(insertRows(6001, 6100))
	cluster.MustRunPicket("limit", "delete", "tenant/")
	clients["delete"].MustExecute(insertRows(6001, 6100))

	expectPicketError(t, cluster, `no limit has the prefix "tenant/"`, "limit", "delete", "tenant/")
	expectPicketError(t, cluster, "expected a positive size", "limit", "set", "tenant/", "--max-size", "0")
	expectPicketError(t, cluster, "control character", "limit", "set", "a\n", "--max-size", "1")
}
