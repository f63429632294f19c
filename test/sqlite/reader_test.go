package sqlite_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const (
	// Each transfer keeps the sum of the balances at 0, and raises the sum of the counts by 2.
	createAccounts = `CREATE TABLE account AS WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM series WHERE i < 2000)
		SELECT 0 AS balance, 0 AS transfer_count, randomblob(1000) AS padding FROM series`
	sumAccounts = "SELECT sum(balance), sum(transfer_count)/2 FROM account"
)

func formatTransfer(index int) string {
	return fmt.Sprintf(`UPDATE account SET balance = balance + iif(rowid <= 1000, 5, -5), transfer_count = transfer_count + 1, padding = randomblob(1000)
		WHERE rowid IN (%d, %d)`, 1+index*7%1000, 1001+index*13%1000)
}

func TestReaderSeesEachAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, interfaces, func(t *testing.T, readerInterface harness.Interface) {
		runForEach(t, []string{"_journal_mode=DELETE", "_journal_mode=WAL", "_locking_mode=EXCLUSIVE"}, func(t *testing.T, mode string) {
			name := string(readerInterface) + mode[strings.Index(mode, "=")+1:]
			owner := openConnection(t, cluster, name+"?"+mode)
			owner.executeStatements(createAccounts)
			reader := cluster.StartClient(readerInterface, name+"?mode=ro")
			for index := range 20 {
				owner.executeStatements(formatTransfer(index))
				reader.ExpectOutput(sumAccounts, fmt.Sprint("0|", index+1))
			}
			reader.ExpectOutput("PRAGMA journal_mode", owner.executeStatements("PRAGMA journal_mode"))

			reader.MustExecute("BEGIN", "SELECT count(*) FROM sqlite_schema")
			owner.executeStatements(formatTransfer(20), "UPDATE account SET padding = ''", "VACUUM")
			owner.close()
			reader.MustExecute("PRAGMA picket_drop_cache", "PRAGMA shrink_memory")
			reader.ExpectOutput(sumAccounts, "0|20")
			reader.ExpectOutput("PRAGMA integrity_check", "ok")
			reader.MustExecute("COMMIT")
			reader.ExpectOutput(sumAccounts, "0|21")

			_, err := reader.Execute(formatTransfer(0))
			require.Equal(t, int(sqlite3.ErrReadonly), sqlclient.GetCode(err)&0xff)
			openConnection(t, cluster, name+"?lock_timeout=0").executeStatements(formatTransfer(21))
			reader.ExpectOutput(sumAccounts, "0|22")
			reader.MustClose()
		})
	})
}

func TestReaderBesideBusyAndDeadOwner(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"delete", "wal", "truncate"}, func(t *testing.T, mode string) {
		owner := cluster.StartClient(harness.Extension, mode)
		owner.MustExecute("PRAGMA journal_mode="+mode, createAccounts, "ATTACH 'file:moves-the-log-of-"+mode+"?vfs=picket' AS other")
		var acknowledgedCount atomic.Int64
		var writer sync.WaitGroup
		writer.Go(func() {
			for index := 0; ; index++ {
				if _, err := owner.Execute(formatTransfer(index)); err != nil {
					return
				}
				acknowledgedCount.Add(1)
			}
		})
		reader := openConnection(t, cluster, mode+"?mode=ro&nolock="+fmt.Sprint(mode == "truncate"))
		readCount := func() (count int64) {
			minCount := acknowledgedCount.Load()
			_, err := fmt.Sscanf(reader.executeStatements(sumAccounts), "0|%d", &count)
			require.NoError(t, err)
			require.GreaterOrEqual(t, count, minCount)
			return count
		}
		for deadline := time.Now().Add(harness.DefaultTimeout); readCount() < 800; {
			require.True(t, time.Now().Before(deadline), "the owner has stopped")
		}
		owner.Kill()
		writer.Wait()
		finalCount := readCount()
		var storedCount int64
		_, err := fmt.Sscanf(openConnection(t, cluster, mode).executeStatements(sumAccounts), "0|%d", &storedCount)
		require.NoError(t, err)
		require.GreaterOrEqual(t, storedCount, finalCount)
		require.Equal(t, storedCount, readCount())
	})
}

func TestPausedReaderLosesItsPin(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := openConnection(t, cluster, "orders")
	owner.executeStatements(createAccounts)
	owner.close()
	reader := cluster.StartClient(harness.Extension, "orders?mode=ro")
	reader.MustExecute("BEGIN", "SELECT count(*) FROM sqlite_schema")
	reader.Pause()
	time.Sleep(4 * time.Second) // A pin lasts one lease.
	owner = openConnection(t, cluster, "orders")
	owner.executeStatements(formatTransfer(100))
	owner.close()
	reader.Resume()
	_, err := reader.Execute(sumAccounts)
	require.Equal(t, int(sqlite3.ErrIoErr), sqlclient.GetCode(err)&0xff)
	require.Contains(t, reader.MustExecute("PRAGMA picket_last_error"), "the pinned version is no longer available")
	_, _ = reader.Execute("ROLLBACK") // SQLite may have ended the transaction.
	reader.ExpectOutput(sumAccounts, "0|1")
}

func TestSnapshotAndExportOfLiveDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		owner := openConnection(t, cluster, mode+"?_journal_mode="+mode)
		owner.executeStatements(createAccounts, formatTransfer(0))
		path := filepath.Join(t.TempDir(), "export.db")
		cluster.MustRunPicket("snapshot", "create", mode, "first")
		owner.executeStatements(formatTransfer(1))
		cluster.MustRunPicket("db", "export", mode, path)
		owner.executeStatements(formatTransfer(2))
		takeConnection(t, openLocalPool(t, path)).expectOutput(sumAccounts, "0|2")
		openConnection(t, cluster, mode+"?snapshot=first&immutable=1").expectOutput(sumAccounts, "0|1")
		for _, readerInterface := range interfaces {
			reader := cluster.StartClient(readerInterface, mode+"?snapshot=first")
			reader.ExpectOutput(sumAccounts, "0|1")
			_, err := reader.Execute(formatTransfer(0))
			require.Equal(t, int(sqlite3.ErrReadonly), sqlclient.GetCode(err)&0xff)
			for _, label := range []string{"missing", ""} {
				_, err = cluster.StartClient(readerInterface, mode+"?snapshot="+label).Execute(sumAccounts)
				require.Equal(t, int(sqlite3.ErrCantOpen), sqlclient.GetCode(err)&0xff)
			}
		}
		owner.executeStatements("ATTACH 'file:"+mode+"?snapshot=first&config="+cluster.ClientConfigPath+"' AS first",
			"DELETE FROM main.account", "INSERT INTO main.account SELECT * FROM first.account")
		owner.expectOutput(sumAccounts, "0|1")
	})
}
