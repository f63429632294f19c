package sqlite_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestWriteCommitsAfterBlockedStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		writer := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		writer.runCommand("PRAGMA journal_mode=" + mode + ";" + createItems)
		for index, calls := range [][2]string{{"", ""}, {"BEGIN", "ROLLBACK"}} {
			other.runCommand("BEGIN IMMEDIATE")
			writer.runCommand(calls[0])
			require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step "+insertItem))
			other.runCommand("ROLLBACK")
			writer.runCommand(calls[1] + ";" + countItems)
			other.runCommand(insertItem)
			require.Equal(t, fmt.Sprint(2*index+1), writer.runCommand(countItems))
			writer.runCommand(insertItem)
			require.Equal(t, fmt.Sprint(2*index+2), other.runCommand(countItems))
		}
	})
	t.Run("commit", func(t *testing.T) { // SQLite counts COMMIT as a read.
		writer := startCConnection(t, cluster, programPath, "commit", "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, "commit", "share=host", host.Environment...)
		writer.runCommand(createItems + "; BEGIN;" + insertItem)
		other.runCommand("BEGIN;" + countItems)
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step COMMIT"))
		other.runCommand("ROLLBACK")
		require.Equal(t, "1", writer.runCommand("COMMIT;"+countItems))
		require.Equal(t, "0", other.runCommand("try "+insertItem))
	})
	runForEach(t, []string{"PHP", "Node.js"}, func(t *testing.T, connector string) {
		command := buildScriptCommand(t, connector, "blocked_write")
		for _, table := range []string{"item", "entry"} { // The second is in a local file.
			creator := openConnection(t, cluster, connector+table)
			creator.executeStatements(createItems)
			creator.close()
			arguments := []string{"file:" + connector + table + "?vfs=picket", "file:" + filepath.Join(t.TempDir(), "local") + "?vfs=unix", "INSERT INTO " + table + "(value) VALUES ('blocked')"}
			require.Equal(t, "1", runWithOutages(t, cluster, command[0], append(command[1:], arguments...)...), table)
		}
	})
}

// A blocked statement holds the snapshot of a cursor that has ended, or of the first of its two databases.
func TestBlockedStatementLeavesNoSnapshotInWALMode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	runForEach(t, []string{"cursor", "attachment"}, func(t *testing.T, cause string) {
		writer := startCConnection(t, cluster, programPath, cause, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, cause, "share=host", host.Environment...)
		attach := "ATTACH 'file:" + cause + "-other?vfs=picket&share=host' AS other;"
		writer.runCommand("PRAGMA journal_mode=WAL;" + attach + createItems + "; CREATE TABLE other.entry(id); CREATE TEMP TABLE copy(id)")
		other.runCommand(attach)
		for index, query := range []string{
			countItems,
			"BEGIN;" + countItems + "; COMMIT",
			"SAVEPOINT batch;" + countItems + "; RELEASE batch",
			"INSERT INTO copy SELECT count(*) FROM item; SELECT max(id) FROM copy",
			"BEGIN IMMEDIATE;" + countItems + "; COMMIT",
		} {
			if cause == "cursor" {
				writer.runCommand("step SELECT name FROM sqlite_schema")
				other.runCommand(insertItem)
				require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step "+insertItem))
				writer.runCommand("close")
			} else {
				other.runCommand("BEGIN; INSERT INTO entry VALUES (1)")
				require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step INSERT INTO entry SELECT id FROM item"))
				other.runCommand("ROLLBACK;" + insertItem)
			}
			require.Equal(t, fmt.Sprint(index+1), writer.runCommand(query), query)
		}
		writer.runCommand(insertItem)
		require.Equal(t, "6", other.runCommand(countItems))
	})
}

// buildScriptCommand returns the command that runs the script called name for connector, which is "PHP" or "Node.js".
func buildScriptCommand(t *testing.T, connector, name string) []string {
	t.Helper()
	extensionPath, scriptPath := harness.BuildExtension(t), getSourcePath("test/sqlite/testdata/"+name)
	if connector == "PHP" {
		return []string{harness.RequireTool(t, "php"), "-d", "sqlite3.extension_dir=" + filepath.Dir(extensionPath), scriptPath + ".php"}
	}
	return []string{requireNodeWithSQLite(t), scriptPath + ".js", extensionPath}
}

func TestQueryIsCurrentAfterStatementBlockedBesideCursor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"PHP", "Node.js"}, func(t *testing.T, connector string) {
		creator := openConnection(t, cluster, connector+"?_journal_mode=WAL")
		creator.executeStatements(createItems)
		creator.close()
		command := append(buildScriptCommand(t, connector, "blocked_cursor"), "file:"+connector+"?vfs=picket", insertItem)
		require.Equal(t, "1", harness.MustRunCommand(t, cluster.NewCommand(command[0], command[1:]...)))
	})
}

