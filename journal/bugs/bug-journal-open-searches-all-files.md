# Each open of a journal searched all open files

In release 0.2.1, `fleet run server` fell from 61,000 to 41,000 commits/s, and 1,500 threads made 8,500. A model that compared the releases found that skipping one search restored the rate.

## Cause

[The check of a journal's name](bug-copied-journal-name-crashes.md) walked the list of the process's open files under one mutex, and the default journal mode opens a journal in each transaction.
Its cost had not been measured. Four other calls searched a list under that mutex: the write, the existence check and the deletion of a super-journal, the last also for any journal with `synchronous=EXTRA`,
and the commit of a local file in WAL mode beside a Picket database.

## Fix

`file_index.c` is one hash table for all five, with a mutex for each of its 8,191 buckets. The entries are part of each file, so no update allocates or fails.

Rejected without a build:

| Option | Fault |
|---|---|
| A thread-local pointer to the file that was locked last | A transaction can lock several files before it opens a journal, and can move to another thread between its statements |
| Checking the bytes before the name | For a copied name they can be unmapped, which is the crash that the check prevents |
| A table without locks, like that of `local_guard.c` | An insertion can fail without memory. The guard of a local file also reads the pager of a file that another thread may be closing |
| A read-write lock around one table | Each commit would write to the same cache line |

## Measurements

Three alternating runs of `f4476c6` and `232d503` on an idle 32-core EPYC VM:

| Shape | Before | After |
|---|---|---|
| `server --duration 30s`, commits/s of 53,200 offered | 41,128, 40,241, 36,904 | 53,154, 49,593, 51,653 |
| Its p99 | 7.4 to 9.8 s | 97, 1,938 and 1,518 ms |
| Its client CPU per commit | 152 to 163 µs | 122 to 128 µs |
| `threads --duration 10s`, commits/s | 7,956, 7,348, 6,645 | 134,232, 82,639, 114,781 |

Two of the three runs of `server` still miss the offered rate. The hypervisor stole 9 to 10 µs per commit in those, and 0.8 µs in the first.

## Other costs that grew with the connections

Python's wrappers had two, both under the GIL, and both are now hash tables:

- Each write searched one queue with the writes in progress on all connections (`python_lock.c`).
- Each inspection of a connection walked a set that never shrinks, with a node for each `close()` that had ever run at the same time (`python_connection.c`).

`BenchmarkPythonInsertBesideOtherConnections` gives the CPU time of an `INSERT` in memory, while N threads are within `execute` and N within `close`. These are three alternating runs of its script on a loaded machine, so only the large ratios count.

| N | Before, µs | After, µs |
|---|---|---|
| 0 | 3.2 to 3.6 | 3.1 to 4.6 |
| 133 | 19 to 20 | 3.3 to 4.7 |
| 1,500 | 310 to 344 | 4.2 to 7.4 |

In a similar script with N = 1,500, the queue alone gave 138 to 200 µs, and the set alone 37 to 41 µs. A rollback in Python still visits all writes in progress.

Profiles of `server` and `threads` at 10,000 commits/s showed no other such search, with the extension or the Go driver. No function's share of the client's user time grew by more than 1.2 points.
The driver's CPU time per commit did grow, from 316 to 482 µs in one run on a loaded machine, and most of the functions whose share grew were Go's scheduler and system calls.
An open or a close, but no commit, still searches the slices of handles and of leases.

## Cost

The table has 384 KiB, which a forked child clears. A lookup reads one other file for each 8,191 that are open.

## Tests

`TestCommitDoesNotAccessIdleFiles` protects the memory of 100 idle files, and counts those that two commits touch. Without the fix it counts 100.
