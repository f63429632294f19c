package sqlite_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestExclusiveModeLocksOutOtherConnections(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		database := journalMode + "?_busy_timeout=0"
		owner := openConnection(t, cluster, database)
		owner.executeStatements("PRAGMA journal_mode="+journalMode, createItems)
		owner.expectOutput(setExclusiveLockingMode, "exclusive")
		owner.expectOutput("PRAGMA locking_mode", "exclusive")
		owner.executeStatements(insertItem)
		require.Equal(t, sqlite3.ErrBusy, getCode(openPool(t, cluster, database).Ping()))
		owner.expectOutput("PRAGMA locking_mode=NORMAL", "normal")
		require.Equal(t, sqlite3.ErrBusy, getCode(openPool(t, cluster, database).Ping()))
		owner.expectOutput(countItems, "1")
		openConnection(t, cluster, database).expectOutput(countItems, "1")
	})
}

// The transaction has not written when the request arrives, and its commit shrinks the database.
func TestHandoverWaitsForExclusiveTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runConcurrently(t, []string{"delete", "memory", "wal"}, func(t *testing.T, journalMode string) {
		owner := executor(cluster.StartClient(harness.Extension, journalMode).Execute)
		owner.expectOutput(t, "50", setExclusiveLockingMode, "PRAGMA auto_vacuum=FULL", "PRAGMA journal_mode="+journalMode,
			createItems, insertItems("item", 50, 1000), "BEGIN IMMEDIATE", countItems)
		executor(cluster.StartClient(harness.Driver, journalMode+"?takeover=1&lock_timeout=3s").Execute).expectCode(t, sqlclient.CodeBusy, countItems)
		owner.expectOutput(t, "", "DELETE FROM item WHERE id > 5", "COMMIT")
		cluster.StartClient(harness.Driver, journalMode+"?takeover=1").ExpectOutput(countItems, "5")
		owner.expectCode(t, sqlclient.CodeIOError, countItems)
	})
}

// openMain returns a connection whose main database has the given kind.
func openMain(t *testing.T, cluster *harness.Cluster, kind, name string) *connection {
	t.Helper()
	require.NoError(t, linked.RegisterVFS())
	switch kind {
	case "picket":
		return openConnection(t, cluster, name+"-main")
	case "memory":
		return takeConnection(t, openLocalPool(t, ":memory:"))
	default:
		return openLocalMain(t)
	}
}

// An unqualified PRAGMA reaches only the file of the main database, and SQLite applies it to later attachments too.
func TestExclusiveModeHidesNoTransactionOfAttachedDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var names []string
	cases := map[string]func(*testing.T){}
	for _, mainKind := range []string{"picket", "local", "memory"} {
		for _, journalMode := range journalModes {
			for _, isPragmaFirst := range []bool{true, false} {
				name := fmt.Sprint(mainKind, "-", journalMode, "-", isPragmaFirst)
				names, cases[name] = append(names, name), func(t *testing.T) {
					checkAttachedTransactions(t, cluster, name, mainKind, journalMode, isPragmaFirst)
				}
			}
		}
	}
	runConcurrently(t, names, func(t *testing.T, name string) { cases[name](t) })
}

