# better-sqlite3 13 and PHP's `fetchAll()` returned the row of a failed commit

A model that tested the connectors ran `INSERT ... RETURNING` in an outage. `get()` of better-sqlite3 13 and `fetchAll()` of PHP 8.2 returned the row, which was not stored. `fetchAll()` also returned 24 of 40,000 rows of a query.

## Cause

The extension recognized better-sqlite3 by its file name, and its methods by exported C++ names. Version 13 has neither, and the tests ran only version 12.
PHP 8.2 records the error of a later step in the statement, and does not throw it. No test ran PHP.

## Fix

Every connection of a Node.js addon gets a rollback hook. The extension looks the addon up in the module cache by its address, and wraps `Statement.get` and `StatementIterator.return` if it has them.
For any other addon, and for one that a bundler has loaded with `process.dlopen`, the hook itself throws if a reset drops a commit after a row.

In PHP, a hook around the built-in methods throws the error that `fetchAll()` has recorded, if a statement of a Picket database has ended within it.
That alone failed with `opcache.jit=function`, whose code can bypass the hook, and [now gets none](bug-php-jit-shares-hook-address.md). There a failed read or a rollback within `fetchAll()` throws directly, without `errorInfo`.

## What remains

From Node.js 22 on, V8 can clear the hook's exception in an iterator's `return()`. Version 12 under `process.dlopen` then returns the row of a failed commit (`TestKnownBugBundledAddonHidesFailedCommitOfIterator`).
With `require` it reports the failure. The extension finds the methods to wrap only in the module cache. Three other routes were tried in JavaScript on Node.js 22, and failed:

- A second `process.dlopen` of the addon creates new classes.
- A structured stack trace from within the addon's method has no frame for it, and so no receiver.
- A setter of `Object.prototype.done` that throws when `return()` builds its result aborts the process.

An addon that runs SQLite in other threads gets no hook, and was not tested.
Under PHP's JIT compiler, `fetchAll()` still drops an error of SQL itself, such as an overflow, as on a local file.

## Cost

`fetchAll()` also throws with `ERRMODE_SILENT` and `ERRMODE_WARNING`, because the mode is private. Each statement in PHP and Node.js calls a trace callback, and each `get()` a wrapper. Neither was measured.

## Tests

`TestRecipesStoreOnlyReportedCommits` fails without the fix. It loads both versions of better-sqlite3 under another file name.
