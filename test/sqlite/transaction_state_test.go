package sqlite_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// openCursor leaves query at its first row, and returns a function that closes it.
func (c *connection) openCursor(t *testing.T, query string) (closeCursor func()) {
	t.Helper()
	rows, err := c.QueryContext(t.Context(), query)
	require.NoError(t, err)
	closeCursor = func() { require.NoError(t, errors.Join(rows.Close(), rows.Err())) }
	t.Cleanup(func() { _ = rows.Close() })
	require.True(t, rows.Next())
	return closeCursor
}

// The super-journal makes the VFS store the commit before SQLite truncates the spilled pages.
func TestShrinkingToPreviousSizeKeepsNoSpilledPages(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"ROLLBACK TO batch", "DELETE FROM item WHERE id > 1"}, func(t *testing.T, undo string) {
		name := undo[:6]
		c := openConnection(t, cluster, name+"?_auto_vacuum=FULL")
		c.executeStatements(formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other"), createOtherItems, createItems, "PRAGMA cache_size=5",
			"BEGIN IMMEDIATE", insertItem, "SAVEPOINT batch", insertItems("item", 100, 3000), undo, "COMMIT")
		require.Equal(t, c.executeStatements("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"), strconv.Itoa(len(exportDatabase(t, cluster, name))))
		c.close()
		expectStored(cluster, name, countItems, "1")
	})
}

// The imported file has zeros after its last page, as SQLITE_FCNTL_CHUNK_SIZE leaves them, and the transaction spills into those.
func TestAutoVacuumKeepsNoSpilledPagesAfterTheLastPage(t *testing.T) {
	t.Parallel()
	cluster, sourcePath := startCluster(t), filepath.Join(t.TempDir(), "source.db")
	takeConnection(t, openLocalPool(t, sourcePath)).executeStatements("PRAGMA auto_vacuum=FULL", "VACUUM", createItems)
	require.NoError(t, os.Truncate(sourcePath, 1<<20))
	cluster.MustRunPicket("db", "import", sourcePath, "orders")
	c := openConnection(t, cluster, "orders")
	c.executeStatements(formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other"), createOtherItems, "PRAGMA cache_size=5",
		"BEGIN IMMEDIATE", insertItem, insertItems("item", 100, 3000), "DELETE FROM item WHERE id > 1", "COMMIT")
	require.Equal(t, c.executeStatements("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"), strconv.Itoa(len(exportDatabase(t, cluster, "orders"))))
	c.close()
	expectStored(cluster, "orders", countItems, "1")
}

// Beside the cursor SQLite keeps the file's size in memory, and does not extend the file for the free pages of the second commit.
func TestCommitKeepsBytesAfterTheLastPageAsSQLiteDoes(t *testing.T) {
	t.Parallel()
	cluster, sourcePath := startCluster(t), filepath.Join(t.TempDir(), "source.db")
	takeConnection(t, openLocalPool(t, sourcePath)).executeStatements("PRAGMA auto_vacuum=INCREMENTAL", "VACUUM", createItems, insertItems("item", 3, 1))
	require.NoError(t, os.Truncate(sourcePath, 1<<20))
	cluster.MustRunPicket("db", "import", sourcePath, "orders")
	c := openConnection(t, cluster, "orders")
	c.executeStatements(formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other"), createOtherItems, "PRAGMA secure_delete=OFF")
	closeCursor := c.openCursor(t, "SELECT id FROM item")
	c.executeStatements("BEGIN IMMEDIATE", insertItem, "COMMIT", "BEGIN", insertItems("item", 1, 50000), "DELETE FROM item WHERE id > 4", "COMMIT")
	closeCursor()
	c.close()
	expectStored(cluster, "orders", countItems, "4")
	require.Len(t, exportDatabase(t, cluster, "orders"), 1<<20)
}

// The hidden ROLLBACK keeps the Picket database's write lock, so its next write makes no lock call.
func TestUnjournaledWriteAfterHiddenRollbackIsRefused(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"unix", "off"}, {"picket", "delete"}})
	closeCursor := c.openCursor(t, "SELECT value FROM entry")
	c.executeStatements("BEGIN", insertItems("entry", 1, 1), setExclusiveLockingMode, "ROLLBACK", insertItem, "BEGIN", insertItems("entry", 1, 1), insertItem)
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	closeCursor()
	c.expectOutput("SELECT count(*) FROM item, entry", "2")
}

