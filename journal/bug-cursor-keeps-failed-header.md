# A PRAGMA showed the header of a failed commit

A model that fixed [the abort of a debug build](bug-debug-build-aborts.md) found it. After an outage had failed a commit beside an open cursor, `PRAGMA user_version` on that connection gave the failed commit's value until the cursor ended.
It showed in a rollback mode, and in WAL mode beside an attached database. Nothing wrong was stored.

## Cause

The cursor keeps page 1 in the page cache. `OP_ReadCookie` reads that page without a call of the pager, so neither the pager's error state nor the VFS can fail it.

## Fix

While the pager has an error or the snapshot has a revoked commit, the preparation of `user_version`, `application_id`, `schema_version`, `freelist_count` and `page_count` fails with `SQLITE_IOERR`, as reads of tables do.

A statement that was prepared earlier makes no call to the VFS. So if the connection has one at a failure, `header_pragma.c` expires its statements, and SQLite prepares each again before its next run.
Only `sqlite3_set_authorizer` does that without aborting those that are running. SQLite has no getter for the authorizer, so its fields are restored from a copy, as in `trace_hook.c`.

Two options were not built: a trace hook that interrupts the PRAGMA would also end the connection's cursors on other databases, and restoring page 1 needs SQLite's private `MemPage` and a copy of the old header.

## Cost

Those PRAGMAs fail until the cursor has ended. Each failure searches the texts of the connection's statements. After a match, a statement of the legacy `sqlite3_prepare` gives `SQLITE_SCHEMA`, as after a change of the schema. No time was measured.

## Tests

`TestHeaderOfFailedCommitIsHiddenBesideCursor` fails without either part. It and `TestFailureKeepsAuthorizerAndRunningCursor` run on SQLite 3.39, Debian's and the newest.
