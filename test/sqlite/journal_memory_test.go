package sqlite_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func countUnlinkedFiles(t *testing.T) int {
	process, err := procfs.Self()
	require.NoError(t, err)
	targets, err := process.FileDescriptorTargets()
	require.NoError(t, err)
	return strings.Count(strings.Join(targets, "\n"), " (deleted)")
}

// Each journal would take 2 MiB of memory, and nine of them reach the limit of the process.
func TestJournalsSpillBeyondProcessLimit(t *testing.T) {
	const databaseCount, unspilledCount = 14, 9
	cluster := startCluster(t)
	connections := make([]*connection, databaseCount)
	for index := range connections {
		connections[index] = openConnection(t, cluster, fmt.Sprint("rewritten", index))
		connections[index].executeStatements(createItems, insertItems("item", 1200, 900))
	}
	for range 2 { // The second round needs the memory that the first has returned.
		initialCount := countUnlinkedFiles(t)
		for _, c := range connections {
			c.executeStatements("BEGIN", "UPDATE item SET value = upper(value)")
		}
		require.Equal(t, databaseCount-unspilledCount, countUnlinkedFiles(t)-initialCount)
		for _, c := range connections {
			c.executeStatements("ROLLBACK")
			c.expectOutput(countItems+" WHERE value = lower(value)", "1200")
		}
	}
}