// In exclusive PERSIST mode an empty COMMIT raises the data version without SQLITE_FCNTL_COMMIT_PHASETWO.
func TestEmptyCommitAfterHiddenRollbackInExclusiveMode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := openTwoDatabases(t, cluster, "orders", [2]databaseSetup{{"unix", "delete"}, {"picket", "persist"}})
	c.executeStatements("PRAGMA other.cache_size=5")
	closeCursor := c.openCursor(t, "SELECT value FROM entry")
	c.executeStatements("BEGIN", insertItems("entry", 100, 3000), setExclusiveLockingMode, "ROLLBACK",
		"BEGIN IMMEDIATE", setExclusiveLockingMode, "COMMIT", "BEGIN IMMEDIATE", countOtherItems, "ROLLBACK")
	closeCursor()
	c.executeStatements(insertItems("entry", 1, 1))
	openConnection(t, cluster, "orders-other?mode=ro").expectOutput(countOtherItems, "2")
}

// The cursor delays the unlock of the Picket database after its failed commit.
func TestLocalWALCommitsAfterFailedCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	c := openLocalMain(t)
	c.executeStatements("PRAGMA journal_mode=WAL", createItems, insertItem, "CREATE TEMP TABLE staging(value)",
		"ATTACH 'file:orders?vfs=picket&config="+configPath+"' AS other", createOtherItems)
	closeCursor := c.openCursor(t, "SELECT value FROM item")
	c.executeStatements("BEGIN", insertItems("entry", 1, 1), insertItems("staging", 1, 1))
	refuseRequests(proxies, true, false)
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	refuseRequests(proxies, false, false)
	c.executeStatements(insertItem)
	closeCursor()
	c.expectOutput(countItems, "2")
}

// The reader has an uncommitted Picket change, and its SELECT spills the writer's pages from their shared cache.
func TestSpillOfSharedLocalCacheIsNotRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"wal", "off"}, func(t *testing.T, journalMode string) {
		uri := "file:" + filepath.Join(t.TempDir(), "shared.db") + "?cache=shared"
		reader, writer := openConnection(t, cluster, journalMode), takeConnection(t, openLocalPool(t, uri))
		writer.executeStatements("PRAGMA journal_mode="+journalMode, "CREATE TABLE entry(value)", "CREATE TABLE lookup(value)", insertItems("lookup", 100, 3000))
		reader.executeStatements(createItems, "ATTACH '"+uri+"&vfs=unix' AS other", "BEGIN", insertItem)
		writer.executeStatements("BEGIN", insertItems("entry", 20, 3000), "PRAGMA cache_size=5")
		_, err := reader.ExecContext(t.Context(), "SELECT max(value) FROM lookup")
		require.NoError(t, err)
		reader.executeStatements("COMMIT")
		writer.executeStatements("COMMIT")
		reader.expectOutput("SELECT count(*) FROM item, entry", "20")

		// The guard still applies once the reader is the cache's writer.
		reader.executeStatements("BEGIN", insertItem, insertItems("entry", 1, 1))
		reader.expectError("COMMIT", sqlite3.ErrIoErr)
		reader.expectOutput("SELECT count(*) FROM item, entry", "20")
	})
}

// The rollback of TEMP deletes the local super-journal, which the journal of scratch names in SQLite 3.40. versions.sh runs that.
// With nolock=1 the commit fails at its first write, and otherwise when the nodes refuse it.
func TestFailedCommitRollsBackTemporaryDatabaseAfterTemp(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	runForEach(t, []int{0, 1}, func(t *testing.T, noLock int) {
		name := fmt.Sprint("orders", noLock)
		takeConnection(t, openPoolWithConfig(t, configPath, name)).executeStatements("CREATE TABLE entry(value)")
		c := openLocalMain(t)
		c.executeStatements(createItems, "ATTACH '' AS scratch", fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s&nolock=%d' AS other", name, configPath, noLock))
		for _, schema := range []string{"temp", "scratch"} {
			c.executeStatements("PRAGMA "+schema+".cache_size=10", "CREATE TABLE "+schema+".staging(value)", insertItems(schema+".staging", 500, 1000))
		}
		c.executeStatements("BEGIN IMMEDIATE", insertItems("entry", 1, 1), "UPDATE scratch.staging SET value = NULL", "UPDATE temp.staging SET value = NULL")
		refuseRequests(proxies, true, false)
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		refuseRequests(proxies, false, false)
		c.expectOutput("SELECT count(value) FROM scratch.staging", "500")
	})
}
