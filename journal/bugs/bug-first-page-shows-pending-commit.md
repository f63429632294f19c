# sqlite_dbpage and the backup API showed a commit that failed

A model that wrote the [group commit](../group-commit.md#the-counters-of-page-1) found it by reading. With `group_commit=1`, a read transaction that began beside a pending commit got that commit's page 1 from `sqlite_dbpage` and from the backup API, and its page count, even after the commit had failed.

## Cause

SQLite reads page 1 before it takes the write lock, so that read does not wait. Only the `PRAGMA`s that return its counters did. The other two take the page from SQLite's cache, without a call to the VFS.

## Fix

Each request for a page passes the pager's getter, cached or not. A transaction that starts beside a pending commit replaces that getter (`counters.c`), and waits when page 1 is requested after the start and without the write lock.
A transaction that starts without a running statement waits at once, because `sqlite3_backup_step` can return the page count without a page.

## Cost

Outside a write transaction, a query of `sqlite_schema` and a load of the schema also wait for pending commits. While commits are pending, each page request of such a connection makes one more call. Neither was measured.

## What remains

`SQLITE_FCNTL_DATA_VERSION` changes when a transaction starts beside a pending commit. It counts the times that SQLite has discarded its page cache, and so shows no content and misses no commit.
On a local file it also changes without a commit, after another connection's `PRAGMA wal_checkpoint(TRUNCATE)`.

Delaying the change until the commit is durable was not built, because it cannot help: if the commit fails, SQLite must discard its cache again, which changes the value.
FTS5 and `PRAGMA data_version` read the same counter. `TestKnownBugDataVersionReflectsPendingCommit` shows it.

## Test

`TestFirstPageShowsNoFailedCommit` fails without the fix.
