package sqlite_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
		Path: "internal/client/engine/spill.go", Function: "writeSpill", Statement: "if len(c.Payload) < 100_000 { return spillfile.ErrCorrupt }",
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

// SQLite's rollback would keep a WAL commit that it has published, so the first database must refuse.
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
	c.expectOutput(countRefused, "0")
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
)

func TestWriteBesideLocalWALIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	checkRefusedBesideLocalFile(t, cluster, "wal")
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		runForEach(t, []string{"NORMAL", "EXCLUSIVE"}, func(t *testing.T, lockingMode string) {
			c := openTwoDatabases(t, cluster, "unopened-"+journalMode+lockingMode, [2]databaseSetup{{"unix", "delete"}, {"picket", journalMode}})
			c.executeStatements("PRAGMA main.locking_mode="+lockingMode, "PRAGMA main.journal_mode=WAL", "BEGIN", insertItems("entry", 1, 1), insertItem)
			c.expectError("COMMIT", sqlite3.ErrIoErr)
			c.expectOutput("SELECT count(*) FROM item, entry", "1")
		})
	})
}

func TestWriteBesideUnjournaledFileIsRefused(t *testing.T) {
	t.Parallel()
	checkRefusedBesideLocalFile(t, startCluster(t), "off")
}

func checkRefusedBesideLocalFile(t *testing.T, cluster *harness.Cluster, localMode string) {
	local := databaseSetup{"unix", localMode}
	for _, journalMode := range []string{"delete", "memory", "wal"} {
		remote := databaseSetup{"picket", journalMode}
		for index, setups := range [][2]databaseSetup{{local, remote}, {remote, local}} {
			name := fmt.Sprint(journalMode, "-", index)
			t.Run(name, func(t *testing.T) {
				c := openTwoDatabases(t, cluster, name, setups)
				for _, begin := range beginStatements {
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
}

// The local file exceeds its page cache. If that precedes the Picket database's change, a refusal would corrupt it.
func TestWriteBesideSpilledUnjournaledFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		runForEach(t, beginStatements[:2], func(t *testing.T, begin string) {
			c := openTwoDatabases(t, cluster, fmt.Sprint(journalMode, len(begin)), [2]databaseSetup{{"unix", "off"}, {"picket", journalMode}})
			c.executeStatements("PRAGMA main.cache_size=10", begin, insertItems("entry", 1, 1))
			c.expectError(insertItems("item", 200, 3000), sqlite3.ErrIoErr)
			c.expectOutput("SELECT count(*) FROM item, entry", "1")
			c.expectOutput("PRAGMA integrity_check", "ok")

			c.executeStatements(begin, insertItems("item", 200, 3000), insertItems("entry", 1, 1))
			var violation error
			if _, err := sqlclient.QueryRows(t.Context(), c.Conn, "COMMIT"); err == nil {
				violation = errors.New("a transaction has changed two databases in separate commits")
			}
			knownbug.ExpectFailure(t, "a local file with journal_mode=OFF has spilled before the Picket database changes", violation)
			c.expectOutput("SELECT count(*) FROM item, entry", "402")
			c.expectOutput("PRAGMA integrity_check", "ok")
		})
	})
}

func TestSharedLocalCacheCommitsBesideOtherConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	uri := "file:" + filepath.Join(t.TempDir(), "shared.db") + "?cache=shared"
	first, second := openConnection(t, cluster, "orders"), takeConnection(t, openLocalPool(t, uri))
	second.executeStatements("PRAGMA journal_mode=WAL", "CREATE TABLE entry(value)")
	first.executeStatements(createItems, "ATTACH '"+uri+"&vfs=unix' AS other", "BEGIN", insertItem)
	second.executeStatements("INSERT INTO entry VALUES (1)")
	first.executeStatements("COMMIT")
	first.expectOutput("SELECT count(*) FROM item, entry", "1")
}

func TestUnchangedLaterWALDoesNotRefuseCommit(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"unix", "delete"}, {"picket", "delete"}})
	c.executeStatements(formatLocalAttach(filepath.Join(t.TempDir(), "last.db"), "last"), "PRAGMA last.journal_mode=WAL", "CREATE TABLE last.final(value)",
		"BEGIN IMMEDIATE", insertItems("entry", 1, 1), "COMMIT")
	c.expectOutput(countOtherItems, "2")
}
