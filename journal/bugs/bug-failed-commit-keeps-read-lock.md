# A failed COMMIT beside FTS5 and R*Tree keeps the read lock

A model that tested nested statements wrote to an FTS5 table and then to an R*Tree in one transaction, and ran `COMMIT` in an outage. After the outage, the commits of the process's other connections gave `SQLITE_BUSY` until the first connection ran a statement. That statement can fail once with `SQLITE_IOERR`. No data is lost. Release 0.2.0 has it too. So does a `COMMIT` that gets `SQLITE_FULL`.

## Cause

This is from reading. FTS5's `xSync` fails before that of the R*Tree has closed its blob. The rollback keeps the read transaction for that blob, and closes the blob only afterwards. SQLite then makes no further call to the VFS.

## Attempt

A read ends the leftover transaction, so the attempt ran `PRAGMA schema_version` in the rollback hook, through APSW with SQLite 3.40.1. The read succeeded, but the other connection still got `SQLITE_BUSY`, probably because the running `COMMIT` counts as a reader. The same read after the return of `COMMIT` released the lock, but the VFS gets no call at that time.

A release of the lock behind SQLite's back was not built. The pager would keep its cached pages and answer from them after another connection's commit.

## Fix

The connectors run that read (`retained_lock.c`), if the connection has a read transaction but neither a statement nor a `BEGIN`. Python and Go do so after a failed call. PHP, Node.js and Java do so at the profile event of a `COMMIT` or a write, which follows its rollback.

## What remains

C, Ruby, APSW and the shell have neither a wrapper nor a profile callback of the extension. SQLite reports the end of a statement only to a callback that was set at its start, so one that the failure installs comes too late.

## Cost

Each statement in PHP, Node.js and Java asks for the state of the transaction. This was not measured.

## Tests

`TestCommitInOutageReleasesReadLock` (Python) and `TestFailedCommitReleasesReadLock` (Go, PHP, Node.js and Java) fail without the fix. The second also shows what remains.
