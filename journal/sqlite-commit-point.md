# The commit point in the rollback modes

## Problem

A volume commit must be exactly one SQLite transaction, in every journal mode, at every `synchronous` level, and
with attached databases. Sources: `pager.c` and `vdbeaux.c` of 3.54.1, and tests on 3.40.1 and 3.54.1.

## Decisions

[sqlite-call-order.md](sqlite-call-order.md) replaces those about the super-journal and about two databases, and
[bug-failed-commit-is-stored.md](bugs/bug-failed-commit-is-stored.md) those about `SQLITE_FCNTL_SYNC`, the shrinking commit and the rollback.

**`SQLITE_FCNTL_SYNC` commits.** The volume then only ever holds whole transactions, so no journal is ever hot.
`xAccess` answers "missing" for every journal and WAL, `xDelete` does nothing, and a journal is a private buffer of
its handle. There is no file namespace, so a database may be called `a-wal`, and a journal cannot outlive an ownership.

**A shrinking commit is two commits.** The first plan was to take the size from the database header at the sync. That
is wrong with an attached database: SQLite does not journal the pages that it is going to truncate, and it rolls back
after our sync if a later database fails. The truncated pages would come back as zeros. The truncation is therefore
its own commit at `SQLITE_FCNTL_COMMIT_PHASETWO`. A crash between the two leaves unused pages at the end, as on a
local disk. `TestFailedLocalCommitUndoesPicketCommit` covers it; the header variant was never built.

**No super-journal when the main database is on Picket.** SQLite writes the super-journal's name into the journal of
an attached local database. The unix VFS cannot find that file, concludes that the transaction committed, and skips
the rollback. Without a fix the test above ends in "database disk image is malformed" for the local file.

| Option | Result |
|---|---|
| Create it in the working directory | Rejected: the name is opaque text, and a relative path is lost to the next process |
| Refuse to write both | Rejected: copying between a local and a Picket database is an ordinary use |
| Empty the name in `xOpen` | Chosen. It writes to a `const char *` that is a heap buffer in `vdbeCommit`. Each database stays atomic |

**With a local main database** the super-journal is real, and its name goes into Picket's journal. That journal blanks the
record's magic, so a rollback never asks whether the super-journal exists.

**`journal_mode=OFF`** is turned into a query by changing the PRAGMA's value in place, so SQLite itself answers with
the mode in force. An unqualified PRAGMA on a local main database never reaches the VFS of an attached one, so writes
also check `SQLITE_FCNTL_JOURNAL_POINTER`. Page 1 is exempt, because SQLite goes from MEMORY to WAL through OFF.

**Two Picket databases in one transaction** are found by asking the connection, with `sqlite3_txn_state` and the
journal pointer. That needs `sqlite3_db_name`, hence SQLite 3.39. A WAL transaction gives no sign of a change before
its commit, so there the write lock counts.

**A failed commit fails its rollback at once.** The rollback ends with another sync, which would wait for the
cluster a second time. Ignoring the rollback's writes instead could ignore the next transaction's, in exclusive mode.

## Cost of the callbacks

The journal, device characteristics, `xSync`, `xAccess` and WAL frame headers are handled in C. By count from the
source, a transaction of four pages makes 12 calls into Go in the rollback modes and 9 in WAL mode, instead of about 30.
A version with everything in Go was not built. [client-commit-path.md](client-commit-path.md) measures one with fewer.

`perf` of one `picket bench` process with 64 databases, closed loop, on a shared 32-core VM at load average 40 to 60:

| Part | DELETE | WAL |
|---|---|---|
| Client CPU per commit | 252 µs | 238 µs |
| `Session.Append` (mostly `sendto` and the futex wait) | 39% | 38% |
| The rest of `Transaction.Commit` | 13% | 11% |
| Everything else in callbacks, page copies and the cgo transitions included | 6% | 7% |

With 133 databases at 50 commits/s each, where nothing batches, the same machine at load 60 to 70 gave 431 to 618 µs;
in the profile of the worst run 47% was in the kernel. The target of 150 µs is not shown by these runs, and the VFS is
not where the rest is. The figures need repeating on an idle machine.

## A connection per request

`go test ./test/sqlite -run '^$' -bench Commit`, open + commit + close against a commit on an open connection:

| Database, load average | DELETE | WAL |
|---|---|---|
| Empty, 44 | 7.5 / 0.92 ms = 8.2 | 7.4 / 0.89 ms = 8.4 |
| 40 MB, 100 | 31.9 / 4.1 ms = 7.8 | 26.5 / 5.0 ms = 5.3 |

That is below the limit of 10, so the lease is not kept after the last close. Keeping it would show other processes
a live owner, and a Go program that exits right after `Close` would not release it.
