# After a failed `RELEASE`, later writes succeeded without a commit

A model that tested outages ran `SAVEPOINT`, a write and `RELEASE` outside a transaction. The commit failed with `SQLITE_IOERR`. The Go pool then reused that connection, and an unrelated `INSERT` and the `Close` succeeded without storing the row.
By SQLite's source, release 0.2.0 and a local file have it too.

## Cause

After an outermost `RELEASE` has failed, `OP_Savepoint` turns autocommit off again, although the rollback has removed every savepoint. The connection is in an empty transaction, as after `BEGIN`.

## Fix

The Go pool discards a connection that is in a transaction without a write lock after a statement with `SQLITE_IOERR` or `SQLITE_FULL`. Discarding every connection in a transaction was rejected: programs with one connection run `BEGIN` through the pool.
The first version discarded it after any statement with those codes. A model that tested it lost the first half of such a transaction, because `SQLITE_FULL` can undo one statement alone.
The second looked for `RELEASE` in the text. Another model showed that it missed comments and quoted names, and matched an intact batch.
The third kept its flag after `Tx.Rollback`, and missed `Query`. A further model found both.

## What remains

A program that keeps the connection must run `ROLLBACK`. SQLite changes its mode after its last call of the VFS, and at the next call that state equals the one after `ROLLBACK; BEGIN`.
A refusal there would therefore also fail each correct repetition of the transaction.

## Cost

One new connection after such a failure. A `BEGIN` that has run through the pool also ends if its first statement gives `SQLITE_IOERR` before any write, as it does after every later one.

## Tests

`TestFailedReleaseTakesInNoLaterWrite` fails without the fix, and shows what remains. `TestPoolKeepsTransactionAfterFullStatement` fails with the first two versions, and `TestPoolForgetsFailedTransactionAfterRollback` with the third.
