# Overlapping readers kept the WAL from restarting

A model that ran long loads found that each writer's address space grew while some read transaction was always open: 572 MiB for 128 writers and 384,000 frames. Under `ulimit -v`, writes then failed.
By reading, it also found that a read mark overflows after 2^31 frames. SQLite's own frame count would wrap after 2^32. Neither count was reached in a run.

## Cause

As on a local file, readers prevented the restart of the WAL, and every writer's index has an entry position for each frame.

## Fix

No reader uses another connection's frames, so the restart needs no permission from them. A commit that follows 32,768 frames publishes a head with an empty WAL, as a group commit already did (`prepareHead`).
The writer keeps its own count while a statement holds its read transaction. A frame that would take that count to 2^31 gives `SQLITE_IOERR` before the commit.

## Cost

Beyond 32,768 frames, `PRAGMA wal_checkpoint` and `sqlite3_wal_hook` give other counts than on a local file.

## Tests

`TestOverlappingReadersBoundAddressSpace` fails without the fix, and checks the readers' snapshots across the restarts. `TestFrameCountStaysAValidReadMark` covers the limit.
