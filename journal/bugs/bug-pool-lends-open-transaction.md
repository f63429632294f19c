# A pool lent a connection with an open transaction

**Found by** a model that tested the connectors. The case of Go's `sql.Conn` was found by reading, during the fix.

## How it showed

A request ran `BEGIN` or `SAVEPOINT` in SQL, failed, and returned its connection without a `ROLLBACK`. The writes of later requests joined that transaction, succeeded, and were never stored. No fault was needed, and a local file behaves alike.

## Cause

PDO, Django, HikariCP and database/sql roll back only what their own methods have begun.

## Fix

A transaction does not outlast the user who has begun it. [An earlier attempt](bug-java-autocommit-keeps-transaction.md) held that impossible, because SQLite gets the same calls from one user as from two. But each host shows the change in another way:

| Host | Sign |
|---|---|
| PHP | The server module's `deactivate`, which follows the destructors of a request |
| Django | The response closes the request whose `WSGIHandler` was the outermost handler on the stack of the `BEGIN`, `SAVEPOINT` or script. The rollback follows the receivers of `request_finished` |
| HikariCP | The borrower's proxy is closed. The extension takes it from the stack when the transaction begins, and checks it before each preparation |
| Go | The pool calls `IsValid` within the `Close` of an `sql.Conn`, and a call has failed in the transaction |

The end of a PDO object was rejected as the sign: a function can create one for each statement of a transaction. The test does that.

## Faults of the first version

A model that tested the fix found two regressions and a gap.

- It wrapped Django's `close_if_unusable_or_obsolete`. With `CONN_MAX_AGE=None` a job can call that within its transaction, and then stored only the second half, without an error.
- The rollback crashed PHP on a connection of the class `SQLite3` whose close had failed beside a blob, because its authorizer had a freed object. That class has no persistent connections, and is now left out. `TestPHPExitsAfterCloseHasFailedBesideBlob` shows the crash.
- A fatal error in an SQL function left a statement of `PDO::exec` running, so later requests' writes never committed. A reset would commit a part of that statement, so the extension interrupts the connection, which then fails until its worker exits.

A second model found faults in the second version, which rolled back at each signal of a handler of `django.core`:

- A subrequest, or with Django 3.2 under ASGI any other request, rolled back the first half of a running transaction. The rule is now that a transaction ends only with the request that has begun it. ASGI is left out, because its requests can overlap on one connection.
- A third model then lost half of a transaction if a view closed the response of a subrequest late or twice. Signals within a running request are now ignored. A request without `request_finished` gets no rollback.
- A subclass of `WSGIHandler` got no rollback, and `connections.all()` loaded the backends of unused aliases. In Go, a failed `PrepareContext` did not count as a failed call.

A model that tested applications found that the third version still split a transaction, if a job closed a response twice or a streaming body closed that of a subrequest. It also preceded a receiver's commit.
The signals do not name their request, so the owner now comes from the stack. After the rollback, `PRAGMA query_only` and a wrapper of Django's commit refuse the rest of the transaction.
An attempt closed the connection instead. It was dropped, because a cursor that the program has kept would hold the closed connection's lock against the next one.

A model that tested the fourth version found five regressions. None was released.

- A `BEGIN` in a late destructor aborted any Python program, because `PyImport_GetModuleDict` is fatal once finalization has dropped the modules. `PySys_GetObject` replaces it (`TestPythonBeginsTransactionDuringFinalization`).
- A receiver's own transaction was rolled back after the view's `atomic()`. The owner is now compared again after the receivers.
- An authorizer that denied `PRAGMA` prevented the rollback. That error is now ignored.
- Only a request ended the refusal, so WSGI middleware that wrote before it called Django failed for good. Now one write and one commit fail.
- A HikariCP pool that closed in a transaction kept its class loader, because sqlite-jdbc removes the rollback hook before a close. The trace event of the close now releases the proxy (`TestJavaApplicationCanBeRedeployed`).

