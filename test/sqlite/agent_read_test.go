package sqlite_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// A rollback in WAL mode reads into pages that are in use. If a failed read left another page there, R*Tree would report SQLITE_CORRUPT.
func TestFailedReadThroughTheAgentLeavesThePage(t *testing.T) {
	t.Parallel()
	host := startCluster(t).NewHost()
	runCommand(t, host.NewCommand(harness.BuildPatchedProgram(t, "./cmd/picket", transientFailurePatches...), "agent", "--detach", "--idle-timeout", "5m"))
	results := runCommand(t, host.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/nested_failure.c")), harness.BuildExtension(t),
		"file:boxes?vfs=picket&share=host", "wal", "BEGIN; DELETE FROM box WHERE id BETWEEN 400 AND 470", "UPDATE box SET low = 450, high = 451 WHERE id = 50"))
	require.Subset(t, []string{"0", "10", "checks-fts4"}, strings.Fields(results))
}
