package sqlite_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestShellReportsFailedReads(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		creator := openConnection(t, cluster, mode+"?_journal_mode="+mode)
		creator.executeStatements(createItems, "INSERT INTO item(value) VALUES (zeroblob(3000)), (zeroblob(3000))")
		creator.close()
		loadCommand := ".load " + extensionPath
		var loadArguments []string
		openCommand, schema := ".open file:"+mode+"?vfs=picket", "main"
		// The last line of the output is 0 if no request has failed.
		runShell := func(requestNumber int, input string, arguments ...string) (string, error) {
			shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"), append(arguments, loadArguments...)...)
			shell.Dir = t.TempDir()
			shell.Stdin = strings.NewReader(fmt.Sprintf("%s\n%s\nPRAGMA %s.picket_fail_%d;\n%s\nPRAGMA %[3]s.picket_fail_0;\n", loadCommand, openCommand, schema, requestNumber, input))
			output, err := shell.Output()
			return string(output), err
		}
		for _, command := range []string{".clone copy.db", ".sha3sum", ".tables"} {
			for option, input := range map[string]string{"-bail": command + "\n.print continued", "-batch": ".bail on\n" + command + "\nSELECT 'continued';"} {
				expectedOutput, err := runShell(0, input, option)
				require.NoError(t, err, input)
				for requestNumber := 1; ; requestNumber++ {
					output, err := runShell(requestNumber, input, option)
					if err == nil {
						require.Equal(t, expectedOutput, output, "%q, request %d", input, requestNumber)
						require.Greater(t, requestNumber, 1, input)
						break
					}
					require.Less(t, requestNumber, 100, input)
					require.NotContains(t, output, "continued", "%q, request %d", input, requestNumber)
				}
			}
		}

		output, err := runShell(1, countItems+";\n"+countItems+";")
		require.Error(t, err)
		require.Equal(t, "0\n2\n1\n", output, "the shell must continue after a failed SQL statement")

		output, err = runShell(1, countItems+";\n.open file:"+mode+"?vfs=picket\n"+countItems+";")
		require.Error(t, err)
		require.Equal(t, "0\n2\n1\n", output, "the shell must continue after a failed SQL statement and .open")

		scriptPath := filepath.Join(t.TempDir(), "script.sql")
		require.NoError(t, os.WriteFile(scriptPath, []byte(countItems+";\n"+countItems+";\n"), 0o600))
		output, err = runShell(1, ".read "+scriptPath)
		require.Error(t, err)
		require.Equal(t, "0\n2\n1\n", output, "the shell must continue after a failed SQL statement of .read")

		findWrongOutput := func(command string) error {
			expectedOutput, err := runShell(0, command)
			require.NoError(t, err)
			for requestNumber := 1; ; requestNumber++ {
				if output, err := runShell(requestNumber, command); err == nil {
					return nil
				} else if !strings.HasPrefix(expectedOutput, output) {
					return fmt.Errorf("output %q, expected a prefix of %q", output, expectedOutput)
				}
			}
		}
		require.NoError(t, findWrongOutput(".sha3sum"))
		loadCommand = "SELECT load_extension('" + extensionPath + "');"
		require.NoError(t, findWrongOutput(".sha3sum"))
		for _, input := range []string{countItems + ";\n" + countItems + ";", ".read " + scriptPath} {
			output, err = runShell(1, input)
			require.Error(t, err)
			require.Equal(t, "\n0\n2\n1\n", output, "the shell must continue after a failed SQL statement")
		}

		loadArguments = []string{"-cmd", loadCommand}
		loadCommand = ""
		output, err = runShell(1, countItems+";\n"+countItems+";")
		require.Error(t, err)
		require.Equal(t, "\n0\n2\n1\n", output, "the shell must continue after a failed SQL statement")
		violation := findWrongOutput(".sha3sum")
		t.Run("load by an argument", func(t *testing.T) {
			knownbug.ExpectFailure(t, "after SELECT load_extension in an argument, a dot-command prints wrong output after a failed read", violation)
		})

		require.NoError(t, os.WriteFile(scriptPath, []byte(loadArguments[1]+"\n"), 0o600))
		loadArguments, loadCommand = nil, ".read "+scriptPath
		violation = findWrongOutput(".sha3sum")
		t.Run("load by .read", func(t *testing.T) {
			knownbug.ExpectFailure(t, "after SELECT load_extension in a file of .read, a dot-command prints wrong output after a failed read", violation)
		})

		const listTables = ".tables\n.print listed"
		loadCommand, openCommand, schema = ".load "+extensionPath, "ATTACH 'file:"+mode+"?vfs=picket' AS other;", "other"
		require.NoError(t, findWrongOutput(listTables))
		loadCommand = "SELECT load_extension('" + extensionPath + "');"
		violation = findWrongOutput(listTables)
		t.Run("attach without .open", func(t *testing.T) {
			knownbug.ExpectFailure(t, "after SELECT load_extension and no .open, a dot-command prints wrong output after a failed read", violation)
		})
	})
}

func TestShellSucceedsAfterFailedCheckpointAtClose(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	creator := openConnection(t, cluster, "closed?_journal_mode=wal")
	creator.executeStatements(createItems)
	creator.close()
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"), "-bail")
	shell.Dir = t.TempDir()
	const openDatabase = ".load %s\n.open file:closed?vfs=picket%s\n"
	takeover := fmt.Sprintf(openDatabase, extensionPath, "&takeover=1") + "SELECT value FROM item;\n"
	require.NoError(t, os.WriteFile(filepath.Join(shell.Dir, "takeover.sql"), []byte(takeover), 0o600))
	// The second shell takes the database over, so the checkpoint at the close of the first one fails.
	shell.Stdin = strings.NewReader(fmt.Sprintf(openDatabase, extensionPath, "") +
		"INSERT INTO item(value) VALUES ('stored');\n.system sqlite3 -bail <takeover.sql\n")
	require.Equal(t, "stored", strings.TrimSpace(runCommand(t, shell)))
}
