package sqlite_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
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

// The unread rows keep their write active after the rollback, so SQLite would defer the next commit.
func TestWriteAfterRollbackBesideUnreadRows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cases := map[string][]string{
		"separate":  {"ROLLBACK", insertItem},
		"batch":     {"ROLLBACK;" + insertItem + "; BEGIN;" + insertItem + "; ROLLBACK"},
		"returning": {"ROLLBACK", insertItem + " RETURNING id"},
		"conflict":  {insertItem},
	}
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		runForEach(t, statementMethods, func(t *testing.T, method string) {
			for name, statements := range cases {
				if name == "batch" && strings.HasPrefix(method, "prepared") {
					continue
				}
				database := mode + method + name
				c, reader := openConnection(t, cluster, database+"?_journal_mode="+mode), openConnection(t, cluster, database)
				c.executeStatements(createItems, "BEGIN")
				prepared, err := c.PrepareContext(t.Context(), insertReturningRows)
				require.NoError(t, err)
				direct, err := c.QueryContext(t.Context(), insertReturningRows)
				require.NoError(t, err)
				replaced, err := prepared.QueryContext(t.Context())
				require.NoError(t, err)
				repeated, err := prepared.QueryContext(t.Context())
				require.NoError(t, err)
				unreadRows := []*sql.Rows{direct, replaced, repeated}
				for _, rows := range unreadRows {
					t.Cleanup(func() { _ = rows.Close() })
				}
				require.True(t, direct.Next())
				if name == "conflict" {
					c.expectError("INSERT OR ROLLBACK INTO item VALUES (1, 'duplicate')", sqlite3.ErrConstraint)
				}
				for _, statement := range statements {
					require.NoError(t, runStatement(c, method, statement))
				}
				reader.expectOutput(countItems, "1")
				for _, rows := range unreadRows {
					_, err := rows.ColumnTypes()
					require.NoError(t, err)
					require.False(t, rows.Next())
					require.Equal(t, sqlite3.ErrAbort, getCode(rows.Err()))
				}
				c.expectOutput(countItems, "1")
				require.NoError(t, prepared.Close())
			}
		})
	})
}

// Only a write ends the rows of a rolled back write, and none ends those of a committed one.
func TestRowsOutlastStatementsThatTheyDoNotDelay(t *testing.T) {
	t.Parallel()
	c := openConnection(t, startCluster(t), "orders")
	c.executeStatements(createItems, "BEGIN")
	rolledBack, err := c.QueryContext(t.Context(), insertReturningRows)
	require.NoError(t, err)
	defer func() { require.NoError(t, rolledBack.Close()) }()
	c.executeStatements(insertItem+";", "ROLLBACK", countItems)
	require.Equal(t, []bool{true, true, false}, []bool{rolledBack.Next(), rolledBack.Next(), rolledBack.Next()})
	require.NoError(t, rolledBack.Err())

	c.executeStatements("BEGIN")
	committed, err := c.QueryContext(t.Context(), insertItem)
	require.NoError(t, err)
	defer func() { require.NoError(t, committed.Close()) }()
	c.executeStatements("COMMIT", insertItem)
	require.False(t, committed.Next())
	require.NoError(t, committed.Err())
	c.expectOutput(countItems, "2")
}

var statementMethods = []string{"exec", "query", "prepared-exec", "prepared-query"}

// runStatement executes statement with one of statementMethods.
func runStatement(c *connection, method, statement string) error {
	ctx := c.t.Context()
	var row *sql.Row
	switch method {
	case "exec":
		_, err := c.ExecContext(ctx, statement)
		return err
	case "query":
		row = c.QueryRowContext(ctx, statement)
	default:
		prepared, err := c.PrepareContext(ctx, statement)
		if err != nil {
			return err
		}
		defer func() { require.NoError(c.t, prepared.Close()) }()
		if method == "prepared-exec" {
			_, err := prepared.ExecContext(ctx)
			return err
		}
		row = prepared.QueryRowContext(ctx)
	}
	if err := row.Scan(new(any)); !errors.Is(err, sql.ErrNoRows) {
		return err
	}
	return nil
}

