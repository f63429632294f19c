package sqlite_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// refusedWriteScript prints the errors of an INSERT beyond the size limit and of a SELECT, both beside an open cursor.
const refusedWriteScript = `
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connection = sqlite3.connect("file:orders?vfs=picket", uri=True, isolation_level=None)
connection.executescript("CREATE TABLE item(content);" + 20 * "INSERT INTO item VALUES (randomblob(3000));")
cursor = connection.execute("SELECT rowid FROM item")
cursor.fetchone()
for statement in "INSERT INTO item VALUES (randomblob(200000))", "SELECT count(*) FROM item":
    try:
        connection.execute(statement).fetchall()
    except sqlite3.Error as error:
        print(statement.split()[0], error.sqlite_errorname, end=";")
`

func TestKnownBugSizeLimitFailsReadsBesideCursor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	cluster.MustRunPicket("limit", "set", "orders", "--max-size", "200KiB")
	waitForLimit(t, cluster)
	output, err := cluster.NewCommand(harness.RequirePython(t), "-c", refusedWriteScript, harness.BuildExtension(t)).Output()
	require.NoError(t, err)
	var violation error
	if string(output) != "INSERT SQLITE_FULL;" {
		require.Equal(t, "INSERT SQLITE_FULL;SELECT SQLITE_FULL;", string(output))
		violation = errors.New("a SELECT gives SQLITE_FULL")
	}
	knownbug.ExpectFailure(t, "a write beyond the size limit fails the reads beside an open cursor", violation)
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
