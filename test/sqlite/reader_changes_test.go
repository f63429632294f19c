package sqlite_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// On a local file, the lock of a reader in WAL mode would prevent most of these changes.
func TestReaderFollowsFormatChanges(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, interfaces, func(t *testing.T, readerInterface harness.Interface) {
		name := string(readerInterface)
		owner, reader := openConnection(t, cluster, name), cluster.StartClient(readerInterface, name+"?mode=ro")
		reader.ExpectOutput("SELECT count(*) FROM sqlite_schema", "0")
		owner.executeStatements("PRAGMA page_size=1024", createItems)
		for index, change := range []string{
			"VACUUM", "PRAGMA journal_mode=WAL", "VACUUM", "ALTER TABLE item ADD COLUMN extra DEFAULT 7",
			"PRAGMA journal_mode=DELETE; PRAGMA page_size=65536; VACUUM", "PRAGMA page_size=512; PRAGMA auto_vacuum=FULL; VACUUM; PRAGMA journal_mode=WAL",
			"DELETE FROM item", "CREATE INDEX item_value ON item(value)", "PRAGMA journal_mode=DELETE; PRAGMA page_size=8192; VACUUM",
		} {
			owner.executeStatements(append(strings.Split(change, "; "), insertItems("item", 40, 700))...)
			for _, query := range []string{"SELECT * FROM item ORDER BY value", "PRAGMA page_size", "PRAGMA page_count", "PRAGMA schema_version", "PRAGMA integrity_check"} {
				reader.ExpectOutput(query, owner.executeStatements(query))
			}
			// SQLite refuses some of these, depending on the mode.
			_, err := reader.Execute([]string{"PRAGMA journal_mode=WAL", "PRAGMA wal_checkpoint(TRUNCATE)", "PRAGMA journal_mode=DELETE"}[index%3])
			require.Contains(t, []int{0, int(sqlite3.ErrReadonly)}, sqlclient.GetCode(err), "after %s: %v", change, err)
		}
		path := filepath.Join(t.TempDir(), "copy.db")
		reader.MustExecute(fmt.Sprintf("VACUUM INTO 'file:%s?vfs=unix'", path))
		takeConnection(t, openLocalPool(t, path)).expectOutput(countItems, owner.executeStatements(countItems))
		reader.MustClose()
	})
}

// Each file has the same schema cookie, which is all that SQLite compares. They differ in root pages, or only in an overflow page.
func TestReaderNoticesReplacedSchema(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	padding := "/*" + strings.Repeat("-", 9000) + "*/"
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		var readers []*harness.Client
		for index, tables := range [][]string{{"item(x, y)", "other(x)"}, {"other(x)", "item(" + padding + "x, y)"}, {"other(x)", "item(" + padding + "y, x)"}} {
			path := filepath.Join(t.TempDir(), "source.db")
			source := takeConnection(t, openLocalPool(t, path))
			source.executeStatements("CREATE TABLE "+tables[0], "CREATE TABLE "+tables[1], "INSERT INTO other VALUES ('other')",
				fmt.Sprintf("INSERT INTO item(x, y) VALUES (%d, 'y')", index), "PRAGMA journal_mode="+mode)
			source.close()
			cluster.MustRunPicket("db", "import", path, mode, "--overwrite")
			for _, readerInterface := range interfaces[len(readers):] {
				readers = append(readers, cluster.StartClient(readerInterface, mode+"?mode=ro"))
			}
			for _, reader := range readers {
				reader.ExpectOutput("SELECT x FROM item", fmt.Sprint(index))
			}
		}
	})
}

func importStatements(t *testing.T, cluster *harness.Cluster, name string, statements ...string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "source.db")
	const script = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])" // The driver lacks FTS5.
	runCommand(t, harness.NewCommand(t, harness.RequirePython(t), "-c", script, path, strings.Join(statements, ";")))
	cluster.MustRunPicket("db", "import", path, name, "--overwrite")
}

// The files of each case have equal schemas, and equal cookies of SQLite and of FTS5.
func TestReaderNoticesReplacedOptionsOfVirtualTables(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"UTF-8", "UTF-16le", "UTF-16be"}, func(t *testing.T, encoding string) {
		// The table's name and the end of the option are in overflow pages.
		table, padding := strings.Repeat("search", 40), strings.Repeat(" ", 600)
		var reader *harness.Client
		for index, weights := range []string{"9, 1", "1, 9"} {
			importStatements(t, cluster, encoding, "PRAGMA page_size=512; PRAGMA encoding='"+encoding+"'",
				"CREATE VIRTUAL TABLE "+table+" USING fts5(title, body); INSERT INTO "+table+" VALUES ('x', 'y'), ('y', 'x'), ('y', 'y'), ('y', 'y'), ('y', 'y')",
				fmt.Sprintf("INSERT INTO %[1]s(%[1]s, rank) VALUES ('rank', 'bm25(%s%s)')", table, padding, weights))
			if reader == nil {
				reader = cluster.StartClient(harness.Extension, encoding+"?mode=ro")
			}
			reader.ExpectOutput("SELECT rowid FROM "+table+"('x') ORDER BY rank LIMIT 1", fmt.Sprint(index+1))
		}
	})
	t.Run("R*Tree", func(t *testing.T) {
		reader := cluster.StartClient(harness.Extension, "boxes?mode=ro")
		for _, initialPageSize := range []string{"512", "4096"} { // It sets the size of a node.
			importStatements(t, cluster, "boxes", "PRAGMA page_size="+initialPageSize, "CREATE VIRTUAL TABLE box USING rtree(id, low, high)",
				"INSERT INTO box VALUES ("+initialPageSize+", 0, 1)", "PRAGMA page_size=8192", "VACUUM")
			reader.ExpectOutput("SELECT id FROM box WHERE low < 5", initialPageSize)
		}
	})
}

