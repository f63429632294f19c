package sqlite_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/test/harness"
)

const createOtherItems = "CREATE TABLE other.entry(value)"

func formatAttach(cluster *harness.Cluster, name string) string {
	return fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s' AS other", name, cluster.ClientConfigPath)
}

func TestWriteToTwoDatabasesIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, [][2]string{{"delete", "delete"}, {"memory", "memory"}, {"wal", "delete"}, {"delete", "wal"}, {"wal", "wal"}}, func(t *testing.T, modes [2]string) {
		name := modes[0] + "-" + modes[1]
		c := openConnection(t, cluster, name+"?_cache_size=5")
		c.executeStatements(formatAttach(cluster, name+"-other"), "PRAGMA main.journal_mode="+modes[0], "PRAGMA other.journal_mode="+modes[1],
			createItems, createOtherItems, insertItems("item", 1, 1), "INSERT INTO entry SELECT value FROM item")

		c.executeStatements("BEGIN", insertItems("item", 100, 1000), insertItems("entry", 100, 1000))
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		require.Contains(t, c.executeStatements("PRAGMA picket_last_error"), "two Picket databases")
		c.expectOutput("SELECT count(*) FROM item, entry", "1")

		expected := "1"
		if modes[1] != "wal" {
			c.executeStatements("BEGIN IMMEDIATE", insertItems("item", 1, 1), "COMMIT")
			expected = "2"
		}
		c.close()
		expectStored(cluster, name, countItems, expected)
		expectStored(cluster, name+"-other", "SELECT count(*) FROM entry", "1")
	})
}

func TestWriteToLocalAndPicketDatabases(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	writeBoth := []string{createItems, createOtherItems, "BEGIN", insertItems("item", 3, 1), insertItems("entry", 5, 1), "COMMIT"}

	c := openConnection(t, cluster, "main")
	c.executeStatements(fmt.Sprintf("ATTACH 'file:%s?vfs=unix' AS other", filepath.Join(t.TempDir(), "other.db")))
	c.executeStatements(writeBoth...)
	c.expectOutput("SELECT count(*) FROM item, entry", "15")
	c.close()
	expectStored(cluster, "main", countItems, "3")

	c = takeConnection(t, openLocalPool(t, filepath.Join(t.TempDir(), "main.db")))
	c.executeStatements(formatAttach(cluster, "attached"))
	c.executeStatements(writeBoth...)

	// An unqualified PRAGMA bypasses the VFS of an attached database.
	c.executeStatements("PRAGMA journal_mode=OFF")
	c.expectError(insertItems("entry", 1, 1), sqlite3.ErrIoErr)
	require.Contains(t, c.executeStatements("PRAGMA other.picket_last_error"), "journal_mode=OFF")
	c.executeStatements("PRAGMA journal_mode=MEMORY")
	c.expectOutput("PRAGMA other.journal_mode=WAL", "wal")
	c.close()
	expectStored(cluster, "attached", "SELECT count(*) FROM entry", "5")
}

// The file size limit of the script fails a local database's commit after Picket has committed.
func TestFailedLocalCommitUndoesPicketCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, name := range []string{"picket", "local", filepath.Join(t.TempDir(), "main.db")} {
		runHostScript(t, cluster, "undo_commit", name)
		expectStored(cluster, name, countItems, "100")
	}
}
