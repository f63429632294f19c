package sqlite_test

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
)

func TestQueryCommitsEachFormOfWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"0", "16"}, func(t *testing.T, cacheSize string) {
		c, reader := openConnection(t, cluster, cacheSize+"?_stmt_cache_size="+cacheSize), openConnection(t, cluster, cacheSize)
		c.executeStatements(createItems)
		const tail = " INTO item(value) VALUES (1) RETURNING id"
		writes := []string{
			"insert" + tail + "; ",
			"\uFEFF/* SELECT */ -- SELECT\nREPLACE" + tail,
			"WITH source AS (SELECT 1)INSERT" + tail,
			"SELECT 1; INSERT" + tail,
			"SELECT ';'; INSERT" + tail + "; -- SELECT",
			";INSERT" + tail,
		}
		for index, write := range append(writes, writes...) {
			func() {
				rows, err := c.QueryContext(t.Context(), write)
				require.NoError(t, err, write)
				defer func() { require.NoError(t, errors.Join(rows.Err(), rows.Close())) }()
				require.Equal(t, fmt.Sprint(index+1), reader.executeStatements(countItems), write)
				require.True(t, rows.Next(), write)
			}()
		}
	})
}

// Buffering would reach the second row, which overflows.
func TestQueryStreamsEachFormOfRead(t *testing.T) {
	t.Parallel()
	c := openConnection(t, startCluster(t), "orders")
	c.executeStatements(createItems, "INSERT INTO item(value) VALUES (1), (-9223372036854775808)")
	const read = "SELECT abs(CAST(value AS INTEGER)) FROM item ORDER BY id"
	for _, query := range []string{read, "WITH deleted AS (SELECT 1) " + read, "WITH source AS (SELECT 'DELETE') " + read, "DELETE FROM item WHERE 0;" + read} {
		require.NoError(t, c.QueryRowContext(t.Context(), query).Scan(new(int)), query)
	}
}

func TestQueryReturnsContextErrorOnlyForUncommittedWrite(t *testing.T) {
	t.Parallel()
	c := openConnection(t, startCluster(t), "orders")
	c.executeStatements(createItems)
	configureConnection(c, func(raw *picket.Conn) {
		ctx, cancel := context.WithCancel(t.Context())
		raw.RegisterUpdateHook(func(int, string, string, int64) { cancel() })
		const endlessWrite = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) INSERT INTO item(value) SELECT n FROM numbers WHERE n = 1"
		for _, write := range []string{endlessWrite, insertItem} {
			_, err := raw.QueryContext(ctx, write, nil)
			require.ErrorIs(t, err, context.Canceled)
		}

		ctx, cancel = context.WithCancel(t.Context())
		defer cancel()
		raw.RegisterUpdateHook(nil)
		raw.RegisterCommitHook(func() int {
			cancel()
			return 0
		})
		rows, err := raw.QueryContext(ctx, insertItem, nil) // Its first step commits.
		require.NoError(t, err)
		require.NoError(t, rows.Close())
	})
	c.expectOutput(countItems, "1")
}

// The driver finds the end of a statement among those of its connection. The R*Tree adds its own while SQLite prepares the first.
func TestBatchAfterConnectHookOpensAnotherConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	openConnection(t, cluster, "orders").executeStatements("CREATE VIRTUAL TABLE box USING rtree(id, low, high)")
	dataSourceName := "orders?config=" + cluster.ClientConfigPath
	var other driver.Conn
	hooked := &picket.Driver{SQLite: sqlite3.SQLiteDriver{ConnectHook: func(*sqlite3.SQLiteConn) (err error) {
		other, err = new(picket.Driver).Open(dataSourceName)
		return err
	}}}
	connector, err := hooked.OpenConnector(dataSourceName)
	require.NoError(t, err)
	pool := sql.OpenDB(connector)
	var rowCount int
	require.NoError(t, pool.QueryRowContext(t.Context(), "INSERT INTO box VALUES (1, 2, 3); SELECT count(*) FROM box").Scan(&rowCount))
	require.Equal(t, 1, rowCount)
	require.NoError(t, errors.Join(pool.Close(), other.Close()))
}
