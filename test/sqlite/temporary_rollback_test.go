package sqlite_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// Each transaction changes a Picket database and the table staging, and the nodes refuse its commit.
func TestFailedCommitRollsBackTemporaryTables(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "3")
	proxies, configPath := cluster.StartMessageProxies()
	const createLocalEntries = "CREATE TABLE last.entry(value)"
	attachLocalFile := func() string { return formatLocalAttach(filepath.Join(t.TempDir(), "last.db"), "last") }
	cases := map[string]struct {
		isAttached   bool
		stagingTable string
		setup, begin []string
	}{
		"rewritten-wal-frame": {true, "main.staging", []string{"PRAGMA other.journal_mode=WAL", "PRAGMA other.cache_size=5"}, []string{"BEGIN"}},
		"later-write-lock":    {true, "main.staging", []string{attachLocalFile(), createLocalEntries}, []string{"BEGIN IMMEDIATE"}},
		// SQLite 3.55 writes no super-journal record to the journal of a temporary database. versions.sh runs older ones.
		"super-journal": {false, "temp.staging", []string{attachLocalFile(), createLocalEntries, "PRAGMA temp.cache_size=20"}, []string{"BEGIN IMMEDIATE"}},
		"between-temporary-databases": {true, "main.staging", []string{"ATTACH '' AS last", "PRAGMA last.cache_size=5", "CREATE TABLE last.entry(id INTEGER PRIMARY KEY, value)"},
			[]string{"BEGIN", insertItems("entry", 100, 3000)}},
	}
	require.NoError(t, linked.RegisterVFS())
	var names []string
	connections := map[string]*connection{}
	for name, testCase := range cases {
		c, schema := takeConnection(t, openLocalPool(t, ":memory:")), "other"
		if testCase.isAttached {
			c.executeStatements(fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s' AS other", name, configPath))
		} else {
			c, schema = takeConnection(t, openPoolWithConfig(t, configPath, name)), "main"
		}
		c.executeStatements(testCase.setup...)
		c.executeStatements("CREATE TABLE "+schema+".item(id INTEGER PRIMARY KEY, value)", "CREATE TABLE "+testCase.stagingTable+"(id INTEGER PRIMARY KEY, value)", insertItems("staging", 500, 1000))
		c.executeStatements(testCase.begin...)
		c.executeStatements("INSERT INTO item SELECT * FROM staging", "UPDATE item SET value = upper(value)", "UPDATE staging SET value = NULL")
		names, connections[name] = append(names, name), c
	}
	refuseRequests(proxies, true, false)
	runConcurrently(t, names, func(t *testing.T, name string) {
		c := connections[name]
		_, err := c.ExecContext(t.Context(), "COMMIT")
		require.Equal(t, sqlite3.ErrIoErr, getCode(err))
	})
	refuseRequests(proxies, false, false)
	for name, c := range connections {
		assert.Equal(t, "500", c.executeStatements("SELECT count(value) FROM staging"), name)
	}
}

func TestCommitBetweenTemporaryDatabasesIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"delete", "wal"}, func(t *testing.T, journalMode string) {
		c := openLocalMain(t)
		attachPicket := fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s' AS other", journalMode, cluster.ClientConfigPath)
		c.executeStatements(attachPicket, "PRAGMA other.journal_mode="+journalMode, createOtherItems, "ATTACH '' AS last", "PRAGMA last.cache_size=5",
			"CREATE TABLE last.batch(id INTEGER PRIMARY KEY, value)", "CREATE TEMP TABLE staging(id INTEGER PRIMARY KEY, value)")
		const countRows = "SELECT (SELECT count(*) FROM staging) || ' ' || (SELECT count(*) FROM entry) || ' ' || (SELECT count(*) FROM batch)"
		changes := []string{"BEGIN", insertItems("staging", 1, 1), insertItems("entry", 1, 1), insertItems("batch", 100, 3000)}
		c.executeStatements(changes...)
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		require.Contains(t, c.executeStatements("PRAGMA other.picket_last_error"), "run ATTACH '' first")
		c.expectOutput(countRows, "0 0 0")

		c.executeStatements("DETACH other", attachPicket)
		c.executeStatements(append(changes, "COMMIT")...)
		c.expectOutput(countRows, "1 1 100")
	})
}

func TestRefusedCommitRollsBackTemporaryTable(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"unix", "delete"}, {"picket", "delete"}})
	c.executeStatements("PRAGMA temp.cache_size=20", "CREATE TEMP TABLE staging(id INTEGER PRIMARY KEY, value)", insertItems("staging", 500, 1000),
		"BEGIN", "UPDATE staging SET value = NULL", insertItem, insertItems("entry", 1, 1))
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	c.expectOutput("SELECT count(value) FROM staging", "500")
	c.expectOutput("PRAGMA integrity_check", "ok")
}