// After a failed outermost RELEASE, SQLite has rolled back, but stays in a transaction.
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
	require.NoError(t, findLostWrite("kept"))
}

// The refusal of a second database fails the commit.
func TestWriteAfterFailedReleaseInExtension(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	client := cluster.StartClient(harness.Extension, "orders")
	client.MustExecute(createItems, formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other"), createOtherItems,
		"SAVEPOINT batch", insertItem, insertItems("entry", 1, 1))
	_, err := client.Execute("RELEASE batch")
	require.ErrorContains(t, err, "disk I/O error")
	client.MustExecute(insertItem)
	openConnection(t, cluster, "orders?mode=ro").expectOutput(countItems, "1")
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

// The refusal of a second database fails a commit as an outage does. Rollback passes no Exec of the driver.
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
	var deniesRollback atomic.Bool // It keeps the driver from ending the transaction itself.
	c := takeConnection(t, pool)
	configureConnection(c, func(raw *picket.Conn) {
		raw.RegisterAuthorizer(func(action int, operation, _, _ string) int {
			if action == sqlite3.SQLITE_TRANSACTION && operation == "ROLLBACK" && deniesRollback.Load() {
				return sqlite3.SQLITE_DENY
			}
			return sqlite3.SQLITE_OK
		})
	})
	require.NoError(t, c.Close())
	transaction, err := pool.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	deniesRollback.Store(true)
	_, err = transaction.ExecContext(t.Context(), "COMMIT; SAVEPOINT batch;"+insertItem+";"+insertItems("entry", 1, 1)+"; RELEASE batch")
	require.Equal(t, sqlite3.ErrIoErr, getCode(err))
	deniesRollback.Store(false)
	require.NoError(t, transaction.Rollback())
	require.NoError(t, execute("SELECT * FROM other.entry"), "the pool has replaced the connection")
	require.NoError(t, errors.Join(execute("BEGIN"), execute(insertItem), execute("ROLLBACK"), pool.Close()))
	expectStored(cluster, "orders", countItems, "0")
}

// SQLite keeps a transaction whose first statement fails in the load of the schema.
func TestPoolKeepsTransactionAfterFailedFirstStatement(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	cases := [][2]string{
		{"BEGIN", insertItem},
		{"BEGIN", "SAVEPOINT batch;" + insertItem + "; RELEASE batch"},
		{"SAVEPOINT batch", insertItem + "; RELEASE batch"},
	}
	var indexes []int
	var pools, writers []*sql.DB
	for index := range cases {
		name := fmt.Sprint("orders", index)
		pool, writer := openPoolWithConfig(t, configPath, name), openPoolWithConfig(t, configPath, name)
		pool.SetMaxOpenConns(1)
		_, err := writer.ExecContext(t.Context(), createItems)
		require.NoError(t, err)
		_, err = pool.ExecContext(t.Context(), "PRAGMA writable_schema=RESET;"+cases[index][0])
		require.NoError(t, err)
		indexes, pools, writers = append(indexes, index), append(pools, pool), append(writers, writer)
	}
	refuseRequests(proxies, true, true)
	runConcurrently(t, indexes, func(t *testing.T, index int) {
		_, err := writers[index].ExecContext(t.Context(), "CREATE TABLE entry(value)") // The next lock must settle this commit.
		require.Equal(t, sqlite3.ErrIoErr, getCode(err))
		_, err = pools[index].ExecContext(t.Context(), cases[index][1])
		require.Equal(t, sqlite3.ErrIoErr, getCode(err))
	})
	refuseRequests(proxies, false, false)
	for _, pool := range pools {
		require.Eventually(t, func() bool { return pool.QueryRowContext(t.Context(), countItems).Scan(new(int)) == nil }, time.Minute, 10*time.Millisecond)
		for _, statement := range []string{insertItem, "ROLLBACK"} {
			_, err := pool.ExecContext(t.Context(), statement)
			require.NoError(t, err)
		}
		var rowCount int
		require.NoError(t, pool.QueryRowContext(t.Context(), countItems).Scan(&rowCount))
		require.Zero(t, rowCount)
	}
}

