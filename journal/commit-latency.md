# Commit latency and CPU

## Problem

The first working version, `af6e79f`, took 85-95 µs of storage CPU and 200-217 µs of client CPU per commit, at 0.45 of the
reference's throughput. With 64 databases at 400 commits/s its p99 was 10-11 ms, against a target of 2.5.

## Method

The C load generator through the extension, on a 32-core VM that ran nothing else, with a new cluster for each variant and the variants
alternating. Variants were selected by environment variables on a branch that was not kept. The host was shared: in bad minutes the
reference fell from 70,000 to 27,000 commits/s, and those rounds are left out where noted. CPU is in µs per commit.

My first comparison reused one cluster, and showed `GOGC=800` and `GOMAXPROCS=128` halving the throughput. They had merely run last, when
the nodes had begun to fold the earlier variants' deltas without any pacing. That led to the paced folds of [shard-storage.md](shard-storage.md).

## Where the time goes

Timestamps inside `Append`, at 25,600 commits/s, as p50 / p90 / p99 in µs: sends done 46 / 127 / 511, first acknowledgement
664 / 931 / 1,519, third 995 / 1,475 / 2,616, and from there until the writer runs 132 / 322 / 629.

I assumed that the shared disk was the limit. It is not the only one: `fio` makes 9,600 durable writes a second with three writers, and the
nodes made 6,100. With the nodes on tmpfs the closed loop still reached only 52,000 commits/s, and the p99 at 400/s was 4.0-6.8 ms.

In the closed loop, the client spends 56% of its samples in calls from SQLite into Go, 17% in sending, and 25% in futex calls. A node spends 27% in the write,
21% in handling requests and 16% in replies. Encryption is under 3% on both.

## Kept

| Change | Alone |
|---|---|
| One ranking of the nodes per client, instead of each group's own replicas (`c1ba8fb`) | Storage CPU 77 to 56 in a closed loop and 98 to 75 at 400/s; in two other rounds 73 to 63 and 72 to 58. Throughput unchanged |
| Spinning on the mutexes that writers share (`a18ea70`) | Two rounds: 33,200 to 35,400 and 34,200 to 36,600 commits/s; client CPU 199 to 186 and 198 to 183 |
| Recycling the backlog's memory, batch buffers and rounds (`b43e149`, `29ddb33`) | Collections 3.5 to under 1 a second. p99 at 400/s 10-17 ms before and 2.9-3.7 after, in separate runs |
| A pooled codec, a fixed header for the record checksum, a raw `clock_gettime` (`097f57b`) | Not visible above the noise. The clock had been 7% of a node's samples |

**The ranking.** Any three members are a quorum, so a client can send all its records to the same three of five nodes. That makes three
streams of flushes instead of five, each with larger batches. It helps only when a client has many databases per node. With four client
processes on five nodes the storage CPU is 77 again, and on 120 nodes I expect no gain.

**The spinning.** A block profile showed about 6,000 parks in 3 s on mutexes whose critical sections take a microsecond or two. Twenty writers
wake together and outlast Go's short spin. A goroutine that is locked to its thread then needs two handoffs to park and resume.

**The garbage.** I logged every commit above 4 ms beside every slow disk operation and every collection. Nearly each cluster of slow commits
coincided with a collection in the client, 3.5 a second, and lasted 10-25 ms. A writer with 2.5 ms per commit and 1.5 ms of latency needs
ten commits to recover from each. The client allocated about 9 KB per commit, mostly in checkpoint buffers that grew by `append`. An
earlier run with `GOGC=off` had shown little gain and sent me to the disk; a heap that never reuses memory probably pays for page faults instead.

## Rejected

Three rounds each, median (range), against 36,300 (35,000-39,500) commits/s and 53 (48-56) of storage CPU in a closed loop, and at 400/s a p99 of
3.0 (2.8-6.6) ms and 71 (71-73).

| Option | Commits/s | Storage CPU | p99 at 400/s | Storage CPU there |
|---|---|---|---|---|
| Send every record to all five (`86a17bf`, removed in `41e5979`) | 38,600 (35,500-38,900) | 75 (71-80) | 4.1 (3.2-4.2) | 105 (102-105) |
| Flush on a second goroutine, so that reading overlaps it | 40,000 (34,900-42,700) | 72 (65-80) | 2.8 (2.8-3.9) | 117 (116-119) |
| `GOMAXPROCS=256` in the client | 36,100 (35,700-38,500) | 56 (52-57) | 3.8 (3.2-4.4) | 74 (73-75) |
| The poller wakes three writers and they wake the rest | 35,800 (34,600-37,200) | 54 (52-58) | 3.6 (3.1-4.6) | 72 (71-73) |

Sending to five also writes 8.7 KB per commit instead of 5.7, and takes 205 µs of client CPU instead of 167. The overlapped flush is the only
option that may raise throughput, by a tenth, and it costs 35-65% more of the resource that the product is measured by. One client poller for all
connections, `GOGC=800` and `GOMAXPROCS=4` on the nodes showed no gain in two or three noisy rounds.

## Stripe size and groups per database

16 databases of 45 MB, 3 s directly after their load, so that reads and the load's checkpoint are included. Three rounds:

| Layout | Commits/s | Storage CPU |
|---|---|---|
| 4 MiB stripes, 8 groups (the default) | 9,490 (9,230-10,850) | 270 (238-301) |
| 1 group | 8,880 (8,670-9,390) | 310 (302-318) |
| 24 groups | 9,050 (8,200-9,590) | 300 (292-337) |
| 256 KiB stripes | 7,940 (7,170-8,400) | 373 (368-439) |
| 64 MiB stripes | 9,270 (8,910-9,500) | 297 (296-327) |

Only the small stripes are clearly worse. Five nodes cannot show what more groups do for repair, so the default stays.

## Not tried

- Two flushes in flight per node. By the `fio` figures it would cut a fifth of the wait, for half as many flushes again, and recovery would have to
  allow for two torn batches.
- Letting a lone writer read its own replies. The handoff from the poller takes about 50 µs of the 140 by which one database misses the reference.
- Pacing the deletion of surplus log files. On a file system mounted with `discard` each one stalls the disk for 2-6 ms, about 10 s after a bulk load.
- Finding the limit of 133 writers in one process, which reach 48,000 of 53,200 commits/s on 12 cores.
