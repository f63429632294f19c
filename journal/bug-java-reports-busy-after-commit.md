# Java's commit() threw SQLITE_BUSY for a stored commit

A model that tested the connectors found it. With `transaction_mode=IMMEDIATE` and a second writer, `commit()` threw `SQLITE_BUSY` although its rows were stored, so a retry applied the transaction twice. A local file behaves alike.

## Cause

sqlite-jdbc's `commit()` runs `commit;` and then the next transaction's `begin immediate;`, and throws the error of either.

## Fix

`commit()` throws only if its `COMMIT` has failed. The extension wraps the native method `step`. If a `BEGIN` fails within `commit()`, it resets that statement, runs a deferred `BEGIN`, and reports success.
The next statement takes the lock, or reports the error. `rollback()` and `setAutoCommit(false)` still throw, because they store nothing.

Java 8 keeps the old behaviour, because the extension cannot read its stack.

## Cost

`commit()` still waits for `busy_timeout`. The deferred transaction is serializable, but has no lock yet, so its first write can give `SQLITE_BUSY`, at once if it has read before.
Each step gains one JNI call, and a failed `BEGIN` walks the stack twice. Neither was measured.

## Test

`TestJavaCommitSucceedsIfNextBeginIsBlocked` fails without the fix. `checkLockedBegin` in `Outages.java` now gets its failed `BEGIN` from `rollback()`.
In one run with four threads, `busy_timeout=3` and retries, 400 increments gave 435 in WAL mode and 445 in a rollback mode without the fix, and 400 in both with it.
