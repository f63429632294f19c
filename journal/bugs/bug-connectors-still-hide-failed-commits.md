# Python, Node.js 22 and the shell still hid failed commits

Found by models that tested the connectors. All but `.import` were what remained after the [rollback hook](bug-connectors-drop-failed-commit.md), [Python's wrappers](bug-rollback-hook-deadlocks-python.md) and [their repair](bug-python-wrappers-crash-and-gaps.md).
Each reported success for data that was not stored. 0.2.0 has them all.

| Case | Cause | Fix |
|---|---|---|
| Python: a cursor with unread `RETURNING` rows is dropped or reused | The commit ran in a destructor or in the next `execute` | Outside a transaction, `execute` and `executemany` run an unfinished write to its end, and buffer the rows (`python_rows.c`) |
| Python: a cursor of `PRAGMA journal_mode`, `PRAGMA wal_checkpoint` or a write's `EXPLAIN` is kept unread | SQLite counts it as an active write, so no later write committed | It is buffered in the same way |
| Python: such a cursor outlasts a converter's error | Its statement stayed active, so later writes returned without a commit | A failed buffering resets the statement. [Other cursors](bug-python-defers-commits.md) had the same effect |
| Python: a written blob is dropped, or left to `Connection.close()` | The commit ran in a destructor or in the close | The connection's next `commit()`, `close()` or end of a `with` block raises `SQLITE_IOERR`, once |
| Python: a connection is older than the load | It had no rollback hook | The wrappers set the hook on each Picket connection that they see |
| Python: a load from SQL in a worker thread | Nothing was wrapped until the main thread ran | A new thread takes the GIL and wraps the methods. The load waits for it, for at most 2 s, because the GIL's holder may want the loading connection's mutex |
| Python 3.11.2: `executemany` under `PRAGMA count_changes` | Only SQL with `returning` was watched | Every `executemany` on a Picket connection is |
| Node.js 22 and 24: an iterator ends early | V8 clears the pending exception | A script wraps the iterator's `return()`, and throws after it (`node.c`) |
| Node.js: a connection is older than the load | It had no rollback hook | `ATTACH` of a Picket database sets it |
| Shell: SQLite rejects the URI of `.open` | No code of Picket runs for that open | The extension gives `stderr` a line buffer, and refuses the substitute database if the last line is the shell's failure to open a Picket URI (`shell.c`) |
| Shell: `.import` and `.clone` | They ignore the result of their `COMMIT` | The rollback hook prints the cause and exits with 1. So does a profile callback, for a `COMMIT` that leaves its transaction open (a lock, a deferred foreign key) or has lost it to an earlier error |

## Why not one rule

A failed commit that nobody has seen could fail the connection's next operation. That comes after the application has answered "stored", and never comes if there is no next operation.
It also fails a correct statement. It is used only for the writes of a dropped blob, and only in the three calls whose success confirms earlier writes.

## A loop over the rows is no longer one commit

In autocommit mode, SQLite commits when the last active write ends. So the writes in a loop over `DELETE ... RETURNING` shared its commit, and now they follow it. A model that tested the fix killed such a loop, which moved five rows to another table, and lost three.

Both cannot be had. The loop needs the write to be uncommitted when `execute` returns. A program that drops the cursor needs it to be committed, because no later call can raise. Up to that return the two programs are identical.
The buffering stays: a hidden failure strikes the common `execute(...).fetchone()` in any outage, and the loop regains its atomicity with `BEGIN`. The changelog has that step.

## Python's private layout

The wrappers no longer assume where a `Connection` keeps its handle. At their first call they open a connection in memory, and search it for the handle that the automatic extension has received.
A buffered cursor needs its own `tp_iternext`, for which the stable ABI has no setter. The extension overwrites that field and the one in `Cursor.__next__` only if both hold the same function, in a class whose neighbouring field is the known method table. Otherwise it buffers nothing.
I rejected serving the rows through a second SQL statement, which tracing and authorizers would see, and which would replace `rowcount` and `description`.

## Wrong guesses

- `Cursor.row_factory` is a struct member in Python 3.12.15, but not in 3.13.16 and 3.14.8, where my first version therefore buffered nothing.
- I took it that Python 3.12.15 and later check the reset in `executemany`. They leave the statement unfinished, so one set of parameters with `RETURNING` hid a failed commit there too.
- Two stress scripts failed on a shared connection: Python 3.12 deadlocked beside a slow SQL function, and free-threaded 3.14 aborted in `PyMutex_Unlock`. Both do the same with 0.2.0, which wraps nothing.
- I buffered the rows within transactions too, so that no write could outlast a rollback. A model that tested this found that a streamed `DELETE ... RETURNING` of 4 million rows took 1,479 MiB instead of 399 MiB, and raised `MemoryError` under a 2 GiB limit. It takes 389 MiB again.
- The same model found that each `execute` searched all prepared statements: with 128, 2,000 and 20,000 of them, an `INSERT` in a transaction took 3.8, 40 and 411 µs. It now takes 1.0 to 1.5 µs, as with 0.2.0.
- I then took it that an unfinished write always holds a write transaction. A model that tested this kept the cursor of `PRAGMA journal_mode=WAL`, and lost 10 of 10 acknowledged rows. Taking the cursor's own statement would need another private field, so the first keyword selected the search too, until a [rule on the connection's state](bug-python-defers-commits.md) replaced it.
- I exempted every blocked import whose transaction had written no Picket database. The same model showed that the script's later writes joined that transaction, and vanished with exit status 0.
- In SQLite 3.54.1, unlike 3.40.1, a statement still has its last row during the step that commits. So `commit()` repeated the error of an `executescript` with `RETURNING`, until that method got a wrapper.
- The first version hung at exit, even without a Picket database. `Connection.close()` waits for the wrappers that inspect the connection, and Python ends a daemon thread when it retakes the GIL. The inspection now ends before that.