func checkAttachedTransactions(t *testing.T, cluster *harness.Cluster, name, mainKind, journalMode string, isPragmaFirst bool) {
	attachDatabase := func(parameters string) *connection {
		c := openMain(t, cluster, mainKind, name+parameters)
		statements := []string{fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s&mode=%s' AS other", name, cluster.ClientConfigPath, parameters), setExclusiveLockingMode}
		if isPragmaFirst {
			statements[0], statements[1] = statements[1], statements[0]
		}
		c.executeStatements(statements...)
		return c
	}
	owner := attachDatabase("rwc")
	owner.executeStatements("PRAGMA other.journal_mode="+journalMode, createOtherItems)
	reader := attachDatabase("ro")
	reader.expectOutput(countOtherItems, "0")
	owner.executeStatements("INSERT INTO entry VALUES (1)")
	reader.expectOutput(countOtherItems, "1")
	owner.expectOutput("PRAGMA main.locking_mode", "exclusive")
	cluster.StartClient(harness.Driver, name+"?takeover=1").MustExecute("INSERT INTO entry VALUES (2)")
	owner.expectError(countOtherItems, sqlite3.ErrIoErr)
	reader.expectOutput(countOtherItems, "2")
}

// VACUUM makes SQLite load the schemas again, which starts the attached database's next transaction.
func TestUnqualifiedLockingModeAppliesToAttachedDatabases(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"picket", "local", "memory"}, func(t *testing.T, mainKind string) {
		runForEach(t, journalModes, func(t *testing.T, journalMode string) {
			name, path := mainKind+"-"+journalMode, filepath.Join(t.TempDir(), "last.db")
			c := openMain(t, cluster, mainKind, name)
			c.executeStatements(createItems, formatAttach(cluster, name), "PRAGMA other.journal_mode="+journalMode, createOtherItems, formatLocalAttach(path, "last"), "CREATE TABLE last.final(value)",
				setExclusiveLockingMode, "VACUUM", countItems, "INSERT INTO entry VALUES (1)", "VACUUM", countItems, "INSERT INTO entry VALUES (2)", "INSERT INTO final VALUES (1)")
			checkLocks := func(expected sqlite3.ErrNo) {
				local := openLocalPool(t, path+"?_busy_timeout=0")
				require.Equal(t, expected, getCode(local.Ping()))
				require.NoError(t, local.Close())
				require.Equal(t, expected, getCode(openPool(t, cluster, name+"?_busy_timeout=0").Ping()))
			}
			checkLocks(sqlite3.ErrBusy)
			c.executeStatements("PRAGMA locking_mode=NORMAL", "SELECT * FROM entry, final")
			checkLocks(0)
		})
	})
}

// ATTACH starts and ends a transaction of the new database inside that of the reader.
func TestExclusiveDefaultIsRestoredAfterLastTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner, reader := openConnection(t, cluster, "orders"), openLocalMain(t)
	owner.executeStatements(createItems)
	reader.executeStatements(fmt.Sprintf("ATTACH 'file:orders?vfs=picket&config=%s&mode=ro' AS orders", cluster.ClientConfigPath),
		setExclusiveLockingMode, "BEGIN", countItems, formatAttach(cluster, "other"), "COMMIT")
	owner.executeStatements(insertItem)
	reader.expectOutput(countItems, "1")
	reader.expectOutput("PRAGMA locking_mode", "exclusive")
}

// The transaction passes the wait for a handover before the request arrives, and takes its lock during the attempt.
func TestHandoverFailsNoTransactionAfterItsFirstRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := harness.BuildPatchedProgram(t, harness.ClientPackage,
		harness.Patch{Path: "internal/client/engine/handover.go", Function: "awaitHandover", Statement: "if true { return }"},
		harness.Patch{Path: "internal/client/volume/handover.go", Function: "HandOver", Statement: `awaitTransaction()`,
			Declarations: `var IsAccepting = make(chan struct{})
			func AwaitAttempt() error {
				ctx, cancel := context.WithTimeout(context.Background(), 30_000_000_000)
				defer cancel()
				select {
				case <-IsAccepting:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			func awaitTransaction() {
				close(IsAccepting)
				ctx, cancel := context.WithTimeout(context.Background(), 300_000_000)
				defer cancel()
				<-ctx.Done()
			}`},
		harness.Patch{Path: "internal/client/engine/file.go", Function: "runPragma",
			Statement: `if name == "picket_await_attempt" { return "", volume.AwaitAttempt() }`})
	runConcurrently(t, journalModes, func(t *testing.T, journalMode string) {
		owner := executor(cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: journalMode, ProgramPath: programPath}).Execute)
		owner.expectOutput(t, "0", "PRAGMA journal_mode="+journalMode, createItems, countItems)
		requester, result := openPool(t, cluster, journalMode+"?takeover=1"), make(chan error, 1)
		go func() { result <- requester.Ping() }()
		owner.expectCode(t, sqlclient.CodeIOError, "PRAGMA picket_await_attempt", "BEGIN", countItems)
		require.NoError(t, <-result)

		name := journalMode + "-reacquired"
		owner = executor(cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: name + "?reacquire=1", ProgramPath: programPath}).Execute)
		owner.expectOutput(t, "0", "PRAGMA journal_mode="+journalMode, "PRAGMA busy_timeout=60000", createItems, countItems)
		requester = openPool(t, cluster, name+"?takeover=1")
		go func() { result <- errors.Join(requester.Ping(), requester.Close()) }()
		owner.expectOutput(t, "0", "PRAGMA picket_await_attempt", "BEGIN", countItems)
		require.NoError(t, <-result)
	})
}

