package sqlite_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// The WAL opens after the Picket database's write lock, and its write takes no lock of the index.
func TestLateExclusiveLocalWALIsRefused(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"unix", "delete"}, {"picket", "delete"}})
	c.executeStatements("PRAGMA main.journal_mode=WAL", "BEGIN", insertItems("entry", 1, 1), countItems, "PRAGMA main.locking_mode=EXCLUSIVE", insertItem)
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	c.expectOutput("SELECT count(*) FROM item, entry", "1")
}

// SQLite leaves MEMORY mode by a write without a journal.
func TestRefusedJournalModeChangesNoLocalFile(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"unix", "memory"}, {"picket", "delete"}})
	path := c.executeStatements("SELECT file FROM pragma_database_list WHERE name = 'main'")
	c.expectError("PRAGMA journal_mode=WAL", sqlite3.ErrIoErr)
	c.close()
	takeConnection(t, openLocalPool(t, path)).expectOutput("PRAGMA journal_mode", "delete")
}

func TestRollbackOfTwoDatabasesKeepsOpenStatement(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"picket", "delete"}, {"unix", "wal"}})
	c.executeStatements(insertItems("item", 2, 1))
	rows, err := c.QueryContext(t.Context(), "SELECT id FROM item")
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(rows.Close(), rows.Err())) }()
	require.True(t, rows.Next())
	c.executeStatements("BEGIN", insertItems("entry", 1, 1), insertItems("item", 100, 3000), "ROLLBACK")
	c.expectOutput(countItems, "3")
}

func TestBackupAfterExclusiveModeInsideTransaction(t *testing.T) {
	t.Parallel()
	source := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"unix", "delete"}, {"picket", "delete"}})
	destination := takeConnection(t, openLocalPool(t, filepath.Join(t.TempDir(), "copy.db")))
	source.executeStatements("BEGIN", countOtherItems, setExclusiveLockingMode, "COMMIT")
	require.NoError(t, source.Raw(func(sourceConnection any) error {
		return destination.Raw(func(destinationConnection any) error {
			backup, err := destinationConnection.(*sqlite3.SQLiteConn).Backup("main", sourceConnection.(*sqlite3.SQLiteConn), "other")
			if err != nil {
				return err
			}
			_, err = backup.Step(-1)
			return errors.Join(err, backup.Finish())
		})
	}))
	destination.expectOutput(countOtherItems, "1")
}

func TestIgnoredDefaultModeQueryWithEmptyResultCallbacks(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"unix", "delete"}, {"picket", "delete"}})
	c.executeStatements("PRAGMA empty_result_callbacks=ON", setExclusiveLockingMode)
	setPragmaAuthorizer(t, c, sqlite3.SQLITE_IGNORE)
	c.expectOutput(countOtherItems, "1")
}

// The open statement delays the end of the failed transaction until the PRAGMA has hidden it.
func TestExclusiveModeAfterFailedCommitRecovers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	c := openMain(t, cluster, "memory", "orders")
	c.executeStatements("ATTACH 'file:orders?vfs=picket&config="+configPath+"' AS other", "PRAGMA other.journal_mode=PERSIST",
		"CREATE TABLE other.entry(value)", "INSERT INTO entry VALUES (1), (2), (3)", "BEGIN", "INSERT INTO entry VALUES (4)")
	rows, err := c.QueryContext(t.Context(), "SELECT value FROM entry")
	require.NoError(t, err)
	require.True(t, rows.Next())
	refuseRequests(proxies, true, false)
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	refuseRequests(proxies, false, false)
	c.executeStatements(setExclusiveLockingMode)
	require.NoError(t, errors.Join(rows.Close(), rows.Err()))
	c.expectOutput(countOtherItems+" WHERE value < 4", "3")
}

// An unfinished journal that outlasted the lock would be played back over the other connection's commit.
func TestHiddenEndLosesNoCommitOfOtherConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := openMain(t, cluster, "memory", "orders")
	c.executeStatements(createItems, formatAttach(cluster, "first"), "CREATE TABLE other.entry(id INTEGER PRIMARY KEY, value)", insertItems("entry", 3, 1), "PRAGMA other.cache_size=5",
		"ATTACH 'file:last?vfs=picket&config="+cluster.ClientConfigPath+"' AS last", "CREATE TABLE last.final(value)",
		"BEGIN", insertItems("entry", 100, 3000), "INSERT INTO final VALUES (1)")
	rows, err := c.QueryContext(t.Context(), "SELECT 1 FROM entry LEFT JOIN final")
	require.NoError(t, err)
	require.True(t, rows.Next())
	c.executeStatements("ROLLBACK", setExclusiveLockingMode)
	require.NoError(t, errors.Join(rows.Close(), rows.Err()))
	c.executeStatements("PRAGMA locking_mode=NORMAL", "SELECT * FROM final")
	expectedCount := "3"
	if _, err := openPool(t, cluster, "first?_busy_timeout=0").ExecContext(t.Context(), insertItems("entry", 1, 1)); err == nil {
		expectedCount = "4"
	} else {
		require.Equal(t, sqlite3.ErrBusy, getCode(err))
	}
	c.executeStatements("BEGIN", insertItem)
	c.expectOutput(countOtherItems, expectedCount)
	openConnection(t, cluster, "first?mode=ro").expectOutput(countOtherItems, expectedCount)
}

// The local file changes only in its own first phase, by auto_vacuum, and so after SQLite has published the Picket database's commit.
func TestOpenStatementReadsNoRevokedCommit(t *testing.T) {
	t.Parallel()
	const incrementalVacuumOffset = 64
	c, path := openConnection(t, startCluster(t), "orders"), filepath.Join(t.TempDir(), "other.db")
	attach := formatLocalAttach(path, "other")
	c.executeStatements("PRAGMA journal_mode=WAL", createItems, insertItems("item", 2, 1), attach, "PRAGMA other.auto_vacuum=INCREMENTAL", "PRAGMA other.journal_mode=WAL",
		"CREATE TABLE other.entry AS SELECT zeroblob(50000)", "DELETE FROM entry", "DETACH other")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	clear(content[incrementalVacuumOffset:][:4])
	require.NoError(t, os.WriteFile(path, content, 0o600))
	c.executeStatements(attach)
	rows, err := c.QueryContext(t.Context(), "SELECT id FROM item")
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(rows.Close(), rows.Err())) }()
	require.True(t, rows.Next())
	c.executeStatements("BEGIN IMMEDIATE", "UPDATE item SET value = 'refused'")
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	const countRefused = countItems + " WHERE value = 'refused'"
	c.expectError(countRefused, sqlite3.ErrIoErr)
	require.NoError(t, rows.Close())
	c.expectOutput(countRefused, "0")
}
