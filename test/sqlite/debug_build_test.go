package sqlite_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The commit fails at the deletion of the super-journal, so SQLite undoes a frame of page 1, which it asserts never to do.
func TestDebugBuildRollsBackRevokedCommit(t *testing.T) {
	t.Parallel()
	programPath := compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/commands.c"), "-DSQLITE_DEBUG")
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	c := startCConnection(t, cluster, programPath, "orders", "config="+configPath)
	for _, schema := range []string{"main", "other", "last"} {
		if schema != "main" {
			c.runCommand(fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s' AS %[1]s", schema, configPath))
		}
		c.runCommand("CREATE TABLE " + schema + ".entry(value)")
	}
	require.Equal(t, "wal", c.runCommand("PRAGMA other.journal_mode=WAL"))
	require.Equal(t, "1", c.runCommand("BEGIN IMMEDIATE; INSERT INTO other.entry VALUES (zeroblob(100000)); SELECT count(*) FROM other.entry"))
	refuseRequests(proxies, true, false)
	_, err := fmt.Fprintln(c.input, "try COMMIT")
	require.NoError(t, err)
	var violation error
	if !c.answers.Scan() {
		violation = errors.New("the program has ended at COMMIT")
	}
	knownbug.ExpectFailure(t, "a SQLITE_DEBUG build asserts that no rollback undoes a frame of page 1", violation)
}
