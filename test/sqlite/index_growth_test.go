package sqlite_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestOverlappingReadersBoundAddressSpace(t *testing.T) {
	t.Parallel()
	const maxGrowthMiB = 256
	command := harness.StartCluster(t, "--monitors", "1").NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/wal_index_growth.py"), harness.BuildExtension(t))
	command.Env = append(command.Env, "MALLOC_ARENA_MAX=1", "GOMAXPROCS=2") // Each thread would add a stack and an arena.
	growthMiB, err := strconv.Atoi(harness.MustRunCommand(t, command))
	require.NoError(t, err)
	require.LessOrEqual(t, growthMiB, maxGrowthMiB)
}
