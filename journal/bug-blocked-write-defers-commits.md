# After one SQLITE_BUSY, later writes succeeded and were never stored

A model that tested the connectors found it in PHP's PDO and in `node:sqlite`, without a fault. A prepared write got `SQLITE_BUSY`, and the program kept the statement. Three later autocommit writes succeeded, and none was stored.
Release 0.3.0 has it too, and so does a local file.

## Cause

SQLite leaves such a statement active, so that its step can be repeated, and these connectors do not reset it. In autocommit mode only the last active write commits. The eventual reset then rolled all of them back.
The extension's checks of [unfinished writes](bug-other-connectors-hide-failed-commits.md) all required an unread row.

## Fix

When a write starts in autocommit mode and no other statement is executing, any active write without a row is a blocked one. It has changed nothing, so `blocked_write.c` resets it, and its next step starts again.
The VFS installs a trace callback for that when it refuses a lock, which covers every connector and C. The callbacks of PHP and Node.js do the same always, because the VFS does not see the `SQLITE_BUSY` of an attached local file.

The trace callbacks of PHP, Node.js and Java found their copy of SQLite by their return address, which is wrong when a callback of the VFS forwards the event. It is now their context. This was found by reading.

## Cost

The first write after a refused lock visits the connection's prepared statements, as does each autocommit write in PHP and Node.js. This was not measured. A later `sqlite3_reset` of the blocked statement returns `SQLITE_OK`.

## Test

`TestWriteCommitsAfterBlockedStatement` fails without the fix, for C, PHP and `node:sqlite`.
