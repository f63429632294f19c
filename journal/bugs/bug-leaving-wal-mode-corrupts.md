# Leaving WAL mode beside another connection corrupted the database

A model that tested the extension found it, without any fault. One connection ran `PRAGMA journal_mode=DELETE` while another thread
opened a connection, inserted a row and closed it. Every statement succeeded, and the stored database was corrupt or lacked the row.

## Cause

SQLite leaves WAL mode with a transaction in a rollback mode, which reads page 1 under a shared lock and commits it with another version byte.
The header still says WAL meanwhile, so another connection opens the WAL and commits, which needs only a shared lock too.
On a local file the `-wal` file survives, and its page 1 wins. Here that commit goes straight to the volume, and the stale page 1 overwrote it.

Reading SQLite's source gave two further cases. A connection that has just entered WAL mode has not opened the WAL, so it takes no exclusive lock to leave it,
and waits in its busy handler while the others commit. It also keeps its page cache if their commits left page 1 unchanged, and lost a row with its next write.

## Fix

The database counts the opens and closes of its WAL (`locks.c`).

- A reserved lock is `SQLITE_BUSY` if a WAL has been open since the connection's shared lock.
- The open of a WAL is `SQLITE_BUSY` beside another connection's reserved lock.
- A shared lock discards the page cache if a WAL has been closed since the last one.

The first plan was to keep the exclusive lock from the close of the WAL to the end of the PRAGMA. It was not built, because the two further cases never hold that lock.
Entering WAL mode is safe: that commit has an exclusive lock, and raises the change counter.

## Cost

One load of a shared word for each lock. A change of mode that loses the race gives `SQLITE_BUSY`, as it does beside any connection that has the WAL open.

## Test

`TestLeavingWALModeKeepsOtherCommits` commits at four fixed points of the PRAGMA. Without the fix, two corrupt the database and two lose a row.