// No callback of the VFS may reset the blocked statement in these cases.
func TestWriteIsRefusedBesideBlockedStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		writer := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		writer.runCommand("PRAGMA journal_mode=" + mode + ";" + createItems)
		rowCount := 0
		for _, test := range []struct{ preparation, prefix string }{{"", "thread "}, {"trace", ""}} {
			other.runCommand("BEGIN IMMEDIATE")
			require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step "+insertItem))
			other.runCommand("ROLLBACK")
			writer.runCommand(test.preparation)
			if code := writer.runCommand(test.prefix + "try " + insertItem); code == "0" { // SQLite 3.55 ends a blocked statement itself.
				rowCount++
			} else {
				require.Equal(t, fmt.Sprint(int(sqlite3.ErrLocked)), code)
			}
			require.Equal(t, fmt.Sprint(rowCount), other.runCommand(countItems))
			require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("finalize"))
			writer.runCommand(test.prefix + insertItem)
			rowCount++
			require.Equal(t, fmt.Sprint(rowCount), other.runCommand(countItems))
		}
	})
}

const createDocument, selectDocument = "CREATE TABLE document AS SELECT 'old' AS data", "SELECT data FROM document"

// A blob has no trace event, so no callback resets the blocked statement.
func TestBlobWriteIsRefusedBesideBlockedStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		writer := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, mode, "share=host", host.Environment...)
		writer.runCommand("PRAGMA journal_mode=" + mode + ";" + createItems + ";" + createDocument)
		other.runCommand("BEGIN IMMEDIATE")
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step "+insertItem))
		other.runCommand("ROLLBACK")
		expectedData := "new"
		if code := writer.runCommand("blob new"); code != "0" { // SQLite 3.55 ends a blocked statement itself.
			require.Equal(t, fmt.Sprint(int(sqlite3.ErrLocked)), code)
			expectedData = "old"
		}
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("finalize"))
		require.Equal(t, expectedData, other.runCommand(selectDocument))
		require.Equal(t, "0", writer.runCommand("blob end"))
		require.Equal(t, "end", other.runCommand(selectDocument))
	})
}

func TestKnownBugWriteIsLostBesideStatementBlockedOnOtherDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	writes := map[string]string{"blob": "blob new", "thread": "thread try UPDATE document SET data = 'new'"}
	runForEach(t, []string{"blob", "thread"}, func(t *testing.T, kind string) {
		writer := startCConnection(t, cluster, programPath, kind, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, kind+"-other", "share=host", host.Environment...)
		other.runCommand(createItems)
		writer.runCommand(createDocument + "; ATTACH 'file:" + kind + "-other?vfs=picket&share=host' AS other")
		other.runCommand("BEGIN IMMEDIATE")
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), writer.runCommand("step "+insertItem))
		other.runCommand("ROLLBACK")
		code := writer.runCommand(writes[kind])
		writer.runCommand("finalize")
		var violation error
		if code == "0" && writer.runCommand(selectDocument) != "new" {
			violation = errors.New("the write has succeeded, and is not stored")
		}
		knownbug.ExpectFailure(t, "the reset of a statement that is blocked on another database rolls a write back", violation)
	})
}

func TestKnownBugOtherThreadKeepsBlockedStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
	runForEach(t, []string{"write", "query"}, func(t *testing.T, kind string) {
		shared := startCConnection(t, cluster, programPath, kind, "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, kind, "share=host", host.Environment...)
		shared.runCommand("PRAGMA journal_mode=WAL;" + createItems)
		if kind == "query" {
			shared.runCommand("step SELECT name FROM sqlite_schema")
		}
		other.runCommand("BEGIN;" + insertItem)
		require.Equal(t, fmt.Sprint(sqlclient.CodeBusy), shared.runCommand("step "+insertItem))
		other.runCommand("COMMIT")
		shared.runCommand("close")
		var violation error
		if kind == "query" {
			if rowCount := shared.runCommand("thread " + countItems); rowCount != "1" {
				violation = fmt.Errorf("the query has counted %s rows, expected 1", rowCount)
			}
		} else if code := shared.runCommand("thread try " + insertItem); code != "0" {
			require.Equal(t, fmt.Sprint(int(sqlite3.ErrLocked)), code)
			violation = errors.New("the write gives SQLITE_LOCKED")
		}
		knownbug.ExpectFailure(t, "no callback resets a statement that has got SQLITE_BUSY in another thread", violation)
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

func TestKnownBugFunctionCannotWriteAfterItsStatementHasWaited(t *testing.T) {
	t.Parallel()
	output, err := startCluster(t).NewCommand(harness.RequirePython(t), "-c", functionWriteScript, harness.BuildExtension(t)).CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "user-defined function raised exception")
	}
	knownbug.ExpectFailure(t, "a function's write is refused after its statement has waited for a lock", err)
}

// No callback can reset the blocked write from within the cursor, so the function's later writes are refused.
func TestFunctionWritesBesideBlockedWrite(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), compileC(t, getSourcePath("test/sqlite/testdata/function_write.c"))
	for _, journalMode := range []string{"delete", "wal"} {
		require.Equal(t, "1 1", harness.MustRunCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), journalMode)), journalMode)
	}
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
