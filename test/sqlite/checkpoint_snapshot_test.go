package sqlite_test

import (
	"database/sql"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// If a connection has not opened its WAL, a checkpoint opens it with a read. After BEGIN, that read's snapshot outlasts the checkpoint.
func TestWALCheckpointKeepsItsConnectionsSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"PASSIVE", "FULL", "RESTART", "TRUNCATE"}, func(t *testing.T, mode string) {
		runCheckpoint := func(pool *sql.DB, preparation string) string {
			reader, writer := takeConnection(t, pool), takeConnection(t, pool)
			reader.executeStatements(createItems, "PRAGMA journal_mode=WAL")
			writer.executeStatements(insertItems("item", 1, 1), "PRAGMA "+preparation)
			result := reader.executeStatements("PRAGMA busy_timeout=0", "BEGIN", "PRAGMA wal_checkpoint("+mode+")")
			writer.executeStatements(insertItems("item", 1, 1), insertItems("item", 1, 1))
			result += ", item count " + reader.executeStatements(countItems)
			reader.executeStatements("COMMIT")
			reader.expectOutput(countItems, "3")
			return result
		}
		for _, preparation := range []string{"page_count", "wal_checkpoint"} {
			expected := runCheckpoint(openLocalPool(t, filepath.Join(t.TempDir(), "local.db")), preparation)
			require.Equal(t, expected, runCheckpoint(openPool(t, cluster, mode+preparation), preparation), preparation)
		}
	})
}