// A batch begins a transaction, and fails in the load of the schema.
func TestPoolCommitsWritesAfterFailedBatch(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	type batchCase struct {
		batch        string
		isQuery      bool
		pool, writer *sql.DB
	}
	var indexes []int
	var cases []batchCase
	for _, batch := range []string{"BEGIN;" + insertItem + "; COMMIT", "SAVEPOINT batch;" + insertItem + "; RELEASE batch"} {
		for _, isQuery := range []bool{false, true} {
			name := fmt.Sprint("orders", len(cases))
			pool, writer := openPoolWithConfig(t, configPath, name), openPoolWithConfig(t, configPath, name)
			pool.SetMaxOpenConns(1)
			_, err := writer.ExecContext(t.Context(), createItems)
			require.NoError(t, err)
			_, err = pool.ExecContext(t.Context(), "PRAGMA writable_schema=RESET")
			require.NoError(t, err)
			indexes, cases = append(indexes, len(cases)), append(cases, batchCase{batch, isQuery, pool, writer})
		}
	}
	refuseRequests(proxies, true, true)
	runConcurrently(t, indexes, func(t *testing.T, index int) {
		c := cases[index]
		_, err := c.writer.ExecContext(t.Context(), "CREATE TABLE entry(value)") // The next lock must settle this commit.
		require.Equal(t, sqlite3.ErrIoErr, getCode(err))
		if c.isQuery {
			err = c.pool.QueryRowContext(t.Context(), c.batch).Scan()
		} else {
			_, err = c.pool.ExecContext(t.Context(), c.batch)
		}
		require.Equal(t, sqlite3.ErrIoErr, getCode(err))
	})
	refuseRequests(proxies, false, false)
	for _, c := range cases {
		require.Eventually(t, func() bool { return c.pool.QueryRowContext(t.Context(), countItems).Scan(new(int)) == nil }, time.Minute, 10*time.Millisecond)
		_, err := c.pool.ExecContext(t.Context(), insertItem)
		require.NoError(t, err)
		var rowCount int
		require.NoError(t, c.writer.QueryRowContext(t.Context(), countItems).Scan(&rowCount))
		require.Equal(t, 1, rowCount, c.batch)
	}
}

func configureConnection(c *connection, configure func(*picket.Conn)) {
	require.NoError(c.t, c.Raw(func(raw any) error {
		configure(raw.(*picket.Conn))
		return nil
	}))
}

// A commit hook fails the commit with another code than an outage.
func TestReleaseEndsOnlyRolledBackTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, statementMethods, func(t *testing.T, method string) {
		c, reader := openConnection(t, cluster, method+"?_busy_timeout=0&_foreign_keys=1"), openConnection(t, cluster, method)
		c.executeStatements(createItems, "CREATE TABLE child(parent REFERENCES item DEFERRABLE INITIALLY DEFERRED)")
		c.executeStatements(`SAVEPOINT "a;b"`, insertItem, "INSERT INTO child VALUES (7)")
		require.Equal(t, sqlite3.ErrError, getCode(runStatement(c, method, "RELEASE missing")))
		require.Equal(t, sqlite3.ErrConstraint, getCode(runStatement(c, method, `RELEASE "a;b"`)))
		c.executeStatements("DELETE FROM child")
		reader.executeStatements("BEGIN", countItems)
		require.Equal(t, sqlite3.ErrBusy, getCode(runStatement(c, method, `RELEASE "a;b"`)))
		reader.executeStatements("COMMIT")
		require.NoError(t, runStatement(c, method, `RELEASE "a;b"`))
		reader.expectOutput(countItems, "1")

		for index, release := range []string{"release batch", "\uFEFF; -- A; b\n/*/ ; */ReLeAsE/**/SAVEPOINT[batch]; -- c"} {
			configureConnection(c, func(raw *picket.Conn) { raw.RegisterCommitHook(func() int { return 1 }) })
			c.executeStatements("SAVEPOINT batch", insertItem)
			require.Equal(t, sqlite3.ErrConstraint, getCode(runStatement(c, method, release)))
			configureConnection(c, func(raw *picket.Conn) { raw.RegisterCommitHook(nil) })
			c.expectError("RELEASE batch", sqlite3.ErrError) // A success would confirm the lost row.
			c.executeStatements(insertItem)
			reader.expectOutput(countItems, fmt.Sprint(index+2))
		}
	})
}

