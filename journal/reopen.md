# Reopening a connection

## Problem

Pools keep connections for hours. Three events end a connection's file in the engine: the [agent](agent-transport.md) exits or crashes, it revokes a stopped worker, or another server takes the database over.
In 0.2.1 one brief job with `takeover=1` left a pool failing every write.

## One mechanism

All three use `attachment.c`: before the first lock of a transaction, the glue opens a new file and closes the old one. A stopped worker loses its whole session, so it needs no state of its own, such as a token for each transaction.
SQLite discards its page cache through paths that existed: a false change counter in the rollback modes, and a new index header in WAL mode.
A connection in WAL mode has lost its shared lock meanwhile, so the engine checks the file's mode and page size again.

## Has another server owned the database?

| Option | Result |
|---|---|
| The new epoch is the old one plus 1 | Rejected. A failed contender and the owner's own reacquisition raise it too |
| The agent keeps a file for each database | Rejected. It would need a write for each commit, or else miss the last one |
| The worker keeps the old agent's shared memory, which has the last record's checksum and the epoch | Chosen. Every owner writes a barrier, so any other one shows in the checksum chain, or has trimmed that record |

A second restart trims the record of a connection that was idle meanwhile. So consecutive ownerships share a random ID, which the next agent adopts from the first connection that proves its record.
The agent also [saves those IDs](bugs/bug-idle-connection-fails-after-two-agents.md).

## Has the database been replaced?

A database has no durable identity. Adding one changes the checkpoint's format, and needs a cluster version. `reacquire=1` uses what exists: the origin, the records above the checkpoint,
and the nodes' last known deletion. Those [miss](../docs/known-issues.md#reacquire1-can-miss-a-replacement) an overwriting import, whose close stores a checkpoint.

The wrong answer to prevent is a cached schema for another file with the same cookie. `PRAGMA writable_schema=RESET` inside `xLock` was rejected, because that lock can be part of a preparation that uses the schema.
Instead the owner publishes the cookie and a hash of the schema. A reopen needs a higher cookie, which makes SQLite reload the schema, or the same cookie and hash.

While another owner has the database, the read lock of WAL mode answers `SQLITE_BUSY_RECOVERY`. After a plain `SQLITE_BUSY`, `walTryBeginRead` would retry by itself, without the busy handler.
