package sqlite_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// expectExactSize checks that the volume holds no page beyond the database's last.
func expectExactSize(t *testing.T, client *harness.Client) {
	t.Helper()
	client.MustExecute("PRAGMA wal_checkpoint")
	require.Contains(t, client.MustExecute("PRAGMA picket_status"),
		fmt.Sprintf(`"size_bytes":%s,`, client.MustExecute("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")))
}

func TestPageSizeChanges(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, interfaces, func(t *testing.T, clientInterface harness.Interface) {
		name := string(clientInterface)
		writer := cluster.StartClient(clientInterface, name)
		writer.MustExecute(createItems)
		for _, pageSize := range []string{"512", "65536", "1024", "32768", "2048", "8192", "16384", "4096"} {
			writer.MustExecute("PRAGMA journal_mode=DELETE", "PRAGMA page_size="+pageSize, "VACUUM")
			writer.ExpectOutput("PRAGMA page_size", pageSize)
			expectExactSize(t, writer)
			expected := writer.MustExecute("PRAGMA journal_mode=WAL", insertItems("item", 100, 700), sumItems)
			writer.MustClose()
			expectStored(cluster, name, sumItems, expected)
		}
	})
}

func TestShrinkAndRegrowth(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		for autoVacuum, shrink := range map[string]string{"NONE": "VACUUM", "FULL": "SELECT 1", "INCREMENTAL": "PRAGMA incremental_vacuum"} {
			name := journalMode + autoVacuum
			writer := cluster.StartClient(harness.Driver, name)
			writer.MustExecute("PRAGMA auto_vacuum="+autoVacuum, "PRAGMA journal_mode="+journalMode, createItems,
				insertItems("item", 6000, 1000), "DELETE FROM item WHERE id % 100", shrink)
			writer.ExpectOutput("SELECT page_count < 100 FROM pragma_page_count", "1")
			expectExactSize(t, writer)
			expected := writer.MustExecute(insertItems("item", 5000, 1100), sumItems)
			writer.MustClose()
			expectStored(cluster, name, sumItems, expected)
		}
	})
}

func TestFullTextSearchAndTemporaryFiles(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	writer := cluster.StartClient(harness.Extension, "documents")
	writer.MustExecute("PRAGMA temp_store=FILE", "PRAGMA cache_size=5", "PRAGMA temp.cache_size=5",
		"CREATE TEMP TABLE draft(value)", insertItems("draft", 5000, 1000),
		"CREATE VIRTUAL TABLE document USING fts5(value)",
		"INSERT INTO document SELECT 'word' || (rowid % 10) || ' ' || value FROM draft ORDER BY value")
	writer.MustClose()
	cluster.StartClient(harness.Extension, "documents").ExpectOutput("SELECT count(*) FROM document('word3')", "500")
}

func TestVacuumInto(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	path := filepath.Join(t.TempDir(), "copy.db")
	writer := cluster.StartClient(harness.Extension, "source")
	expected := writer.MustExecute("PRAGMA journal_mode=WAL", createItems, insertItems("item", 1000, 1000), sumItems)
	writer.MustExecute("VACUUM INTO 'file:copy?vfs=picket'", fmt.Sprintf("VACUUM INTO 'file:%s?vfs=unix'", path))
	expectStored(cluster, "copy", sumItems, expected)
	local := takeConnection(t, openLocalPool(t, path))
	local.expectOutput(sumItems, expected)
}

func TestJournalModeOffIsDeclined(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, interfaces, func(t *testing.T, clientInterface harness.Interface) {
		client := cluster.StartClient(clientInterface, string(clientInterface))
		for _, journalMode := range []string{"delete", "memory", "wal"} {
			client.MustExecute("PRAGMA journal_mode=" + journalMode)
			client.ExpectOutput("PRAGMA journal_mode=OFF", journalMode)
			client.ExpectOutput("PRAGMA main.journal_mode='o'", journalMode)
		}
		require.Contains(t, client.MustExecute("PRAGMA picket_last_error"), "journal_mode=OFF")
	})
}

func TestWritingWithoutLocksIsDeclined(t *testing.T) {
	t.Parallel()
	connection := openConnection(t, startCluster(t), "orders?nolock=1")
	connection.expectError(createItems, sqlite3.ErrIoErr)
	require.Contains(t, connection.executeStatements("PRAGMA picket_last_error"), "nolock=1")
}
