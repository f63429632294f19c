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

## A failed open hid the deleter

If a delete failed or paused, and another process then took an epoch and died before its first record, the lock no longer named the deleter. A snapshot succeeded, and the deletion could still be committed.

A deleter now stores no checkpoint before its deletion, so the log ends with its empty barrier until another owner's barrier fences it. A creator therefore also opens the database if the last commit
is an empty record of another epoch than the lock's. It first waits for the contender's barrier, or for the end of its lease.
The first attempt took that record from a reader's log, and failed: a reader omits an empty record that it cannot confirm.

Opening the database whenever its last owner may be dead was rejected, because it would evict owners that have only paused. A record that names the deleter needs a new kind, which release 0.2.0 cannot read.

This has two costs. If the log has records, a snapshot reads it twice. And it ends the ownership of a paused process whose last record is empty and above the checkpoint, if a contender has taken its lease and died.

A model that tested the fix showed that it also evicted live owners, 3 and 7 of 24, whose handover's requester had died: the creator's open raced with their reacquisition.
The creator now waits 4 s beyond the contender's lease, unless a barrier ends the doubt earlier (`TestSnapshotLetsOwnerRegainItsLease`).

## Tests

`test/simulation/snapshot_delete_test.go` stops each command before its commit, and runs the other. `TestSnapshotSettlesFailedDeleteAfterAbandonedTakeover` and `TestSnapshotFencesHiddenDeleter` cover the failed open.
