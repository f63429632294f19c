# A group commit starved a writer, and delayed a new reader

A model that tested transactions found both, for connections without `group_commit` beside connections with it.

## The writer

While a group took more than 100 ms, later writers overtook it until its `busy_timeout` had ended.
It waits for a moment without pending commits, during which the write lock is free. Each sleep of SQLite's busy handler ends after at most 100 ms, and the writer then left the queue for one attempt. In that gap the next writer got the lock, and added a pending commit.
In WAL mode the attempt also took the lock, found its snapshot too old, and passed the lock on.

The first waiter now keeps its turn between two sleeps, as if it had a grant, and such an attempt is refused before it takes the lock.
The turn expires after 10 ms like any grant, so a thread that is not scheduled for that long can still be overtaken once. After its `SQLITE_BUSY`, the other writers wait for up to those 10 ms.

`TestGroupCommitDoesNotOvertakeWriterBetweenSleeps` fails without the fix. It uses a simulated clock. An earlier test with real connections showed no overtaking in three runs with the fix, but depends on those 10 ms, and was removed.

The first version missed the rollback modes, as the tester's script showed: no result after 35 s and 114 other commits. There the attempt waited in its read of page 1, so it ignored `busy_timeout`, and counted as a new arrival afterwards.
While commits are pending, such a write is now refused its shared lock, and queues. With `busy_timeout=0` it gets `SQLITE_BUSY` instead of that wait. `TestWriterInRollbackModeQueuesBehindPendingCommit` fails without that.

## The reader

A new connection reads page 1 before it opens the WAL, and so without a snapshot. That read waited for a pending commit that had changed the page count, and failed with it.
SQLite takes only the format from that read, which no pending commit changes, and reads the page again after the open. So a header of WAL mode needs no wait (`precedesWALOpen`).

`TestNewReaderDoesNotWaitForPendingCommit` fails without the fix.

The fix's cost is the wait of 10 ms and the new `SQLITE_BUSY` above. Throughput was not measured.