## Cost

With Python 3.11.2 on a loaded machine, `execute("select 1").fetchall()` took 895 ns instead of 739 ns, and 832 ns instead of 748 ns on a database in memory. A row of `executemany` took 448 ns instead of 415 ns. Each is the best of seven runs.
The rows of a write in autocommit mode are in memory as Python objects. Converters and `text_factory` run in `execute`, which also raises their errors. `row_factory` still applies at the fetch.
A load from SQL on a connection that another thread uses at that moment can take 2 s, and the methods are wrapped just after it.
An interactive shell also exits when the commit of `.import` fails. So does a script that would repair a deferred foreign key after the import and then commit; it needs `BEGIN` before the import.
An import into a local file is exempt if its transaction stays open and every Picket database of the connection is read-only. After a rollback, which erases what the transaction wrote to, an attached Picket database suffices for the exit.

## What remains

### A dropped blob

A program that writes a blob outside a transaction, drops it, and then neither writes, commits nor closes its connection gets no exception. The cause is on stderr. The next write raises the failure before it runs, which `drop_blob_and_write` of `commits.py` checks.

No fix exists that keeps correct programs working. The last call that can raise is `Blob.write()`, and up to its return this program is identical to one that goes on to write more and close the blob.
A refusal there would refuse that program too. A commit there would split its writes into several transactions, so that a failure leaves half a value. The [asynchronous exception](bug-rollback-hook-deadlocks-python.md) was the attempt to raise later, and it failed.

### A write beside an open blob

Outside a transaction, a write that runs while its connection has a writable blob open shares that blob's commit, in any thread. It returns before that commit, whose failure the blob's `close()` reports. `commit()` also returned, and now raises `SQLITE_BUSY`, as it does within a transaction, unless no page has changed. The write then still commits with the blob.

No fix exists that keeps correct programs working. In `with connection.blobopen(...) as blob: blob.write(a); connection.execute(insert); blob.write(b)`, the blob is closed only after `execute` has returned, so `execute` cannot wait for the commit.
An earlier commit would store half a value, and a refusal would stop this program, which handles every failure. The same holds if it waits for another thread that runs the `execute`.

The other cases that remained are fixed: see [Python](bug-python-defers-commits.md) and [the shell](bug-shell-discards-writes-after-import.md).

## Tests

`TestConnectorsReportEveryFailedCommit`, `TestShellExitsIfAnImportIsNotCommitted`, `TestPythonClosesAConnectionOfDaemonThreadsAtExit` and `TestShellStoresNothingAfterAFailedOpen`. The first expects the remaining cases to fail. Its scripts compare buffered rows with those of a database in memory, for every way to read them, and check that rows stream within a transaction and that the time of `execute` does not depend on the cached statements.
I also ran their scripts with Python 3.12, 3.13, 3.14 and free-threaded 3.14, and with Node.js 22 and 24, the comparison with Python 3.8 and 3.10, and the shell's cases with 3.40.1 and 3.53.4.
