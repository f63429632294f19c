# The disk cache

## Problem

On 420 machines, three quarters of a commit were two round trips, one of them for its miss. An app server's SSD can hold most of its databases, but the cache of release 0.3.1 was never warm at that size.
It ended with its process, filled by single misses (11 hours for 1 TB), had an index of 5 GB for each TB, and left a dead copy for each update, so that half of the size gave 37 to 39% hits.
The server must stay stateless, and its disk may be full, damaged, rolled back or hung. A stale block is a wrong answer, and the base of a corrupt commit.

## Where the checksums are

An index of 300 MB for each TB has under 10 bits for a block, so the checksums cannot stay in memory. A checksum beside its block accepts an older version after a lost write. These options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| A checksum and a version counter in each slot | Slots of 4,112 bytes straddle pages, and a counter repeats after a kill |
| One table for each extent, written in place, with its checksum in the index | After a kill, one update since the last save spoils the whole extent. At 400 commits/s that is 12,000 extents in 30 s |
| New checksums stay in memory until the next save | Saves a write and a read for each update, but needs 1.5 million entries for 30 s of a fill |
| **Two tables for each extent, and writes go to the one that the stored index does not name** | A kill costs only the changed blocks, and needs no flush |

With that chain, safety needs neither flushes nor file locks: a stored index is true for its position whatever the data file has. A close therefore flushes nothing, and a reader can use a file that another process writes.
The checksum stays GMAC under a random key, because [rows can be chosen](bugs/bug-equal-checksums.md) to keep a public one. The key is now in the index file, so the directory must be private.

## Files

One sparse file for each database needs no allocator, follows the lease, and is deleted in one step. It costs a descriptor. Space is counted by blocks, so small databases and partial extents take only what they have.

The files use the page cache, unlike the old log. Random direct writes would cost a disk operation each, and the table a second read. With the page cache, a hit needs no other goroutine.
`RWF_NOWAIT` alone would start the read of a missing page, which can block on a hung disk, so `cachestat` comes first.
`BenchmarkBlock` on a machine with a load average of 150 gave 10 to 14 µs for a hit (44% in `preadv2`, 25% in `cachestat`, 24% in GMAC), 14 to 15 µs for the write of a changed block, and 0.3 to 0.5 µs for a commit of four blocks that stay in memory.

Blocks are still written when the memory evicts them, not at each commit: a commit changes three or four blocks, most of which the next one changes again. The price is that a kill loses the changed blocks in memory.

## Readers

The first rule was that a reader at a lower LSN of the same ownership may use the extents that have not changed since. It was wrong: after a restore of the nodes' disks, that ownership can have another last record.
A reader now needs its exact position among the index's last 32.

## Measurements

All are single runs on a loaded machine (load average 25 to 75 on 32 cores). The counts are reliable, and the times only indicate.

`fleet run uncached --databases 4 --processes 1 --rows 100000 --round-trip 2ms --rate 50`, on tmpfs:

| | p50, ms | Wait for misses, ms | Block reads |
|---|---|---|---|
| In memory | 3.47, 3.54 | 0 | 0 |
| 6 MiB of memory and a warm disk cache | 4.56, 3.65 | 0.04, 0.05 | 0.00, 0.01 |
| 6 MiB of memory | 7.93 | 2.92 | 0.95 |

One database of 4.2 GiB on three nodes, with 32 MiB of memory, from Python, on ext4:

| | Result |
|---|---|
| Background fill | 209 MB/s |
| `PRAGMA picket_warm_cache` | 181 to 186 MB/s, with 8 or 16 extents in flight. One node served 63% of the blocks, at its budget of 128 MiB/s |
| Point query from the nodes, from the page cache, and from the busy disk | p50 of 582, 30 and 734 µs |
| A kill, and then another owner's change of 19,813 leaves | 19,814 blocks dropped and written again. The open took 63 ms |
| Half of the size, uniform keys | 0.51 fetches for each query. `fleet` with updates: 0.52 block reads |
| Half of the size, filled uniformly, then Zipf keys with exponent 1 whose hot rows are recent | 0.18, 0.12 and 0.10 fetches for each query, in three parts of 40,000. Of the last part's misses in memory, the disk served 76% |

With the Zipf keys of `fleet` (exponent 0.99), half of the size left 0.33 block reads for each query. Whole extents suit adjacent hot rows. A part of the space for single blocks might do better, and is not built.

## What failed

| Attempt | Result |
|---|---|
| A fetch uses the disk only if that saves its whole request, as before | With 2.4% of the blocks stale, a scan fetched 27% of the database. It now requests only the rest |
| The blocks of a large commit that the memory does not take are only invalidated | In `fleet run customer`, the next retention job missed them one by one: 0.24 block reads for each commit, and 0.02 with their direct write (on half of the rows) |
| The background fill runs beside `picket_warm_cache` | Both select the same extents in the same order |
| Each process counts all unlocked files | After a restart of 12 processes on one directory, the first would have removed the others' files. The excess is now ignored for five minutes |
| A read of a table that a write is changing goes to the nodes | It showed as a fetch in a test of one extent. The read is now repeated |

The model test found no fault in the store. Of eight checks that were removed one at a time, it noticed seven within 300 seeds. The eighth, and the two that took 40 seeds or more, have tests of their own.

## The retention job

The customer's workload misses its p99 of 15 ms with a warm cache, because its retention job holds the write lock.
`fleet run customer --databases 1 --rows 200000 --memory-budget-mib 6 --round-trip 2ms --cache-size-mib 1024 --warm-cache`, on tmpfs at a load average of 90 to 150, with two or three jobs in each run:

| | Mean of a job, ms | Misses in memory for each commit | Network bytes for each commit |
|---|---|---|---|
| As above | 298 | 7.0 | 38,300 |
| `run_ahead=0` | 233 | 9.9 | 53,500 |
| 64 MiB of memory, and 16 MB for SQLite's cache | 139 | 2.0 | 7,400 |
| Without jobs | | 4.7 | 9,000 |

The nodes serve at most 0.03 blocks for each commit, and run-ahead makes no clear difference. A job has thousands of serial hits, and sends the nodes about 30 MB.
The likely cause of that is that its pages exceed the memory, and the encoder logs a block whole unless the memory has it. Comparing with the disk cache's copy is not built.

The circular log and its measurements are in this page at commit bec7f3cd.
