package sqlite_test

import "testing"

// In exclusive mode no call reports a rollback, so its frames are still in the write queue. The checkpoint
// frees the pages that VACUUM retained for the reader, which ends the volume transaction of those frames.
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
