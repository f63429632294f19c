# Python reported success for a commit that another statement deferred

Found by models that tested the [earlier fixes](bug-connectors-still-hide-failed-commits.md), which buffered rows for a list of statement kinds. Each fix left another kind.
In autocommit mode, SQLite commits when the connection's last unfinished write ends. So any such write made later writes return without a commit, and a crash or an outage lost them.

## The rule

A call that can write ends by checking the connection's state (`python_commit.c`). If it is in autocommit mode, and a statement other than a blob holds a write transaction open, the commit is deferred.
The call then buffers the rows of the cursors that defer it, which commits, and raises a failure. With `check_same_thread=False` it buffers only its own cursor. If that is not enough, it rolls its write back and raises `SQLITE_BUSY`.
`execute`, `executemany`, `executescript`, a blob's close, `commit()`, `close()` and the end of a `with` block all do so. A call within another call on that connection, or beside an open blob, shares the enclosing commit.

| Case | Fix |
|---|---|
| A cursor outlasts a rollback, or is older than the `ATTACH` | The next write finds it with `gc.get_referrers`, and buffers it, or is refused with `check_same_thread=False`. Rows still stream within a transaction |
| A cursor reads `pragma_journal_mode` | `execute` buffers a query whose text contains `pragma_journal_mode` or `pragma_optimize`. Through a view, it causes the refusal |
| A false `SQLITE_IOERR` after a conflict beside such a cursor | A rollback within a call is that call's own failure, unless an [earlier write was deferred](bug-python-fetches-another-threads-cursor.md) |
| Another thread is between the rows of a write | Writes take a lock for each connection (`python_lock.c`) |
| The connection is closed during `executemany` | The wrapper resets the statement itself, and checks the result. Python refuses any later fetch, which would repeat the write |

The wrappers find a cursor's prepared statement through a probe: the pointer that `Cursor.close()` clears is the `Statement` object. This replaces the search by SQL text.

An earlier lock deadlocked a `text_factory` that waited for another thread. This one is not taken by a `SELECT`, and is released while `executemany` runs its iterator.
A write gives up with `SQLITE_BUSY`, before it runs, once one owner has spent 30 s outside SQLite. The queue is first-in first-out, so that a loop of writes cannot starve a thread.

## Two more bugs that I found

- `executemany` raised a false `SQLITE_IOERR` after another connection had changed the schema. `sqlite3_step` then rolls back and repeats the statement, and the hook took that for a failed commit. It now ignores the rollback of an expired statement within a step. No release has this.
- On a shared connection, a failed write could return success, because Python reads the result code from the connection after another thread's query has cleared it. Beside a reading thread, 376 of 2,401 blocked `INSERT`s did so.
  Python sets `lastrowid` only after a success, and `executemany` then exhausts its iterator. The wrappers check both, and raise `SQLITE_IOERR`.

## Wrong guesses

- I first ignored every rollback within `sqlite3_step`, because Python raises that error itself. A stress script then had 456 false successes, which led to the second bug.
- The hook cannot tell the failed commit of `CREATE TABLE` from a repetition, as both expire the statement. Hence the check of `lastrowid`.
- I tried to order that race with the adapters of a query's parameters. That test passed without the fix, so the test repeats the race 200 times instead.

## Cost

With Python 3.11.2 on a loaded machine, in three runs, an `INSERT` in a transaction took 1.1 to 1.9 µs instead of 1.2 to 1.6 µs, and a row of `executemany` 0.8 to 1.3 µs instead of 0.7 to 0.9 µs.
Eight threads that insert through one connection took 39 to 111 µs for each row instead of 4 to 14 µs, because each write now wakes the next thread.
A cursor that outlasts a rollback costs one search of the heap, and memory for its unread rows.
The write is refused if the search cannot see the cursor: after `gc.freeze()`, and in Python 3.8. So is a write that a converter or an adapter waits for in another thread.

## Tests

`commits.py` in `TestConnectorsReportEveryFailedCommit`, and `TestPythonRefusesAWriteThatAConverterWaitsFor`. `write_after_rollback` had been weakened to accept an error from a later `commit()`, and requires it from the write again.
`close_cursor_after_rollback` fails if `Cursor.close()` ignores its commit. The close during `executemany` shows the bug only with Python 3.12 and later; I ran the script with 3.12, 3.13, 3.14 and free-threaded 3.14.
The last ended without output in one of its runs, which I could not repeat. It also crashes on a shared connection with 0.2.0.

Four threads wrote through one connection while a reader blocked commits at times. Before the fix, 582 of 4,176 acknowledged rows were lost, and afterwards none, with each of five versions from 3.8 to 3.14.
Debian's `pypy3-lib-testsuite` has Python 3.9's tests of `sqlite3`. With 3.10, 3.11 and 3.13, the same ones of those 298 fail with and without the extension, and the same ones on Picket databases with this version and with 0.2.0.
