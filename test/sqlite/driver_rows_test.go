package sqlite_test

import (
	"context"
	"database/sql"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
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
