package sqlite_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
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

// hostedCommit is a commit of a process that runs commands.c with share=host. It adds a row and pages, and never succeeds.
type hostedCommit struct {
	pendingGroups
	writer          *cConnection
	startConnection func() *cConnection
}

func prepareHostedCommit(t *testing.T, cluster *harness.Cluster, programPath, mode string) *hostedCommit {
	t.Helper()
	h, host := &hostedCommit{pendingGroups: pendingGroups{t: t, database: mode}}, cluster.NewHost()
	h.proxies, h.configPath = cluster.StartMessageProxies()
	h.startConnection = func() *cConnection {
		c := startCConnection(t, cluster, programPath, mode, "share=host&group_commit=1&config="+h.configPath, host.Environment...)
		c.runCommand("PRAGMA busy_timeout=60000; PRAGMA journal_mode=" + mode + "; CREATE TABLE IF NOT EXISTS cold AS SELECT 0 AS value")
		return c
	}
	h.writer = h.startConnection()
	h.writer.runCommand(createItems)
	return h
}

// failAfter calls run while the commit is pending.
func (h *hostedCommit) failAfter(run func()) {
	h.holdLargeRecords()
	_, err := fmt.Fprintln(h.writer.input, "try INSERT INTO item(value) VALUES (randomblob(100000))")
	require.NoError(h.t, err)
	h.waitForHeldRecord()
	run()
	h.failHeldRecords(absentCommit)
	require.True(h.t, h.writer.answers.Scan())
	require.NotEqual(h.t, "0", h.writer.answers.Text())
}

func TestFirstPageShowsNoFailedCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--lease", "30s")
	programPath := compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/commands.c"), "-DSQLITE_ENABLE_DBPAGE_VTAB")
	runConcurrently(t, journalModes, func(t *testing.T, mode string) {
		commit, readers := prepareHostedCommit(t, cluster, programPath, mode), map[string]*cConnection{}
		for _, command := range []string{"try SELECT substr(data, 29, 4) FROM sqlite_dbpage WHERE pgno = 1", "try SELECT max(pgno) FROM sqlite_dbpage", "backup"} {
			readers[command] = commit.startConnection()
		}
		commit.failAfter(func() {
			for _, reader := range readers {
				require.Equal(t, "0", reader.runCommand("BEGIN; "+selectCold))
			}
		})
		for command, reader := range readers {
			assert.Equal(t, fmt.Sprint(sqlclient.CodeIOError), reader.runCommand(command), command)
		}
	})
}

func TestKnownBugTraceCallbackHidesLateAttachment(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartCluster(t, "--monitors", "1", "--lease", "30s"), filepath.Join(t.TempDir(), "local")
	local := takeConnection(t, openLocalPool(t, path))
	local.executeStatements("PRAGMA journal_mode=WAL", "CREATE TABLE copy(row_count)")
	commit := prepareHostedCommit(t, cluster, compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), "wal")
	copier := commit.startConnection()
	commit.failAfter(func() { require.Equal(t, "1", copier.runCommand("BEGIN IMMEDIATE;"+countItems)) })
	copier.runCommand("untrace")
	copier.runCommand("ATTACH 'file:" + path + "?vfs=unix' AS local; INSERT INTO local.copy VALUES (1)")
	require.Equal(t, fmt.Sprint(sqlclient.CodeIOError), copier.runCommand("try COMMIT"))
	var violation error
	if rowCount := local.executeStatements("SELECT count(*) FROM copy"); rowCount != "0" {
		violation = fmt.Errorf("the local file has %s rows after a failed COMMIT, expected 0", rowCount)
	}
	knownbug.ExpectFailure(t, "a trace callback of the program displaces the one that guards a late attachment", violation)
}
