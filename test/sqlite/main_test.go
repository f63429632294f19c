// Package sqlite_test checks that ordinary uses of SQLite behave on a real
// cluster as they do on a local disk. The driver has the newest SQLite, or the
// system's with -tags libsqlite3. The extension runs in the system's.
package sqlite_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	_ "github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

var (
	journalModes = []string{"delete", "wal"}
	interfaces   = []harness.Interface{harness.Driver, harness.Extension}
)

func TestMain(m *testing.M) {
	if name := os.Getenv(subjectVariable); name != "" {
		serveSubject(name)
		return
	}
	m.Run()
}

// startCluster uses a short lease, because tests wait for those of killed processes.
func startCluster(t testing.TB, flags ...string) *harness.Cluster {
	t.Helper()
	return harness.StartCluster(t, append([]string{"--monitors", "1", "--lease", "3s"}, flags...)...)
}

// openPool opens database, a name with optional parameters, in this process.
func openPool(t testing.TB, cluster *harness.Cluster, database string) *sql.DB {
	t.Helper()
	return openPoolWithConfig(t, cluster.ClientConfigPath, database)
}

func openPoolWithConfig(t testing.TB, configPath, database string) *sql.DB {
	t.Helper()
	name, parameters, _ := strings.Cut(database, "?")
	pool, err := sql.Open("picket", name+"?config="+url.QueryEscape(configPath)+"&"+parameters)
	require.NoError(t, err)
	t.Cleanup(func() { _ = pool.Close() })
	return pool
}

// connection is one SQLite connection in this process.
type connection struct {
	*sql.Conn
	t    testing.TB
	pool *sql.DB
}

func takeConnection(t testing.TB, pool *sql.DB) *connection {
	t.Helper()
	sqlConnection, err := pool.Conn(t.Context())
	require.NoError(t, err)
	result := &connection{sqlConnection, t, pool}
	t.Cleanup(result.close)
	return result
}

func openConnection(t testing.TB, cluster *harness.Cluster, database string) *connection {
	t.Helper()
	return takeConnection(t, openPool(t, cluster, database))
}

func (c *connection) close() {
	_ = c.Close() // It may be closed already.
	require.NoError(c.t, c.pool.Close())
}

func (c *connection) executeStatements(statements ...string) (output string) {
	c.t.Helper()
	for _, statement := range statements {
		var err error
		if output, err = sqlclient.QueryRows(context.Background(), c.Conn, statement); err != nil {
			cause, _ := sqlclient.QueryRows(context.Background(), c.Conn, "PRAGMA picket_last_error")
			c.t.Fatalf("%.200s: %v (%s)", statement, err, cause)
		}
	}
	return output
}

func (c *connection) expectOutput(statement, expected string) {
	c.t.Helper()
	if actual := c.executeStatements(statement); actual != expected {
		c.t.Fatalf("%s returned %q, expected %q", statement, actual, expected)
	}
}

func (c *connection) expectError(statement string, expected sqlite3.ErrNo) {
	c.t.Helper()
	if _, err := sqlclient.QueryRows(context.Background(), c.Conn, statement); getCode(err) != expected {
		c.t.Fatalf("%s returned error %v, expected %v", statement, err, expected)
	}
}

func getCode(err error) sqlite3.ErrNo {
	sqliteError, _ := errors.AsType[sqlite3.Error](err)
	return sqliteError.Code
}

// expectStored checks from another process, with an empty cache, that database is intact and that query returns expected.
func expectStored(cluster *harness.Cluster, database, query, expected string) {
	reader := cluster.StartClient(harness.Driver, database)
	defer reader.Kill()
	reader.ExpectOutput("PRAGMA integrity_check", "ok")
	reader.ExpectOutput(query, expected)
	reader.MustClose()
}

const (
	createItems = "CREATE TABLE item(id INTEGER PRIMARY KEY, value TEXT)"
	countItems  = "SELECT count(*) FROM item"
)

// insertItems returns a statement that adds rowCount rows with distinct values of at least valueSize bytes.
func insertItems(table string, rowCount, valueSize int) string {
	return fmt.Sprintf(`WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM series WHERE i < %d)
		INSERT INTO %s(value) SELECT printf('%%d%%.*c', i*7919%%100003, %d, char(97+i%%26)) FROM series`, rowCount, table, valueSize)
}

// runForEach runs test as a subtest for each value.
func runForEach[T any](t *testing.T, values []T, test func(*testing.T, T)) {
	for _, value := range values {
		t.Run(fmt.Sprint(value), func(t *testing.T) { test(t, value) })
	}
}

func openLocalPool(t testing.TB, path string) *sql.DB {
	t.Helper()
	pool, err := sql.Open("sqlite3", path)
	require.NoError(t, err)
	return pool
}
