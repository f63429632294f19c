# `locking_mode=EXCLUSIVE` hid transactions from the VFS

Models that recorded histories, tested the extension and reran the documented limits found it, in these forms:

- A handover failed a running transaction, or a `COMMIT` that was stored.
- A fenced owner read old rows, and an attached reader kept its first state. So did a reader with `immutable=1`.
- An attached database was never handed over.
- A statement within 50 ms of a failed commit failed without an attempt, and the connection failed for good if that commit was stored.

## Cause

In that mode SQLite takes no lock at the start of a transaction and releases none at its end. The VFS guessed both from the journal's header and from two timers.

## Fix

SQLite is in normal mode during each transaction (`locking_mode.c`). The VFS keeps the connection's lock against the others of the process (`locks.c`).
The timers, the guesses, the private WAL index and the failure after a stored commit are gone. A transaction that has waited for the cluster in vain now fails at once
until its end, which the lock calls show. That keeps its rollback from waiting a second time.

An unqualified PRAGMA on a main database that is not on Picket never reaches the VFS, and SQLite applies it to attached databases.

| Option | Result |
|---|---|
| Filter the main file's `xFileControl` | Rejected: `:memory:` has no file, and the PRAGMA can precede the `ATTACH` |
| Refuse such a connection | Rejected: it would refuse `VACUUM INTO` from a local file in exclusive mode |
| Replace the default mode with a qualified PRAGMA for each database | Built first. A model that tested it found that an unqualified `NORMAL` then released nothing, and that every statement failed after a reload of the schema |
| Keep the default, and at each transaction move only that database's mode to the VFS with nested PRAGMAs | Built second. [It left four cases](bug-locking-mode-conversion-fails.md) |
| Clear the flag in SQLite's pager for each transaction | First rejected, because the structure is private. Chosen |

`immutable=1` makes SQLite treat the file as a private one, and from 3.55 on SQLite reads that parameter before `xOpen`. It is refused unless the URI names a snapshot.

## The PRAGMA inside a transaction

After `BEGIN`, a read of the attached database, the unqualified PRAGMA and `COMMIT`, SQLite is in exclusive mode and has called no method of that file. It calls none at the next transaction either.
That transaction does get page 1 through the pager's `xGet`, which the VFS replaces for each attached database. It then makes SQLite do the omitted unlock, and returns `SQLITE_SCHEMA`, on which SQLite restarts the statement.
A write in WAL mode is restarted in the same way, where it used to fail.

The first version acted only if the flag was set. A fuzzer showed stale reads once a `NORMAL` had cleared it again, so the sign is now a second request for page 1 outside a transaction.
It also showed that SQLite restarts a preparation only once, so one request ends the hidden transactions of all databases.

A model that tested the VFS found two more orders:

- `sqlite3_deserialize` replaced a Picket main database during the transaction, and an attached reader stayed stale. `xGet` was then replaced only under another kind of main database. `TestExclusiveModeAfterReplacedMainHidesNoCommit` shows it.
- In `PERSIST` mode, an empty `COMMIT` after a hidden `ROLLBACK` raised the data version, and the VFS failed the database for a commit that was not stored. That check now skips the sync of a rollback.
  Dropping that sync's deferral was rejected, because a commit that was mistaken for a rollback would be lost. `TestEmptyCommitAfterHiddenRollbackInExclusiveMode` shows it.

## Cost

Exclusive mode no longer saves the lock calls, which need no call into Go. Inside a transaction of a Picket database, the VFS answers for a Picket main database alone, and SQLite
names the result column after that answer. Each page access of an attached database has one more call. Under another main database a handover treats a hidden transaction as running until the connection next uses a database that has one.

## Tests

`locking_mode_test.go`, with `TestExclusiveModeSetInsideTransactionOfLocalMain`. The settlement tests now require that every connection works right after an outage, without a sleep, and `TestDifferential` still compares the locks with a local file's.
