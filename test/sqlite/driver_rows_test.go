package sqlite_test

import (
	"context"
	"database/sql"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

const insertReturningRows = "INSERT INTO item(value) VALUES ('first'), ('second') RETURNING id, value"

// forEachQueryMethod gives run a function that executes insertReturningRows on c, directly or as a prepared statement.
func forEachQueryMethod(t *testing.T, run func(t *testing.T, c, other *connection, query func(context.Context) (*sql.Rows, error))) {
	t.Helper()
	cluster := startCluster(t)
	runForEach(t, []string{"direct", "prepared"}, func(t *testing.T, method string) {
		c, other := openConnection(t, cluster, method+"?_busy_timeout=0"), openConnection(t, cluster, method+"?_busy_timeout=0")
		c.executeStatements(createItems)
		prepared, err := c.PrepareContext(t.Context(), insertReturningRows)
		require.NoError(t, err)
		defer func() { require.NoError(t, prepared.Close()) }()
		run(t, c, other, func(ctx context.Context) (*sql.Rows, error) {
			if method == "direct" {
				return c.QueryContext(ctx, insertReturningRows)
			}
			return prepared.QueryContext(ctx)
		})
	})
}

// The calls are those of Row.Scan, with the end of the context before its Close. The reader blocks the commit.
func TestQueryReportsFailedCommitAfterContextEnds(t *testing.T) {
	t.Parallel()
	forEachQueryMethod(t, func(t *testing.T, c, reader *connection, query func(context.Context) (*sql.Rows, error)) {
		reader.executeStatements("BEGIN", countItems)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		rows, err := query(ctx)
		if err == nil {
			require.True(t, rows.Next())
			cancel()
			require.Eventually(t, func() bool {
				_, err := rows.Columns()
				return err != nil
			}, time.Minute, time.Millisecond)
			err = rows.Close()
		}
		require.Equal(t, sqlite3.ErrBusy, getCode(err))
		reader.executeStatements("COMMIT")
		c.expectOutput(countItems, "0")
	})
}

func TestQueryCommitsWriteBeforeItsRowsAreRead(t *testing.T) {
	t.Parallel()
	forEachQueryMethod(t, func(t *testing.T, _, reader *connection, query func(context.Context) (*sql.Rows, error)) {
		rows, err := query(t.Context())
		require.NoError(t, err)
		defer func() { require.NoError(t, rows.Close()) }()
		reader.expectOutput(countItems, "2")
		columns, err := rows.ColumnTypes()
		require.NoError(t, err)
		require.Equal(t, "INTEGER", columns[0].DatabaseTypeName())
		values := map[int]string{}
		for rows.Next() {
			var id int
			var value string
			require.NoError(t, rows.Scan(&id, &value))
			values[id] = value
		}
		require.NoError(t, rows.Err())
		require.Equal(t, map[int]string{1: "first", 2: "second"}, values)
	})
}

func TestQuerySucceedsIfContextEndsDuringCommit(t *testing.T) {
	t.Parallel()
	c := openConnection(t, startCluster(t), "orders")
	c.executeStatements(createItems)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NoError(t, c.Raw(func(raw any) error {
		driverConnection := raw.(*picket.Conn)
		driverConnection.RegisterCommitHook(func() int {
			cancel()
			return 0
		})
		rows, err := driverConnection.QueryContext(ctx, insertReturningRows, nil)
		if err != nil {
			return err
		}
		return rows.Close()
	}))
	c.expectOutput(countItems, "2")
}

// The unread rows keep their write active after the rollback, so SQLite defers the next commit.
func TestWriteAfterRollbackBesideUnreadRows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c, reader := openConnection(t, cluster, "orders?_journal_mode=WAL"), openConnection(t, cluster, "orders")
	c.executeStatements(createItems, "BEGIN")
	defer c.openCursor(t, insertReturningRows)()
	c.executeStatements("ROLLBACK", insertItem)
	var violation error
	if reader.executeStatements(countItems) != "1" {
		violation = errors.New("a write has succeeded without its commit")
	}
	knownbug.ExpectFailure(t, "unread RETURNING rows that outlast a rollback delay a later commit", violation)
}

