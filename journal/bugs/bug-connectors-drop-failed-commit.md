# Connectors reported success without a stored commit

Found by a model that tested the connectors. During an outage or after a takeover, `INSERT ... RETURNING` through better-sqlite3's `get()` returned a row that was not stored,
and Python's `Blob.close()` raised nothing. After a failed `.open` in a second connection, the shell committed to a temporary database and exited with 0.

## Python and Node.js

SQLite commits these writes in `sqlite3_reset` and `sqlite3_blob_close`, and both connectors ignore the result. The same holds for an iterator of better-sqlite3 that ends early,
and for a Python cursor that is closed or dropped with unread `RETURNING` rows.

No result code of the VFS can reach the application, because the connector reads none after that call. The VFS cannot commit earlier either, because SQLite writes the pages only then.
Refusing these writes would break common programs, and ending the process would turn each outage into a crash.

So `connector.c` raises the error in the host's language. In those two hosts it sets the rollback hook, which neither connector uses. The hook acts if the connection has a Picket database,
is in autocommit mode, and the stack shows one of those calls from the connector. It then calls V8's `ThrowException`. In Python it called `PyThreadState_SetAsyncExc`, which [could deadlock and has been replaced](bug-rollback-hook-deadlocks-python.md).
The hook also sees a commit that fails for a lock or a deferred constraint, which the VFS would not.

- My first version looked only for `sqlite3_blob_close` on the stack, and missed Python: the compiler turns its last call, `sqlite3_finalize`, into a jump.
- A deferred `sqlite3_close_v2` also rolls back in `sqlite3_finalize`. The check of autocommit mode excludes that.

Python's functions are in its stable ABI. The three functions of Node.js are looked up by their C++ names, and the hook does nothing if one is missing. This was run with Python 3.11 to 3.13, Node.js 20, 22 and 24, and better-sqlite3 12.11.1.
The cost is a few walks of the stack at a rollback in autocommit mode.

## The shell

The extension refuses the shell's temporary database after a failed open, but it did so only if the shell had no other connection. It now records each open outside a statement until that
reaches the automatic extension. A failed `ATTACH` runs within `sqlite3_step`, and so does not count.

## What this left

An iterator that ends early in Node.js 22 and 24, and a URI that SQLite rejects in the shell, were [fixed later](bug-connectors-still-hide-failed-commits.md).

## Tests

`TestConnectorsReportEveryFailedCommit` and `TestShellStoresNothingAfterAFailedOpen`.
