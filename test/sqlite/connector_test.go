package sqlite_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// findHiddenFailure returns an error if code is SQLITE_OK, and fails the test unless it is that or SQLITE_IOERR.
func findHiddenFailure(t *testing.T, code string) error {
	t.Helper()
	if code == "0" {
		return errors.New("result code 0, expected SQLITE_IOERR")
	}
	require.Equal(t, "10", code)
	return nil
}

// Each script writes to the database "refused", whose commits fail as in an outage.
func TestConnectorsReportEveryFailedCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := buildRefusingExtension(t)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		for _, name := range []string{"refused", "accepted"} {
			creator := openConnection(t, cluster, name+mode+"?_journal_mode="+mode)
			creator.executeStatements(createItems, "INSERT INTO item VALUES (1, 'old')")
			creator.close()
		}
		for _, loadMethod := range []string{"method", "statement"} {
			t.Run("Python loads by "+loadMethod, func(t *testing.T) {
				output := runCommand(t, cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/commits.py"), extensionPath, mode, loadMethod))
				for line := range strings.SplitSeq(strings.TrimSpace(output), "\n") {
					name, code, _ := strings.Cut(line, " ")
					t.Run(name, func(t *testing.T) {
						knownbug.ExpectFailure(t, "Python hides a failed commit", findHiddenFailure(t, code))
					})
				}
			})
		}
		t.Run("Node.js", func(t *testing.T) {
			modulePath := getSourcePath("examples/node/node_modules/better-sqlite3")
			if _, err := os.Stat(modulePath); err != nil {
				harness.SkipUnlessCI(t, "the test needs `npm ci` in examples/node: %v", err)
			}
			nodePath := harness.RequireTool(t, "node")
			for _, method := range []string{"get", "all", "run", "iterate"} {
				command := cluster.NewCommand(nodePath, getSourcePath("test/sqlite/testdata/commits.js"), modulePath, extensionPath, mode, method)
				command.Env = append(command.Env, "SQLITE_USE_URI=1")
				require.Regexp(t, `^(EIO\n|SQLITE_IOERR)`, runCommand(t, command), method)
			}
		})
		t.Run("shell", func(t *testing.T) {
			csvPath := filepath.Join(t.TempDir(), "items.csv")
			require.NoError(t, os.WriteFile(csvPath, []byte("1000000,imported\n"), 0o600))
			runShell := func(name, commands string) (string, error) {
				shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"))
				shell.Stdin = strings.NewReader(".load " + extensionPath + "\n.open file:" + name + mode + "?vfs=picket\n" + commands + "\n.print continued\n")
				output, err := shell.Output()
				return string(output), err
			}
			output, err := runShell("accepted", ".import --csv "+csvPath+" item")
			require.NoError(t, err)
			require.Equal(t, "continued\n", output)

			output, err = runShell("refused", ".import --csv "+csvPath+" item")
			require.Error(t, err)
			require.Empty(t, output)

			output, err = runShell("accepted", ".open :memory:\nCREATE TABLE other(id);\n.clone file:refused"+mode+"?vfs=picket")
			require.Error(t, err)
			require.NotContains(t, output, "continued")

			output, err = runShell("refused", "BEGIN; DELETE FROM item;\nCOMMIT;") // The shell reports this failure itself.
			require.Error(t, err)
			require.Equal(t, "continued\n", output)
		})
		expectStored(cluster, "refused"+mode, "SELECT * FROM item", "1|old")
	})
}

func TestPythonRefusesAWriteThatAConverterWaitsFor(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/lock_timeout.py"), harness.BuildExtension(t))
	require.Equal(t, "SQLITE_BUSY [(1,)]", strings.TrimSpace(runCommand(t, command)))
}

// adapterRowIDs is the correct output of shared_callbacks.py for its adapter.
const adapterRowIDs = "[None, 1, 1, 0, 0, -1, 1000, 1000, 9223372036854775807, 9223372036854775807]"

func TestPythonCallbacksUseASharedConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runCallback := func(callback string) string {
		return strings.TrimSpace(runCommand(t, cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/shared_callbacks.py"), harness.BuildExtension(t), callback)))
	}
	require.Equal(t, adapterRowIDs, runCallback("adapter"))
	require.Equal(t, "(1, [(2,)])", runCallback("pragma"))
	require.Equal(t, "(1, [(3,), (2,)])", runCallback("function"))
	require.Equal(t, "('SQLITE_BUSY', [(2,)])", runCallback("statement"))
}

func TestKnownBugPythonDeadlocksBesideAFunction(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/shared_binding.py"), harness.BuildExtension(t), "file:orders?vfs=picket")
	output, err := command.CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "Timeout")
	}
	knownbug.ExpectFailure(t, "Python binds a parameter with the GIL held while an SQL function needs the GIL", err)
}

func TestPythonRaisesNothingForARestartedWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, statement := range map[string]string{"insert": "INSERT INTO item VALUES (4)", "begin": "BEGIN IMMEDIATE"} {
		runCommand(t, cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/restarted_write.py"), harness.BuildExtension(t), name, statement))
		expectStored(cluster, name, countItems, "4")
	}
}

// SQLite ignores the failure of an R*Tree's first query of sqlite_stat1, which rolls the transaction back.
func TestPythonReportsRollbackOfNestedStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		command := cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/hidden_rollback.py"), extensionPath, mode)
		command.Env = append(command.Env, "PICKET_LOG=off")
		runCommand(t, command)
	})
}

func requireOldPython(t *testing.T) string {
	t.Helper()
	pythonPath := getSourcePath("bin/python3.10/bin/python")
	if _, err := os.Stat(pythonPath); err != nil {
		harness.SkipUnlessCI(t, "the test needs the Python 3.10 that .ci/run installs: %v", err)
	}
	return pythonPath
}

func TestOldPythonCallbackReadsLastRowID(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(requireOldPython(t), getSourcePath("test/sqlite/testdata/shared_callbacks.py"), harness.BuildExtension(t), "adapter")
	require.Equal(t, adapterRowIDs, strings.TrimSpace(runCommand(t, command)))
}

func TestOldPythonReportsFailedScripts(t *testing.T) {
	t.Parallel()
	runCommand(t, startCluster(t).NewCommand(requireOldPython(t), getSourcePath("test/sqlite/testdata/shared_scripts.py"), buildRefusingExtension(t)))
}

func TestPythonClosesAConnectionOfDaemonThreadsAtExit(t *testing.T) {
	t.Parallel()
	command := harness.NewCommand(t, harness.RequirePython(t), getSourcePath("test/sqlite/testdata/close_at_exit.py"), harness.BuildExtension(t), filepath.Join(t.TempDir(), "local.db"))
	require.Equal(t, "closed", strings.TrimSpace(runCommand(t, command)))
}

const deferConstraint = "PRAGMA foreign_keys=ON; CREATE TABLE parent(id PRIMARY KEY); CREATE TABLE item(id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);"

func TestShellExitsIfAnImportIsNotCommitted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	csvPath := filepath.Join(t.TempDir(), "items.csv")
	require.NoError(t, os.WriteFile(csvPath, []byte("1\n1\n2\n"), 0o600))
	runImport := func(name, setup string) (string, error) {
		shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"))
		commands := "\n.open file:NAME?vfs=picket\n" + setup + "\n.import --csv " + csvPath + " item\n.print continued\n"
		shell.Stdin = strings.NewReader(".load " + harness.BuildExtension(t) + strings.ReplaceAll(commands, "NAME", name))
		output, err := shell.Output()
		return string(output), err
	}
	const blockCommit = "CREATE TABLE item(id);\n.connection 1\n.open file:NAME?vfs=picket\nBEGIN; SELECT * FROM item;\n.connection 0"
	for name, setup := range map[string]string{
		"busy":       blockCommit,
		"rollback":   "CREATE TABLE item(id UNIQUE ON CONFLICT ROLLBACK);",
		"constraint": deferConstraint,

		"traced-busy":       blockCommit + "\n.trace off",
		"traced-rollback":   "CREATE TABLE item(id PRIMARY KEY ON CONFLICT ROLLBACK) WITHOUT ROWID;\n.trace off",
		"traced-constraint": deferConstraint + "\n.trace off\n.auth off",
	} {
		output, err := runImport(name, setup)
		require.Error(t, err, name)
		require.Empty(t, output, name)
	}

	// No callback sees this import, so only the exit can report it.
	const disableCallbacks = "\n.trace off\n.auth off"
	_, err := runImport("unseen-constraint", "PRAGMA foreign_keys=ON; CREATE TABLE parent(id PRIMARY KEY);"+
		"CREATE TABLE item(id PRIMARY KEY ON CONFLICT IGNORE REFERENCES parent DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID;"+disableCallbacks)
	require.Error(t, err)
	_, err = runImport("unseen-rollback", "CREATE TABLE item(id PRIMARY KEY ON CONFLICT ROLLBACK) WITHOUT ROWID;"+disableCallbacks)
	require.Error(t, err)
	_, err = runImport("unseen-success", "CREATE TABLE item(id PRIMARY KEY ON CONFLICT IGNORE) WITHOUT ROWID;"+disableCallbacks)
	require.NoError(t, err)

	output, err := runImport("earlier", "CREATE TABLE item(id); BEGIN; DELETE FROM item; ROLLBACK;")
	require.NoError(t, err)
	require.Equal(t, "continued\n", output)
	expectStored(cluster, "earlier", "SELECT count(*) FROM item", "3")

	// An import into a local database leaves its transaction open, and later writes to Picket would join it.
	output, err = runImport("writable", ".open :memory:\nATTACH 'file:earlier?vfs=picket' AS target;\n"+deferConstraint)
	require.Error(t, err)
	require.Empty(t, output)

	output, err = runImport("attached", ".open :memory:\nATTACH 'file:earlier?vfs=picket&mode=ro' AS source;\n"+deferConstraint)
	require.NoError(t, err)
	require.Equal(t, "continued\n", output)
}

