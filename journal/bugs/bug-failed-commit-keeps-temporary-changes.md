# A failed commit kept its changes to in-memory and temporary tables

A model that tested the clients moved rows from a staging table to Picket during an outage. `COMMIT` failed, and the rows were in neither table.
48 of 168 combinations of databases kept the change. 0.2.0 kept none, except after a refused commit.

## Cause

- [A deferred commit](bug-failed-commit-is-stored.md) fails in SQLite's second phase, which an earlier in-memory or temporary database has finished. Only a rollback mode without later writers avoided that.
- In SQLite 3.40, unlike 3.55, the journal of a spilled temporary database names the super-journal, and counts as committed once that file is missing.
  Picket's super-journal never existed for `xAccess`, and the rollback of a local main database deletes its own.

## Fix

- After an in-memory or temporary database that has changes, the commit is stored in the first phase, in every journal mode. The pager's state shows those changes.
- `xAccess` reports Picket's last super-journal of each connection. Filtering the record was rejected, because SQLite keeps a small temporary journal in its own memory.
- The VFS voids that record in each temporary journal before a refusal, in a first phase with a super-journal, and after a failed write. Only a rollback reads it.
  It first did so before a refusal alone, and a model that tested the VFS saw an outage keep the change of a spilled `ATTACH ''` after a spilled `TEMP` table.

All 168 combinations now roll back.

If a changed temporary database that has spilled also follows the Picket database, no commit point is right: SQLite calls the VFS nowhere between the later first phase and the earlier second phase.
Deferring let an outage keep the earlier one's changes, and storing before both would let a full local disk report `SQLITE_FULL` for a stored commit. That commit is refused before anything is stored,
as beside a local super-journal, and the error says to attach the temporary database first. The same holds for a `memdb` database, whose writes fail at its size limit.

## Cost

In WAL mode, `SQLITE_NOMEM` after such an early commit has an unknown outcome. The refusal fails transactions that 0.2.0 accepted, so the changelog has an upgrade step.

## Tests

`TestFailedCommitRollsBackTemporaryTables`, `TestCommitBetweenTemporaryDatabasesIsRefused`, `TestFailedCommitRollsBackTemporaryDatabaseAfterTemp` and `TestRefusedCommitRollsBackTemporaryTable`. Their cases with a super-journal need an older SQLite, which `versions.sh` runs.
