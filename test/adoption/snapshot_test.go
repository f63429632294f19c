package adoption

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const countRows = "SELECT count(*) FROM item"

func TestSnapshotsAndClones(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	path := filepath.Join(t.TempDir(), "source")
	runSQLite(t, path, createTable, insertRows(1, 30000))
	for name, test := range map[string]func(*testing.T, *harness.Cluster, string){
		"restore": checkRestore, "clone": checkClonesAreIndependent, "space": checkSnapshotSpace, "refusals": checkSnapshotRefusals,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster.MustRunPicket("db", "import", path, name)
			cluster.MustRunPicket("snapshot", "create", name, "first")
			export := filepath.Join(t.TempDir(), "export")
			cluster.MustRunPicket("db", "export", name, export, "--snapshot", "first")
			expectEqual(t, "equality of the export and the file", readFile(t, export) == readFile(t, path), true)
			test(t, cluster, name)
		})
	}
}

func executeOnce(cluster *harness.Cluster, name string, statements ...string) string {
	client := cluster.StartClient(harness.Driver, name)
	defer client.MustClose()
	return client.MustExecute(statements...)
}

func checkRestore(t *testing.T, cluster *harness.Cluster, name string) {
	owner := cluster.StartClient(harness.Driver, name)
	owner.MustExecute("DELETE FROM item WHERE id > 10", "VACUUM")
	expectPicketError(t, cluster, "close the database in that process first", "snapshot", "restore", name, "first")
	expectPicketError(t, cluster, "close the database in that process first", "db", "delete", name, "--with-snapshots")
	owner.MustClose()
	cluster.MustRunPicket("snapshot", "create", name, "a later one")

	var snapshots []catalog.Snapshot
	require.NoError(t, json.Unmarshal(cluster.MustRunPicket("snapshot", "list", name, "--json"), &snapshots))
	require.Len(t, snapshots, 2)
	expectEqual(t, "labels", snapshots[0].Label+", "+snapshots[1].Label, "first, a later one")
	require.WithinDuration(t, time.Now(), snapshots[0].CreationTime, time.Hour)

	cluster.MustRunPicket("snapshot", "restore", name, "first")
	expectEqual(t, "rows", executeOnce(cluster, name, selectRows), formatRows(30000))
	cluster.MustRunPicket("snapshot", "restore", name, "a later one")
	expectEqual(t, "rows", executeOnce(cluster, name, selectRows), formatRows(10))
	expectEqual(t, "integrity", executeOnce(cluster, name, "PRAGMA integrity_check"), "ok")
}

func checkClonesAreIndependent(t *testing.T, cluster *harness.Cluster, name string) {
	current, old, nested := name+"/current", name+"/old", name+"/nested"
	executeOnce(cluster, name, insertRows(30001, 30001))
	cluster.MustRunPicket("db", "clone", name, current)
	cluster.MustRunPicket("db", "clone", name, old, "--snapshot", "first")
	executeOnce(cluster, current, insertRows(30002, 30002))
	cluster.MustRunPicket("db", "clone", current, nested)
	expectEqual(t, "row count of the source", executeOnce(cluster, name, countRows), "30001")
	expectEqual(t, "number of databases", len(queryPicket[[]catalog.Summary](t, cluster, "list", name)), 4)

	expectPicketError(t, cluster, "use --with-snapshots", "db", "delete", name)
	cluster.MustRunPicket("db", "delete", name, current, "--with-snapshots")
	expectPicketError(t, cluster, "does not exist", "snapshot", "list", name)
	cluster.MustRunPicket("db", "clone", nested, name)
	executeOnce(cluster, current, createTable, insertRows(1, 3))
	for database, rowCount := range map[string]int{old: 30000, nested: 30002, current: 3, name: 30002} {
		expectEqual(t, "rows of "+database, executeOnce(cluster, database, selectRows), formatRows(rowCount))
	}
}

func checkSnapshotSpace(t *testing.T, cluster *harness.Cluster, name string) {
	details := queryPicket[catalog.Details](t, cluster, "info", name)
	expectEqual(t, "snapshot count", details.SnapshotCount, 1)
	require.Less(t, details.SnapshotSize, details.Size/10)
	executeOnce(cluster, name, "DROP TABLE item", "VACUUM")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if size := queryPicket[catalog.Details](t, cluster, "info", name).SnapshotSize; size < details.Size*3/4 {
			return fmt.Errorf("the snapshot holds %d bytes of %d", size, details.Size)
		}
		return nil
	})
	cluster.MustRunPicket("snapshot", "delete", name, "first")
	details = queryPicket[catalog.Details](t, cluster, "info", name)
	expectEqual(t, "snapshot count and size", fmt.Sprint(details.SnapshotCount, details.SnapshotSize), "0 0")
	cluster.MustRunPicket("snapshot", "create", name, "first")
}

func checkSnapshotRefusals(t *testing.T, cluster *harness.Cluster, name string) {
	for _, arguments := range [][]string{
		{"already exists", "snapshot", "create", name, "first"},
		{"already exists", "db", "clone", name, name},
		{"already exists", "db", "clone", name, name, "--snapshot", "first"},
		{"does not exist", "snapshot", "create", "missing", "first"},
		{`snapshot "missing" of "refusals" does not exist`, "snapshot", "delete", name, "missing"},
		{`snapshot "missing" of "refusals" does not exist`, "snapshot", "restore", name, "missing"},
		{"invalid snapshot label", "snapshot", "delete", name, ""},
		{"invalid snapshot label", "db", "clone", name, "copy", "--snapshot", ""},
		{"invalid database name", "db", "delete", name + "\x1ffirst"},
		{"invalid database name", "db", "clone", name, name + "\x1fforged"},
	} {
		expectPicketError(t, cluster, arguments[0], arguments[1:]...)
	}
}

// Each commit adds the next row, so a committed state is determined by its row count.
func TestSnapshotsBesideCommittingOwner(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute("PRAGMA journal_mode=WAL", createTable, insertRows(1, 10000))
	var acknowledgedCount atomic.Int64
	var writer sync.WaitGroup
	ctx, stopWriter := context.WithCancel(t.Context())
	defer writer.Wait()
	defer stopWriter()
	writer.Go(func() {
		for id := 10001; ctx.Err() == nil; id++ {
			if _, err := owner.Execute(insertRows(id, id)); !assert.NoError(t, err) {
				return
			}
			acknowledgedCount.Store(int64(id))
		}
	})
	for uri, arguments := range map[string][]string{"orders?snapshot=live": {"snapshot", "create", "orders", "live"}, "copy": {"db", "clone", "orders", "copy"}} {
		minCount := int(acknowledgedCount.Load())
		cluster.MustRunPicket(arguments...)
		maxCount := max(int(acknowledgedCount.Load()), 10000) + 1
		rows := cluster.StartClient(harness.Extension, uri).MustExecute(selectRows)
		rowCount := strings.Count(rows, "\n") + 1
		require.True(t, minCount <= rowCount && rowCount <= maxCount, "%s has %d rows, expected %d to %d", uri, rowCount, minCount, maxCount)
		expectEqual(t, "rows of "+uri, rows, formatRows(rowCount))
	}
	reader := cluster.StartClient(harness.Driver, "orders?snapshot=live")
	_, err := reader.Execute("DELETE FROM item")
	expectError(t, err, "readonly")
	cluster.MustRunPicket("snapshot", "delete", "orders", "live")
	_, err = reader.Execute(countRows)
	require.Error(t, err)
}