// The COMMIT of an import into a local database fails before the connection has a Picket database.
func TestShellFailsIfWritesJoinABlockedImport(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	csvPath := filepath.Join(t.TempDir(), "items.csv")
	require.NoError(t, os.WriteFile(csvPath, []byte("1\n"), 0o600))
	load, importItems := ".load "+harness.BuildExtension(t), ".import --csv "+csvPath+" item"
	const attach, insert = "ATTACH 'file:NAME?vfs=picket' AS target;", "INSERT INTO target.item VALUES (1, 'new');"
	for name, test := range map[string]struct {
		lines      []string
		shouldFail bool
		rowCount   string
	}{
		"exit":      {[]string{load, importItems, attach, insert}, true, "0"},
		"quit":      {[]string{load, importItems, attach, insert, ".quit"}, true, "0"},
		"reopen":    {[]string{load, importItems, attach, insert, ".open :memory:", "SELECT 1;"}, true, "0"},
		"traced":    {[]string{load, ".trace off", importItems, attach, ".trace off", insert}, true, "0"},
		"late-load": {[]string{importItems, load, attach, insert}, true, "0"},
		"repaired":  {[]string{load, importItems, attach, insert, "DELETE FROM main.item; COMMIT;"}, false, "1"},
		"discarded": {[]string{load, importItems, attach, insert, "ROLLBACK;"}, false, "0"},
		"read":      {[]string{load, importItems, attach, "SELECT * FROM target.item;"}, false, "0"},
		"explicit":  {[]string{load, ".trace off", "BEGIN;", importItems, attach, insert}, false, "0"},
	} {
		creator := openConnection(t, cluster, name)
		creator.executeStatements(createItems)
		creator.close()
		shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"))
		shell.Stdin = strings.NewReader(deferConstraint + "\n" + strings.ReplaceAll(strings.Join(test.lines, "\n"), "NAME", name) + "\n")
		var message strings.Builder
		shell.Stderr = &message
		require.Equal(t, test.shouldFail, shell.Run() != nil, "%s: %s", name, &message)
		require.Equal(t, test.shouldFail, strings.Contains(message.String(), "writes are not stored"), name)
		expectStored(cluster, name, "SELECT count(*) FROM item", test.rowCount)
	}
}

// Each run fails another request of the dump, from the load of the schema to the last row.
func TestShellExitsIfADumpIsIncomplete(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	creator := openConnection(t, cluster, "dump")
	creator.executeStatements(createItems, "INSERT INTO item(value) VALUES (zeroblob(3000)), (zeroblob(3000))")
	creator.close()
	runDump := func(requestNumber int) (string, error) {
		shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"))
		shell.Stdin = strings.NewReader(fmt.Sprintf(".load %s\n.open file:dump?vfs=picket\nPRAGMA picket_fail_%d;\n.dump\nPRAGMA picket_fail_0;\n", extensionPath, requestNumber))
		output, err := shell.Output()
		return string(output), err
	}
	expectedOutput, err := runDump(0)
	require.NoError(t, err)
	require.Contains(t, expectedOutput, "INSERT INTO item")
	for requestNumber := 1; ; requestNumber++ {
		output, err := runDump(requestNumber)
		if err == nil { // The last line is 0 if no request has failed.
			require.Equal(t, expectedOutput, output, "request %d", requestNumber)
			require.Greater(t, requestNumber, 2)
			return
		}
		require.Less(t, requestNumber, 100)
	}
}

