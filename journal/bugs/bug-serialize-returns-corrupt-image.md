# sqlite3_serialize succeeded with a corrupt image, or crashed the host

Found by a model that tested the connectors, and by one that read this journal. On a new reader of a database with 8192-byte pages, the image had half of each page.
With 1024-byte pages the host got `SIGSEGV`. During an outage, SQLite before 3.55 returned zeros for the unreadable pages.

## Cause

`sqlite3_serialize` takes the connection's page size, steps `PRAGMA page_count`, and copies the pages while that statement is active.

- A reader answered the header read of its open from an empty volume, so SQLite assumed 4096 bytes. The size was also stale after an import or a `VACUUM` with another one.
- Before 3.55 the copy ignores read errors. Only an error of the statement makes the call fail.

## Fix

The open's header read now gets the last commit. The Go driver starts a transaction before it calls SQLite.

For the extension, `serialize.c` moves every failure into the statement. At that PRAGMA it notes the page size and drops SQLite's cache, so that the statement must read page 1.
That read fails if its size differs. Before 3.55 it also copies all pages and WAL frames to memory, and later reads come from there. Within a transaction the PRAGMA itself makes the copy.
After a change of the page size the call must fail once, because SQLite has taken the old size before it calls the VFS.

An application's own `PRAGMA page_count` must not read the whole database, and the VFS gets the same arguments for it. So `caller.c` looks for `sqlite3_serialize` on the stack, with the
unwind tables that compilers emit by default. A SQLite without them, or whose `sqlite3_serialize` is inlined into the host, keeps the old behaviour after a failed read.

Rejected from SQLite's source: a copy at the read lock. In WAL mode SQLite checks the index header after that lock, so a commit during the copy would start it again without end.

The backup API and `VACUUM INTO` report read errors, and take the page size within their transaction.

## Cost

Before 3.55, a second copy of the database in memory during the call. Python calls the function twice, and so reads the database twice. The call empties the connection's page cache.
The extension links `libgcc_s`. The Go driver does not. A reader's open makes the requests that its first transaction made before.

## Tests

`TestSerializeWithEachPageSize`, `TestSerializeFailsAtAnUnreadablePage`, `TestSerializeOfOwnerFollowsItsChanges` and `TestDriverSerializesAfterAChangeOfPageSize`.
The first three were also run with SQLite 3.39 and 3.55.
