# SQLite's call order, and commits with attached databases

## Problem

SQLite 3.55 writes a WAL frame's page before its header. 0.1.0 took such a page for a rewrite and dropped the header, so three
acknowledged increments of 100 left 100. The VFS had no check that a commit which SQLite reports is one that it stored. With the
calls altered as in `test/sqlite/testdata/commit.c`, 0.1.0 also reported success in 14 cases of a missing write or file control.

## Either order, and an error for any other

| Option | Result |
|---|---|
| Choose the order by `sqlite3_libversion_number` | Rejected: the next change would be as silent |
| Pass every write to Go | Rejected: it doubles the calls into Go per frame |
| Pair adjacent writes in any order | Rejected: a rewrite of frame k, a rollback to a savepoint and a new header for k look like one frame, with a stale page |
| Learn the order from a connection's first frame | Chosen. Page-first costs one copy of the page in C |

A page inside the uncommitted frames is delivered at once as a rewrite, and also held in case a header follows. So C never
holds data that SQLite can read back. The checks are independent of the pairing, and add no call into Go to an ordinary commit:

- WAL: at the release of the write lock, the index must publish no frame that the volume lacks. At `SQLITE_FCNTL_COMMIT_PHASETWO`, no
  half frame may be held. The main file is written only in a checkpoint.
- Rollback modes: no page may await `SQLITE_FCNTL_SYNC` at `xSync`, at the end of the journal, at `SQLITE_FCNTL_COMMIT_PHASETWO` or at the unlock to `SHARED`.

With a super-journal SQLite ignores errors of the second phase. There a missing last WAL write would fail the database, but not that `COMMIT`.

## Which attached databases have changed

[bug-failed-commit-is-stored.md](bugs/bug-failed-commit-is-stored.md) and [bug-refused-transaction-is-stored.md](bugs/bug-refused-transaction-is-stored.md) have since removed most of the limits below, and the unknown outcome of the last section.

A rollback journal has a header exactly while its transaction has changes, and `SQLITE_FCNTL_JOURNAL_POINTER` lets the VFS read it,
for local and in-memory journals too. A WAL shows nothing before its commit, and SQLite commits the databases in order.

| Option for a later database in WAL mode | Result |
|---|---|
| Count its write lock, as 0.1.0 did | `BEGIN IMMEDIATE` fails although it only reads that database |
| Call `sqlite3_db_cacheflush` from the VFS | Rejected from the source: it skips page 1 and relinks the page list being committed |
| Read the pager's state | Rejected: it is a private structure |
| Defer the earlier database's commit to the second phase | Chosen |

SQLite publishes a deferred WAL commit before the later database can refuse it. The VFS then restores the index header, whose
format is documented, and other connections wait for their locks until the outcome is known. The limits:

- With a private index (exclusive mode) nothing can be restored, so the database fails. The first version still returned the refused
  row from SQLite's cache; `sqlite3_db_release_memory` now drops all pages that are not in use.
- A deferred commit must be able to report its failure, which it cannot with a super-journal. The first version missed that for WAL mode. A rollback mode
  now commits at once and is undone if refused, so a crash between the two leaves one half. WAL mode is refused. Both need at least three databases.
- A local file in WAL mode or with `journal_mode=OFF` commits without any call to Picket. SQLite promises no atomicity for it either.
- `BEGIN IMMEDIATE` writes page 1 of an empty database, and its journal looks the same as after a `CREATE TABLE`.

## The super-journal

0.1.0 emptied the name in `xOpen`, which fails an assertion of a `SQLITE_DEBUG` build. Refusing transactions with two changed databases
does not make that unnecessary: `BEGIN IMMEDIATE` has a super-journal even if only a local file changes, and recovery would skip that file's rollback.
A real file would have a path relative to the working directory, and `SQLITE_OPEN_MEMORY` would change the default journal mode.
So the local journal's `xWrite` is filtered during the first phase, to blank the record's magic as Picket's own journals do.
The filter misses a journal that SQLite still keeps in memory then, which needs a build and a file system with atomic writes.

## `SQLITE_NOMEM` after the commit frame

SQLite allocates after the commit frame when it rewrites checksums or enlarges the index, mostly in large transactions.
Undoing such a commit would need pre-images of all its pages. Deferring it would block readers for its duration, and turn a full
cluster into a failed database in exclusive mode. Neither was built. It is an unknown outcome: the database fails, and
`PRAGMA picket_check_connection` now says so in exclusive mode too.