// These settings can disable the callback that sees the statements around .dump, which leaves the check at the exit.
func TestShellReportsIncompleteDumpAfterTraceAndAuth(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	creator := openConnection(t, cluster, "dump")
	creator.executeStatements(createItems, "INSERT INTO item(value) VALUES (zeroblob(3000)), (zeroblob(3000))")
	creator.close()
	for _, settings := range []string{".trace off\n.auth off", ".auth on\n.trace stderr"} {
		runDump := func(requestNumber int) (string, error) {
			shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"))
			shell.Stdin = strings.NewReader(fmt.Sprintf(".load %s\n.open file:dump?vfs=picket\nPRAGMA picket_fail_%d;\n%s\n.dump\nPRAGMA picket_fail_0;\n", extensionPath, requestNumber, settings))
			output, err := shell.Output()
			return string(output), err
		}
		expectedOutput, err := runDump(0)
		require.NoError(t, err, settings)
		require.Contains(t, expectedOutput, "INSERT INTO item", settings)
		for requestNumber := 1; ; requestNumber++ {
			output, err := runDump(requestNumber)
			if err == nil { // The last line is 0 if no request has failed.
				require.Equal(t, expectedOutput, output, "%q, request %d", settings, requestNumber)
				require.Greater(t, requestNumber, 2, settings)
				break
			}
			require.Less(t, requestNumber, 100, settings)
		}
	}
}

func TestLoadInAProgramThatLinksPythonStatically(t *testing.T) {
	t.Parallel()
	archivePaths, err := filepath.Glob("/usr/lib/*/libpython3.*[0-9].a")
	require.NoError(t, err)
	if len(archivePaths) == 0 {
		harness.SkipUnlessCI(t, "the test needs the static library of Python (libpython3-dev)")
	}
	programPath := filepath.Join(t.TempDir(), "program")
	runCommand(t, harness.NewCommand(t, "cc", "-no-pie", "-rdynamic", "-o", programPath, getSourcePath("test/sqlite/testdata/embedded_python.c"), archivePaths[0], "-lsqlite3", "-lm", "-lz", "-lexpat"))
	for _, state := range []string{"uninitialized", "released", "held", "finalized"} {
		command := harness.NewCommand(t, programPath, harness.BuildExtension(t), state)
		command.Env = append(command.Environ(), "PYTHONHOME=/usr")
		runCommand(t, command)
	}
}

func TestShellStoresNothingAfterAFailedOpen(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runShell := func(lines ...string) (string, error) {
		shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"))
		shell.Stdin = strings.NewReader(".load " + harness.BuildExtension(t) + "\n" + strings.Join(lines, "\n") + "\n" + createItems + ";\nSELECT 'created';\n")
		output, err := shell.Output()
		return string(output), err
	}
	output, err := runShell(".connection 1", ".open file:missing?vfs=picket&mode=rw")
	require.Error(t, err)
	require.Empty(t, output)

	for _, statement := range []string{"SELECT 1 WHERE 0;", "ATTACH 'file:attached?vfs=picket' AS other;", "ATTACH 'file:missing?vfs=picket&mode=rw' AS other;"} {
		output, _ = runShell(".open file:orders?vfs=picket", statement, ".connection 1") // The failed ATTACH sets the exit status.
		require.Equal(t, "created\n", output, statement)
	}

	for _, lines := range [][]string{
		{".open file:orders?vfs=picket&mode=readwrite"},
		{".connection 1", ".open file:orders?cache=none&vfs=picket"},
	} {
		output, err = runShell(lines...)
		require.Error(t, err, lines)
		require.Empty(t, output, lines)
	}

	for _, line := range []string{".open :memory:", ".open file:local?mode=readwrite"} {
		output, err = runShell(".open file:orders?vfs=picket", line)
		require.NoError(t, err, line)
		require.Equal(t, "created\n", output, line)
	}
}

func TestLastErrorWithTwoCopiesOfSQLite(t *testing.T) {
	t.Parallel()
	runCommand(t, harness.NewCommand(t, compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/copies.c")), harness.BuildExtension(t)))
}

// buildRefusingExtension returns an extension whose commits to a name that starts with r fail as in an outage.
func buildRefusingExtension(t *testing.T) string {
	t.Helper()
	return harness.BuildPatchedExtension(t, harness.Patch{
		Path: "internal/client/volume/transaction.go", Function: "Commit",
		Statement: `if name := t.committer.name; name[0] == 'r' { return fmt.Errorf("commit to %q: %w", name, quorum.ErrUnavailable) }`,
	})
}
