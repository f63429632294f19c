package sqlite_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// Only the extension serves a miss by filling the cache, while other threads commit to the same blocks.
func TestConcurrentMissesKeepSnapshotsAndCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, pageSize := range []string{"1024", "4096", "16384"} {
		command := cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/concurrent_misses.py"), harness.BuildExtension(t), pageSize)
		require.Equal(t, "0 1800\n", runCommand(t, command), pageSize)
	}
}
