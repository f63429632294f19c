package sqlite_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// Only the last run of the journal is shorter than 100 kB, and the commit does not need it.
func TestEndOfSpilledJournalNeedsNoSpace(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := harness.BuildPatchedProgram(t, harness.ClientPackage, harness.Patch{
		Path: "internal/client/sqlitevfs/spill_callbacks.go", Function: "writeSpill", Statement: "if r.call.size < 100_000 { return spillfile.ErrCorrupt }",
	})
	client := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: "orders", ProgramPath: programPath})
	client.MustExecute("PRAGMA journal_mode=PERSIST", createItems, insertItems("item", 700, 3500))
	for _, rowCount := range []int{600, 610, 620} {
		client.MustExecute(fmt.Sprintf("UPDATE item SET value = substr(value, 2) || 'x' WHERE id <= %d", rowCount))
	}
}

// A crash between a commit and its truncation would keep the deleted rows. A super-journal makes the VFS store the commit before SQLite truncates.
func TestShrinkingTransactionIsOneCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"BEGIN", "BEGIN IMMEDIATE"}, func(t *testing.T, begin string) {
		c := openConnection(t, cluster, begin+"?_auto_vacuum=FULL")
		c.executeStatements(formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other"), createOtherItems, createItems, insertItems("item", 100, 1000))
		previousLSN := c.getLSN()
		c.executeStatements(begin, "DELETE FROM item", "COMMIT")
		require.Equal(t, previousLSN+1, c.getLSN())
		require.Equal(t, c.executeStatements("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"), strconv.Itoa(len(exportDatabase(t, cluster, begin))))
	})
}

func exportDatabase(t *testing.T, cluster *harness.Cluster, name string) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "export.db")
	cluster.MustRunPicket("db", "export", name, path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// SQLite's rollback keeps a WAL commit that it has published.
func TestOpenStatementReadsNoRefusedCommit(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"picket", "wal"}, {"picket", "wal"}})
	c.executeStatements(insertItems("item", 2, 1))
	rows, err := c.QueryContext(t.Context(), "SELECT id FROM item")
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(rows.Close(), rows.Err())) }()
	require.True(t, rows.Next())
	c.executeStatements("BEGIN", "UPDATE item SET value = 'refused'", insertItems("entry", 1, 1))
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	const countRefused = countItems + " WHERE value = 'refused'"
	c.expectError(countRefused, sqlite3.ErrIoErr)
	require.NoError(t, rows.Close())
	c.expectOutput(countRefused, "0")
}

// The VFS gets no call at the commit point of a super-journal that is beside a local main database.
func TestLocalSuperJournalStoresNothingThatIsUndone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	t.Run("later-wal", func(t *testing.T) {
		c := openTwoDatabases(t, cluster, "first", [2]databaseSetup{{"unix", "delete"}, {"picket", "delete"}})
		c.executeStatements(fmt.Sprintf("ATTACH 'file:last?vfs=picket&config=%s' AS last", cluster.ClientConfigPath), "PRAGMA last.journal_mode=WAL", "CREATE TABLE last.final(value)")
		observer := openConnection(t, cluster, "first-other")
		previousLSN := observer.getLSN()
		c.executeStatements("BEGIN IMMEDIATE", insertItems("entry", 1, 1), insertItems("final", 1, 1))
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		require.Equal(t, previousLSN, observer.getLSN())
	})
	t.Run("failed-deletion", func(t *testing.T) {
		programPath := compileC(t, getSourcePath("test/sqlite/testdata/super_journal.c"))
		runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), filepath.Join(t.TempDir(), "main.db")))
		expectStored(cluster, "orders", countItems, "1")
	})
}

var (
	beginStatements = []string{"BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"}
	writeOrders     = [][2]string{{"item", "entry"}, {"entry", "item"}}
	// unguardedBegins has the transactions over two databases that are not refused. TestWriteBesideUnguardedLocalFile runs each.
	unguardedBegins = map[[2]databaseSetup][]string{
		{{"unix", "off"}, {"picket", "delete"}}: beginStatements,
		{{"unix", "wal"}, {"picket", "wal"}}:    beginStatements,
		{{"unix", "wal"}, {"picket", "memory"}}: {"BEGIN EXCLUSIVE"},
	}
)

func TestWriteBesideLocalWALIsRefused(t *testing.T) {
	t.Parallel()
	cluster, local := startCluster(t), databaseSetup{"unix", "wal"}
	for _, journalMode := range []string{"delete", "memory", "wal"} {
		remote := databaseSetup{"picket", journalMode}
		for index, setups := range [][2]databaseSetup{{local, remote}, {remote, local}} {
			name := fmt.Sprint(journalMode, "-", index)
			t.Run(name, func(t *testing.T) {
				c := openTwoDatabases(t, cluster, name, setups)
				for _, begin := range beginStatements {
					if slices.Contains(unguardedBegins[setups], begin) {
						continue
					}
					for _, tables := range writeOrders {
						c.executeStatements(begin, insertItems(tables[0], 1, 1), insertItems(tables[1], 1, 1))
						c.expectError("COMMIT", sqlite3.ErrIoErr)
						c.expectOutput("SELECT count(*) FROM item, entry", "1")
					}
				}
				for _, begin := range []string{"BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"} {
					c.executeStatements(begin, insertItems("item", 1, 1), "COMMIT", begin, insertItems("entry", 1, 1), "COMMIT")
				}
				c.expectOutput("SELECT count(*) FROM item, entry", "9")
			})
		}
	}
	t.Run("unopened-wal", func(t *testing.T) {
		c := openTwoDatabases(t, cluster, "unopened", [2]databaseSetup{{"unix", "delete"}, {"picket", "delete"}})
		c.executeStatements("PRAGMA main.journal_mode=WAL", "BEGIN", insertItems("entry", 1, 1), countItems)
		c.expectError(insertItem, sqlite3.ErrIoErr)
		c.expectOutput("SELECT count(*) FROM item, entry", "1")
	})
}

func TestWriteBesideUnguardedLocalFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	checkCommit := func(t *testing.T, c *connection, statements ...string) {
		var violation error
		if _, err := sqlclient.QueryRows(t.Context(), c.Conn, statements[0]); err == nil {
			c.executeStatements(statements[1:]...)
			violation = errors.New("a transaction has changed two databases in separate commits")
		}
		knownbug.ExpectFailure(t, "a local file commits before the VFS can know of a change", violation)
	}
	for setups, begins := range unguardedBegins {
		name := setups[0].journalMode + "-" + setups[1].journalMode
		t.Run(name, func(t *testing.T) {
			c, rowCount := openTwoDatabases(t, cluster, name, setups), 1
			for _, begin := range begins {
				for _, tables := range writeOrders {
					c.executeStatements(begin, insertItems(tables[0], 1, 1), insertItems(tables[1], 1, 1))
					checkCommit(t, c, "COMMIT")
					rowCount++
					c.expectOutput(countItems, strconv.Itoa(rowCount))
					c.expectOutput(countOtherItems, strconv.Itoa(rowCount))
				}
			}
		})
	}
	t.Run("unopened-wal", func(t *testing.T) {
		c := openTwoDatabases(t, cluster, "unopened", [2]databaseSetup{{"unix", "delete"}, {"picket", "wal"}})
		c.executeStatements("PRAGMA main.journal_mode=WAL", "BEGIN", insertItems("entry", 1, 1), countItems)
		checkCommit(t, c, insertItem, "COMMIT")
		c.expectOutput("SELECT count(*) FROM item, entry", "4")
	})
}
