package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// SQLite asserts that no rollback undoes a frame of page 1, so the commit must fail before the deletion of the super-journal.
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
	require.True(t, c.answers.Scan(), "the program has ended at COMMIT")
	require.Equal(t, "10", c.answers.Text(), "expected SQLITE_IOERR")
	refuseRequests(proxies, false, false)
	require.Equal(t, "0", c.runCommand("SELECT count(*) FROM other.entry"))
	require.Equal(t, "1", c.runCommand("BEGIN IMMEDIATE; INSERT INTO other.entry VALUES (zeroblob(50000)); COMMIT; SELECT count(*) FROM other.entry"))
	require.Equal(t, "ok", c.runCommand("PRAGMA other.integrity_check"))
}
