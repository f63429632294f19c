package sqlite_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func setAuthorizer(t *testing.T, c *connection, authorize func(action int) int) {
	t.Helper()
	require.NoError(t, c.Raw(func(driverConnection any) error {
		driverConnection.(interface {
			RegisterAuthorizer(callback func(int, string, string, string) int)
		}).RegisterAuthorizer(func(action int, _, _, _ string) int { return authorize(action) })
		return nil
	}))
}

// setPragmaAuthorizer installs an authorizer that returns result for each PRAGMA, and allows everything else.
func setPragmaAuthorizer(t *testing.T, c *connection, result int) {
	t.Helper()
	setAuthorizer(t, c, func(action int) int {
		if action == sqlite3.SQLITE_PRAGMA {
			return result
		}
		return sqlite3.SQLITE_OK
	})
}

func isLocalFileLocked(t *testing.T, path string) bool {
	t.Helper()
	pool := openLocalPool(t, path+"?_busy_timeout=0")
	_, err := pool.ExecContext(t.Context(), "PRAGMA user_version=1")
	require.Contains(t, []sqlite3.ErrNo{0, sqlite3.ErrBusy}, getCode(err))
	require.NoError(t, pool.Close())
	return err != nil
}

func TestAuthorizerHidesNoTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		runForEach(t, []int{sqlite3.SQLITE_DENY, sqlite3.SQLITE_IGNORE}, func(t *testing.T, result int) {
			runForEach(t, []string{"memory", "local"}, func(t *testing.T, attachmentKind string) {
				name, attach := fmt.Sprint(journalMode, "-", result, "-", attachmentKind), "ATTACH ':memory:' AS other"
				if attachmentKind == "local" {
					attach = formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other")
				}
				owner := openConnection(t, cluster, name)
				owner.executeStatements("PRAGMA journal_mode="+journalMode, createItems, attach, setExclusiveLockingMode)
				setPragmaAuthorizer(t, owner, result)
				owner.executeStatements(insertItem)
				owner.expectOutput(countItems, "1")
				cluster.StartClient(harness.Driver, name+"?takeover=1").MustExecute(insertItem)
				owner.expectError(countItems, sqlite3.ErrIoErr)
			})
		})
	})
}

func TestAuthorizerWithLocalMain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner, normal, exclusive := openConnection(t, cluster, "orders"), openLocalMain(t), openLocalMain(t)
	owner.executeStatements(createItems)
	for reader, mode := range map[*connection]string{normal: "NORMAL", exclusive: "EXCLUSIVE"} {
		reader.executeStatements(fmt.Sprintf("ATTACH 'file:orders?vfs=picket&config=%s&mode=ro' AS other", cluster.ClientConfigPath), "PRAGMA locking_mode="+mode)
		setPragmaAuthorizer(t, reader, sqlite3.SQLITE_DENY)
		reader.expectOutput(countItems, "0")
	}
	owner.executeStatements(insertItem)
	normal.expectOutput(countItems, "1")
	exclusive.expectOutput(countItems, "1")
}

func TestSchemaLoadKeepsExclusiveModeOfLocalFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"EXCLUSIVE", "NORMAL"}, func(t *testing.T, mainMode string) {
		c, path := openConnection(t, cluster, mainMode), filepath.Join(t.TempDir(), "other.db")
		c.executeStatements(createItems, formatLocalAttach(path, "other"), createOtherItems, "VACUUM",
			"PRAGMA main.locking_mode="+mainMode, "PRAGMA other.locking_mode=EXCLUSIVE", insertItem, "INSERT INTO entry VALUES (1)")
		require.True(t, isLocalFileLocked(t, path))
	})
}

func TestSchemaLoadKeepsNormalModeOfLocalMain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := openLocalMain(t)
	path := c.executeStatements("SELECT file FROM pragma_database_list WHERE name = 'main'")
	c.executeStatements(createItems, formatAttach(cluster, "orders"), createOtherItems,
		setExclusiveLockingMode, "PRAGMA main.locking_mode=NORMAL", "VACUUM", countOtherItems, countItems)
	require.False(t, isLocalFileLocked(t, path))
}

