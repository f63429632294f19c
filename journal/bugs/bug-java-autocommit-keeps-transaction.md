# Java reported autocommit mode beside an open transaction

**Found by** a model that tested the connectors.

## How it showed

After one `SQLException`, `getAutoCommit()` was true, three later writes succeeded, and none was stored. In a HikariCP pool those were other requests' writes. A local file behaves alike. There were three triggers, none of them a fault:

1. The `COMMIT` of `setAutoCommit(true)` meets a lock or a deferred constraint.
2. A statement ends beside the open `ResultSet` of a write with `RETURNING`.
3. `executeUpdate("BEGIN; ...; COMMIT")` fails in the middle.

## Cause

sqlite-jdbc records its mode itself, before the statement that changes it. In autocommit mode it also follows each finished statement with a `BEGIN` and a `COMMIT` of its own, and that `COMMIT` fails beside an unfinished write. The extension corrected only a failed `BEGIN` of `setAutoCommit(false)`.

## Fix

After a `BEGIN` or `COMMIT` of the connector has failed, the connector has the mode that SQLite has.

- `setAutoCommit` regains its previous mode. A rollback was rejected, because a second `setAutoCommit(true)` would then succeed without a commit.
- The transaction of the connector's own `BEGIN` is rolled back, which is what its `SQLITE_BUSY` says. SQLite still returns the rows of the write and ends it without an error, so the extension throws at that end.

Making that `BEGIN` fail would have let both statements succeed. No callback can do that: an authorizer runs only at the preparation, and an interrupt would also end the write.

The third trigger has its own rule: a call that begins and commits a transaction leaves none open after an error. I first listed it as unfixable, because no callback of SQLite reports a failed `sqlite3_exec`, and none sees a connection's return to its pool. But JNI can replace a native method, so the extension wraps `NativeDB._exec_utf8`. Refusing all writes until a `ROLLBACK` was rejected: the pool never runs one, and the refusal keeps an empty transaction open, in which later borrowers would read old rows. A transaction that a program begins in one call and ends in another stays the program's to end.

`checkFailedFinalCommit`, `checkStatementBesideUnreadRows` and `checkFailedBatches` in `Outages.java` show the three. Each failed without its part of the fix, the second also without the exception at the end.

A second model broke the first version of that rule: it split the text at each semicolon, so `'a; end of text'` counted as a `COMMIT`. `sqlite3_complete` now finds the statements.

The first wrappers held the connector's class with a strong reference, as a model that tested applications noticed. Its class loader stayed, so a redeployed application got `UnsatisfiedLinkError` from Debian's sqlite-jdbc. The reference is now weak, and `TestJavaApplicationCanBeRedeployed` shows it.

## What remains

That model also showed the same loss wherever a program begins a transaction in SQL, fails, and returns the connection to a pool without a `ROLLBACK`. That has [its own fix](bug-pool-lends-open-transaction.md).

## Cost

A failed `COMMIT` walks the Java stack once or twice. A successful statement gains one atomic read, and an `executeUpdate` a few JNI calls; neither was timed. A program can no longer repeat only the `COMMIT` of a batch that has met a lock: it gets an error, and must repeat the batch. The extension keeps the connector's class loaded.
