# `node:sqlite` and APSW reported success for a failed commit

A model that tested the clients ran `INSERT ... RETURNING id` outside a transaction while the nodes were down. `get()` and an iterator that ended early in Node.js's built-in module returned the row,
as did APSW's `fetchone()`, and nothing was stored. Release 0.2.0 has it too, and so does a local file.

## Cause

SQLite commits such a write in `sqlite3_reset` or `sqlite3_finalize`, whose result both connectors ignore. The extension [reported that failure](bug-connectors-drop-failed-commit.md) only for better-sqlite3 and Python's own module.

## Fix

A connection of `node:sqlite` gets a rollback hook, which throws within `get()`, an iterator's `return()` and `close()` (`node.c`). It finds the method by the exported names on the stack.

The first version missed `get()` on Node.js 22, which resets its statement in a tail call and so leaves no frame. A reset without any frame of the module now counts as that method.
The test passed on 22.22, 24.16 and 26.10 from conda-forge. No official build with that module was tested.

## What remains

- An iterator of `node:sqlite` that is neither finished nor ended keeps its write active, so later writes succeed without a commit, and no call of the VFS occurs in them.
  Failing those writes would break every loop that writes while it iterates, and JavaScript cannot ask whether a statement writes, which buffering would need. `close()` reports the failure; the exit and the garbage collector cannot.
- No rule in the VFS can cover other connectors: SQLite has returned the row before the commit starts, and the VFS's only answer is the result code that the connector drops.
  Each needs its own wrappers, and those for Python's module [have had many bugs](bug-connectors-still-hide-failed-commits.md). None was built for APSW.

## Cost

Each open in Node.js walks the stack once. This was not measured.

## Tests

`TestOtherConnectorsReportFailedCommits` fails without the fix, and shows both open cases.
