# A read failed another connection's transaction in a shared cache

A known issue of release 0.3.0. Two connections shared the cache of a local file with `journal_mode=OFF`. One had an uncommitted Picket change, and its read spilled the other's pages. The write was refused, which failed the other's transaction.

## Cause

The [guard](bug-refused-transaction-is-stored.md#fix) attributed each write to the cache's current user.

## Fix

The guard applies only while that user has the cache's write transaction. It reads that from SQLite's private `BtShared.pWriter`, after three earlier fields have confirmed the layout. With another layout it refuses as before.

Two other ways were rejected without a build. `sqlite3_txn_state` takes the user's mutex, which during a backup can be another thread's. Recording the writer at `xLock` misses exclusive mode and `nolock=1`.

## Cost

The glue depends on more of a private structure. After the spill, the writer's transaction is [exempt from the guard](bug-refused-transaction-is-stored.md#what-remains), as after a spill of its own.

## Test

The case `off` of `TestSpillOfSharedLocalCacheIsNotRefused` failed before. The test also checks that the reader is refused once it is the writer.
