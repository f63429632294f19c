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

## Fix

- If a failed read precedes the end of a write transaction, reads keep failing while a statement holds the read lock, and SQLite's page cache is emptied. R*Tree's second attempt therefore fails (`endOutage`).
- Within a transaction, a failure beside one of the other nested statements gets another code (`nested_failure.c`). The list of the connection's statements shows them, because they, or the statement that is being compiled, have no text.
  A read gives `SQLITE_BUSY`, and a first lock `SQLITE_LOCKED`. Both keep the transaction, so ignoring them is harmless. Beside a write, whose rollback is needed, it is `SQLITE_IOERR_NOMEM`, which SQLite never ignores.
- The Go driver's pool also discards a connection whose `ROLLBACK` has failed. Its `IsValid` had hidden that check of mattn/go-sqlite3.

The first version gave `SQLITE_IOERR_NOMEM` for a first lock, which `PRAGMA table_list` of SQLite 3.39 ignores. It also did not count a blob as a nested statement, and so missed FTS5.

Rejected without a build:

| Option | Fault |
|---|---|
| Fail the connection's next transaction | Python's `commit()` makes no call after the hidden rollback, and a program that had seen the error would fail twice |
| `sqlite3_interrupt` | SQLite clears it between the preparation and the first step, and it lasts while any cursor is open |
| `SQLITE_IOERR_NOMEM` everywhere | The first statement of a transaction would raise `MemoryError` in an outage |

## What remains

The code `SQLITE_LOCKED` is none of the promised ones. An outage during the schema load of a running write, such as `ALTER TABLE`, is reported as `SQLITE_NOMEM`. Nothing is committed. That load ignores every other code, and the statement can end without another call of the VFS.

## Cost

A connection without statistics plans its queries without them until its next schema load. After a failed read in a write transaction, a cursor that stays open keeps the connection failing until it is closed, as in a read transaction.
A successful call only gains a comparison.

## Tests

`TestFailureInNestedStatementSplitsNoTransaction` fails each request of 14 statements once, in both journal modes, and checks the transaction's state and the content. `versions.sh` runs it on three versions of SQLite.
15 of its first 20 cases failed without the fix on SQLite 3.40.1. It also shows what remains.
