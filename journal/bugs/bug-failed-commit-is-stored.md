# A `COMMIT` that gave `SQLITE_FULL` or `SQLITE_NOMEM` was stored

Models that tested the extension and the limits, recorded histories and reviewed the code each found a form of it. An application that repeated the transaction applied it twice.

## Cause

The VFS stored a commit in SQLite's first phase, at `SQLITE_FCNTL_SYNC` or at the commit frame. These steps followed, and could fail:

- The zeroing of a spilled journal's header, which first wrote the journal's tail to a full disk.
- The first phase of a `TEMP` table or of `ATTACH ''`. In a rollback mode a second commit then undid the first, after readers had seen it.
- An allocation for the checksums of rewritten frames, or for a new region of the WAL index.
- The truncation of a shrinking transaction. The extended sweep found that one.

## Fix

`commit.c` stores a commit as late as SQLite still reports its failure.

| Transaction | Stored at |
|---|---|
| Rollback mode | `SQLITE_FCNTL_COMMIT_PHASETWO`, with its truncation. A rollback is never stored |
| WAL mode, if a later database has a write transaction or SQLite may allocate | The release of the write lock |
| With a super-journal beside a Picket database | The deletion of that journal |
| Any other in WAL mode; with a local super-journal; after a changed temporary database, [whose second phase could not be undone](bug-failed-commit-keeps-temporary-changes.md) | The first phase |

After an early commit no call of the VFS can fail: the zeroing of a header is a truncation, and the commit takes the new size from SQLite's pager.

The release of the WAL's write lock looks the same in a rollback. Storing at `SQLITE_FCNTL_COMMIT_PHASETWO` instead was rejected: after a rollback, an open statement delays the next call
without limit, and other connections would wait for it. SQLite raises `SQLITE_FCNTL_DATA_VERSION` at the start of the second phase, in 3.39 as in 3.55, which tells the two apart.
A revoked commit leaves a higher change counter in the index, because the checksums of rewritten frames are computed from zeros, and a later header could equal the revoked one.

## What remains

With a local super-journal SQLite ignores the errors of the second phase, so a deferred commit could be lost after a success. A WAL commit is then stored at its frame, and `SQLITE_NOMEM`
keeps its unknown outcome. That needs a local main database, and write locks on two other databases in a rollback mode.
A C program that failed each allocation after the commit frame of 9.5 MB got `SQLITE_NOMEM`, and its row was stored. [The manual](../../docs/sqlite.md#errors) has always excepted this case, so it is no known issue.
A failure of the local disk in a later phase gives `SQLITE_IOERR`, whose outcome is unknown anyway. The commit then stays, and SQLite discards its cache.

A `SQLITE_DEBUG` build [stores a WAL commit at its frame](bug-debug-build-aborts.md) beside Picket's super-journal too.

## Cost

Other connections of the process wait for a deferred WAL commit before they start a transaction. A small commit still takes one call into Go. Speed was not measured.

## Tests

`TestFailureAtEveryCall` accepted either outcome for every error but `SQLITE_FULL`. It now accepts none, compares a `mode=ro` reader and the LSN, fails the writes of journals and temporary files,
has attached databases, and skips no call near the end of a transaction. 22 of its 40 cases for the system's SQLite fail without the fix. `commit_point_test.go` has the single cases.
