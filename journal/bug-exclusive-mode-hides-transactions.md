# `locking_mode=EXCLUSIVE` hid transactions from the VFS

Models that recorded histories, tested the extension and reran the documented limits found it, in these forms:

- A handover failed a running transaction, or a `COMMIT` that was stored.
- A fenced owner read old rows, and an attached reader kept its first state. So did a reader with `immutable=1`.
- An attached database was never handed over.
- A statement within 50 ms of a failed commit failed without an attempt, and the connection failed for good if that commit was stored.

## Cause

In that mode SQLite takes no lock at the start of a transaction and releases none at its end. The VFS guessed both from the journal's header and from two timers.

## Fix

SQLite stays in normal mode. The VFS answers the PRAGMA (`locking_mode.c`), and keeps the connection's lock against the others of the process (`locks.c`).
The timers, the guesses, the private WAL index and the failure after a stored commit are gone. A transaction that has waited for the cluster in vain now fails at once
until its end, which the lock calls show. That keeps its rollback from waiting a second time.

An unqualified PRAGMA on a main database that is not on Picket never reaches the VFS, and SQLite applies it to attached databases.

| Option | Result |
|---|---|
| Filter the main file's `xFileControl` | Rejected: `:memory:` has no file, and the PRAGMA can precede the `ATTACH` |
| Clear the flag in SQLite's pager | Rejected: it is a private structure |
| Refuse such a connection | Rejected: it would refuse `VACUUM INTO` from a local file in exclusive mode |
| Replace the default mode with a qualified PRAGMA for each database | Built first. A model that tested it found that an unqualified `NORMAL` then released nothing, and that every statement failed after a reload of the schema |
| Keep the default, and at each transaction move only that database's mode from SQLite to the VFS | Chosen |

A nested statement resets the count of the busy handler, so a timeout would never expire. It therefore runs inside `sqlite3_file_control`, which restores the count.
While SQLite loads a schema it accepts no qualified name, so the whole connection is in normal mode for that transaction. The same steps serve a build with `SQLITE_DEFAULT_LOCKING_MODE=1`,
and a Picket main database with attachments, which lets SQLite run the PRAGMA because the file control does not say whether it names a schema.

`immutable=1` makes SQLite treat the file as a private one, and from 3.55 on SQLite reads that parameter before `xOpen`. It is refused unless the URI names a snapshot.

## What remains

After `BEGIN`, a read of the attached database, the unqualified PRAGMA and `COMMIT`, SQLite is in exclusive mode. From the source, it calls no method of that file
from the read until a later transaction misses its page cache, so the VFS cannot act in between. `TestExclusiveModeSetInsideTransactionOfLocalMain` shows the stale read.

## Cost

Exclusive mode no longer saves the lock calls, which need no call into Go. Without attachments, or inside a transaction, the VFS answers for a Picket main database alone, and SQLite
names the result column after that answer. Letting SQLite run it there too would make the most common use depend on nested statements, which an authorizer can refuse.

## Tests

`locking_mode_test.go`. The settlement tests now require that every connection works right after an outage, without a sleep, and `TestDifferential` still compares the locks with a local file's.