func TestUnqualifiedNormalModeReleasesNamedAttachment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"picket", "local"}, func(t *testing.T, mainKind string) {
		runForEach(t, journalModes, func(t *testing.T, journalMode string) {
			name := mainKind + "-" + journalMode
			c := openMain(t, cluster, mainKind, name)
			c.executeStatements(formatAttach(cluster, name), "PRAGMA other.journal_mode="+journalMode, createOtherItems,
				"PRAGMA other.locking_mode=EXCLUSIVE", "INSERT INTO entry VALUES (1)", "PRAGMA main.locking_mode=NORMAL", countOtherItems)
			require.Equal(t, sqlite3.ErrBusy, getCode(openPool(t, cluster, name+"?_busy_timeout=0").Ping()))
			c.executeStatements("PRAGMA locking_mode=NORMAL", countOtherItems)
			require.NoError(t, openPool(t, cluster, name+"?_busy_timeout=0").Ping())
		})
	})
}

func TestUnqualifiedNormalModeInsideTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"picket", "memory"}, func(t *testing.T, mainKind string) {
		runForEach(t, []string{"", "other."}, func(t *testing.T, prefix string) {
			name := fmt.Sprint(mainKind, len(prefix))
			c := openMain(t, cluster, mainKind, name)
			c.executeStatements(formatAttach(cluster, name), createOtherItems, "PRAGMA "+prefix+"locking_mode=EXCLUSIVE",
				"BEGIN", "INSERT INTO entry VALUES (1)", "PRAGMA locking_mode=NORMAL", "COMMIT", countOtherItems)
			require.NoError(t, openPool(t, cluster, name+"?_busy_timeout=0").Ping())
			for statement, expectedCode := range map[string]sqlite3.ErrNo{
				"pragma /* all */ \"Locking_Mode\" ('normal');": 0,
				"PRAGMA main.locking_mode=NORMAL":               sqlite3.ErrBusy,
				"PRAGMA locking_mode=NORMALLY":                  sqlite3.ErrBusy,
			} {
				c.executeStatements("PRAGMA other.locking_mode=EXCLUSIVE", "BEGIN", "DELETE FROM entry", statement, "COMMIT", countOtherItems)
				require.Equal(t, expectedCode, getCode(openPool(t, cluster, name+"?_busy_timeout=0").Ping()), statement)
			}
		})
	})
}

func TestExclusiveModeAppliesToLaterAttachment(t *testing.T) {
	t.Parallel()
	c, path := openConnection(t, startCluster(t), "orders"), filepath.Join(t.TempDir(), "other.db")
	c.executeStatements(setExclusiveLockingMode, formatLocalAttach(path, "other"), createOtherItems)
	require.True(t, isLocalFileLocked(t, path))
}

// SQLite takes the read lock twice after a change. A statement that the VFS ran before the second one could fail, as after sqlite3_interrupt.
func TestFailedNestedStatementLeavesNoStaleReader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner, reader := openConnection(t, cluster, "orders"), openLocalMain(t)
	owner.executeStatements("PRAGMA journal_mode=WAL", createItems)
	reader.executeStatements(fmt.Sprintf("ATTACH 'file:orders?vfs=picket&config=%s&mode=ro' AS other", cluster.ClientConfigPath), countItems)
	owner.executeStatements(insertItem)
	const invalidResult = 99 // It fails the statement with SQLITE_ERROR.
	pragmaCount := 0
	setAuthorizer(t, reader, func(action int) int {
		if action == sqlite3.SQLITE_PRAGMA {
			if pragmaCount++; pragmaCount == 2 {
				return invalidResult
			}
		}
		return sqlite3.SQLITE_OK
	})
	reader.expectOutput(countItems, "1")
	owner.executeStatements(insertItem)
	reader.expectOutput(countItems, "2")
	require.Zero(t, pragmaCount, "a reader runs no statement that could fail")
}
