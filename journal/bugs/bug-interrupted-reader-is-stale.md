# An interrupted query made an attached reader miss commits

A model that tested the clients found it from Python. After `sqlite3_interrupt`, the next transaction of a `mode=ro` database in WAL mode that was attached to `:memory:`
returned the state of the interrupted one, in 264 of 265 cases. 0.2.0 did not have it.

## Cause

After a change SQLite takes its read lock twice, and the reader skips the cluster for the second one. The nested `PRAGMA locking_mode` before that lock failed with `SQLITE_INTERRUPT`,
so the next transaction's first lock counted as the second.

## Fix

[The locking mode comes from SQLite's pager](bug-locking-mode-conversion-fails.md), so a reader runs no statement. The one query that remains, for a writer in exclusive mode, cannot fail a lock.
The other refusals before an index lock, for a forked child and an unknown pager, fail the first lock too. The fix has no cost.

## Test

`TestFailedNestedStatementLeavesNoStaleReader` fails that statement through an authorizer, which fixes the order of events.
