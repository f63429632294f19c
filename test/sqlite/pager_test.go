package sqlite_test

import (
	"errors"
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
