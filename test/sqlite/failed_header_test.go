package sqlite_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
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
		var violation error
		if prepared.QueryRowContext(t.Context()).Scan(&version) == nil && version != 6 {
			violation = fmt.Errorf("user_version is %d, expected 6 or an error", version)
		}
		require.NoError(t, rows.Close())
		c.expectOutput(query, "6")
		knownbug.ExpectFailure(t, "a PRAGMA that was prepared before a failed commit shows its header beside an open cursor", violation)
	})
}

// A new authorizer would expire the prepared PRAGMA at the failure, and also clear the mark that aborts the cursor.
func TestAbortedCursorStaysAbortedAfterFailure(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	cluster.MustRunPicket("limit", "set", "orders", "--max-size", "200KiB")
	waitForLimit(t, cluster)
	c := openConnection(t, cluster, "orders")
	c.executeStatements(createItems, "BEGIN", "CREATE TABLE draft AS SELECT 1")
	prepared, err := c.PrepareContext(t.Context(), "PRAGMA user_version")
	require.NoError(t, err)
	defer func() { require.NoError(t, prepared.Close()) }()
	rows, err := c.QueryContext(t.Context(), "SELECT 1 UNION ALL SELECT * FROM draft")
	require.NoError(t, err)
	defer func() { _ = rows.Close() }()
	require.True(t, rows.Next())
	c.executeStatements("ROLLBACK", "CREATE TABLE other AS SELECT 2")
	c.expectError(insertItems("item", 1, 300_000), sqlite3.ErrFull)
	require.False(t, rows.Next(), "the cursor has returned a row of the table that reuses its root page")
	require.ErrorContains(t, rows.Err(), "abort due to ROLLBACK")
}
