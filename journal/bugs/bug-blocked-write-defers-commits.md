# After one SQLITE_BUSY, later writes succeeded and were never stored

A model that tested the connectors found it in PHP's PDO and in `node:sqlite`, without a fault. A prepared write got `SQLITE_BUSY`, and the program kept the statement. Three later autocommit writes succeeded, and none was stored.
Release 0.3.0 has it too, and so does a local file.

## Cause

SQLite leaves such a statement active, so that its step can be repeated, and these connectors do not reset it. In autocommit mode only the last active write commits. The eventual reset then rolled all of them back.
The extension's checks of [unfinished writes](bug-other-connectors-hide-failed-commits.md) all required an unread row.

## Fix

When a statement starts and no other is executing, any active statement without a row is a blocked one. It has changed nothing, so `blocked_write.c` resets it, and its next step starts again.
The VFS installs a trace callback for that when it refuses a lock, which covers every connector and C. The callbacks of PHP and Node.js do the same always, because the VFS does not see the `SQLITE_BUSY` of an attached local file.

The trace callbacks of PHP, Node.js and Java found their copy of SQLite by their return address, which is wrong when a callback of the VFS forwards the event. It is now their context. This was found by reading.

## Faults of the first version

A model that tested the fix found two.

- One `VACUUM` in WAL mode disabled the program's trace callback and those of the extension, which lost writes in Java and Node.js, and crashed Ruby. Each restart of the WAL that readers refused installed the callback, and `VACUUM` clears the trace mask while it runs, so the wrong mask was saved.
  No callback is now installed during `VACUUM`, and only the locks that start a transaction install this one.
- It reset the statement only before a write. Reads in autocommit mode therefore stayed at one snapshot, and kept the shared lock. A blocked read or `COMMIT` does the same, and is reset too.

`check_cleared_error` of `commits.py` then showed false successes on a connection that threads share. Python takes an error from `sqlite3_finalize`, and another thread's statement had reset the blocked one before that.
The VFS's callback now resets nothing once a second thread has used the connection since the refusal.

## Gaps of the second version

- The thread was recorded for each database. A first thread was blocked on an attached one, a second on the main one, and the second's next statement reset both. The first thread's `sqlite3_finalize` then returned `SQLITE_OK` for a write that had not run.
  A model found this by reading. It repeats in C, and was not run in Python, whose `executescript` makes the same calls. The callback now resets nothing if the connection had a second statement without a row at the refusal.
- Where the callback may not reset the statement, or the program has replaced that callback, later writes still succeeded without a commit. Their write lock now gives `SQLITE_LOCKED`.
  A model found that this also refused the write of an SQL function whose statement had only waited for its lock. That is open (`TestKnownBugFunctionCannotWriteAfterItsStatementHasWaited`).
  The first attempt refused nothing while the callback was installed. A second model showed that this lost the writes of a cursor's function, because the callback resets nothing for a nested statement (`TestFunctionWritesBesideBlockedWrite`).
  The second ended the record at a granted lock if no other statement was executing. A third model lost the same writes after a failed prepare, a blob or a backup, which lock without a statement. Both were undone.
  `SQLITE_BUSY` was rejected: it would leave that write active too, and two loops that repeat their steps would refuse each other forever.
- A statement that was blocked beside a cursor kept that cursor's snapshot, and the next query read it once, because SQLite counts that query as a reader before its trace event.
  At the profile event of the cursor's end, the VFS now runs `SELECT 1`, which is no reader, and whose trace event resets the statement. A direct reset could not tell a blocked statement from one that is executing a nested one.
- That left C, where SQLite reports no end of a cursor that has started before the refusal. A statement that has locked one database and is blocked on a second holds a snapshot too.
  No public call ends a read transaction beside a counted reader. But at its trace event that reader has accessed nothing, so the callback lowers SQLite's private `nVdbeRead` and `nVdbeWrite`, runs a read whose end releases the snapshot, and restores them.
  It finds those fields by their change at the reset.
- A model that tested the fix found that a blob's write after the refusal succeeded, and that the later reset rolled it back. A blob has no trace event, and the check of the write lock counted only statements with a text. It now counts writable blobs too, so `sqlite3_blob_open` gives `SQLITE_LOCKED`.

## What remains

Where the callback may not reset the statement, or the program has replaced it, a write gives `SQLITE_LOCKED` and a query keeps the snapshot (`TestKnownBugOtherThreadKeepsBlockedStatement`).
The first version did reset it for another thread, which hid that thread's error. A replaced callback gets no event, and a query within an open snapshot takes no lock.
The next query also keeps the snapshot in a debug build, which asserts the counts, if an authorizer forbids PRAGMAs, or if the blocked statement has the write lock of a third database. These three are from reading.
A blob's read keeps the snapshot too.
The refusal covers only the database that has blocked the statement. Such a write to another database succeeds, and the reset rolls it back (`TestKnownBugWriteIsLostBesideStatementBlockedOnOtherDatabase`).
A prototype checked each database of the connection at a write lock. It also refused the correct write or blob of an SQL function whose statement had only waited for another database, because the VFS cannot tell an executing statement from a blocked one. It was not kept.
SQLite 3.55 ends a blocked statement itself, and so has none of these cases.

## Cost

A refused lock and the statement after it visit the connection's prepared statements, as does each statement in PHP and Node.js. Each statement in Node.js also reads the clock twice. This was not measured. While a write of one thread is blocked and not reset, those of other threads on its connection fail. The refusal of an SQL function's write after a wait now covers its writable blobs. A later `sqlite3_reset` of the blocked statement returns `SQLITE_OK`.

## Test

`TestWriteCommitsAfterBlockedStatement` fails without the fix, for C, PHP and `node:sqlite`. It and `TestVacuumKeepsTraceCallback` fail with the first version.
`TestBlockedStatementOfOtherThreadKeepsItsError`, `TestWriteIsRefusedBesideBlockedStatement` and `TestQueryIsCurrentAfterStatementBlockedBesideCursor` fail with the second.
`TestBlockedStatementLeavesNoSnapshotInWALMode` fails without the change of the counts, and `TestBlobWriteIsRefusedBesideBlockedStatement` without the count of blobs.
