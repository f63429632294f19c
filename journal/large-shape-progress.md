# The large shape after the new read path, folds and cache

## Problem

[The node's reads](node-read-path.md), [compaction](compaction-cost.md), [the node's pollers](node-commit-path.md) and [the client's misses](client-miss-path.md) were each measured on smaller loads,
and mostly on a busy machine. This is their sum in the whole shape.

## Method

An idle 32-core EPYC VM with one disk ran release 0.2.1 (`f4476c6`) and `1e2c9725` alternately, three times each. Every run verified its databases.

```sh
bin/fleet run large --databases 66 --memory-budget-mib 101 --write-buffer-mib 4.9 \
    --phase '--warmup 150s --duration 30s' --phase '--rate 50 --warmup 3s --duration 25s'
```

`1e2c9725` still had [the extension's event loop](client-commit-path.md), which was then removed because it slowed a busy server with cached databases.
In a small version of this shape on tmpfs, that loop gave a fifth more commits/s, and a quarter less client CPU at 50 commits/s. So later commits may be slower than this table.

## Results

Medians, with the ranges in parentheses.

| Load | Version | Commits/s | p99, ms | Storage CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|
| Closed loop | 0.2.1 | 14,675 (13,848-14,977) | 9.9 (9.5-10.4) | 252 (247-264) | 329 (320-346) |
| | `1e2c9725` | 18,723 (17,770-19,306) | 6.4 (6.4-7.0) | 184 (181-194) | 260 (254-273) |
| 50 commits/s each | 0.2.1 | 3,307 | 7.0 (7.0-7.1) | 554 (548-570) | 546 (542-560) |
| | `1e2c9725` | 3,302 | 5.6 (5.6-6.3) | 459 (455-467) | 369 (368-384) |

A storage core takes 5,400 commits/s instead of 4,000. That is 1.37 times, and the target is 3. The whole command, with its load and verification, took 300 s instead of 284, for an unknown reason.

## Where the CPU time goes

`perf record -a -g -e cpu-clock` ran beside the same shape at `e93131ad`, on an idle 32-core Xeon VM. That machine is faster: 29,800 commits/s at 104 µs. Each column is one run, in µs per commit.

| Cause | Closed loop | Of that, in system calls | 50 commits/s each | In system calls |
|---|---|---|---|---|
| Misses: lookup, deltas, checksum, encoding | 15.2 | 0.4 | 33 | 1 |
| Misses: submission to the disk | 7.6 | 7.0 | 21 | 19 |
| Misses: encryption and send after a disk read | 7.1 | 4.4 | 22 | 15 |
| Pollers: decryption, decoding, checks | 13.0 | 0 | 52 | 0 |
| Pollers: wait, receive, other sends | 14.5 | 11.0 | 79 | 58 |
| Commit log: records | 6.2 | 0.3 | 35 | 3 |
| Commit log: flushes | 6.6 | 5.9 | 56 | 50 |
| Folds: merges; files; write-back | 4.4; 7.8; 1.6 | 3.9 | 21 | 6 |
| Checkpoints' batches | 10.3 | 3.7 | 14 | 4 |
| Scheduler; stack growth | 6.2; 1.2 | 1.8 | 13; 2 | 3 |
| Collector; monitor thread | 1.1; 0.1 | 0.1 | 3; 2 | 1 |
| Scrubbing; timers and the rest | 0.6; 0.3 | 0.2 | 7; 3 | 3 |
| Total | 104 | 39 | 362 | 165 |

The target is 0.46 of this version's cost, or 47 µs here. System calls and `crypto/tls` alone take 47, for 0.85 packets, 1.1 disk reads and 0.29 flushes.
So no change to the node's own code meets it. It needs fewer misses, as with the client's disk cache, or larger batches, which add latency and which 120 nodes would not get.

The rest is flat: no function of Picket has more than 2.3%. The same code takes two to five times as long at the low rate, which suggests cold caches and TLBs after each wake-up. The VM has no counters that could show it.

## Changes after that profile

Unless a row says otherwise, the versions ran once, at the same time, on the same four cores of a loaded machine. The client's CPU time serves as a control.
The *small shape* is `large --databases 10 --memory-budget-mib 15 --write-buffer-mib 1 --rate 160`.

| Change | Storage CPU per commit, µs |
|---|---|
| Huge pages for the first 256 MiB of the heap. Go asks for none, and the kernel's mode was `madvise` | 293 to 268 in the small shape, with a prototype; the client 337 to 326. A node of the `server` shape has about 18 MB more resident |
| A point read skips a run page's records without decoding them | 2.3 to 0.85 for a page, in `BenchmarkFindRecordInPage` |
| A plain map of shards, prefetched cache sets, two allocations less for a read, and one growth of a new goroutine's stack | Not measured alone. These items are 4% of the profile |
| A checkpoint starts at a volume's whole share of the memtables' memory, instead of three quarters | Not measured alone. By arithmetic, a quarter fewer batches. A takeover reads a third more log, and the memtables absorb a quarter less of a stall |
| All of these, with other changes of that hour, in `server --journal-mode wal --rate 0` on tmpfs | 25.1 in 0.2.1, 24.4 at `e93131ad`, and 20.7; the client 60, 62 and 59 |
| A node's heap always gets about 128 MiB for garbage. With a full write buffer it had 50 | Not measured alone |

An idle 32-core EPYC VM then ran `e56e2894` alternately with and without the first four rows. The large shape had 230,000 rows, and its phases lasted only 9 and 6 s, after 14 s.
One run exceeded the benchmark's timeout, and the host was busy in the first pair.

| Storage CPU, µs (p99, ms) | Before | After |
|---|---|---|
| Large, closed loop | 175, 169 (7.4, 6.5) | 161, 142, 150 (7.1, 5.1, 5.6) |
| Large, 50 commits/s each | 464, 460 (5.1, 4.3) | 467, 432, 464 (4.7, 4.8, 5.4) |
| `server` on tmpfs | 36.0, 27.1, 27.7 (3.5, 2.7, 2.6) | 28.6, 28.3, 24.9 (2.9, 2.5, 2.6) |

The closed loop gains 13%, and writes 3,550 bytes per commit instead of 3,670. The other rows are within their noise, so the loaded machine overstated the gain on tmpfs.

The loaded runs on tmpfs did not show the 10% by which `e93131ad` is worse than 0.2.1 on an idle machine. Between the two profiles, the monitor thread fell from 5.4% to 2.0%, the scheduler rose from 2.5% to 4.0%,
and the check of each request's history added 0.7%.

| Rejected | Result |
|---|---|
| Profile-guided optimization | 297 to 295 µs in the small shape, for 175 s more CPU time in a first build |
| Skipping records without branches | 1.85 µs for a page. Each load then waits for the previous one, whereas the branches are predictable |
| Huge pages for the program's code | The kernel refused `MADV_COLLAPSE` for the file |

Not built: one request for all of a checkpoint's batches to one node. It would replace 24 requests by 5 here, but by hardly fewer on 120 nodes.

## Wrong guesses

- The plan expected asynchronous direct reads to bring a miss from 75 µs to 23. They saved 8 to 13%. The 23 needs a poller that never sleeps, and five nodes at this rate sleep between packets.
- Overlapping a log's flushes gained 2 to 3% of the latency in a microbenchmark, for up to 40% more flushes.

## The cached shapes

An idle 32-core VM ran 0.2.1 and `b3e17c5a` alternately, three times each. These are medians. The host was busy in the third round.

| Shape | 1,000 commits/s | Other figures |
|---|---|---|
| `slice` | 134 to 140 | Storage CPU 29.1 to 25.1 µs. At 50/s, p99 14.3 to 14.9 ms |
| `server` | 38 to 69 | At 400/s, 0.2.1 falls behind, and the p99 is now 15.4 ms, or 7.6 with pools of 8 and group commit |
| In WAL mode; with the Go driver | 56 to 72; 60 to 73 | Through the agent, `server` makes 65 |
| On tmpfs | 123 to 132 | At 400/s, p50 0.99 to 0.90 ms, and p99 3.6 to 2.9 |
| `cold` | 2.5 to 2.2 in the first two rounds | **A regression**, whose cause is unknown |
| `pool` | 1.4, and 5.0 with group commit | |

## One database of 70 million rows

`41cb5de1` ran it for five minutes on tmpfs and a busy machine, with 8 connections and group commit. It made 2,300 commits/s, with 1.0 block reads each, and every row was verified.
There were 2.8 records for each commit, so groups hardly formed, probably because a transaction waits for its miss while it has the write lock.

## Release 0.3.0

[The manual](../docs/performance.md) has the tables. Its full large shape, cached shapes and pools are from `5bd6c0af`, before the fix of group commit's counters. Its quarter-size variants are from `a8f679b9`. `threads`, `processes`, the request loop, the distant pool, the faults and the backup are from `46ba69fb`.

The full shape on idle EPYC VMs, with one VM for each pair of versions. The first pair has only two runs of 0.2.1.

| Load | Version | Commits/s | p99, ms | Storage CPU, µs | Client CPU, µs | Bytes written |
|---|---|---|---|---|---|---|
| Closed loop | `90bcacbe` | 21,700 (21,200-22,300) | 5.54 (5.31-5.80) | 173 (167-176) | 256 (246-260) | 6,890 (6,840-6,920) |
| | 0.2.1 | 13,500, 14,800 | 10.5, 9.57 | 269, 249 | 347, 329 | 7,390, 7,440 |
| 50 commits/s each | `90bcacbe` | 3,300 | 5.37 (4.56-5.67) | 497 (486-511) | 437 (421-457) | 13,100 (13,000-14,000) |
| | 0.2.1 | 3,300 | 7.05, 6.91 | 545, 558 | 528, 557 | 12,500, 12,400 |
| Closed loop | `5bd6c0af` | 22,400 (21,800-22,400) | 5.31 (5.24-5.64) | 169 (167-173) | 247 (246-252) | 6,940 (6,880-6,960) |
| | 0.2.1 | 15,400 (15,000-15,600) | 9.44 (9.18-9.57) | 243 (240-251) | 319 (318-327) | 7,580 (7,560-7,640) |
| 50 commits/s each | `5bd6c0af` | 3,290 (3,290-3,300) | 4.29 (4.13-4.55) | 484 (478-495) | 418 (414-429) | 13,400 (13,400-13,700) |
| | 0.2.1 | 3,300 (3,300-3,310) | 6.39 (6.06-6.46) | 543 (542-545) | 536 (532-542) | 13,100 (12,800-13,400) |

- **Batching explains half of the result.** With one process for each database, the nodes read 4.3 packets per commit instead of 0.9, and storage CPU doubles. That variant also loses the batching of records.
- The disk cache removes 38% of the block reads, but only 9% of the storage CPU, which is within the range of the runs without it.
- Zipf keys did not lower the block reads. That phase followed the uniform one, on databases that had grown, and the cause was not traced.
- The quarter-size shape costs more than the full one, so its variants compare only with each other. The third run with 66 processes was skipped for lack of time.
- `cold` no longer regresses at `46ba69fb`: 2,289 (2,208-2,303) reads/s against 2,132 (2,123-2,158).
- In the three rounds of `46ba69fb`, of 150 s each, the VM's processors waited 185, 137 and 48 s for the host. Only the third shows a usual p99: a pause changed it by 0.91 times, a kill by 1.34, and the backup by 1.91.
- In the cached suite of `5bd6c0af` they waited 24, 221 and 491 s, and 435, 297 and 498 s with 0.2.1. [The earlier suite](#the-cached-shapes) is the fairer comparison. In the large suite they waited at most 5 s.
- After 21 s the backup service had made 721 to 772 passes for 1,596 databases, so its lag was still growing. It counted one failure in the third run, whose cause was not recorded.

## Open

- A saturated serial pool on tmpfs has 0.53 of 0.2.1's rate. The [shorter turns](lock-queue.md) that doubled it on four cores gave 2,242 commits/s on 32, against 2,189 before them on another VM.
- At 50 commits/s, the large shape writes 2.7% more bytes per commit than 0.2.1.
- The p99 of `processes` was 72, 14 and 49 ms, against 20, 29 and 22 in 0.2.1, and its storage CPU is 8% higher. Longer runs must decide whether the tail regressed.
- Not measured on an idle machine: the variants at full size, the run of 30 minutes, a database of 15 GB, the backup after its first passes, a runaway tenant, and the peers.
