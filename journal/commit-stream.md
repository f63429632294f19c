# Frames, and what they leave of a commit's cost

## Problem

On the slice, 0.1.0 reached a third of the reference's rate, and fell behind at 50 commits/s for each database. Each commit paid for its own three messages, three replies and their wake-ups.
[movable-log.md](movable-log.md) lets a process keep all its logs in one group. This entry is about sharing the messages, and about the trade-offs after that.

## Method

Unless noted, figures are the ranges of three runs of 4 s on one 32-core VM, through the extension. The five nodes share a virtual disk that takes about 5,000 flushes/s in all.
The hypervisor moves a closed loop by 15% and a p99 by a factor of two between runs. `f0ac611` has a switch for each alternative, and `33ca4de` removes them.
The first round of comparisons ran before the glue could read the lease's deadline, which explains its higher client CPU time.

## Design

| Question | Choice | Alternative |
|---|---|---|
| Who sends a frame | One of its writers, who then wakes the others | A goroutine for each stream would add two wake-ups to a lone commit |
| When | A writer that arrives or finishes checks whether a frame is due | A timer would delay a lone record, and needs wake-ups of its own |
| A refused record | It is sent again alone | In the next frame it would make the others wait for its lease |
| Encoding | Once for each receiver | Encoding once needs the lease deadlines and clock readings outside the records, because they differ between receivers. TLS encrypts each copy anyway. Not built |
| Storage | One log entry for each record, under one flush | Storing the frame as it came would pin a whole frame for one idle database, and would store refused records. Not built: [a record costs 1.1 µs](#a-record-on-a-node) without it, and the aim was 1.5 |

## Frames in flight

| One process, 53,200 commits/s offered | Result |
|---|---|
| One frame | Falls behind, at 43,500 to 49,000 commits/s |
| Up to four | Keeps the rate |
| Up to eight | The same as four |

My first rule sent a second frame in a round trip only from 11 waiting records, and a fourth from 32, to save packets. On the slice that was the wrong side of the trade-off:

| Slice | Four frames from 32 records | Four frames from 4 records (chosen) |
|---|---|---|
| 25/s: p99, ms; client CPU, µs | 5.3-11.3; 266-272 | 4.7-4.8; 297-310 |
| 50/s: p50; p99, ms | 4.0-5.9; 16-34 | 3.0-3.8; 8.4-11.5 |
| 50/s: storage CPU, µs | 37-39 | 42-44 |
| Closed loop, commits/s | 143,000-165,000 | 161,000-173,000 |

## Flushes

| Slice, first round | Storage CPU at 50/s, µs | In a closed loop | Latency |
|---|---|---|---|
| One flush at a time, by the poller (kept) | 33-36 | 26-33 | p99 of 11-21 ms at 50/s |
| Two flushes in flight | 56-57 | 36-39 | No gain |
| At least 600 µs between flushes | | 25-27 | 12-15 ms, within the noise |

Two flushes need threads of their own, and only split the batches on a disk that is already saturated. For the same reason a minimum interval has nothing to do: a flush takes longer than it.
An interval of 400 µs gained nothing for one process either. A disk that flushes in 20 µs could give another result, and none was available.

## A record on a node

I expected encoding and copying to dominate a record's cost. The profile showed a chain of five dependent cache misses instead: the map's group, its key, the lease,
the database and the end of its index. Each mutex drains the processor's store buffer, so the misses of two records never overlapped.
The node now walks the frame once for each link of that chain, and prefetches the next.

`go test ./internal/node -run '^$' -bench Append`, three alternating runs on a busy machine. It times decoding, checking and indexing, without TLS and the flush.

| Variant | Median ns for a record |
|---|---|
| Before | 1,672, 1,565, 1,613 |
| Decoding into a reused frame | 1,624, 1,433, 1,544 |
| That, and prefetching | 1,087, 1,125, 1,072 |

## Waking the writers

These runs had three processes and five nodes on an 8-core VM. 0.1.0 made 20,000 to 23,000 commits/s there, and the reference 67,000 to 74,000.

| Extension | Closed loop, commits/s | p99 at 50/s, ms |
|---|---|---|
| Writers wait on a futex, and pollers block a thread, as in 0.1.0 | 25,000-31,000 | 33-44 |
| Writers wait on a channel, and the commit poller is in the Go scheduler (chosen) | 37,000-41,000 | 12-20 |

After the [hand-off](handoff.md) a writer is an ordinary goroutine, so one thread can finish a whole frame. In the Go driver each writer is locked to its thread, and the futex still wins:
168 µs and a p99 of 5.1-5.2 ms, against 180-193 µs and 6.2-15.9 ms. There the woken threads wake the rest of their frame. I did not measure that step alone.

| Setting of the extension's runtime | Result on the slice |
|---|---|
| `GOMAXPROCS=2` or 3 | Within the noise |
| `GOGC=2000` | p99 of 9-13 ms against 16-34 at 50/s, and the same closed loop. Other runs without it had 9-27, so it does not justify the memory |
| `GOMAXPROCS=1` | **11,500 commits/s, a fourteenth of the default** |

I ran the last row to find a bound, and it found a fault. A lone writer reads its own replies, and kept the only processor while it waited. No second writer could then arrive, so every writer was a lone one.
A process with one processor now leaves replies to the poller. With 133 databases it went from 1,350 to 20,800 commits/s in one run.

## Mechanisms of 0.1.0

| Mechanism | Verdict |
|---|---|
| The send coalescer | Deleted. Frames replace it |
| The spinning mutex | Deleted. It gained nothing on the 8-core VM |
| Scaling `GOMAXPROCS` with the threads | Deleted with the direct callbacks |
| A lone caller reads its own replies | Kept. A cold read takes 0.37-0.39 ms with it, 0.53-0.57 without its spin, and 0.79-0.82 without it |
| Opening connections gradually | Kept without a new measurement. A successor still connects to every node for locks and shards, which was [its reason](fleet-scale.md) |

A memtable four times as large gave no gain in a steady state.

## What remains

- **Client CPU at 50/s.** The reference has no SQLite and no TLS, and takes 130 to 147 µs for a commit at that rate, so 150 µs with SQLite is out of reach on this VM.
  In a profile on 8 cores, half of the client's samples are in system calls. Futexes take 15%, sends 9%, the block cache 9% and the Go scheduler 7%.
- **Storage CPU.** On that VM a node spends 24% of its samples on log writes, 16% on sending replies, 18% on checking and indexing records, 10% on decoding, and 9% on checkpoints.
  Across those, 22% are page faults of a heap that is still growing.
- **One process at 400 commits/s for each database** is at its capacity. A closed loop reaches 52,000 to 62,000 commits/s, because each writer waits about 2.2 ms for the shared disk.
  Poisson arrivals at 53,200 then queue within each database. The reference's p99 was 148 to 509 ms there.
- **400,000 records/s on one node** is not shown. Three 8-core nodes with 14 application machines took 113,000 to 129,000 records/s each, at 39% of their CPU time. Their disks
  write new blocks at 150 to 170 MB/s. On tmpfs they took 148,000 to 183,000, and the reference 253,000, so these machines' network is the next limit. The node used 11 to 12 µs for a record, with its checkpoint.
- **The 300-page commit through the extension is slower than in 0.1.0.** Its pages are copied to a queue that another core reads, and copying rose from 0.4% to 1.5% of the machine's samples, about 0.3 ms for a commit.
  Timers around each hand-off, in four windows of 500 commits on tmpfs, gave this division:

  | Part | µs |
  |---|---|
  | SQLite's statements | 500-780 |
  | The first hand-off, which wakes an idle virtual processor | 120-190 |
  | 17 more, in which Go compares 8 KiB for each page, all of it in another core's cache | 360-560 |
  | SQLite filling the queue between them | 75-200 |
  | Replication and the update of the cache | 450-600 |

  I had planned two queues, so that Go compares one while SQLite fills the other. That can hide only the fourth row, and 0.1.0 was 210 and 620 µs faster in the same two runs, so I did not build it.
  The rest would need the comparison and the checksum in C, on the host's thread. The Go driver does them on the caller's thread, and is as fast as 0.1.0.
