package sqlite_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

const sumItems = "SELECT count(*), sum(length(value)), sum(unicode(substr(value, -1))) FROM item"

func TestWALModePersists(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, journalMode := range []string{"wal", "delete", "wal"} {
		writer := cluster.StartClient(harness.Extension, "orders")
		writer.ExpectOutput("PRAGMA journal_mode="+journalMode, journalMode)
		writer.MustClose()
		expectStored(cluster, "orders", "PRAGMA journal_mode", journalMode)
	}
}

// The data exceeds the memory of the WAL, so frames and pre-images spill.
func TestWALReadersKeepSnapshots(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const database = "orders?_journal_mode=WAL&_cache_size=5&_busy_timeout=0"
	writer := openConnection(t, cluster, database)
	writer.executeStatements(createItems, insertItems("item", 10_000, 1000))

	readers := map[*connection]string{}
	for _, statement := range []string{
		"UPDATE item SET value = upper(value)", "DELETE FROM item WHERE id > 100", "VACUUM", insertItems("item", 3000, 900),
	} {
		reader := openConnection(t, cluster, database)
		readers[reader] = reader.executeStatements("BEGIN", sumItems)
		writer.executeStatements(statement, "PRAGMA wal_checkpoint(PASSIVE)")
	}
	require.Contains(t, writer.executeStatements("PRAGMA wal_checkpoint(TRUNCATE)")[:2], "1|")
	for reader, expected := range readers {
		reader.expectOutput(sumItems, expected)
		reader.expectOutput("PRAGMA integrity_check", "ok")
		reader.expectError("DELETE FROM item", sqlite3.ErrBusy)
		reader.close()
		writer.executeStatements("PRAGMA wal_checkpoint(PASSIVE)")
	}
	writer.expectOutput("PRAGMA wal_checkpoint(TRUNCATE)", "0|0|0")
	expected := writer.executeStatements(sumItems)
	writer.close()
	expectStored(cluster, "orders", sumItems, expected)
}

// To create a root page, auto_vacuum moves an unwritten page away and reads its position, which has a frame from before the truncation.
func TestWALReadOfTruncatedPage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	writer := openConnection(t, cluster, "orders?_auto_vacuum=FULL&_journal_mode=WAL")
	writer.executeStatements(createItems, insertItems("item", 500, 1000), "DELETE FROM item",
		"BEGIN", insertItems("item", 50, 1000), "CREATE INDEX by_value ON item(value)", "COMMIT")
	writer.close()
	expectStored(cluster, "orders", countItems, "50")
}

// An ascending update that exceeds the page cache leaves its first frames only as deltas in the volume's transaction.
func TestWALFramesOfSoleConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const (
		update      = "UPDATE item SET value = substr(value, 1, length(value) - 1) || 'A'"
		updateTail  = "UPDATE item SET value = substr(value, 1, length(value) - 1) || 'B' WHERE id > 150"
		updateFirst = "UPDATE item SET value = substr(value, 1, length(value) - 1) || 'C' WHERE id = 1"
		updateHead  = update + " WHERE id < 100"
	)
	scripts := map[string][]string{
		"commit":    {"BEGIN", update, "COMMIT"},
		"read":      {"BEGIN", update, sumItems, "COMMIT"},
		"rewrite":   {"BEGIN", update, update + " || 'A'", "COMMIT"},
		"rollback":  {"BEGIN", update, "ROLLBACK", updateFirst},
		"savepoint": {"BEGIN", updateHead, "SAVEPOINT tail", updateTail, "ROLLBACK TO tail", "COMMIT"},
		"shrink":    {"DELETE FROM item WHERE id > 20", "VACUUM"},
	}
	for name, script := range scripts {
		for _, lockingMode := range []string{"NORMAL", "EXCLUSIVE"} {
			parameters := "?_journal_mode=WAL&_cache_size=5&_locking_mode=" + lockingMode
			writer := openConnection(t, cluster, name+lockingMode+parameters)
			local := takeConnection(t, openLocalPool(t, t.TempDir()+"/local"+parameters))
			statements := slices.Concat([]string{createItems, insertItems("item", 300, 300)}, script, []string{sumItems})
			expected := local.executeStatements(statements...)
			require.Equal(t, expected, writer.executeStatements(statements...), "%s in locking mode %s", name, lockingMode)
			writer.close()
			expectStored(cluster, name+lockingMode, sumItems, expected)
		}
	}

	const database = "joined?_journal_mode=WAL&_cache_size=5"
	writer := openConnection(t, cluster, database)
	previous := writer.executeStatements(createItems, insertItems("item", 300, 300), sumItems)
	writer.executeStatements("BEGIN", update)
	reader := openConnection(t, cluster, database)
	reader.executeStatements("BEGIN", countItems)
	writer.executeStatements("COMMIT")
	reader.expectOutput(sumItems, previous)
	writer.expectOutput("SELECT count(*) FROM item WHERE value GLOB '*A'", "300")
}

// SQLite writes no frame for a page that it truncates, so secure_delete leaves its content.
func TestShrinkingWALCommitKeepsNoDeletedRows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"idle", "reading"}, func(t *testing.T, name string) {
		database := name + "?_auto_vacuum=FULL&_journal_mode=WAL&_secure_delete=ON&_cache_size=5"
		writer := openConnection(t, cluster, database)
		writer.executeStatements(createItems, insertItems("item", 300, 1000), "UPDATE item SET value = 'secret' || value")
		writer.close()
		writer, other := openConnection(t, cluster, database), openConnection(t, cluster, database)
		expected := other.executeStatements(sumItems)
		if name == "reading" {
			other.executeStatements("BEGIN", sumItems)
		}
		writer.executeStatements("DELETE FROM item")
		require.False(t, bytes.Contains(exportDatabase(t, cluster, name), []byte("secret")), "the export has a deleted row")
		if name == "reading" {
			other.expectOutput(sumItems, expected)
			// The database grows again by free pages, which have no frames.
			writer.executeStatements("PRAGMA secure_delete=OFF", "PRAGMA auto_vacuum=INCREMENTAL", "PRAGMA cache_size=1000", "BEGIN", insertItems("item", 400, 1000), "DELETE FROM item", "COMMIT")
			other.expectOutput(sumItems, expected)
			other.expectOutput("PRAGMA integrity_check", "ok")
		}
	})
}

// Beside an empty WAL, SQLite takes the database's size from the file, after its read lock.
func TestShrinkingWALCommitKeepsSizeOfSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runCommand(t, cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/wrapper.c")), harness.BuildExtension(t), "shrink"))
}

// Readers can keep the WAL from restarting for hours, and every connection has an index of its own.
func TestWALIndexMemoryDoesNotGrowWithFrameCount(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runCommand(t, cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/index_memory.c")), harness.BuildExtension(t)))
}

// The writer's index would otherwise keep a long hash chain beyond the new end of the WAL, which SQLite takes for corruption.
func TestWALRestartByAnotherConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	writer, other := openConnection(t, cluster, "orders?_journal_mode=WAL"), openConnection(t, cluster, "orders?_journal_mode=WAL")
	other.executeStatements(createItems, insertItem)
	writer.executeStatements(slices.Repeat([]string{insertItem}, 10)...)
	other.executeStatements("PRAGMA wal_checkpoint(TRUNCATE)", insertItem)
	writer.executeStatements(insertItem)
	other.expectOutput(countItems, "13")
}
