# The Go driver continued a failed transaction

A model that tested the connectors found two losses in one outage.

- A batch `BEGIN; ...; COMMIT` got `SQLITE_BUSY`, and its connection returned to the pool in that transaction. Later writes succeeded, and were never stored.
- SQLite rolled back the transaction of an `sql.Tx` within a nested transaction of GORM. The next `SAVEPOINT` began another one, and `Commit` stored only that.

Another model saw `QueryRowContext(...).Scan` return the context's error for three stored inserts.

## Cause

The driver ended a failed batch only after `SQLITE_IOERR`, and returned the `Tx` of mattn/go-sqlite3, which does not notice a rollback. database/sql closes the rows of a query when its context ends, and `Scan` then returns that error.

## Fix

Every call passes `runCall` (`transaction.go`). If a call starts in autocommit mode and fails or panics, its transaction ends when the pool gets the connection back.
The first version ended it at once. A model that tested it showed that this broke `ROLLBACK TO` and a repeated `COMMIT` on an `sql.Conn` (`TestHeldConnectionContinuesFailedBatch`).
An `sql.Tx` is aborted if its connection is in autocommit mode, unless a successful statement of the program has caused that. Its statements and its `Commit` then give `SQLITE_ABORT`.
That rule reads no error code, so it also covers an interrupt, `SQLITE_FULL` and `ON CONFLICT ROLLBACK`.

If the context ends during a commit, `QueryRowContext` gives `ErrResultDiscarded`. A `COMMIT` or `RELEASE` in a query no longer runs under the context, whose error mattn/go-sqlite3 returned after the commit.
A third model found that error in 1,646 of 2,876 stored batches such as `INSERT ...; SELECT last_insert_rowid()` under random deadlines. After a commit within a query, the driver now gives a final read one more second, and returns no error of the context.

The first version failed the program's own `ROLLBACK` after such a batch, as `TestPoolMatchesSerialReplay` showed. The driver now begins an empty transaction for it.

Discarding each pooled connection with an open transaction was rejected again: programs with one connection run `BEGIN` through the pool.

## What remains

[`ErrResultDiscarded`](bug-go-context-error-hides-commit.md) is no success. A context can also end after the driver has returned, and before `Scan`. database/sql records that error before it calls the driver again, so no driver can prevent it. `Row.Err` is nil in that case.

## Cost

Through the pool, a batch whose `COMMIT` got `SQLITE_BUSY` must be repeated whole.
`QueryRowContext` no longer delivers the row that it could sometimes read after the end of its context. Each statement of an `sql.Tx` makes two more calls of `sqlite3_get_autocommit`, which were not measured.

## Tests

`TestPoolCommitsWritesAfterEachFailureOfABatch`, `TestAbortedTransactionAcceptsNoStatement` and `TestQueryRowReportsCommitAfterContextEnds` fail without the fix. `TestKnownBugScanReturnsContextErrorAfterCommit` shows what remains.
