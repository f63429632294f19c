package sqlite_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// requireNodeWithSQLite returns the path of a Node.js that has node:sqlite. .ci/run installs the first candidate.
func requireNodeWithSQLite(t *testing.T) string {
	t.Helper()
	for _, path := range []string{getSourcePath("bin/node/bin/node"), "node"} {
		if harness.NewCommand(t, path, "-e", "require('node:sqlite').StatementSync.prototype.iterate.name").Run() == nil {
			return path
		}
	}
	harness.SkipUnlessCI(t, "the test needs Node.js 22.13 or later")
	return ""
}

func TestNodeWorkerIsTerminatedWithinAnOpen(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ nodePath, module string }{
		"builtin":           {requireNodeWithSQLite(t), "node:sqlite"},
		"better-sqlite3-12": {harness.RequireTool(t, "node"), requireInstalledPath(t, "examples/node/node_modules/better-sqlite3")},
		"better-sqlite3-13": {requireNodeWithSQLite(t), requireInstalledPath(t, "bin/better-sqlite3/node_modules/better-sqlite3")},
	} {
		t.Run(name, func(t *testing.T) {
			command := harness.NewCommand(t, test.nodePath, getSourcePath("test/sqlite/testdata/terminated_worker.js"), harness.BuildExtension(t), test.module)
			require.Equal(t, "terminated", harness.MustRunCommand(t, command))
		})
	}
}

func requirePythonWithAPSW(t *testing.T) string {
	t.Helper()
	pythonPath := harness.RequirePython(t)
	if err := harness.NewCommand(t, pythonPath, "-c", "import apsw").Run(); err != nil {
		harness.SkipUnlessCI(t, "the test needs python3-apsw: %v", err)
	}
	return pythonPath
}

func TestCopiedJournalNameIsRefused(t *testing.T) {
	t.Parallel()
	pythonPath := requirePythonWithAPSW(t)
	cluster := startCluster(t)
	writeRow := func(name, mode string) string {
		return strings.TrimSpace(runCommand(t, cluster.NewCommand(pythonPath, getSourcePath("test/sqlite/testdata/apsw_wrapper.py"), harness.BuildExtension(t), name, mode)))
	}
	for _, name := range []string{"delete", "wal"} {
		creator := openConnection(t, cluster, name+"?_journal_mode="+name)
		creator.executeStatements(createItems)
		creator.close()
		require.Regexp(t, "^14 .*copy of a journal's name", writeRow(name, ""), name)
		expectStored(cluster, name, countItems, "0")
	}
	require.Equal(t, "0", writeRow("delete", "memory"))
	expectStored(cluster, "delete", countItems, "1")
}

// Each script prints the name and the result code of each write to the database "refused".
func TestOtherConnectorsReportFailedCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := buildRefusingExtension(t)
	for _, name := range []string{"refused", "accepted"} {
		creator := openConnection(t, cluster, name)
		creator.executeStatements(createItems)
		creator.close()
	}
	runScript := func(t *testing.T, interpreterPath, name string) map[string]string {
		t.Helper()
		codes := map[string]string{}
		for line := range strings.Lines(runCommand(t, cluster.NewCommand(interpreterPath, getSourcePath("test/sqlite/testdata/"+name), extensionPath))) {
			method, code, _ := strings.Cut(strings.TrimSpace(line), " ")
			codes[method] = code
		}
		return codes
	}
	t.Run("node:sqlite", func(t *testing.T) {
		codes := runScript(t, requireNodeWithSQLite(t), "builtin_commits.js")
		for _, method := range []string{"get", "all", "run", "iterate", "return", "close", "dispose", "returnAfterBusy", "loop", "loopWithBreak"} {
			require.Contains(t, []string{"EIO", "10"}, codes[method], method)
		}
		for _, method := range []string{"statementClose", "statementDispose"} {
			if code, isSupported := codes[method]; isSupported {
				require.Equal(t, "EIO", code, method)
			}
		}
	})
	t.Run("APSW", func(t *testing.T) {
		codes := runScript(t, requirePythonWithAPSW(t), "apsw_commits.py")
		require.Equal(t, "10", codes["fetchall"])
		knownbug.ExpectFailure(t, "APSW drops the result of an unfinished write", findHiddenFailure(t, codes["fetchone"]))
	})
	expectStored(cluster, "refused", countItems, "0")
}

func TestNodeRefusesOnlyWritesThatMayNeverCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	for name, test := range map[string]struct{ nodePath, module string }{
		"builtin-22":        {requireNodeWithSQLite(t), "node:sqlite"},
		"builtin-26":        {requireInstalledPath(t, "bin/node26/bin/node"), "node:sqlite"},
		"better-sqlite3-12": {harness.RequireTool(t, "node"), requireInstalledPath(t, "examples/node/node_modules/better-sqlite3")},
		"better-sqlite3-13": {requireNodeWithSQLite(t), requireInstalledPath(t, "bin/better-sqlite3/node_modules/better-sqlite3")},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOutages(t, cluster, test.nodePath, getSourcePath("test/sqlite/testdata/iterators.js"), harness.BuildExtension(t), test.module, "file:"+name+"?vfs=picket")
		})
	}
}
