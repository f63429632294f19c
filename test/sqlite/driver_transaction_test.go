package sqlite_test

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The pool has one connection, so each later write gets that of the failed batch.
func TestPoolCommitsWritesAfterEachFailureOfABatch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, test := range map[string]struct{ statement, otherStatement string }{
		"locked write":  {insertItem, "BEGIN IMMEDIATE"},
		"locked commit": {insertItem, "BEGIN;" + countItems},
		"constraint":    {"INSERT INTO item VALUES (7, 'a'), (7, 'b')", "BEGIN"},
		"syntax":        {"INSERT INTO missing VALUES (1)", "BEGIN"},
		"cancellation":  {"WITH RECURSIVE endless(i) AS (SELECT cancel_context() UNION ALL SELECT i FROM endless) SELECT count(*) FROM endless", "BEGIN"},
		"panic":         {"SELECT raise_panic()", "BEGIN"},
	} {
		runForEach(t, []string{"exec " + name, "query " + name}, func(t *testing.T, database string) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			c, other := openConnection(t, cluster, database+"?_busy_timeout=0"), openConnection(t, cluster, database)
			c.pool.SetMaxOpenConns(1)
			configureConnection(c, func(raw *picket.Conn) {
				require.NoError(t, raw.RegisterFunc("cancel_context", func() int { cancel(); return 0 }, false))
				require.NoError(t, raw.RegisterFunc("raise_panic", func() int { panic("callback") }, false))
			})
			require.NoError(t, c.Close())
			other.executeStatements(createItems, test.otherStatement)
			batch := "BEGIN;" + test.statement + "; COMMIT"
			switch {
			case database == "query panic":
				return // database/sql never releases the connection of such a query.
			case name == "panic":
				require.Panics(t, func() { _, _ = c.pool.ExecContext(ctx, batch) })
			case strings.HasPrefix(database, "exec"):
				_, err := c.pool.ExecContext(ctx, batch)
				require.Error(t, err)
			default:
				require.Error(t, c.pool.QueryRowContext(ctx, batch).Err())
			}
			other.executeStatements("ROLLBACK")
			_, err := c.pool.ExecContext(t.Context(), insertItem)
			require.NoError(t, err)
			other.expectOutput(countItems, "1")
		})
	}
}

func TestRollbackSucceedsOnceAfterFailedBatch(t *testing.T) {
	t.Parallel()
	c := openConnection(t, startCluster(t), "orders")
	c.pool.SetMaxOpenConns(1)
	c.executeStatements(createItems)
	for _, method := range statementMethods {
		for _, returnsToPool := range []bool{false, true} {
			c.expectError("BEGIN; INSERT INTO item VALUES (7, 'a'), (7, 'b')", sqlite3.ErrConstraint)
			if returnsToPool {
				require.NoError(t, c.Close())
				c = takeConnection(t, c.pool)
			}
			require.NoError(t, runStatement(c, method, "ROLLBACK"), method)
			c.expectError("ROLLBACK", sqlite3.ErrError)
		}
	}
}

func TestHeldConnectionContinuesFailedBatch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c, reader := openConnection(t, cluster, "orders?_busy_timeout=0"), openConnection(t, cluster, "orders")
	c.pool.SetMaxOpenConns(1)
	c.executeStatements(createItems)
	c.expectError("SAVEPOINT batch; INSERT INTO item VALUES (7, 'a'); INSERT INTO item VALUES (7, 'b')", sqlite3.ErrConstraint)
	c.executeStatements(insertItem, "ROLLBACK TO batch", insertItem, "RELEASE batch")
	reader.executeStatements("BEGIN")
	reader.expectOutput(countItems, "1")
	c.expectError("BEGIN;"+insertItem+"; COMMIT", sqlite3.ErrBusy)
	reader.executeStatements("COMMIT")
	c.executeStatements("COMMIT", "BEGIN", insertItem)
	require.NoError(t, c.Close()) // No failed call has begun this transaction, so the pool keeps it.
	takeConnection(t, c.pool).executeStatements("COMMIT")
	reader.expectOutput(countItems, "3")
}

// The statements after the failure are those of a nested transaction of GORM.
func TestAbortedTransactionAcceptsNoStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, abortTransaction := range map[string]func(context.Context, *sql.Tx) error{
		"conflict": func(ctx context.Context, transaction *sql.Tx) error {
			_, err := transaction.ExecContext(ctx, "INSERT OR ROLLBACK INTO item VALUES (1, 'duplicate')")
			return err
		},
		"query": func(ctx context.Context, transaction *sql.Tx) error {
			return transaction.QueryRowContext(ctx, "INSERT OR ROLLBACK INTO item VALUES (1, 'duplicate') RETURNING id").Scan(new(int))
		},
		"full": func(ctx context.Context, transaction *sql.Tx) error {
			_, err := transaction.ExecContext(ctx, "PRAGMA max_page_count=5; INSERT INTO item(value) VALUES (zeroblob(100000))")
			return err
		},
	} {
		runForEach(t, []string{name + " commit", name + " rollback"}, func(t *testing.T, database string) {
			c := openConnection(t, cluster, database)
			c.executeStatements(createItems)
			transaction, err := c.BeginTx(t.Context(), nil)
			require.NoError(t, err)
			defer func() { _ = transaction.Rollback() }()
			prepared, err := transaction.PrepareContext(t.Context(), insertItem)
			require.NoError(t, err)
			defer func() { require.NoError(t, prepared.Close()) }()
			_, err = transaction.ExecContext(t.Context(), insertItem+"; SAVEPOINT first")
			require.NoError(t, err)
			require.Error(t, abortTransaction(t.Context(), transaction))

			for _, statement := range []string{"ROLLBACK TO first", "SAVEPOINT second", insertItem} {
				_, err = transaction.ExecContext(t.Context(), statement)
				require.Equal(t, sqlite3.ErrAbort, getCode(err), statement)
				require.Equal(t, sqlite3.ErrAbort, getCode(transaction.QueryRowContext(t.Context(), statement).Scan()), statement)
			}
			_, err = prepared.ExecContext(t.Context())
			require.Equal(t, sqlite3.ErrAbort, getCode(err))
			require.Equal(t, sqlite3.ErrAbort, getCode(prepared.QueryRowContext(t.Context()).Scan()))
			if strings.HasSuffix(database, "commit") {
				require.Equal(t, sqlite3.ErrAbort, getCode(transaction.Commit()))
			} else {
				require.NoError(t, transaction.Rollback())
			}
			c.executeStatements(insertItem)
			openConnection(t, cluster, database).expectOutput(countItems, "1")
		})
	}
}

