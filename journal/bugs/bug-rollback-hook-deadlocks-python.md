# The rollback hook deadlocked Python, and raised its exception in unrelated code

Found by a model that tested the [first fix for dropped commit results](bug-connectors-drop-failed-commit.md). No release had that hook.

- Two threads shared a connection, and a commit failed in `Blob.close()`. The process hung and kept renewing its lease. The hook took the GIL under SQLite's mutex, and Python binds parameters and reads columns, which takes that mutex, with the GIL held.
- After a failed `INSERT ... RETURNING` whose cursor was dropped, the exception arrived after the caller's `try`, in other code. Python checks for the exception of `PyThreadState_SetAsyncExc` only at some instructions.
- A lock conflict was reported as `SQLITE_IOERR`, because SQLite gives the hook no result code.

## The fix

The hook no longer calls Python. It records the connection in a thread-local variable. When it is loaded, the extension wraps `Blob.close`, `Blob.__exit__`, `Cursor.close` and the three fetch methods in their method tables (`python.c`).
A wrapper runs the original, and then raises an ordinary exception with the connection's result code. It holds the GIL and no mutex. If another thread has meanwhile succeeded on that connection, the code is `SQLITE_IOERR`, which leaves the outcome open. If it has failed, its code can be reported instead, as in the errors of the module itself.
The fetch methods are wrapped because Python 3.11.2 resets a statement whose rows have no columns, such as `PRAGMA incremental_vacuum`.

I rejected three other designs without building them. Releasing the mutex in the hook lets another thread into a half-finished rollback. `Py_AddPendingCall` raises only in the main thread. A helper thread raises even later than the hook did.

The reported `SQLITE_BUSY` was checked with Python 3.11.2, 3.12.1 and 3.13.0. The cost is one more C call for each wrapped method, which I did not measure.
Node.js has one thread for each connection and no such lock. Its error is created inside the hook, so it keeps the code `EIO` for every cause.

## What this left

A commit that failed outside the wrapped methods raised nothing, as for a dropped cursor or blob. The asynchronous exception had been the attempt for those, and it failed:
the application had already answered "stored", and an unrelated statement then failed although it was correct. They were [fixed later](bug-connectors-still-hide-failed-commits.md), except for one use of a blob.

## Tests

`TestConnectorsReportEveryFailedCommit` runs `commits.py`, which has the shared connection, the lock conflict and a deferred constraint.
