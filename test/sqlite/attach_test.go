package sqlite_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const (
	createOtherItems = "CREATE TABLE other.entry(value)"
	countOtherItems  = "SELECT count(*) FROM entry"
)

func formatLocalAttach(path, schema string) string {
	return fmt.Sprintf("ATTACH 'file:%s?vfs=unix' AS %s", path, schema)
}

func formatAttach(cluster *harness.Cluster, name string) string {
	return fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s' AS other", name, cluster.ClientConfigPath)
}

// openLocalMain returns a connection to a local file that can attach a Picket database.
func openLocalMain(t *testing.T) *connection {
	t.Helper()
	require.NoError(t, linked.RegisterVFS())
	return takeConnection(t, openLocalPool(t, filepath.Join(t.TempDir(), "main.db")))
}

// databaseSetup describes one of the two databases of a connection.
type databaseSetup struct{ vfs, journalMode string }

// openTwoDatabases returns a connection with one row in main.item and one in other.entry.
func openTwoDatabases(t *testing.T, cluster *harness.Cluster, name string, setups [2]databaseSetup) (c *connection) {
	t.Helper()
	if setups[0].vfs == "picket" {
		c = openConnection(t, cluster, name)
	} else {
		c = openLocalMain(t)
	}
	attach := formatAttach(cluster, name+"-other")
	if setups[1].vfs != "picket" {
		attach = formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other")
	}
	c.executeStatements(attach, "PRAGMA cache_size=5", "PRAGMA main.journal_mode="+setups[0].journalMode, "PRAGMA other.journal_mode="+setups[1].journalMode,
		createItems, createOtherItems, insertItems("item", 1, 1), "INSERT INTO entry SELECT value FROM item")
	return c
}

// getLSN returns 0 for a local main database.
func (c *connection) getLSN() uint64 {
	c.t.Helper()
	var status struct{ LSN uint64 }
	require.NoError(c.t, json.Unmarshal([]byte(cmp.Or(c.executeStatements("PRAGMA picket_status"), "{}")), &status))
	return status.LSN
}

func TestWriteToTwoDatabasesIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	setups := []databaseSetup{{"picket", "delete"}, {"picket", "memory"}, {"picket", "wal"}, {"unix", "delete"}, {"unix", "persist"}, {"unix", "memory"}}
	for _, main := range setups {
		for _, other := range setups {
			if main.vfs != "picket" && other.vfs != "picket" {
				continue
			}
			for _, lockingMode := range []string{"normal", "exclusive"} {
				name := strings.Join([]string{main.vfs, main.journalMode, other.vfs, other.journalMode, lockingMode}, "-")
				t.Run(name, func(t *testing.T) { checkTwoDatabases(t, cluster, name, [2]databaseSetup{main, other}, lockingMode) })
			}
		}
	}
}

func checkTwoDatabases(t *testing.T, cluster *harness.Cluster, name string, setups [2]databaseSetup, lockingMode string) {
	c := openTwoDatabases(t, cluster, name, setups)
	c.executeStatements("PRAGMA locking_mode=" + lockingMode)
	previousLSN := c.getLSN()
	for _, rowCount := range []int{1, 100} {
		c.executeStatements("BEGIN", insertItems("item", rowCount, 1000), insertItems("entry", rowCount, 1000))
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		require.Contains(t, cmp.Or(c.executeStatements("PRAGMA picket_last_error"), c.executeStatements("PRAGMA other.picket_last_error")), "two Picket databases")
		c.expectOutput("SELECT count(*) FROM item, entry", "1")
	}
	require.Equal(t, previousLSN, c.getLSN(), "a crash must not find one half stored")

	c.executeStatements("ATTACH ':memory:' AS scratch",
		"BEGIN IMMEDIATE", "INSERT INTO item(value) SELECT value FROM entry", "CREATE TABLE scratch.a(b)", "CREATE TABLE temp.c(d)", "COMMIT",
		"BEGIN IMMEDIATE", insertItems("item", 100, 1000), "ROLLBACK",
		"BEGIN IMMEDIATE", "INSERT INTO entry SELECT value FROM item", "COMMIT",
		"BEGIN IMMEDIATE", "COMMIT")
	c.expectOutput("PRAGMA integrity_check", "ok")
	c.expectOutput("SELECT count(*) FROM item, entry", "6")
	c.close()
	if setups[0].vfs == "picket" {
		expectStored(cluster, name, countItems, "2")
	}
	if setups[1].vfs == "picket" {
		expectStored(cluster, name+"-other", countOtherItems, "3")
	}
}

