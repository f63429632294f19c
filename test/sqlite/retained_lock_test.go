package sqlite_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestCommitInOutageReleasesReadLock(t *testing.T) {
	t.Parallel()
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	command := startCluster(t).NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/retained_lock.py"), extensionPath)
	command.Env = append(command.Env, "PICKET_LOG=off")
	codes := strings.Fields(runCommand(t, command))
	require.NotEmpty(t, codes)
	require.Subset(t, []string{"0"}, codes)
}

// The COMMIT after these statements fails, because FTS5 has no page for its index.
const fillVirtualTables = `CREATE VIRTUAL TABLE note USING fts5(body); CREATE VIRTUAL TABLE box USING rtree(id, low, high);
	BEGIN; INSERT INTO box VALUES (1, 1, 2); COMMIT; BEGIN; INSERT INTO note VALUES (hex(randomblob(10000)));
	INSERT INTO box VALUES (2, 1, 2); PRAGMA max_page_count=1`

// Each script takes the extension's path, the URI, the statements before a COMMIT that fails, and another connection's write.
const (
	phpRetainedLockScript = `(new SQLite3(':memory:'))->loadExtension(basename($argv[1]));
[$writer, $other] = [new PDO("sqlite:$argv[2]"), new PDO("sqlite:$argv[2]")];
$writer->exec($argv[3]);
try { $writer->exec('COMMIT'); exit(2); } catch (PDOException) {}
$other->exec("PRAGMA busy_timeout=0; $argv[4]");`
	nodeRetainedLockScript = `const { DatabaseSync } = require("node:sqlite"), [, extensionPath, uri, statements, write] = process.argv;
new DatabaseSync(":memory:", { allowExtension: true }).loadExtension(extensionPath);
const writer = new DatabaseSync(uri);
writer.exec(statements);
require("node:assert").throws(() => writer.exec("COMMIT"));
new DatabaseSync(uri).exec(write);
writer.close();`
)

func TestFailedCommitReleasesReadLock(t *testing.T) {
	t.Parallel()
	cluster, extensionPath := startCluster(t), harness.BuildExtension(t)
	t.Run("PHP", func(t *testing.T) {
		runCommand(t, cluster.NewCommand(harness.RequireTool(t, "php"), "-d", "sqlite3.extension_dir="+filepath.Dir(extensionPath), "-r", phpRetainedLockScript,
			extensionPath, "file:php?vfs=picket", fillVirtualTables, createItems))
	})
	t.Run("Node.js", func(t *testing.T) {
		runCommand(t, cluster.NewCommand(requireNodeWithSQLite(t), "-e", nodeRetainedLockScript, extensionPath, "file:node?vfs=picket", fillVirtualTables, createItems))
	})
	t.Run("Java", func(t *testing.T) {
		command := buildJavaCommand(t, extensionPath, "file:java?vfs=picket", "lock", fillVirtualTables, createItems)
		runCommand(t, cluster.NewCommand(command[0], command[1:]...))
	})
	t.Run("Go", func(t *testing.T) {
		writer := openConnection(t, cluster, "go")
		writer.executeStatements(strings.Replace(fillVirtualTables, "fts5", "fts4", 1)) // The driver has no FTS5 by default.
		writer.expectError("COMMIT", sqlite3.ErrFull)
		openConnection(t, cluster, "go?_busy_timeout=0").executeStatements(createItems)
	})
	t.Run("C", func(t *testing.T) {
		programPath, host := compileC(t, getSourcePath("test/sqlite/testdata/commands.c")), cluster.NewHost()
		writer := startCConnection(t, cluster, programPath, "c", "share=host", host.Environment...)
		other := startCConnection(t, cluster, programPath, "c", "share=host", host.Environment...)
		writer.runCommand(strings.ReplaceAll(fillVirtualTables, "\n", " "))
		require.Equal(t, fmt.Sprint(int(sqlite3.ErrFull)), writer.runCommand("try COMMIT"))
		var violation error
		if code := other.runCommand("try " + createItems); code != "0" {
			require.Equal(t, fmt.Sprint(int(sqlite3.ErrBusy)), code)
			violation = errors.New("another connection's write gives SQLITE_BUSY")
		}
		knownbug.ExpectFailure(t, "a failed COMMIT beside FTS5 and R*Tree keeps the read lock", violation)
	})
}
