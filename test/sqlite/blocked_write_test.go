package sqlite_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// Before SQLite 3.55, a statement that has got SQLITE_BUSY stays active until its reset, and later writes share its transaction.
func TestBlockedStatementBehavesAsOnLocalFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		runCalls := func(uri string) (answers []string) {
			writer, other := startCConnectionWithURI(t, cluster, programPath, uri, host.Environment...), startCConnectionWithURI(t, cluster, programPath, uri, host.Environment...)
			writer.runCommand("PRAGMA journal_mode=" + mode + ";" + createItems + "; CREATE TABLE document AS SELECT 'old' AS data")
			for _, write := range []string{"try " + insertItem, "thread try " + insertItem, "blob new"} {
				other.runCommand("BEGIN IMMEDIATE")
				require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step "+insertItem))
				other.runCommand("ROLLBACK")
				const query = "SELECT count(*) || (SELECT data FROM document) FROM item"
				answers = append(answers, writer.runCommand(write), other.runCommand(query), writer.runCommand("finalize"), other.runCommand(query))
			}
			return answers
		}
		require.Equal(t, runCalls("file:"+filepath.Join(t.TempDir(), "local")), runCalls("file:"+mode+"?vfs=picket&share=host"))
	})
}

// Python's executescript takes the result of a statement from sqlite3_finalize.
func TestBlockedStatementOfOtherThreadKeepsItsError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	attachments := map[string]string{"picket": "file:attached?vfs=picket&share=host", "local": "file:" + filepath.Join(t.TempDir(), "local") + "?vfs=unix"}
	runForEach(t, []string{"picket", "local"}, func(t *testing.T, kind string) {
		shared := startCConnection(t, cluster, programPath, kind, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, kind, "share=host", host.Environment...)
		attach := "ATTACH '" + attachments[kind] + "' AS attached;"
		shared.runCommand(attach + createItems + "; CREATE TABLE attached.entry(value)")
		other.runCommand(attach + "BEGIN EXCLUSIVE")
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), shared.runCommand("step INSERT INTO entry VALUES (1)"))
		for range 2 {
			require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), shared.runCommand("thread try "+countItems))
		}
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), shared.runCommand("finalize"))
	})
}

// The outer statement waits in its busy handler until the timer has run.
const functionWriteScript = `import sqlite3, sys, threading
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
writer, other = (sqlite3.connect("file:orders?vfs=picket", 60, uri=True, isolation_level=None, check_same_thread=False) for _ in range(2))
writer.executescript("CREATE TABLE item AS SELECT 1 AS id; CREATE TABLE log(id); CREATE TEMP TABLE copy(id)")
writer.create_function("write_log", 0, lambda: writer.execute("INSERT INTO log VALUES (1)").rowcount)
other.execute("BEGIN EXCLUSIVE")
threading.Timer(2, other.rollback).start()
writer.execute("INSERT INTO copy SELECT write_log() FROM item")
print(other.execute("SELECT count(*) FROM log").fetchone()[0])`

func TestFunctionWritesAfterItsStatementHasWaited(t *testing.T) {
	t.Parallel()
	require.Equal(t, "1", harness.MustRunCommand(t, startCluster(t).NewCommand(harness.RequirePython(t), "-c", functionWriteScript, harness.BuildExtension(t))))
}

// VACUUM clears the trace mask while it runs. The first one meets a lock.
func TestVacuumKeepsTraceCallback(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		traced := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		traced.runCommand("PRAGMA journal_mode=" + mode + ";" + createItems + ";" + countItems)
		require.Equal(t, "0", traced.runCommand("trace"))
		other.runCommand("BEGIN IMMEDIATE")
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), traced.runCommand("try VACUUM"))
		other.runCommand("ROLLBACK")
		traced.runCommand("VACUUM; SELECT 1; SELECT 2")
		require.Equal(t, "4", traced.runCommand("trace"))
	})
}
