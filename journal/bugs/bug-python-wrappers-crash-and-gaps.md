# Python's wrappers crashed an embedding program, and missed failed commits

Found by a model that tested the [wrappers of Python's methods](bug-rollback-hook-deadlocks-python.md). No release had them.

| Symptom | Cause | Fix |
|---|---|---|
| A C program that links Python statically crashed in `sqlite3_load_extension`. | Every caller in the interpreter's object counted as the `sqlite3` module, and so as the holder of the GIL. | The extension checks that Python runs, and compares the running thread state with the thread's own. It also keeps that program's rollback hook. |
| In Python 3.11.2, `executemany` with `RETURNING` reported success and stored nothing. | It resets the statement after each row and ignores the result. | If the SQL contains `returning`, the parameters pass through an iterator that raises the first failed commit. No later row runs. |
| A fetch raised the failed commit of another connection. | The record of the failure was not compared with the cursor's connection. | Each wrapped call watches its own connection, and restores the state of an enclosing call. |
| After `SELECT load_extension(...)` in a worker thread, nothing was wrapped while the main thread blocked. | Only the main thread runs `Py_AddPendingCall`. | The next `sqlite3.connect` wraps the methods. It can take the GIL, because no other thread can wait for the new connection's mutex. |
| Before Python 3.10, nothing was wrapped. | `PyType_GetSlot` refuses static types. | The tables are read from the type object there. |

By reading, a wrapper could also read the result code of a connection that another thread had freed. `Connection.close` is now wrapped and counted. If a close overlaps, the code is `SQLITE_IOERR`.
Python 2 lacks `PyType_GetSlot`, so it is now left alone. I did not run it.

My first version wrapped only `Cursor.executemany`, which `Connection.executemany` does not call in Python 3.11. `PyGILState_Check` is no test of the GIL, because it is always true once a subinterpreter exists.

The wrappers now go beyond the stable ABI: they read a connection's handle from the first field of its object, and only compare it. They were run with Python 3.8, 3.10, 3.11, 3.12, 3.13 and 3.14, the last also free-threaded and in subinterpreters.
I did not measure the cost, which is a search of the SQL in each `executemany`, and a few calls for each row with `RETURNING`.

## What this left

Connections that were open before the load, `PRAGMA count_changes`, and the assumed position of the handle were [fixed later](bug-connectors-still-hide-failed-commits.md).

## Tests

`TestLoadInAProgramThatLinksPythonStatically`, and `TestConnectorsReportEveryFailedCommit`, which runs `commits.py` after both kinds of load.
Its concurrent close checks the result code, but cannot detect the read of freed memory. No test runs Python before 3.11.
