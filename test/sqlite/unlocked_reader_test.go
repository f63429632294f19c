package sqlite_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestImmutableReadIsRefusedAfterSnapshotDeletion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		openConnection(t, cluster, mode+"?_journal_mode="+mode).executeStatements(createAccounts)
		cluster.MustRunPicket("snapshot", "create", mode, "first")
		name := mode + "?snapshot=first&immutable=1"
		reader, attached := cluster.StartClient(harness.Extension, name), cluster.StartClient(harness.Extension, mode+"-other")
		attached.MustExecute("ATTACH 'file:" + name + "&vfs=picket' AS first")
		for range 2 {
			reader.ExpectOutput(sumAccounts, "0|0")
			attached.ExpectOutput(sumAccounts, "0|0")
		}

		cluster.MustRunPicket("snapshot", "delete", mode, "first")
		_, err := reader.Execute(sumAccounts)
		require.Error(t, err)
		require.Contains(t, reader.MustExecute("PRAGMA picket_last_error"), "snapshot has been deleted")
		_, err = attached.Execute(sumAccounts)
		require.Error(t, err)
		require.Contains(t, attached.MustExecute("PRAGMA first.picket_last_error"), "snapshot has been deleted")
	})
}

func TestNoLockReaderFollowsWALOwner(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := openConnection(t, cluster, "orders?_journal_mode=WAL")
	owner.executeStatements(createAccounts)
	reader := openConnection(t, cluster, "orders?mode=ro&nolock=1")
	reader.executeStatements("BEGIN", "SELECT count(*) FROM sqlite_schema")
	owner.executeStatements(formatTransfer(0))
	reader.expectOutput(sumAccounts, "0|0")
	reader.executeStatements("COMMIT")
	reader.expectOutput(sumAccounts, "0|1")
}

func TestIdleReaderDoesNotBlockDrain(t *testing.T) {
	t.Parallel()
	runForEach(t, []string{"snapshot=first&immutable=1", "mode=ro&nolock=1"}, func(t *testing.T, parameters string) {
		cluster := startCluster(t)
		owner := openConnection(t, cluster, "orders")
		owner.executeStatements(createAccounts)
		owner.close()
		cluster.MustRunPicket("snapshot", "create", "orders", "first")
		reader := cluster.StartClient(harness.Extension, "orders?"+parameters)
		reader.ExpectOutput("SELECT balance FROM account WHERE rowid = 1", "0")
		cluster.MustRunPicket("node", "drain", "node-1")
		reader.ExpectOutput(sumAccounts, "0|0")
	})
}

// Applications run this PRAGMA on each new connection, and SQLite accepts it with immutable=1.
func TestImmutableReaderIgnoresJournalMode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		openConnection(t, cluster, mode+"?_journal_mode="+mode).executeStatements(createAccounts)
		cluster.MustRunPicket("snapshot", "create", mode, "first")
		for _, requestedMode := range journalModes {
			reader := cluster.StartClient(harness.Extension, mode+"?snapshot=first&immutable=1")
			reader.ExpectOutput("PRAGMA journal_mode="+requestedMode, mode)
			reader.ExpectOutput(sumAccounts, "0|0")
			openConnection(t, cluster, mode+"?snapshot=first&immutable=1&_journal_mode="+requestedMode).expectOutput(sumAccounts, "0|0")
		}
	})
}
