# Continuing after a commit with an unknown outcome

## Problem

A commit that found no quorum in 10 s ended its session. Django and Flask workers keep their connections, so after a 15 s stall they failed every request until a restart,
and logged no cause. Programs that did reopen read each database's whole log, at the moment when the nodes could least afford it.

## Settling the log

| Option | Outcome |
|---|---|
| Reopen behind the connection | Not built. It reads the whole log, and an open cannot tell that another owner came and went once a checkpoint has trimmed its barrier |
| Send the record until it commits | Not built. The outcome would always be "stored", even for a commit that never left the process and that the application has since repeated elsewhere. No connection in exclusive mode could continue |
| Undo a stored commit with another record, so that SQLite's rollback is right | Not built. A reader in another process may have seen the commit |
| Take a higher epoch, read the end of the log, and write the record again or a barrier | Chosen. It is the reacquisition that a paused owner already had, plus one read |

An attempt can fail after its barrier has reached a minority. The next one then sees two records of its own at one LSN, so the writer remembers every position that it has sent, and
takes the record with the highest accepted epoch. Keeping the first decision would be wrong, because a contender may have given the commit a quorum in between.

The settlement waits for the next transaction, and the lease is not renewed until then. Idle databases thus send nothing after an outage, and an owner that has given up keeps nobody out.
In the simulation, 133 databases of one process settle with 21 requests each. While every reply fails they send 52 each in 10 s, because they share one retry rate.

The first version also let an owner adopt a barrier that a member had written for a reader. [Readers](readers.md) turned out to need none, so that code is gone.

## What SQLite does after the error

This is from the source of 3.55, and tested with it and with 3.40.

| Mode | The connection that committed | The others |
|---|---|---|
| Rollback journal | Its rollback must fail, or it would undo the commit. The pager then discards its cache | They compare the change counter |
| WAL | `sqlite3WalUndo` copies the current index header and keeps the clean pages, so the header may change only once it has released the write lock | They compare the index header |
| Exclusive, rollback journal | The next transaction plays the journal back as a hot one | |
| Exclusive, WAL | No call marks the next transaction, and the index may be private | |

Wrong guesses:

- In exclusive mode the read of the change counter seemed to mark the next transaction. All those cases failed in the first test: with a lock above SHARED, SQLite assumes a hot journal and plays it back first.
  That is harmless if the commit is absent and would undo a stored one. Any call may therefore settle, and the connection continues only if the commit is absent.
- Zeroing the WAL index to force a recovery looked simplest. The recovery of an empty WAL always gives the same header, so a connection that had seen no commit would keep its cache.
  The VFS publishes a commit without frames instead: a higher change counter and the new page count. Without that step the eight shared WAL cases with a stored commit fail through the driver.
- The rollback of a database's first commit writes nothing, so it would succeed and keep a zeroed page 1 under the stored commit's change counter. `xFileSize` fails for that reason.

The glue's check of a failure flag became a comparison of one status word with the connection's generation, so the fast path has no further atomic operation.

## Logging

Most hosts show only "disk I/O error", and few set `sqlite3_log`. The client was silent because stderr belongs to the host. It now writes 10 warnings at once and then one every 5 s, with the number that it has dropped.

## What remains

[bug-failed-contender-evicts-owner.md](bugs/bug-failed-contender-evicts-owner.md) covers a contender whose open fails, and
[bug-exclusive-mode-hides-transactions.md](bugs/bug-exclusive-mode-hides-transactions.md) replaces what this page says about exclusive mode.
