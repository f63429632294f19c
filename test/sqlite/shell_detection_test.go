package sqlite_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestRenamedShellStoresNothingAfterAFailedOpen(t *testing.T) {
	t.Parallel()
	cluster, extensionPath := startCluster(t), harness.BuildExtension(t)
	shellPath := filepath.Join(t.TempDir(), "console")
	require.NoError(t, os.Symlink(harness.RequireTool(t, "sqlite3"), shellPath)) // A copy could lose its libraries.
	for _, loadCommand := range []string{".load " + extensionPath, "SELECT load_extension('" + extensionPath + "');"} {
		for parameters, isValid := range map[string]bool{"missing?mode=rw": false, "orders?mode=invalid": false, "orders?mode=rwc": true} {
			shell := cluster.NewCommand(shellPath)
			shell.Stdin = strings.NewReader(loadCommand + "\n.open file:" + parameters + "&vfs=picket\nPRAGMA user_version=1;\nSELECT 'stored';\n")
			output, err := shell.Output()
			require.Equal(t, isValid, err == nil, "%s: %v", parameters, err)
			require.Equal(t, isValid, strings.Contains(string(output), "stored"), parameters)
		}
	}
}

// These settings of the connection that loads the extension fail the query that identifies the shell.
func TestLimitedShellStoresNothingAfterAFailedOpen(t *testing.T) {
	t.Parallel()
	cluster, extensionPath := startCluster(t), harness.BuildExtension(t)
	shellPath := filepath.Join(t.TempDir(), "console")
	require.NoError(t, os.Symlink(harness.RequireTool(t, "sqlite3"), shellPath))
	for _, limitCommand := range []string{".progress 1 --limit 100 --quiet", ".limit vdbe_op 100", ".limit column 2", ".limit sql_length 15", ".limit length 10"} {
		shell := cluster.NewCommand(shellPath)
		shell.Stdin = strings.NewReader(limitCommand + "\n.load " + extensionPath + "\n.open file:missing?mode=rw&vfs=picket\nPRAGMA user_version=1;\nSELECT 'stored';\n")
		output, err := shell.Output()
		require.Error(t, err, limitCommand)
		require.NotContains(t, string(output), "stored", limitCommand)
	}
}

func TestLoadKeepsTheLimitsOfItsConnection(t *testing.T) {
	t.Parallel()
	shellPath := harness.RequireTool(t, "sqlite3")
	listLimits := func(command string) string {
		return runCommand(t, harness.NewCommand(t, shellPath, ":memory:", ".limit length 1000", ".limit function_arg 2", command, ".limit"))
	}
	require.Equal(t, listLimits(".echo off"), listLimits(".load "+harness.BuildExtension(t)))
}

func TestProgramWithTheShellsNameContinuesAfterAFailedOpen(t *testing.T) {
	t.Parallel()
	programPath := filepath.Join(t.TempDir(), "sqlite3")
	require.NoError(t, os.Rename(compileC(t, getSourcePath("test/sqlite/testdata/open_fallback.c")), programPath))
	runCommand(t, startCluster(t).NewCommand(programPath, harness.BuildExtension(t)))
}
