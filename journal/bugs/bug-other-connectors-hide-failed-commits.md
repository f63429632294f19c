# `node:sqlite` and APSW reported success for a failed commit

A model that tested the clients ran `INSERT ... RETURNING id` outside a transaction while the nodes were down. `get()` and an iterator that ended early in Node.js's built-in module returned the row,
as did APSW's `fetchone()`, and nothing was stored. Release 0.2.0 has it too, and so does a local file.

## Cause

SQLite commits such a write in `sqlite3_reset` or `sqlite3_finalize`, whose result both connectors ignore. The extension [reported that failure](bug-connectors-drop-failed-commit.md) only for better-sqlite3 and Python's own module.

## Fix

A connection of `node:sqlite` gets a rollback hook, which throws within `get()`, an iterator's `return()` and `close()` (`node.c`). It finds the method by the exported names on the stack.

The first version missed `get()` on Node.js 22, which resets its statement in a tail call and so leaves no frame. A reset without any frame of the module now counts as that method.
The test passed on 22.22, 24.16 and 26.10 from conda-forge. No official build with that module was tested.

## A write beside an unfinished iterator

An iterator that was neither finished nor ended kept its write active, so later writes succeeded without a commit. In Node.js, a trace callback now interrupts such a write, which rolls back both.
That splits no loop, unlike the attempts below. A refusal without the rollback would: the end of the loop would commit the iterator's write alone.

A model that tested the first version found that it refused correct programs: a `for...of` loop that writes, and `get()` of a write whose trigger maintains an FTS index, which runs statements in the commit.
The callback now ignores statements within a reset. It also accepts writes while such a loop over `RETURNING` rows is unfinished, since the loop ends its iterator and reports the commit. A loop that calls `next()` itself is still refused.

A model that tested applications found that the generator which counted those loops dropped a `return()` before the first row, as from a destroyed stream, and so left better-sqlite3 busy. Its `throw()` replaced the stream's error. A plain object now forwards the calls, and `outages.js` checks both.

The first model found that PHP's `execute()` threw for the previous execution's commit, and then stored the new one. That execution is now interrupted.

## PHP, Ruby and Java

PDO's `fetchColumn()`, Ruby's `get_first_value` and the close of a JDBC `ResultSet` dropped the commit in the same way. A rollback hook now throws in PHP and Java. In Ruby it records the failure for a wrapper, because an exception would unwind SQLite's frames. `TestRecipesStoreOnlyReportedCommits` covers them.

Ruby evaluated those wrappers in the binding of the caller of `load_extension`. They overwrote its variable `result`, and wrapped nothing in a namespace with its own `SQLite3`, as the model that tested applications found. They are now compiled without a binding, and `outages.rb` checks both.

## What remains

- The row of an iterator or statement that the program never ends is returned before its commit. In PHP, Ruby and Java, later writes then share that commit. They are not refused, because `fetchColumn()` without `closeCursor()` is common.
  So do writes in Node.js beside a loop that never resumes, as in an abandoned generator. `TestRecipesStoreOnlyReportedCommits` shows all four.
  The loops are counted for each thread, so a suspended one also ends the refusal on other connections. `TestOtherConnectorsReportFailedCommits` shows that.
- No rule in the VFS can cover other connectors: SQLite has returned the row before the commit starts, and the VFS's only answer is the result code that the connector drops.
  Each needs its own wrappers, and those for Python's module [have had many bugs](bug-connectors-still-hide-failed-commits.md). APSW raises the failure in `fetchall()` and the cursor's `close()`, but not in its destructor.

## Failed attempts

At a later write, an abandoned iterator looks like that of a running loop, and SQLite can commit both writes only together. The write can return without its commit, or fail, which breaks every such loop, or commit the iterator's write, which splits the loop's transaction.
Python and Go [accept that split](../../docs/sqlite.md#errors). I built it for `node:sqlite` as a wrapper of `prepare()` and `iterate()`. Outside a transaction, the first `next()` asked `PRAGMA picket_is_writing`, and buffered the rows of a write.

The test program moved 100 rows with `DELETE ... RETURNING` and one `INSERT` for each, and was killed after the tenth. Another abandoned a generator that delegated to the iterator, inserted a row, and was killed. Node.js was 22.22.

| Variant | Rows lost by `for...of` | By a loop over `next()` | The generator's later write |
|---|---|---|---|
| No wrapper | 0 | 0 | Lost |
| Buffer every such iterator | 90 | 90 | Stored |
| Buffer unless `Symbol.iterator` was called, since `for...of` ends its iterator | 0 | 90 | Lost |

Both variants lose rows in a program that is correct today and on a local file, so neither was kept.

For APSW 3.40, buffering has the same split. I built a wrapper of `fetchone()` that avoids it: it closed the cursor if that had one reference, and so seemed about to be destroyed. `execute(...).fetchone()` then raised the failed commit.
It missed a cursor in a variable, `next()`, a loop that ends early, and an `execute()` without a fetch. It also broke two correct queries:
`iter(execute(...).fetchone, None)` raised `CursorClosedError`, because the bound method holds the one reference, and `execute("SELECT 1; SELECT 2").fetchone()` raised `IncompleteExecutionError`.
The missed cases commit in the destructor, which cannot raise.

## Cost

Each open in Node.js walks the stack once. This was not measured.

## Tests

`TestOtherConnectorsReportFailedCommits` fails without the fix, and shows the open case of APSW.
