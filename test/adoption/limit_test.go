package adoption

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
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

// exitScript exits while a daemon thread commits 2.5 MB.
const exitScript = `
import sqlite3, sys, threading, time
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connection = sqlite3.connect("file:throttled?vfs=picket", uri=True, isolation_level=None, check_same_thread=False)
threading.Thread(target=connection.execute, args=["INSERT INTO item VALUES (randomblob(2500000))"], daemon=True).start()
time.sleep(0.5)
`

func TestOperationsAtLimits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)

	// An exit cancels a commit that would wait 250 s for its write rate, and releases the lease.
	cluster.MustRunPicket("limit", "set", "throttled", "--max-write-rate", "10KB")
	client := cluster.StartClient(harness.Extension, "throttled?lock_timeout=0s")
	client.MustExecute("CREATE TABLE item(content)")
	client.MustClose()
	output, err := cluster.NewCommand(harness.RequirePython(t), "-c", exitScript, harness.BuildExtension(t)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	client.ExpectOutput("SELECT count(*) FROM item", "0")

	client = cluster.StartClient(harness.Extension, "full")
	client.MustExecute("CREATE VIRTUAL TABLE document USING fts5(body)",
		"WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT 2000) INSERT INTO document SELECT hex(id * 7919) || hex(zeroblob(40)) FROM series", "VACUUM")
	cluster.MustRunPicket("limit", "set", "full", "--max-size", "64KiB")
	if _, err = client.Execute("DELETE FROM document WHERE rowid % 10 = 0"); err != nil {
		require.Equal(t, engineabi.SQLiteFull, sqlclient.GetCode(err), err)
	}
	knownbug.ExpectFailure(t, "a size limit refuses a DELETE that needs a new page", err)
	client.MustExecute("DROP TABLE document", "VACUUM", "CREATE TABLE item(content)")
}
