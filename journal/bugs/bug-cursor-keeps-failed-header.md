# A PRAGMA showed the header of a failed commit

**Partly open.** A model that fixed [the abort of a debug build](bug-debug-build-aborts.md) found it. After an outage had failed a commit beside an open cursor, `PRAGMA user_version` on that connection gave the failed commit's value until the cursor ended.
It showed in a rollback mode, and in WAL mode beside an attached database. Nothing wrong was stored.

## Cause

The cursor keeps page 1 in the page cache. `OP_ReadCookie` reads that page without a call of the pager, so neither the pager's error state nor the VFS can fail it.

## Fix

While the pager has an error or the snapshot has a revoked commit, the preparation of `user_version`, `application_id`, `schema_version`, `freelist_count` and `page_count` fails with `SQLITE_IOERR`, as reads of tables do.

## What remains

A statement that was prepared earlier makes no call to the VFS, and still gives that value. Two options were not built: a trace hook that interrupts it would also end the connection's cursors on other databases, and restoring page 1 needs SQLite's private `MemPage` and a copy of the old header.

## Failed attempt

At a failure, `sqlite3_set_authorizer` made SQLite prepare each statement again, and the previous authorizer was restored from a copy. That hid the header, and was undone.
A model that tested it found that the call also overwrites the mark by which a rollback aborts a cursor. After `SQLITE_FULL`, a cursor on a table whose creation had been rolled back returned the rows of another table.
Only `sqlite3_expired` reports that mark, and the Go driver's bundled SQLite omits that function. Skipping the call beside such a cursor would also show the header again.

## Cost

Those PRAGMAs fail until the cursor has ended. No time was measured.

## Test

`TestHeaderOfFailedCommitIsHiddenBesideCursor` fails without the fix, and has the expected failure for the prepared statement. `TestAbortedCursorStaysAbortedAfterFailure` fails with the undone attempt.
