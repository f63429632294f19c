# After a failed `RELEASE`, later writes succeeded without a commit

A model that tested outages ran `SAVEPOINT`, a write and `RELEASE` outside a transaction. The commit failed with `SQLITE_IOERR`. The Go pool then reused that connection, and an unrelated `INSERT` and the `Close` succeeded without storing the row.
A local file has it too, and by SQLite's source so does release 0.2.0.

## Cause

After the commit of an outermost `RELEASE` has failed, `OP_Savepoint` turns autocommit off again. The rollback has kept the savepoints, so the connection is in an empty transaction, and a second `RELEASE` succeeds.

These are the states after an error, by SQLite's source. The driver of 0.2.0 left each as it was, and its pool kept the connection.

| Failure | Transaction | Write lock before, after | The Go driver now |
|---|---|---|---|
| A step or `COMMIT` gives `SQLITE_IOERR` | Ended | Any, no | As 0.2.0 |
| The preparation of the first statement after `BEGIN` or `SAVEPOINT` gives it, in the load of the schema | Intact | No, no | As 0.2.0 |
| The same, in the batch that has the `BEGIN` or `SAVEPOINT` | Intact | No, no | Runs `ROLLBACK`, as a failed step would |
| `SQLITE_FULL` or a constraint undoes one statement | Intact | Any, yes | As 0.2.0 |
| `RELEASE` meets a lock, a deferred foreign key or an unknown name | Intact | Unchanged | As 0.2.0 |
| The commit of `RELEASE` fails, with any other code | Rolled back, but open | Yes, no | Runs `ROLLBACK` |
| That `ROLLBACK`, or the one of `Tx.Rollback`, fails | Open | | The pool discards the connection. After a `RELEASE`, a kept one refuses statements until a `ROLLBACK` succeeds |

## Fix

The second and the sixth row end in the same state, so only the state before the failed statement separates them. The Go driver compares `sqlite3_txn_state` before and after each `RELEASE`, and rolls back if an error has cost the write lock.
The connection is then in autocommit mode, as after a failed `COMMIT`.

mattn/go-sqlite3 does not say which statement of a batch has failed. So the driver runs a batch that may contain a `RELEASE` one statement at a time, as SQLite's parser divides it (`batch.go`).
A rollback hook would need no such loop, but a connection has only one, which belongs to the program.

## Failed attempts

Four versions only made the pool discard the connection, and models that tested them found a fault in each. Discarding every connection in a transaction was rejected: programs with one connection run `BEGIN` through the pool.

| Rule | Fault |
|---|---|
| Any `SQLITE_IOERR` or `SQLITE_FULL` that leaves a transaction | It lost the first half of a transaction in the fourth row |
| The same, with `RELEASE` in the text | It missed comments and quoted names, and matched an intact batch |
| The same codes, and no write lock afterwards | It kept its flag after `Tx.Rollback`, and missed `Query` |
| The same, without those faults | It ended the transaction of the second row, so later statements committed alone |

The first version with a `ROLLBACK` lacked the third row. A model that tested it repeated a pooled batch in an outage, and the pool's later writes were never committed.
Its loop also padded each remaining batch with spaces, to keep the offsets of syntax errors, so 10,000 statements took 28 s instead of 2 s. It now pads only after such an error.

## The extension

SQLite turns autocommit off after its last call of the VFS or of a hook. A first attempt noted a rollback within a `RELEASE`, and failed the next write lock outside autocommit mode. That also failed all three correct repetitions, so it was dropped.
The VFS now [sees the next statement](bug-rolled-back-transaction-continues.md), and ends the transaction first.

## Cost

In Go, a `ROLLBACK TO` after that error now fails, because no transaction is active, and a repetition must start with its `SAVEPOINT`.
A query with a `RELEASE` bypasses the statement cache, and each query is searched for semicolons; neither was measured.

## Tests

`TestFailedReleaseTakesInNoLaterWrite`, `TestReleaseEndsOnlyRolledBackTransaction`, `TestPoolCommitsWritesAfterFailedBatch` and `TestFailedReleaseWithDeniedRollbackAcceptsNoWrite` fail without the fix.
`TestPoolKeepsTransactionAfterFullStatement` fails with the first two attempts, and `TestPoolKeepsTransactionAfterFailedFirstStatement` with the fourth.
`TestDifferentialBatchWithRelease` compares the driver's loop with that of mattn/go-sqlite3. `TestWriteAfterFailedReleaseInExtension` covers the extension.