func TestFailedReleaseWithDeniedRollbackAcceptsNoWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"kept", "pooled"}, func(t *testing.T, name string) {
		c := openConnection(t, cluster, name)
		c.executeStatements(createItems)
		configureConnection(c, func(raw *picket.Conn) {
			raw.RegisterCommitHook(func() int { return 1 })
			raw.RegisterAuthorizer(func(action int, _, _, _ string) int {
				if action == sqlite3.SQLITE_TRANSACTION {
					return sqlite3.SQLITE_DENY
				}
				return sqlite3.SQLITE_OK
			})
		})
		c.expectError("SAVEPOINT batch;"+insertItem+"; RELEASE batch", sqlite3.ErrConstraint)
		configureConnection(c, func(raw *picket.Conn) { raw.RegisterCommitHook(nil) })
		c.expectError(insertItem, sqlite3.ErrAuth)
		if name == "pooled" {
			require.NoError(t, c.Close())
			c = takeConnection(t, c.pool)
		} else {
			configureConnection(c, func(raw *picket.Conn) { raw.RegisterAuthorizer(nil) })
			transaction, err := c.BeginTx(t.Context(), nil)
			require.NoError(t, err)
			require.NoError(t, transaction.Commit())
		}
		c.executeStatements(insertItem)
		openConnection(t, cluster, name).expectOutput(countItems, "1")
	})
}

// The driver runs the statements of a batch with RELEASE itself.
func TestDifferentialBatchWithRelease(t *testing.T) {
	t.Parallel()
	local := takeConnection(t, openLocalPool(t, filepath.Join(t.TempDir(), "local.db")))
	c := openConnection(t, startCluster(t), "orders")
	const insertValue = "INSERT INTO item(value) VALUES "
	describeResults := func(c *connection, query string, arguments []any) string {
		var id, rowCount int64
		result, execErr := c.ExecContext(t.Context(), query, arguments...)
		if execErr == nil {
			id, _ = result.LastInsertId()
			rowCount, _ = result.RowsAffected()
		}
		var value any
		queryErr := c.QueryRowContext(t.Context(), query, arguments...).Scan(&value)
		sqliteError, _ := errors.AsType[sqlite3.Error](execErr)
		return fmt.Sprintln(id, rowCount, execErr, sqliteError.SQLOffset(), value, queryErr, c.executeStatements("SELECT * FROM item"))
	}
	local.executeStatements(createItems)
	c.executeStatements(createItems)
	for _, batch := range []struct {
		query     string
		arguments []any
	}{
		{"SAVEPOINT a;" + insertValue + "(?), (?); RELEASE a;" + insertValue + "(?) RETURNING value", []any{1, "b", 3.5}},
		{"SAVEPOINT a;" + insertValue + "(:x), (?2);" + insertValue + "(@y), (:x); RELEASE a", []any{sql.Named("x", 1), 2, sql.Named("y", 3), sql.Named("z", 4)}},
		{"SAVEPOINT a;" + insertValue + "(?);;\u00a0RELEASE a; SELECT ?, ?", []any{1, 2}},
		{"SAVEPOINT a; /* é */ RELEASE a;\n SELECT 1; SELECT missing FROM item", nil},
		{"SAVEPOINT a; CREATE TRIGGER IF NOT EXISTS log AFTER DELETE ON item BEGIN SELECT 1; SELECT 2; END; RELEASE a;  ", nil},
		{insertValue + "('; release a') RETURNING value;", nil},
		{"SAVEPOINT a;" + insertValue + "(1); RELEASE a; -- The end.", nil},
		{"SAVEPOINT a; RELEASE a;\x00" + insertValue + "(1)", nil},
		{"-- ; release", nil},
	} {
		require.Equal(t, describeResults(local, batch.query, batch.arguments), describeResults(c, batch.query, batch.arguments), batch.query)
	}
}
