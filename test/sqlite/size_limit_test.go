package sqlite_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// refusedWriteScript prints the errors of an INSERT beyond the size limit and of later statements, all beside an open
// cursor. It ends with the number of that cursor's remaining rows, and that of the stored rows.
const refusedWriteScript = `
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connection = sqlite3.connect(f"file:orders-{sys.argv[2]}?vfs=picket", uri=True, isolation_level=None)
connection.execute("PRAGMA journal_mode=" + sys.argv[2])
connection.executescript("CREATE TABLE item(content);" + 20 * "INSERT INTO item VALUES (randomblob(3000));")
cursor = connection.execute("SELECT rowid FROM item")
cursor.fetchone()
for statement in "INSERT INTO item VALUES (randomblob(200000))", "SELECT count(*) FROM item", "DELETE FROM item WHERE rowid = 20":
    try:
        connection.execute(statement).fetchall()
    except sqlite3.Error as error:
        print(statement.split()[0], error.sqlite_errorname, end=";")
print(len(cursor.fetchall()), *connection.execute("SELECT count(*) FROM item").fetchone(), end="")
`

func TestSizeLimitFailsOnlyTheWriteBesideCursor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	cluster.MustRunPicket("limit", "set", "orders", "--max-size", "200KiB")
	waitForLimit(t, cluster)
	for _, journalMode := range []string{"delete", "truncate", "persist", "memory"} {
		command := cluster.NewCommand(harness.RequirePython(t), "-c", refusedWriteScript, harness.BuildExtension(t), journalMode)
		require.Equal(t, "INSERT SQLITE_FULL;18 19", harness.MustRunCommand(t, command), journalMode)
	}
}

// waitForLimit waits until the map of every node has the cluster's first limit.
func waitForLimit(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, node := range cluster.ListNodes() {
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			if node.FetchMap().Limits.Version == 0 {
				return errors.New("the map of " + node.Name + " has no limit")
			}
			return nil
		})
	}
}
