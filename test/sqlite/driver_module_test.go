package sqlite_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// An application can select a later mattn/go-sqlite3, whose private fields differ.
func TestDriverWithRenamedFieldsOfItsModule(t *testing.T) {
	t.Parallel()
	requireSQLiteHeader(t)
	cluster, workspaceDirectory := startCluster(t), t.TempDir()
	moduleDirectory := filepath.Join(workspaceDirectory, "module")
	require.NoError(t, os.CopyFS(moduleDirectory, os.DirFS(filepath.Dir(findDriverSQLite(t)))))
	sourcePaths, err := filepath.Glob(filepath.Join(moduleDirectory, "*.go"))
	require.NoError(t, err)
	require.NotEmpty(t, sourcePaths)
	fieldPattern := regexp.MustCompile(`\b(cls|ctx|tailOffset)\b`)
	for _, path := range sourcePaths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, fieldPattern.ReplaceAll(source, []byte("${1}Renamed")), 0o600))
	}
	programPath := filepath.Join(workspaceDirectory, "program")
	for _, arguments := range [][]string{
		{"work", "init", moduleDirectory, harness.GetRootDirectory()},
		{"build", "-buildvcs=false", "-tags", "libsqlite3", "-o", programPath, getSourcePath("examples/go")}, // The tag saves the compilation of SQLite.
	} {
		command := harness.NewCommand(t, "go", arguments...)
		command.Dir = workspaceDirectory
		harness.MustRunCommand(t, command)
	}
	require.Equal(t, "1", harness.MustRunCommand(t, cluster.NewCommand(programPath)))
}