A model that tested those fixes found one more, also unreleased. `query_only` stayed on if a program restored a saved copy of `execute_wrappers`, because membership in that list was the flag of the refusal. It now has its own flag (`TestDjangoRequestSplitsNoTransaction`). Without the wrapper, writes fail until the next request, `commit()` or `rollback()`.

## A fix that was undone

If an `sql.Conn` was closed in its transaction after a second call, the driver let the next borrower end that transaction, and otherwise rolled it back and refused the statement.
A model that tested it stored half of a transaction in six of six settings. A pool of one connection continued the transaction, a health check got the refusal, and the later writes committed alone.
Refusing those too would need the end of a transaction that, in the faulty program, nobody ends.

## What remains

In the first two cases, a correct program and a faulty one make the same calls up to the return of the later write. One needs that write to join the transaction, and the other needs it committed.

- A borrower of HikariCP runs only `BEGIN`, or a Go program runs it on the `sql.DB`. So does a program that has one connection, and borrows it for each statement.
  The first version also rolled back an `sql.Conn` without a failed call. That broke `TestHeldConnectionContinuesFailedBatch`, whose program commits on its next `sql.Conn`, so it was undone.
- A program fails to end its transaction, and keeps its connection: within one PHP request, or on a global connection in Python. A rollback after a failed `executescript("BEGIN; ...; COMMIT")` was not built.
  A program that repairs the failed statement and calls `commit()` would then lose the script's earlier writes without an error.
- `setSavepoint()` in autocommit mode, which JDBC forbids, makes sqlite-jdbc leave that mode without the pool's knowledge. The next borrower's `setAutoCommit(false)` then has no effect and calls no native method.
  After a rollback, the extension could not know which mode that borrower expects.

In Django, a streaming body or a signal's receiver runs without a handler on the stack, as a job does, so its transaction gets no rollback. `TestDjangoRequestSplitsNoTransaction` has that expected failure.
After a rollback, `commit()` of the underlying `sqlite3` connection does nothing and raises nothing, and a refused write on it does not end the refusal.
A job that continues after the refusal stores its second half alone: its write looks like that of the next request or its middleware, which must succeed. The same test has those expected failures.
A kept cursor with unread `RETURNING` rows prevents later commits. Django's connections allow other threads, so the extension does not read that cursor, and fails the write.

Other pools of Java, and Django under ASGI, are not recognized. `TestKnownBugPoolLendsAnOpenTransaction`, `TestKnownBugPoolLendsTransactionOfOneCall`, `TestTransactionEndsWithItsSQLConn` and `TestKnownBugReusedConnectionContinuesFailedBatch` show the three cases.

### A fatal error in an SQL function

That persistent connection fails even if the statement only reads, and keeps its read lock. `TestTransactionEndsWithItsRequest` has the expected failure.

An attempt reset the statement after the rollback, instead of the interrupt. Later writes committed, but the worker crashed when a later request named the aggregate that had failed.
From reading: PDO frees its functions at the end of the request, and SQLite refuses their removal while a statement runs. The reset itself can call the freed finalizer of an aggregate.
SQLite would also take each later statement for a nested one, which disables the extension's trace callbacks. The attempt was not kept.

## Cost

A transaction can no longer span requests, nor `sql.Conn`s after a failed call, nor borrowers of HikariCP if the first has run more than its `BEGIN`. Its later writes commit alone, and its `COMMIT` fails.
In Java, a transaction that SQL begins walks the stack: with one query it took 540 µs instead of 16 µs, in one run of 10,000 on a loaded machine. The first version did that for the transactions of `setAutoCommit` too, which took 618 µs. They now take 20 µs instead of 19 µs.
In Django each `BEGIN`, also that of `atomic()`, walks the Python stack.
Each PHP connection gains an SQL function, whose destructor reports the close.

## Tests

`TestTransactionEndsWithItsRequest` (PHP's web server and Django), `TestDjangoRequestSplitsNoTransaction`, `TestTransactionEndsWithItsSQLConn`, and `checkAbandonedTransactions` in `Outages.java`. Each failed without the fix.
