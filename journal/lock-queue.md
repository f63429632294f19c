# The lock queue

## Problem

SQLite's busy handler sleeps for up to 100 ms at a time, and a connection that has just committed takes the lock again at once. Among four writers in a closed loop,
the writer changed 4 times in 400 commits, and a reader in a rollback mode saw 2 states.

## Decision

A refused lock still returns `SQLITE_BUSY`, so SQLite drops its read lock and enforces `busy_timeout`. The `xSleep` that follows waits in the engine. A wait inside the lock call would keep the read lock,
which deadlocks with a pending writer, and in WAL mode ends with a stale snapshot.

- A grant is a priority, not a lock. Nothing tells the VFS that a statement has given up, so a grant ends after 10 ms, and a mistake of the queue costs only time.
- A waiting reader never refuses the write lock to anybody, because a sole writer's `BEGIN; SELECT; UPDATE` would then fail where a local file lets it pass. It delays the commit instead, like a running reader.
- SQLite counts a sleep in full. What a grant cuts off is added to the statement's next sleep.
- `xSleep` names no file, so the thread remembers the handle of its last refused lock.

## Measurements

Eight connections of one process, in WAL mode, with five nodes on tmpfs; three alternating runs of 3 s. The load average was about 40, so only the large differences count.

| | p99 at 400 commits/s, ms | Closed loop, commits/s | Longest wait there, ms | Client CPU per commit there, µs |
|---|---|---|---|---|
| Busy handler | 35, 45, 17 | 5,640, 6,450, 6,490 | 3,735 | 269 to 313 |
| Queue | 5.9, 6.0, 2.0 | 2,470, 2,690, 2,500 | 7 | 773 to 852 |
| Queue, with spinning beside waiters (kept) | 9.9, 4.4, 2.2 | 3,110, 3,160, 3,100 | 7 | 698 to 734 |

Fairness halves the rate of a saturated pool here. It adds about 0.16 ms to each contended commit, because before one thread did nearly all the work.
The empty page cache was a wrong suspect. A model that tested the queue measured 180 µs per commit for one thread, with one connection or rotating over eight, 334 for eight threads that pass one connection around, and 485 with the queue.
The first version counted a waiter as a running request, and so stopped the [spinning of hand-offs](handoff.md). Leaving both of the queue's calls out of that spinning made no measurable difference.
In the test above, the writer now changes 398 or 399 times, and the reader sees 226 to 397 states.

## Passing the lock within the commit

A contended commit took four wake-ups from its quorum to the next writer: the committer's thread, the engine for `OpPassLock`, the waiter's goroutine, and its thread.
The commit's call now releases the lock itself, as for [group commit](group-commit.md), which saves the first two. Commits/s of `fleet run pool --rate 0`, in three alternating runs on four cores at a load average of about 40:

| | 0.2.1 | Queue | Lock passed within the commit |
|---|---|---|---|
| tmpfs, DELETE | 11,640, 9,480, 8,040 | 4,550, 3,900, 4,160 | 5,100, 4,050, 4,630 |
| tmpfs, WAL | 11,370, 8,700, 8,400 | 5,290, 3,860, 4,240 | 6,540, 4,100, 5,040 |
| Disk, DELETE | 1,020, 1,010, 2,540 | 590, 1,610, 2,240 | 1,500, 1,770, 2,490 |
| Disk, WAL | 990, 1,340, 2,500 | 670, 1,610, 2,420 | 1,790, 1,830, 2,680 |

Other work loaded the disk, most in the first two runs. On tmpfs the gap remained: 0.2.1 let one spinning thread commit, with 1 to 2 context switches each time, and taking turns costs 8 to 11.
Letting a committer overtake the waiters for a millisecond would close it. That was not built, because each grant that a waiter then loses uses up one of the busy handler's calls, and so ends `busy_timeout` early.

## Fewer wake-ups in each turn

Three changes keep the order of arrival. Commits/s of `fleet run pool --rate 0` on tmpfs, in alternating runs of 1.2 s, with the client and five nodes on four otherwise idle cores:

| | DELETE | Client CPU, µs | WAL | Client CPU |
|---|---|---|---|---|
| 0.2.1 | 8,600, 9,610, 8,410 | 196 to 223 | 7,970, 7,910, 8,580 | 222 to 239 |
| Before | 4,510, 4,310, 3,990 | 417 to 475 | 4,140, 4,250, 4,190 | 451 to 463 |
| Changes 1 and 2 | 5,820, 5,880, 5,850 | 329 to 336 | 5,580, 5,320, 5,480 | 362 to 376 |
| **All three** | 8,030, 8,370, 8,480 | 153 to 163 | 6,060, 5,030, 6,300 | 255 to 366 |

1. In the extension a sleep has no goroutine, and a grant wakes SQLite's thread itself. That alone gained 23 to 30% in four pairs of runs.
2. The worker that polls for the next request took the previous committer's sleep, and blocked in it, so the next commit had to wake a dispatcher. It now polls on. That gained 3 to 9% more.
3. A thread does not spin for a commit that passes its lock on, because the next writer does not wait for that thread. With more cores this may save only CPU time.

On the disk, two runs in DELETE mode had 4,410 and 4,120 commits/s with 0.2.1, 2,520 and 2,510 before, and 3,040 and 3,470 after. Group commit on tmpfs went from 10,050 and 9,290 to 10,490 and 9,610.

| Not kept | Result |
|---|---|
| Wake the second writer early, so that it spins for its grant | 3 to 14% slower than changes 1 and 2, with 37 to 62% more CPU time. Wrong guess: the wake-up of an idle core is the largest remaining cost |
| Let neither the thread nor the worker spin, so that the commit is a coroutine | DELETE 7,420 and 7,150 against 8,040; WAL 6,570 and 7,770 against 6,680. It has 6 to 7 more context switches for each commit |

Two costs remain. A commit has 1.3 to 1.6 sleeps, because the busy handler's first one ends after 1 ms.
And in WAL mode a restart needs a complete checkpoint between two transactions, which the next writer usually precedes. So 50 to 99% of the commits run an automatic checkpoint, with up to four calls to the engine, and a restart comes every few thousand commits.

## What failed

The first queue starved every connection that does not sleep in this VFS, because the lock was never free. A model that tested it found three kinds. Commits in 3 s beside busy writers:

| Connection | 0.2.1 | First queue | Now |
|---|---|---|---|
| Attached to a local main database | 420 | 1 | 232 to 377 |
| With its own busy handler | 2,388 | 3 | 513 to 696 |
| `BEGIN; SELECT; INSERT`, retried by the application | 1,469 | 0 | 554 to 687 |

Such a connection now queues for up to 10 ms at the start of its next transaction, where it holds no lock, but only if the queue has granted the lock to others since its first attempt.
It keeps its position until it is served. Counting from its last attempt still starved it beside transactions of 50 ms. The other option was to leave the lock free for a part of the time, which a poll every 100 ms would mostly miss.

A grant can end the last sleep that `busy_timeout` allows. [The statement's next lock then waits for the rest](bugs/bug-busy-error-precedes-timeout.md).
