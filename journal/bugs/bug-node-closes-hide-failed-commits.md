# Three forms of `node:sqlite` still reported success for a failed commit

A model that tested the clients blocked the commit of an unfinished write iterator with a reader. These calls returned without an error and stored nothing, despite [the earlier fix](bug-other-connectors-hide-failed-commits.md). Release 0.2.0 has them too.

| Call | Cause | Fix in `node.c` |
|---|---|---|
| An iterator's early end after another statement's `SQLITE_BUSY` | The hook took the connection's stale code for a failed step, which the connector reports | That code does not count beside a write with an unread row. better-sqlite3 shares this check |
| A statement's `close()` and `Symbol.dispose` (Node.js 26) | Tail calls leave only the frame of `StatementSync::Finalize` | That frame counts, unless a destructor or a method of the database is on the stack |
| A database's `Symbol.dispose` | It discards every exception of `close()` | A script replaces the method by one that passes `EIO` on |

An iterator that the garbage collector ends [remains unreported](bug-other-connectors-hide-failed-commits.md#what-remains).

## Cost

Each open of `node:sqlite` runs the script. This was not measured.

## Tests

`TestOtherConnectorsReportFailedCommits` fails without the fix. It runs the statement's methods only where they exist, so not with the Node.js 22 of the CI. It passed with 22.22 and 26.10.
