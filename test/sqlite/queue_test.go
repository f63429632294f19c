package sqlite_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// The frames of a rollback are still in the write queue when a checkpoint follows.
func TestRolledBackFramesAreNotApplied(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const database = "orders?_journal_mode=WAL&_cache_size=5"
	writer, reader := openConnection(t, cluster, database), openConnection(t, cluster, database)
	writer.executeStatements("PRAGMA wal_autocheckpoint=0", createItems, insertItems("item", 1500, 300))
	reader.executeStatements("BEGIN", countItems)
	writer.executeStatements("DELETE FROM item WHERE id > 500", "VACUUM")
	reader.close()
	writer.executeStatements("PRAGMA locking_mode=EXCLUSIVE", "BEGIN", "UPDATE item SET value = substr(value, 1, length(value) - 1) || 'A'", "ROLLBACK",
		"PRAGMA wal_checkpoint", "DELETE FROM item WHERE id = 1")
	writer.close()
	expectStored(cluster, "orders", "SELECT count(*), sum(value GLOB '*A') FROM item", "499|0")
}

// A read of a queued frame applies the queue. Its error must end with the transaction.
func TestQueueErrorEndsWithItsTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	patch := harness.Patch{
		Path: "internal/client/engine/wal.go", Function: "storeFrame",
		Statement: `if string(page[len(page)-6:]) == "poison" { return fmt.Errorf("injected") }`,
	}
	// The system's SQLite writes the header of a frame first, and the driver's its page.
	for name, command := range map[string]*exec.Cmd{
		"driver":    cluster.NewCommand(harness.BuildPatchedProgram(t, harness.ClientPackage, patch), "driver"),
		"extension": cluster.NewCommand(harness.RequirePython(t), "-c", sqlclient.ExtensionScript, harness.BuildPatchedExtension(t, patch), "extension"),
	} {
		t.Run(name, func(t *testing.T) {
			client, err := sqlclient.Start(command)
			require.NoError(t, err)
			defer client.Kill()
			writer := executor(client.Execute)
			writer.expectOutput(t, "", "PRAGMA locking_mode=EXCLUSIVE", "PRAGMA journal_mode=WAL", "PRAGMA cache_size=3", createItems, insertItems("item", 12, 3000))
			writer.expectOutput(t, "", "BEGIN", "UPDATE item SET value = substr(value, 7) || 'poison'", "PRAGMA shrink_memory")
			writer.expectCode(t, sqlclient.CodeIOError, "SELECT max(value) FROM item")
			writer.expectOutput(t, "13|0", "SAVEPOINT cleanup", "ROLLBACK", insertItems("item", 1, 1), "SELECT count(*), sum(value GLOB '*poison') FROM item")
		})
	}
}