func expectFailedConnection(t *testing.T, client *harness.Client, expectedCause string) {
	t.Helper()
	for _, statement := range []string{countItems, countItems, "PRAGMA picket_check_connection"} {
		_, err := client.Execute(statement)
		require.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err), "%s returned error %v", statement, err)
		require.ErrorContains(t, err, expectedCause)
	}
}

func TestReaderFailsAfterAChangeOfEncoding(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	importStatements(t, cluster, "orders", createItems)
	reader := cluster.StartClient(harness.Extension, "orders?mode=ro")
	reader.ExpectOutput(countItems, "0")
	importStatements(t, cluster, "orders", "PRAGMA encoding='UTF-16le'", createItems, insertItems("item", 1, 1))
	expectFailedConnection(t, reader, "text encoding has changed")
	reader.MustClose()
	reader.ExpectOutput(countItems, "1")
}

func TestSnapshotConnectionEndsWithItsSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		owner := openConnection(t, cluster, mode+"?_journal_mode="+mode)
		owner.executeStatements(createItems, insertItems("item", 1, 1))
		cluster.MustRunPicket("snapshot", "create", mode, "nightly")
		active, idle := cluster.StartClient(harness.Extension, mode+"?snapshot=nightly"), cluster.StartClient(harness.Extension, mode+"?snapshot=nightly")
		idle.ExpectOutput(countItems, "1")
		owner.executeStatements(insertItems("item", 1, 1))
		active.ExpectOutput(countItems, "1")

		cluster.MustRunPicket("snapshot", "delete", mode, "nightly")
		expectFailedConnection(t, active, "snapshot has been deleted")
		cluster.MustRunPicket("snapshot", "create", mode, "nightly")
		expectFailedConnection(t, idle, "snapshot has been deleted")
		idle.MustClose()
		idle.ExpectOutput(countItems, "2")
	})
}

func TestReaderConnections(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		owner := openConnection(t, cluster, mode+"?_journal_mode="+mode)
		owner.executeStatements(createItems)
		cluster.MustRunPicket("snapshot", "create", mode, "empty")

		t.Run("exclusive mode would keep the first state", func(t *testing.T) {
			reader := openConnection(t, cluster, mode+"?mode=ro&_locking_mode=EXCLUSIVE")
			reader.expectOutput(countItems, "0")
			owner.executeStatements(insertItems("item", 1, 1))
			reader.expectOutput(countItems, "1")
			reader.expectOutput("PRAGMA locking_mode=EXCLUSIVE", "normal")
		})

		t.Run("a snapshot shares no cache with the live database", func(*testing.T) {
			client := cluster.StartClient(harness.Extension, mode+"?mode=ro&cache=shared")
			client.MustExecute("ATTACH 'file:" + mode + "?snapshot=empty&cache=shared' AS earlier")
			client.ExpectOutput("SELECT (SELECT count(*) FROM main.item), (SELECT count(*) FROM earlier.item)", "1|0")
		})

		t.Run("a pool outlives a deletion and a clone", func(t *testing.T) {
			name := mode + "-replaced"
			creator := openConnection(t, cluster, name+"?_journal_mode="+mode)
			creator.executeStatements(createItems, insertItems("item", 5, 1))
			creator.close()
			pool, rowCount := openPool(t, cluster, name+"?mode=ro"), 0
			require.NoError(t, pool.QueryRow(countItems).Scan(&rowCount))
			cluster.MustRunPicket("db", "delete", name)
			require.Error(t, pool.QueryRow(countItems).Scan(&rowCount))
			cluster.MustRunPicket("db", "clone", mode, name)
			require.Equal(t, sqlite3.ErrIoErr, getCode(pool.QueryRow(countItems).Scan(&rowCount)))
			require.NoError(t, pool.QueryRow(countItems).Scan(&rowCount))
			require.Equal(t, 1, rowCount)
		})

		t.Run("an attached reader follows the owner", func(*testing.T) {
			local := cluster.StartClient(harness.Extension, mode+"-main")
			local.MustExecute("CREATE TABLE copied(value)", "ATTACH 'file:"+mode+"?mode=ro' AS live")
			for range 2 {
				owner.executeStatements(insertItems("item", 1, 1))
				local.MustExecute("BEGIN IMMEDIATE", "DELETE FROM copied", "INSERT INTO copied SELECT value FROM live.item", "COMMIT")
				local.ExpectOutput("SELECT count(*) FROM copied", owner.executeStatements(countItems))
			}
		})
	})
}
