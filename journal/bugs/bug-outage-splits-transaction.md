# An outage of about 11 s split a transaction, and no call failed

A model that tested the clients paused the nodes for 11.5 s during one statement:

| Statement | Result | 0.2.0 |
|---|---|---|
| The first `INSERT` after `BEGIN` on a new connection to an analyzed database | The row was stored despite `ROLLBACK` | The same |
| `PRAGMA table_list` beside an FTS5 table, between two inserts | `commit()` succeeded, and stored only the second | The same |
| An R*Tree query between two inserts (SQLite 3.50) | The same | Correct |
| One `UPDATE` of an R*Tree row | It succeeded, and committed a corrupt index | Correct |

## Cause

`SQLITE_IOERR` makes a statement roll back the whole transaction. SQLite also runs statements of its own, and ignores some of their errors: the load of the statistics with the schema,
which `ALTER TABLE` and `ROLLBACK TO` repeat, the connections to virtual tables in `PRAGMA table_list`, and R*Tree's `sqlite3_blob_reopen`, after which it opens the blob again.
On a local disk the next read fails too. Picket's waited again, and succeeded once the cluster was back, because the rollback had ended the transaction's outage.

A model that tested the first fix found more of the kind, all but the last in 0.2.0 too:

- An R*Tree with an auxiliary column ignores a failure of its query of `sqlite_stat1`, and stays connected without its statements. That connection then dropped writes and missed rows.
- Before SQLite 3.55, FTS5 keeps zeros for totals that it has failed to read. Repeating the write after the outage stored a corrupt table.
- With `writable_schema=ON`, which the shell's `.dump` sets, SQLite keeps the part of the schema that it has read.
- `PRAGMA integrity_check` ignores a failed scan of an FTS4 table, which ended the transaction and called the table malformed.

## Fix

If a failed read precedes the end of a write transaction, reads keep failing while a statement holds the read lock, and SQLite's page cache is emptied. R*Tree's second attempt therefore fails (`endOutage`).
For the others, `nested_failure.c` looks through the connection's statements after a failure:

| Statement | Action |
|---|---|
| The load of the statistics, or any within `PRAGMA table_list` | `SQLITE_LOCKED`, which keeps the transaction, so ignoring it is harmless. A failed spill needs the rollback, and gets `SQLITE_IOERR_NOMEM`, which SQLite does not ignore |
| The load of the schema with `writable_schema=ON` | `SQLITE_IOERR_NOMEM` |
| FTS4's scan within an integrity check | `SQLITE_LOCKED`, and the check is interrupted |
| Any within an integrity check of SQLite 3.44 or 3.45, which turn its error into a row | `SQLITE_LOCKED` |
| A blob within a write | When the read lock ends, the schema is reset, which connects the virtual tables again. The connection fails if an interrupt or an authorizer prevents that |
| R*Tree's query of `sqlite_stat1` | The connection's Picket databases fail until it is closed. No code fails that table's connection, and SQLite defers a reset during it |

If that query fails in a statement that is only prepared or explained, the statement succeeds after the rollback, and Python's `commit()` then ran nothing that could fail.
Three versions made `commit()` and the end of a `with` block raise `SQLITE_IOERR`, from a mark on the database.
The first also raised after it had stored a later transaction on another database, as a model that tested it found. The second raised only if no transaction was open. Another model found that Python's implicit `BEGIN` then hid the loss again.
The third missed the commits that `executescript` and a change of `isolation_level` imply, and a `DETACH` removed its mark. All three cases reported success and stored nothing.

The call that has prepared the statement now raises the error, so it does not matter how the program commits. The VFS names the connection if a write transaction was open, and `execute`, `executemany` and `executescript` check for that at their end.
They replace any other exception, because a program takes its transaction for intact after `no such column`. They also roll back an implicit `BEGIN`, so that `in_transaction` is false.
As after any other `SQLITE_IOERR`, a later `commit()` then has nothing to do, and succeeds. It still checks for a statement that the undocumented `Connection.__call__` has prepared, and so do the setters of `isolation_level` and `autocommit`.

Rejected without a build:

| Option | Fault |
|---|---|
| Make R*Tree's next preparation fail in the VFS, with `sqlite3_limit` or an authorizer | It would serve every connector. But no call follows in which to restore the setting, and the usual case would give `SQLITE_ERROR` instead of `SQLITE_IOERR` |

The Go driver's pool also discards a connection whose `ROLLBACK` has failed. Its `IsValid` had hidden that check of mattn/go-sqlite3.

## Failed attempts

- The first fix gave `SQLITE_BUSY` beside any statement without text, also where SQLite reports the error. The transaction stayed open but could not continue, so a program that repeated the statement looped with its write lock,
  and APSW's `with` block left a transaction open that swallowed later ones. Now only the statements whose errors SQLite ignores get a code that keeps the transaction.
- Repeating an interrupted reset at the next release ran it within a schema load. The schema stayed empty, and a tester's `INSERT` went to an attached table of the same name. That was undone.
- The first reset trusted a PRAGMA that an authorizer had ignored, and turned `writable_schema` off. A model that tested it found those, and the check of SQLite 3.45.
- `SQLITE_IOERR_NOMEM` for a first lock was ignored by `PRAGMA table_list` of SQLite 3.39.

Rejected without a build:

| Option | Fault |
|---|---|
| Fail the connection's next transaction | Python's `commit()` makes no call after the hidden rollback, and a program that had seen the error would fail twice |
| `sqlite3_interrupt` everywhere | SQLite clears it between the preparation and the first step, and it lasts while any cursor is open |
| `SQLITE_IOERR_NOMEM` everywhere | The first statement of a transaction would raise `MemoryError` in an outage |

## What remains

Outside Python's `sqlite3`, a statement that first uses an R*Tree with an auxiliary column succeeds after the rollback if it is only prepared or explained. Every later statement on the database fails, as does `COMMIT`.
A Python script that contains such a statement runs until one of those, or to its end, before it raises.
`SQLITE_LOCKED` would keep the transaction, but the statement that is run would then find no rows without any call of the VFS. SQLite 3.39 and 3.40 ignore `SQLITE_IOERR_NOMEM` there too.

Other rows of the table break the promise of `SQLITE_IOERR` on a connection that recovers: the program sees `SQLITE_NOMEM` or `SQLITE_INTERRUPT`, or must reopen.
`ALTER TABLE` gives `SQLITE_ERROR` for a view whose virtual table has failed to connect. Nothing is committed.
The list of statements comes from sweeps of about 85 statements on SQLite 3.39 to 3.55. A later release, or another virtual table, can ignore other errors.

## Cost

A connection without statistics plans its queries without them until its next schema load. After a failed read in a write transaction, a cursor that stays open keeps the connection failing until it is closed, as in a read transaction.
A successful call only gains two comparisons.

## Tests

`TestFailureInNestedStatementSplitsNoTransaction` fails each request of 27 statements once, in both journal modes, repeats the transaction, and checks its state and the content. `versions.sh` runs it on three versions of SQLite.
15 of its first 20 cases failed without the fix on SQLite 3.40.1, and the cases for the totals and the integrity check without theirs. It also shows what remains, with `TestSpillInNestedStatementSplitsNoTransaction` for the failed spill and `TestStatementAfterFailedReadBesideCursor` for an open cursor. The rule for SQLite 3.45 has no test, because the suite has no such version; its finder's script passes.
`TestPythonReportsRollbackOfNestedStatement` fails each request of such a statement, in 11 combinations with a commit. Seven of them succeed and store nothing with the third version.