func TestTransactionKeepsTheCodeOfItsOutage(t *testing.T) {
	t.Parallel()
	proxies, configPath := harness.StartCluster(t, "--monitors", "1", "--nodes", "3").StartMessageProxies()
	pool := openPoolWithConfig(t, configPath, "orders")
	_, err := pool.ExecContext(t.Context(), createItems)
	require.NoError(t, err)
	transaction, err := pool.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	defer func() { _ = transaction.Rollback() }()
	refuseRequests(proxies, true, true)
	for _, statement := range []string{insertItem + "; COMMIT", insertItem} {
		_, err = transaction.ExecContext(t.Context(), statement)
		require.Equal(t, sqlite3.ErrIoErr, getCode(err), statement)
	}
	require.Equal(t, sqlite3.ErrIoErr, getCode(transaction.Commit()))
	refuseRequests(proxies, false, false)
}

// Migration tools leave their sql.Tx in this way for a statement such as VACUUM.
func TestTransactionContinuesAfterItsOwnCommitStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := openConnection(t, cluster, "orders")
	transaction, err := c.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	defer func() { _ = transaction.Rollback() }()
	_, err = transaction.ExecContext(t.Context(), createItems+"; COMMIT; INSERT INTO item VALUES (7, 'a'), (7, 'b')")
	require.Equal(t, sqlite3.ErrConstraint, getCode(err))
	for _, statement := range []string{"BEGIN", "COMMIT", "VACUUM", "BEGIN", insertItem} {
		_, err := transaction.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	require.NoError(t, transaction.Commit())
	openConnection(t, cluster, "orders").expectOutput(countItems, "1")
}

func TestQueryRowReportsCommitAfterContextEnds(t *testing.T) {
	t.Parallel()
	c := openConnection(t, startCluster(t), "orders")
	c.executeStatements(createItems)
	cancelInCommit := func() context.Context {
		ctx, cancel := context.WithCancel(t.Context())
		configureConnection(c, func(raw *picket.Conn) { raw.RegisterCommitHook(func() int { cancel(); return 0 }) })
		return ctx
	}
	for _, query := range []string{
		insertItem + " RETURNING id", "BEGIN;" + insertItem + "; COMMIT", "SAVEPOINT batch;" + insertItem + "; RELEASE batch", insertItem + "; SELECT last_insert_rowid()",
	} {
		err := c.QueryRowContext(cancelInCommit(), query).Scan()
		require.ErrorIs(t, err, picket.ErrResultDiscarded, query)
		require.Equal(t, sqlite3.ErrIoErr, getCode(err), query)
		rows, err := c.QueryContext(cancelInCommit(), query) //nolint:rowserrcheck // Its context has ended.
		require.NoError(t, err, query)
		require.NoError(t, rows.Close(), query) //nolint:sqlclosecheck // The next query needs the connection.
	}
	require.Equal(t, sqlite3.ErrIoErr, getCode(c.QueryRowContext(cancelInCommit(), insertItem+";"+insertItem).Scan()))
	c.expectOutput(countItems, "9")
	require.Equal(t, sql.ErrNoRows, c.QueryRowContext(cancelInCommit(), "DELETE FROM item WHERE 0 RETURNING id").Scan(new(int)))

	const endlessBatch = insertItem + "; WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT max(n) FROM numbers"
	_, err := c.ExecContext(cancelInCommit(), endlessBatch)
	require.Equal(t, sqlite3.ErrIoErr, getCode(err), err)
	rows, err := c.QueryContext(cancelInCommit(), endlessBatch)
	require.NoError(t, err)
	defer func() { _ = rows.Close() }() // Its context has ended.
	require.False(t, rows.Next())
	require.Error(t, rows.Err())
	c.expectOutput(countItems, "11")
}

// database/sql closes the rows after the driver has returned them.
func TestKnownBugScanReturnsContextErrorAfterCommit(t *testing.T) {
	t.Parallel()
	pool := openPool(t, startCluster(t), "orders")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	row := pool.QueryRowContext(ctx, createItems+";"+insertReturningRows)
	require.NoError(t, row.Err())
	cancel()
	require.Eventually(t, func() bool { return pool.Stats().InUse == 0 }, time.Minute, time.Millisecond)
	var violation error
	if err := row.Scan(new(int), new(string)); errors.Is(err, context.Canceled) {
		violation = err
	}
	takeConnection(t, pool).expectOutput(countItems, "2")
	knownbug.ExpectFailure(t, "Scan returns the error of a context that has ended after the commit", violation)
}