// The check of the default locking mode runs a statement, which must not restart the count of the busy handler.
func TestBusyTimeoutOfAttachedDatabaseExpires(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		writer, waiter := openConnection(t, cluster, journalMode), openLocalMain(t)
		writer.executeStatements("PRAGMA journal_mode="+journalMode, createItems, "BEGIN IMMEDIATE")
		waiter.executeStatements(formatAttach(cluster, journalMode), "PRAGMA busy_timeout=50")
		waiter.expectError(insertItem, sqlite3.ErrBusy)
	})
}

func TestSQLiteBuiltWithExclusiveModeHidesNoTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/default_locking_mode.c"), "-DSQLITE_DEFAULT_LOCKING_MODE=1", "-DSQLITE_DEBUG")
	runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), filepath.Join(t.TempDir(), "main.db")))
}

func TestImmutableNeedsSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	openConnection(t, cluster, "orders").executeStatements(createItems)
	for _, parameters := range []string{"immutable=1", "mode=ro&immutable=true"} {
		require.ErrorContains(t, openPool(t, cluster, "orders?"+parameters).Ping(), "without a snapshot")
	}
	openConnection(t, cluster, "orders?mode=ro&immutable=off").expectOutput(countItems, "0")
}

// SQLite calls no method of the attached database between the PRAGMA and the second transaction's result.
func TestExclusiveModeSetInsideTransactionOfLocalMain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"local", "memory"}, func(t *testing.T, mainKind string) {
		runForEach(t, journalModes, func(t *testing.T, journalMode string) {
			name := mainKind + "-" + journalMode
			owner, reader := openMain(t, cluster, mainKind, name), openMain(t, cluster, mainKind, name)
			owner.executeStatements(formatAttach(cluster, name), "PRAGMA other.journal_mode="+journalMode, "CREATE TABLE other.entry(value)")
			reader.executeStatements(fmt.Sprintf("ATTACH 'file:%s?vfs=picket&config=%s&mode=ro' AS other", name, cluster.ClientConfigPath),
				"BEGIN", countOtherItems, setExclusiveLockingMode, "COMMIT")
			owner.executeStatements("BEGIN", countOtherItems, setExclusiveLockingMode, "INSERT INTO entry VALUES (1)", "COMMIT")
			reader.expectOutput(countOtherItems, "1")
			owner.expectOutput("PRAGMA other.locking_mode", "exclusive")
			reader.executeStatements("BEGIN", countOtherItems, setExclusiveLockingMode, "COMMIT", "PRAGMA locking_mode=NORMAL")
			owner.executeStatements("UPDATE entry SET value = 5")
			reader.expectOutput("SELECT value FROM entry", "5")
			for _, end := range []string{"COMMIT", "ROLLBACK"} {
				owner.executeStatements("BEGIN IMMEDIATE", countOtherItems, setExclusiveLockingMode, end)
				owner.expectOutput(countOtherItems, "1")
			}
			cluster.StartClient(harness.Driver, name+"?takeover=1").MustExecute("INSERT INTO entry VALUES (2)")
			owner.expectError(countOtherItems, sqlite3.ErrIoErr)
			reader.expectOutput(countOtherItems, "2")
		})
	})
}
