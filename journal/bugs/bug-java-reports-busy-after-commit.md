# Java's commit() threw SQLITE_BUSY for a stored commit

**Partly open.** A model that tested the connectors found it. With `transaction_mode=IMMEDIATE` and a second writer, `commit()` threw `SQLITE_BUSY` although its rows were stored, so a retry applied the transaction twice. A local file behaves alike.

## Cause

sqlite-jdbc's `commit()` runs `commit;` and then the next transaction's `begin immediate;`, and throws the error of either.

## Fix

On a connection without an attached database, `commit()` throws only if its `COMMIT` has failed. The extension wraps the native method `step`. If a `BEGIN` fails within `commit()`, it resets that statement, runs a deferred `BEGIN`, and reports success.
The next statement takes the lock, or reports the error. `rollback()` and `setAutoCommit(false)` still throw, because they store nothing.

## What remains

The first version also replaced the `BEGIN` of a connection with an attached database. A model that tested it found write skew: two transactions each read two databases in WAL mode and wrote a different one, and both committed.
A deferred transaction neither locks nor validates a database that it only reads. So such a connection throws as before, and its writes are refused until its rollback (`TestKnownBugJavaReportsBusyForStoredCommit`).

Java 8 also throws, because the extension cannot read its stack.

## Cost

`commit()` still waits for `busy_timeout`. The deferred transaction is serializable on its one database, but has no lock yet, so its first write can give `SQLITE_BUSY`, at once if it has read before.
Each step gains one JNI call, and a failed `BEGIN` walks the stack twice. Neither was measured.

## Test

`TestJavaCommitSucceedsIfNextBeginIsBlocked` fails without the fix, and `TestJavaImmediateTransactionNeedsLockOfAttachedDatabase` with its first version. `checkLockedBegin` in `Outages.java` now gets its failed `BEGIN` from `rollback()`.
In one run with four threads, `busy_timeout=3` and retries, 400 increments gave 435 in WAL mode and 445 in a rollback mode without the fix, and 400 in both with it.