// After a failed outermost RELEASE, SQLite has rolled back, but stays in a transaction without savepoints.
func TestFailedReleaseTakesInNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	const writeInSavepoint = "SAVEPOINT batch;" + insertItem + "; RELEASE batch /* A comment. */"
	pools := map[string]*sql.DB{"pooled": openPoolWithConfig(t, configPath, "pooled"), "kept": openPoolWithConfig(t, configPath, "kept")}
	queried := openPoolWithConfig(t, configPath, "queried")
	kept := takeConnection(t, pools["kept"])
	writers := map[string]interface {
		ExecContext(context.Context, string, ...any) (sql.Result, error)
	}{"pooled": pools["pooled"], "kept": kept, "queried": queried}
	for _, writer := range writers {
		_, err := writer.ExecContext(t.Context(), createItems)
		require.NoError(t, err)
	}
	refuseRequests(proxies, true, false)
	runConcurrently(t, []string{"pooled", "kept", "queried"}, func(t *testing.T, name string) {
		if name == "queried" {
			require.Equal(t, sqlite3.ErrIoErr, getCode(queried.QueryRowContext(t.Context(), writeInSavepoint).Scan()))
			return
		}
		_, err := writers[name].ExecContext(t.Context(), writeInSavepoint)
		require.Equal(t, sqlite3.ErrIoErr, getCode(err))
	})
	refuseRequests(proxies, false, false)
	findLostWrite := func(name string) error {
		_, err := writers[name].ExecContext(t.Context(), "INSERT INTO item VALUES (100, 'later')")
		require.NoError(t, err)
		if openConnection(t, cluster, name+"?mode=ro").executeStatements("SELECT count(*) FROM item WHERE id = 100") != "1" {
			return errors.New("a write has succeeded without its commit")
		}
		return nil
	}
	require.NoError(t, findLostWrite("pooled"))
	require.NoError(t, findLostWrite("queried"))
	knownbug.ExpectFailure(t, "a failed RELEASE leaves a transaction open", findLostWrite("kept"))
}

// SQLite undoes only the statement that exceeds max_page_count, if that has a statement journal. In SQLite 3.39 it needs a constraint for that.
func TestPoolKeepsTransactionAfterFullStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	pool := openPool(t, cluster, "orders")
	pool.SetMaxOpenConns(1)
	execute := func(statement string) error {
		_, err := pool.ExecContext(t.Context(), statement)
		return err
	}
	require.NoError(t, errors.Join(execute("CREATE TABLE item(id INTEGER PRIMARY KEY, value NOT NULL)"), execute("PRAGMA max_page_count=10"), execute("BEGIN"), execute(insertItem)))
	require.Equal(t, sqlite3.ErrFull, getCode(execute(insertItems("item", 100, 3000))))
	require.Equal(t, sqlite3.ErrFull, getCode(execute("SAVEPOINT batch;"+insertItems("item", 100, 3000)+"; RELEASE batch")))
	require.NoError(t, errors.Join(execute(insertItem), execute("COMMIT"), pool.Close()))
	expectStored(cluster, "orders", countItems, "2")
}

// The refusal of a second database leaves a transaction open as an outage does. BeginTx and Rollback pass no Exec of the driver.
func TestPoolForgetsFailedTransactionAfterRollback(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	pool := openPool(t, cluster, "orders")
	pool.SetMaxOpenConns(1)
	execute := func(statement string) error {
		_, err := pool.ExecContext(t.Context(), statement)
		return err
	}
	require.NoError(t, errors.Join(execute(createItems), execute(formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other")), execute(createOtherItems)))
	transaction, err := pool.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	_, err = transaction.ExecContext(t.Context(), "COMMIT; SAVEPOINT batch;"+insertItem+";"+insertItems("entry", 1, 1)+"; RELEASE batch")
	require.Equal(t, sqlite3.ErrIoErr, getCode(err))
	require.NoError(t, transaction.Rollback())
	require.NoError(t, errors.Join(execute("BEGIN"), execute(insertItem), execute("ROLLBACK"), pool.Close()))
	expectStored(cluster, "orders", countItems, "0")
}
