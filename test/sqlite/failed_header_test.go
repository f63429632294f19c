package sqlite_test

import (
	"errors"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// The cursor keeps page 1 in the page cache, and the PRAGMA reads that page without a call of the pager.
// In WAL mode, the attached database's write lock defers the commit to the second phase.
func TestHeaderOfFailedCommitIsHiddenBesideCursor(t *testing.T) {
	t.Parallel()
	proxies, configPath := harness.StartCluster(t, "--monitors", "1", "--nodes", "3").StartMessageProxies()
	runForEach(t, []string{"delete", "wal"}, func(t *testing.T, journalMode string) {
		const query = "PRAGMA user_version"
		c := takeConnection(t, openPoolWithConfig(t, configPath, journalMode))
		c.executeStatements("PRAGMA journal_mode="+journalMode, createItems, insertItems("item", 2, 1), "ATTACH ':memory:' AS other")
		prepared, err := c.PrepareContext(t.Context(), query)
		require.NoError(t, err)
		defer func() { require.NoError(t, prepared.Close()) }()
		rows, err := c.QueryContext(t.Context(), "SELECT id FROM item")
		require.NoError(t, err)
		defer func() { require.NoError(t, errors.Join(rows.Close(), rows.Err())) }()
		require.True(t, rows.Next())
		c.executeStatements("BEGIN IMMEDIATE", query+"=6", "COMMIT")
		c.expectOutput(query, "6")
		c.executeStatements("BEGIN IMMEDIATE", query+"=7")
		refuseRequests(proxies, true, false)
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		refuseRequests(proxies, false, false)
		c.expectError(query, sqlite3.ErrIoErr)
		var version int
		var failure sqlite3.Error
		require.ErrorAs(t, prepared.QueryRowContext(t.Context()).Scan(&version), &failure, "user_version is %d", version)
		require.Equal(t, sqlite3.ErrIoErr, failure.Code)
		require.NoError(t, rows.Close())
		c.expectOutput(query, "6")
		require.NoError(t, prepared.QueryRowContext(t.Context()).Scan(&version))
		require.Equal(t, 6, version)
	})
}

// The failure makes SQLite prepare each statement again, because one of them is a PRAGMA of the header.
func TestFailureKeepsAuthorizerAndRunningCursor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	cluster.MustRunPicket("limit", "set", "orders", "--max-size", "200KiB")
	waitForLimit(t, cluster)
	c := openConnection(t, cluster, "orders")
	c.executeStatements(createItems, "CREATE TEMP TABLE first AS SELECT 1", "CREATE TEMP TABLE second AS SELECT 2")
	prepared, err := c.PrepareContext(t.Context(), "PRAGMA user_version")
	require.NoError(t, err)
	defer func() { require.NoError(t, prepared.Close()) }()
	rows, err := c.QueryContext(t.Context(), "SELECT * FROM first UNION ALL SELECT * FROM second")
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(rows.Close(), rows.Err())) }()
	require.True(t, rows.Next())
	setPragmaAuthorizer(t, c, sqlite3.SQLITE_DENY)
	c.expectError(insertItems("item", 1, 300_000), sqlite3.ErrFull)
	require.True(t, rows.Next())
	c.expectError("PRAGMA cache_size", sqlite3.ErrAuth)
	c.expectOutput(countItems, "0")
}
