# After one failed commit, pools stored halves of transactions

A model that tested the connectors failed one commit of the documented HikariCP pool, and one of a Python connection with `autocommit=False`. From then on each statement committed alone, a rollback kept the first row, and each `commit()` threw although its rows were stored.

## Cause

SQLite rolls back after `SQLITE_IOERR`. Both connectors begin the next transaction only after a successful `COMMIT` or `ROLLBACK`, and both of those now failed. PHP 8.2 refused `beginTransaction()` forever for the same reason.
A [failed `RELEASE`](bug-failed-release-leaves-transaction-open.md) is the reverse case: SQLite stays in a transaction that the program assumes to have ended.

## Fix

From such a failure until the program has ended its transaction, the VFS sees each statement, and applies [four rules](../../docs/design/vfs.md#failed-transactions). `ROLLBACK` succeeds, and a program that has shown that it assumes the old transaction can write nothing.
sqlite-jdbc and Python's `autocommit=False` always assume it. The extension reads the mode of the calling Java connection, and Python's wrappers read the attribute.
sqlite-jdbc also assumes a transaction after the `begin immediate;` that follows its rollback has met a lock, so the VFS treats that as a rollback. The one after a commit has [its own fix](bug-java-reports-busy-after-commit.md).

Another model's prototype had a permanent trace callback, which cost time in each statement, and which Python's `set_trace_callback` displaced. The callback is now installed at the failure.
SQLite has no getter for the application's callback, so `trace_hook.c` finds the fields that `sqlite3_trace_v2` changes, and forwards the events. It reads one private byte by its position, which says whether `SAVEPOINT` began the transaction.

A Python connection's `connection(sql)` could [hide a rollback](bug-outage-splits-transaction.md) from the commit that `isolation_level = None` implies. The setters of that attribute and of `autocommit` now raise it. Their table also serves older subclasses, which a wrapper of `tp_call` would miss.

## Gaps in the first fix

A model that tested the fix found one regression and three other routes.

- The first version refused writes in every JVM. After a failed `setAutoCommit`, HikariCP runs no `ROLLBACK`, so the connection refused each write, and its empty transaction blocked other writers.
  No native method of sqlite-jdbc receives its connection, so `java.c` takes it from the local variables of the calling frames (`java.lang.LiveStackFrame`), and reads its mode. It also restores that mode after a failed `setAutoCommit(false)`, since a second call would begin nothing.
  A third model found that the compiled frames of the savepoint methods lack the connection, so half of a transaction was stored. An unknown mode now counts as a transaction, and the search ends at the program's frames, where it found other connections.
- A failed reopen after a takeover or an agent's death started no watch, because it is no call of the engine's file.
- Nor did a full temporary file, which has no connection. The rollback hooks of Java and Python now report every rollback by SQLite.
- Python's `set_trace_callback` displaced the callback between the failure and `rollback()`. Its wrapper installs that again.

## The code of the refusal

A model that compared the manual with the promises found that the refusal gave `SQLITE_ABORT` in an outage, where only `SQLITE_BUSY` and `SQLITE_IOERR` are promised.
After `SQLITE_IOERR`, Java, Python's `autocommit=False` and Go's `sql.Tx` now get that code. `TestTransactionKeepsTheCodeOfItsOutage` and `check_missing_rollback` of `outages.py` fail without this.

## What remains

After a failed `ROLLBACK TO` or `RELEASE`, other connectors still get `SQLITE_ABORT`. `SQLITE_IOERR` makes SQLite end the empty transaction, so a program that asks `sqlite3_get_autocommit` would run no `ROLLBACK`, and its writes would be refused forever.
`SQLITE_BUSY` would make it repeat the write. The case `code` of `TestFailedTransactionStaysFailed` shows it.

After `BEGIN` and an error, a write of a program that ignores the error is identical to that of one which has checked `sqlite3_get_autocommit`. In other connectors it commits alone, as on a local file.
The same holds after a failed `ROLLBACK TO` in a transaction that `SAVEPOINT` began, since its program may never run `ROLLBACK`.
The prototype also had a strict variant, which refused one of nine correct retry sequences, and each autocommit write without a `ROLLBACK`.

## Cost

The callback runs `BEGIN` and `ROLLBACK`, which SQLite does not document as supported there. A healthy process reads one more counter for each write lock.
Each Java statement calls a profile callback, and after a failure it walks the stack. Neither was measured.
`LiveStackFrame` is a private class from Java 9 on. Without it, `ROLLBACK` succeeds, but no write is refused.

## Tests

`TestFailedTransactionStaysFailed` runs 20 sequences on SQLite 3.39, Debian's and the newest, also beside an application's trace callback, and shows the first open case. `TestRecipesStoreOnlyReportedCommits` runs HikariCP, Python and PHP. Both fail without the fix, as do `TestPythonReportsRollbackOfNestedStatement` and `TestRollbackSucceedsAfterFailedReopen`.
