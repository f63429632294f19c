# Python's wrappers fetched from another thread's cursor

Found by a model that tested the [fix for deferred commits](bug-python-defers-commits.md). No release has the crash.
One thread read the `RETURNING` rows of a cursor that had outlasted a rollback, and another inserted a row. The insert buffered that cursor's rows in order to commit.
Fetches take no lock, so Python crashed in 50 of 50 runs, and a slower reader got reordered, duplicated or missing rows.

A write now buffers other cursors only if Python confines its connection to one thread. With `check_same_thread=False` it stores nothing and raises `SQLITE_BUSY`.
That flag is private, so the wrappers compare two connections in memory that differ only in it. If they find no single such field, every connection counts as shared.

I did not remove the buffering. That would also refuse a program with one thread that keeps the cursor of a `PRAGMA journal_mode` from before its `ATTACH`, or a cursor from before a rollback.
I did not lock the fetches, because a cursor's destructor cannot be wrapped.

## The other findings

| Case | Cause | Fix |
|---|---|---|
| `commit()` confirmed a dropped blob that `INSERT OR ROLLBACK` had discarded | A rollback within a call counted only as that call's failure | A write records whether an earlier write is deferred. Its rollback, or its refusal, then fails the next `commit()` too |
| `executemany` with one SQL text in several threads stored rows twice, or raised `InterfaceError` | Its cursor kept the cached statement, and stepped or reset it while another thread ran it | It waits for the lock after its last row too, and releases the finished statement |
| 94 to 136 of 300 blocked `INSERT`s succeeded while another thread dropped a cursor. 0.2.0 has it too | The destructor ran their commit before they checked for a deferred one | The rollback hook tells the lock's owner, which raises `SQLITE_IOERR` |
| A blocked `commit()` beside a querying thread succeeded with Python 3.10, and raised `SystemError` with later versions. 0.2.0 has it too | The query had cleared the error | It raises `SQLITE_IOERR`. Before 3.11 it takes the lock, and checks that the transaction has ended |
| `lastrowid` was `None` in an adapter, even on a local database | `execute` clears it to detect a cleared error | It [marks it](#the-marker-in-lastrowid), and only with `check_same_thread=False` and a Picket database |
| A query with `pragma_` in a literal was buffered | Any such text counted as a pragma table | Only `pragma_journal_mode` and `pragma_optimize` count |

My first fix for the blob was in the rollback hook alone. The new test showed that the refusal discards the blob too, with an explicit `ROLLBACK` that the hook ignores.

## Scripts before Python 3.11

`executescript` succeeded if another thread's query cleared the error of a statement that had not begun its transaction: 17 of 50,000 blocked scripts with 3.10, and 31 with 3.8.
The check that repairs later versions needs their `NULL` result, the hook sees no rollback, and a script sets no `lastrowid`.

With those versions, `check_same_thread=False` and a Picket database, the extension now runs the statements itself, and uses the result of each call (`python_script.c`).
It calls the original method with `None`, which checks the cursor and runs nothing, and then `commit()`. An error has SQLite's generic message if another thread has replaced its own.
A script whose callback closes the connection raises `ProgrammingError` instead of `MemoryError`.

Two attempts called the original method with an empty script, for its checks and its commit:

- After an empty statement it raises the connection's latest result code. Beside a querying thread, 7 to 35 of 900 correct scripts failed with `another row available` or a similar error.
- Ignoring that error unless the hook had seen a rollback hid every failed commit with 3.10, which calls the wrapped `commit()`, so the hook's record belongs to that call.

A model that tested it found a crash for a cursor without a connection, and a `UnicodeDecodeError` for a message with invalid UTF-8. Both are fixed, and are cases of `shared_scripts.py`.

## The marker in `lastrowid`

That `execute` has not replaced `lastrowid` is the only sign of a cleared error, and without it failed writes succeed. A comparison with the old object fails, because Python has one object for each small integer.
Release 0.2.1 stored `None` there during the call, which a callback then read on a shared connection. The marker is now an equal instance of a subclass of `int`, and is compared by identity.

- The wrapper holds a reference of its own, so that the new value cannot get the marker's address.
- An anonymous subclass cannot be pickled, so its `__reduce__` gives an `int`. Only a test of the exact type, as in `marshal` or an adapter for `int`, tells it apart.
- A second exact `int` with a small value would need the private layout of integers, which changed in 3.12. That was not built.

## A statement in an SQL function

An SQL function of a `SELECT` ran another kind of statement while a second thread wrote. The function held SQLite's mutex and waited for the lock, whose owner waited for the mutex, so it failed after 30 s.

A thread that holds the mutex now never waits for the lock. The owner can run nothing meanwhile, so the function's statement goes first. It raises `SQLITE_BUSY` at once in the two cases where that is unsafe:
the connection has an unfinished write, whose commit it would share, or the owner runs the same text, and may have bound the parameters of that cached statement.

## What remains

Python binds parameters with the GIL held, and so waits for the mutex while the other thread's function waits for the GIL. That deadlock needs no extension: `shared_binding.py` without its load hangs on a database in memory, with Python 3.11 and 3.15.
The wait is within the module's own call of SQLite, where no wrapper can release the GIL. If the lock's owner held the mutex for its whole call instead, each fetch of another thread would cause the same deadlock. `TestKnownBugPythonDeadlocksBesideAFunction` shows it.

A write in a converter of a cursor that has outlasted a rollback is refused, because that cursor cannot be buffered during its own fetch.

## Cost

With `check_same_thread=False`, a program must fetch or close such a cursor before it writes outside a transaction. Each write inspects its connection once more.
A `SELECT` from another pragma table no longer takes the lock. With Python 3.13, threads that run one such text on a shared connection can again get wrong rows, as they do on a local file with 0.2.0.
The lock also slows `executemany` on a shared connection: four threads took 3.6 s for 80,000 rows, where the tester measured 0.3 s without it.

## Tests

In `commits.py`: `check_shared_cursor_is_not_fetched`, `check_discarded_blob_is_reported`, `check_executemany_leaves_cached_statement`, `check_commit_in_destructor_of_other_thread`, `check_cleared_error`, `check_last_row_id_in_adapter` and `check_buffered_rows`.
`TestPythonCallbacksUseASharedConnection` fails with `None` as the marker, and if a function waits for the lock. I ran the tester's scripts with Python 3.10, 3.11, 3.13 and free-threaded 3.14.

`TestOldPythonReportsFailedScripts` runs on Python 3.10, and its script also passes on 3.8 and 3.9. It compares traces, exceptions and rows with the module's own, and has a case for each failed attempt.
Its race needs two cores, so a busy machine can miss a regression, but cannot fail correct code.
