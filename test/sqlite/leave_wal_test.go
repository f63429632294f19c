package sqlite_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// A commit in WAL mode needs only a shared lock, which SQLite does not exclude while it leaves that mode.
func TestLeavingWALModeKeepsOtherCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/leave_wal.c"))
	for scenario, expected := range map[string]struct{ codes, rowCount string }{
		"before-pragma":   {"0 0", "3"},
		"before-reserved": {"0 5", "3"},
		"after-reserved":  {"5 0", "2"},
		"in-busy-handler": {"0 5", "3"},
	} {
		t.Run(scenario, func(t *testing.T) {
			assert.Equal(t, expected.codes, runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), scenario)))
			reader := openConnection(t, cluster, scenario)
			reader.expectOutput("PRAGMA integrity_check", "ok")
			reader.expectOutput(countItems, expected.rowCount)
			reader.expectOutput("PRAGMA journal_mode", "delete")
		})
	}
}