// SQLite publishes the first database's WAL commit before the second database refuses it.
func TestTwoDatabasesHideRefusedCommitFromReaders(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	writer := openTwoDatabases(t, cluster, "orders", [2]databaseSetup{{"picket", "wal"}, {"picket", "wal"}})
	var group errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, statement := range []string{"SELECT value FROM item WHERE id = 1", "PRAGMA wal_checkpoint"} {
		reader := openConnection(t, cluster, "orders")
		group.Go(func() error {
			for ctx.Err() == nil {
				if output, err := sqlclient.QueryRows(t.Context(), reader.Conn, statement); err != nil || output == "refused" {
					return errors.Join(fmt.Errorf("%s returned %q", statement, output), err)
				}
			}
			return nil
		})
	}
	for range 300 {
		writer.executeStatements("BEGIN IMMEDIATE", "UPDATE item SET value = 'refused'", insertItems("entry", 1, 1))
		writer.expectError("COMMIT", sqlite3.ErrIoErr)
		writer.executeStatements("BEGIN IMMEDIATE", insertItems("item", 1, 100), "COMMIT")
	}
	cancel()
	require.NoError(t, group.Wait())
	writer.expectOutput("PRAGMA integrity_check", "ok")
	writer.expectOutput(countItems+" WHERE value != 'refused'", "301")
}

func TestTwoDatabasesReportFailureOfDeferredCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := harness.BuildPatchedProgram(t, harness.ClientPackage, harness.Patch{
		Path: "internal/client/volume/transaction.go", Function: "Commit", Statement: "if t.GetSize() > 1<<20 { return ErrTooLarge }",
	})
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		client := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: journalMode, ProgramPath: programPath})
		client.MustExecute("PRAGMA journal_mode="+journalMode, createItems, formatAttach(cluster, journalMode+"-other"), "PRAGMA other.journal_mode=wal",
			"BEGIN IMMEDIATE", insertItems("item", 1200, 1000))
		_, err := client.Execute("COMMIT")
		require.EqualValues(t, sqlite3.ErrFull, sqlclient.GetCode(err))
		client.ExpectOutput(countItems, "0")
		client.MustExecute("BEGIN IMMEDIATE", insertItems("item", 1, 1), "COMMIT")
		client.MustClose()
		expectStored(cluster, journalMode, countItems, "1")
	})
}

func TestTwoDatabasesInExclusiveModeSurviveRefusal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := openConnection(t, cluster, "orders")
	c.executeStatements("PRAGMA locking_mode=exclusive", "PRAGMA journal_mode=wal", formatAttach(cluster, "other"), "PRAGMA other.journal_mode=wal",
		createOtherItems, "BEGIN IMMEDIATE", createItems, "COMMIT", "BEGIN", insertItems("item", 1, 1), insertItems("entry", 1, 1))
	c.expectError("COMMIT", sqlite3.ErrIoErr)
	c.expectOutput(countItems, "0")
	c.close()
	expectStored(cluster, "orders", countItems, "0")
}

// Two locked local files make SQLite use a super-journal, and ignore errors in the second phase of the commit.
func TestTwoDatabasesWithSuperJournal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		c := openTwoDatabases(t, cluster, journalMode, [2]databaseSetup{{"picket", journalMode}, {"picket", "wal"}})
		for _, schema := range []string{"third", "fourth"} {
			c.executeStatements(formatLocalAttach(filepath.Join(t.TempDir(), schema), schema), "PRAGMA "+schema+".user_version=1")
		}
		previousLSN := c.getLSN()
		c.executeStatements("BEGIN IMMEDIATE", insertItems("item", 1, 1), insertItems("entry", 1, 1))
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		require.Equal(t, previousLSN, c.getLSN(), "a reader or a crash must not find one half stored")
		c.executeStatements("BEGIN IMMEDIATE", insertItems("item", 2, 1), "COMMIT")
		c.close()
		expectStored(cluster, journalMode, countItems, "3")
	})
}

// SQLite would keep their super-journal beside the main database.
func TestWriteToTwoLocalFilesIsRefused(t *testing.T) {
	t.Parallel()
	c := openTwoDatabases(t, startCluster(t), "orders", [2]databaseSetup{{"picket", "delete"}, {"unix", "delete"}})
	c.executeStatements(formatLocalAttach(filepath.Join(t.TempDir(), "last.db"), "last"))
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE"} {
		c.executeStatements(begin, "CREATE TABLE last.moved AS SELECT * FROM entry", "DELETE FROM entry")
		c.expectError("COMMIT", sqlite3.ErrIoErr)
		c.expectOutput("SELECT count(*), (SELECT count(*) FROM last.sqlite_schema) FROM entry", "1|0")
	}
}

func TestUnjournaledWriteToAttachedDatabaseIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := openLocalMain(t)
	c.executeStatements(formatAttach(cluster, "attached"), createOtherItems, insertItems("entry", 5, 1))

	// An unqualified PRAGMA bypasses the VFS of an attached database.
	c.executeStatements("PRAGMA journal_mode=OFF")
	c.expectError(insertItems("entry", 1, 1), sqlite3.ErrIoErr)
	require.Contains(t, c.executeStatements("PRAGMA other.picket_last_error"), "journal_mode=OFF")
	c.executeStatements("PRAGMA journal_mode=MEMORY")
	c.expectOutput("PRAGMA other.journal_mode=WAL", "wal")
	c.close()
	expectStored(cluster, "attached", countOtherItems, "5")
}

// The transaction shrinks the Picket database, and its local half would exceed a file size limit.
func TestFailedLocalCommitUndoesPicketCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, name := range []string{"picket", "local", filepath.Join(t.TempDir(), "main.db")} {
		runHostScript(t, cluster, "undo_commit", name)
		expectStored(cluster, name, countItems, "100")
	}
}
