# A snapshot that was created beside a delete outlived its database

Found by a model that tested backups. `snapshot create` and `db delete` both succeeded in about half of the attempts that started within 20 ms. The snapshot was in no list, and the name's next database could read it.

## Cause

The delete listed the snapshots once, and skipped one whose creator held its lease. The creator did not look for a delete.

## Fix

Each command takes its own lease and then looks for the other's, so at least one finds it.

- The delete opens every unfinished snapshot, which fences a dead creator and fails beside a live one. It then lists the snapshots again.
- The delete's lock names it, by a suffix of the owner's host, which needs no new format. A creator that finds that lock opens the database, with the same two results.

A second list after the deletion was rejected: it would delete a snapshot that the user did not allow to be deleted, and a crash between the two steps would leave the bug.

A snapshot costs one more round trip. For one lease after a delete was killed, `snapshot create` reports that the database is locked.

The first version ignored a deleter that had released its lock. But a failed delete can leave its record on a minority, and a later takeover can commit that.

## What remains

If a delete fails or pauses, and another process then takes an epoch and dies before its first record, the lock no longer names the deleter. A snapshot then succeeds, and the deletion can still be committed.
`db delete --with-snapshots` removes that snapshot. Two fixes were considered, and neither was built. Opening the database whenever its last owner may be dead would evict owners that have only paused.
A record that announces the delete would survive that process, but not a checkpoint, so it needs a new field in the stored checkpoint.

## Tests

`test/simulation/snapshot_delete_test.go` stops each command before its commit, and runs the other. `TestSnapshotSettlesFailedDeleteAfterAbandonedTakeover` is expected to fail.
