# Handing calls to Go

## Problem

The host's threads may not run Go code; see [host-signals.md](host-signals.md). They also collapsed in the Go scheduler: 1,500 threads slept 22 to 68 times per commit.
But a hand-off of every VFS call (`13b73ed`) took a lone writer from 2 sleeps per commit to 31, and a cached point read from 7 µs of CPU time to 39.

## Method

The C load generator, in one process, against five nodes on tmpfs. Runs with many databases had 10 cores. Other work often held the 32 cores at a load of 30 to 200,
so I steered by *sleeps*, the client's voluntary context switches per commit. Figures are the median (range) of three alternating runs of 2 s, unless noted.
Every build but 0.1.0 also has shared frames, except in the paragraph above.

## Design

The glue answers the common cases from memory that Go shares (`shared.h`), and passes all others on. `TestWriteTakesOneHandoffAndReadTakesNone` counts the result.

- **Locks** are atomic words. Go still decides on checkpoints, deferred commits, and any release of the write lock that disagrees with the stored frames.
- **Reads** copy from the block cache under a sequence lock. A read-ahead buffer would not have served random reads, and spinning fails on a busy machine.
  A table of frame counts tells whether the cached page belongs to a WAL snapshot, and a bitmap whether the transaction has changed it.
- **Writes** wait in a queue until a call depends on them.
- **The lease** is a deadline that the glue compares with the clock. I measured two sources: a check by Go that lasts 1 ms, and the lease's own deadline.

Each part alone, with 133 databases at 50 commits/s, at a load of about 50:

| Variant | Sleeps | Client CPU, µs |
|---|---|---|
| 0.1.0 | 5.0 (4.8-5.1) | 434 (395-485) |
| Direct callbacks with blocked signals (`3938ac8`), and the lease's deadline | 5.0 (4.9-5.3) | 353 (352-447) |
| Hand-off, with a lease check of 1 ms, and commits that wait on a futex | 5.7 (5.4-6.0) | 422 (345-463) |
| With the lease's deadline | 4.2 (4.1-4.7) | 333 (326-422) |
| And with commits that wait on a channel | 3.3 (3.3-4.0) | 312 (292-392) |
| The last, without the write queue | 6.8 (6.4-6.9) | 406 (390-413) |
| The same, without page reads in C instead | 3.9 (3.0-4.8) | 352 (305-444) |
| The same, with `GOMAXPROCS=2` instead | 2.2 (2.0-2.4) | 258 (235-283) |

The goal of 150 µs is missed at this rate. On the nearly idle machine, 0.1.0 took 484 µs and the fifth row's design 398, with a median latency of 0.66 against 0.79 ms.
In a closed loop in WAL mode, two runs gave 1.2 sleeps and 155 µs with the lease's deadline, and 2.1 and 194 µs with the check of 1 ms.

Fewer processors save sleeps, but one could not hold the rate on the idle machine, and two raised the p99 from 1.6 to 2.3 ms. The extension now leaves `GOMAXPROCS` alone.

| Closed loop, two runs | 133 threads: commits/s; CPU, µs | 1,500 threads |
|---|---|---|
| 0.1.0 | 11,200-11,800; 212 | 1,100-3,100; 1,485 |
| The fifth row | 13,200-18,200; 173 | 13,100-23,900; 154 |

## A lone thread

Two wake-ups per call are too slow for a thread that calls in a chain. Both sides therefore spin while the process has no other request, the host for up to 1 ms and the goroutine
for up to 200 µs. That costs a second core in a closed loop, and nothing at a fixed rate. At a load of 3 to 8, with the check of 1 ms:

| | 0.1.0 | Hand-off |
|---|---|---|
| Small commit: p50; CPU, µs | 199 (193-208); 245 | 175 (172-195); 400 |
| 300-page commit: p50, ms | 2.9 (2.9-3.6) | 3.2 (3.0-4.1) |
| Point read from the block cache, µs | 6.2 (6.1-6.9) | 2.6 (2.6-2.7) |
| Cold point read, µs | 902 (684-1,005) | 932 (839-939) |
| Scan of 300,000 cached rows, ms | 53 (51-54) | 64 (55-66); 49 (43-51) with the lease's deadline |
| The same, cold | 98 (94-104) | 115 (97-115) |
| Open, read and close, beside another connection, µs | 93 (91-95) | 90 (85-92) |
| The same, taking the lease, ms | 3.9 (3.8-4.1) | 4.2 (4.2-4.9) |

The last five rows are from Python. A queue of 512 KiB made the 300-page commit 41% slower than 0.1.0, although it needed only three hand-offs. Parts of 64 KiB are
10% slower, so the queue grew only while other requests were active. [That changed later](commit-prefetch.md#the-queue).

## The Go driver

It keeps direct callbacks, behind the same glue. The hand-off lost with 133 connections (16,100 against 23,300 commits/s) and for the 300-page commit (3.9 against 2.7 ms).
It won one run with 1,500 connections (21,900 against 15,000). The write queue made no measurable difference there.

## Mistakes

- A failed queue first made every later call fail until a write had reported it. A rollback asks for the file's size before it writes, so a connection in exclusive mode never
  recovered. `TestFailureAtEveryCall` found that. The size now comes from the queue without applying it.
- Counting a cache hit after the copy cost 3.5% of a scan's samples, in a function that does little else. The locked instruction now precedes the copy.

Not tried: a thread that waits for requests on a futex instead of an eventfd, host threads that wake each other, and a driver that hands off only under load.
