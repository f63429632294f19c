package sqlite_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// SQLite makes no call to the VFS between the ATTACH and the commit frame of the local file.
func TestLateAttachmentStoresNoPendingValue(t *testing.T) {
	t.Parallel()
	runConcurrently(t, []string{"stored", "failed"}, func(t *testing.T, outcome string) {
		g, path := startGrowingCommit(t), filepath.Join(t.TempDir(), "local")
		local, copier := takeConnection(t, openLocalPool(t, path)), g.writers[1]
		local.executeStatements("PRAGMA journal_mode=WAL", "CREATE TABLE copy(row_count)")
		copier.expectOutput(t, "20", "BEGIN IMMEDIATE", countItems)
		copier.expectOutput(t, "", "ATTACH 'file:"+path+"?vfs=unix' AS local", "INSERT INTO local.copy VALUES (20)")
		commit := copier.startCall("COMMIT")
		if outcome == "stored" {
			g.releaseRecords()
			executor(commit.waitForResult).expectOutput(t, "")
			local.expectOutput("SELECT count(*) FROM copy", "1")
			return
		}
		g.failHeldRecords(absentCommit)
		executor(commit.waitForResult).expectCode(t, sqlclient.CodeIOError)
		local.expectOutput("SELECT count(*) FROM copy", "0")
		copier.expectOutput(t, "", "ROLLBACK") // This needs the trace callback that the failure has put in front.
	})
}

func TestFirstPageShowsNoFailedCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--lease", "30s")
	programPath := compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/commands.c"), "-DSQLITE_ENABLE_DBPAGE_VTAB")
	runConcurrently(t, journalModes, func(t *testing.T, mode string) {
		g, host := &pendingGroups{t: t, database: mode}, cluster.NewHost()
		g.proxies, g.configPath = cluster.StartMessageProxies()
		startConnection := func() *cConnection {
			c := startCConnection(t, cluster, programPath, mode, "share=host&group_commit=1&config="+g.configPath, host.Environment...)
			c.runCommand("PRAGMA busy_timeout=60000; PRAGMA journal_mode=" + mode + "; CREATE TABLE IF NOT EXISTS cold AS SELECT 0 AS value")
			return c
		}
		writer := startConnection()
		writer.runCommand(createItems)
		readers := map[string]*cConnection{}
		for _, command := range []string{"try SELECT substr(data, 29, 4) FROM sqlite_dbpage WHERE pgno = 1", "try SELECT max(pgno) FROM sqlite_dbpage", "backup"} {
			readers[command] = startConnection()
		}
		g.holdLargeRecords()
		_, err := fmt.Fprintln(writer.input, "try INSERT INTO item(value) VALUES (randomblob(100000))")
		require.NoError(t, err)
		g.waitForHeldRecord()
		for _, reader := range readers {
			require.Equal(t, "0", reader.runCommand("BEGIN; "+selectCold))
		}
		g.failHeldRecords(absentCommit)
		require.True(t, writer.answers.Scan())
		require.NotEqual(t, "0", writer.answers.Text())
		for command, reader := range readers {
			assert.Equal(t, fmt.Sprint(sqlclient.CodeIOError), reader.runCommand(command), command)
		}
	})
}
