# The client's cache, read-ahead and memory budget

[client-reads.md](client-reads.md) has the later changes: more prefetching, and a cache that grows with its misses.

## Problem

One process holds 133 or more databases, each far larger than memory. The cache serves reads, and it supplies the
previous content that makes a commit 808 bytes instead of 10,883. A scan must not evict that.

## Cache

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| One cache per volume | A few databases are far busier than the rest, so fixed shares waste most of the budget |
| otter | Every block would be a heap object. The host owns `GOGC`, and the default doubles the live heap. Its background eviction is also not deterministic in simulation |
| **One anonymous mapping, 64 locked partitions, S3-FIFO without the ghost queue** | No garbage, an exact size, no process-wide lock |

Blocks that are read twice, written twice or written whole reach the protected queue. A prefetched block starts one use lower, so
the scan's own read does not promote it. `TestScanKeepsWrittenAndRereadBlocks` scans 20 times the capacity and loses
no hot block.

Wrong guess: a written block deserves protection. One transaction read a leaf, compared it and updated it, which counted as three uses, so
with random updates every leaf displaced an index page that was really reused. The comparison and the first update now count for nothing. A model of
one 1 GB database with a cache of 5% gives these misses per commit, between commits 1.6 and 2 million:

| Policy | Uniform keys | Zipf 0.99 |
|---|---|---|
| Every access counts | 1.29 | 0.70 |
| **The accesses of one transaction count once** (modelled as a short window after each use) | 1.00 | 0.54 |
| With a ghost queue too | 0.99 | 0.57 |
| With a ghost queue and a probation share of a tenth | 0.99 | 0.51 |

The product measures 0.99 with uniform keys, after 1.6 million commits to five such databases. Their indexes are then too small to show the gain.

A closed volume leaves its blocks in the cache. A reopen uses them if the recovered checksum chain contains the
position at close and no later record has a payload. It then reads nothing from the stripes.

## Read-ahead

The window is four times what the scan has read, up to 8 MiB in requests of 1 MiB. Hits on ordinary cached blocks do
not reach the detector. The first version had two wrong guesses:

- **A table scan ascends.** SQLite reads each interior page before the leaves that precede it in the file. The jump
  looked like progress, the leaves then looked like a second scan, and a scan of 250,634 blocks fetched 486,227. A read
  anywhere in the window now continues the scan, and it fetches 250,634.
- **Scans only ascend.** `PRAGMA integrity_check` visits children from right to left. `quick_check` of 1 GB was
  stopped after 60 s. With a second detector on mirrored block indexes it takes 3.4 s.

Cold scan of 1 GB from Python, three alternating runs at load average 57-65: Picket 1.84 / 2.50 / 1.80 s, a local file
evicted from the page cache 3.41 / 4.00 / 3.88 s. The nodes' page cache was not dropped, and the disk was busy with
other work; the best local run seen at any time was 1.31 s.

### Fragmented B-trees

Updates and inserts in random key order scatter a tree's leaves, and its scan then made one round trip for each page. That
[failed the fault test's time limits](fault-check.md#the-cause-and-the-fix). The VFS now gives the volume the children of each interior page that SQLite reads. After four misses along such a list,
the volume requests up to 32 further pages, each by itself, because they are in different shards. The windows of all open databases share the probation queue.

The figures are the mean misses of a scan and `integrity_check` of about 800 pages, with a budget of 4 MiB and `cache_size=10`:

| Databases in the process | Cache | Before | With the lists | And a miss requests the window again |
|---|---|---|---|---|
| 1 | Empty | 1,486 | 131 | |
| 20 | Empty | 1,668 to 1,672 | 203 to 223 | |
| 20 | With protected blocks | 1,698 to 1,714 | 259 to 384 | 183 to 189 |

- Without the last column's rule a scan that had missed once stayed serial: each page that it requested was evicted before its turn.
- The fixed hedge delay of 3 ms sent every read to all three replicas once a round trip took longer. Three times the median latency lowered the client's
  CPU time for the last row from 9.5 and 10.3 s to 8.1 and 7.4 s.
- A prefetch waits on a channel. The futex of other reads would occupy a thread for each page. That was not measured by itself.
- Overflow pages are in no list, and stay serial unless they are adjacent. An interior page that SQLite has cached since long is in no list either.
- Not built: fetching a miss's neighbours. Twenty such databases are 25 times the cache, so the neighbours would be evicted unread.

## Budget

The budget has fixed parts: 10/16 cache, 5/16 backlogs, 1/16 transaction buffers. Lending between them would need a
system call for every block that the cache gives back.

The first version admitted any record of up to 3 MiB to a volume with an empty backlog. `sqlite_bench` preloads 133
databases with 2 MB each at the same moment, and peaked at 1,001 MB resident (306 MB on local files, which is SQLite's
own page caches). Now a large record reserves its memory first, and goes as chunks if there is none. Two runs peaked
at 824 and 944 MB, with at most 168 MB of live Go heap in a third.

So the budget bounds live data, not the resident size. Messages in transit and the collector's headroom come on top,
and in this burst the library added 2 to 2.5 times its budget. After the burst the live heap was 18 MB.

Heap profiles of that burst led to three changes: spill buffers of 128 KiB instead of 1 MiB, a transfer slot for every
batch above 512 KiB, and large records limited to half of the backlog budget. Three alternating runs peaked at
818 / 905 / 779 MB before and 758 / 753 / 757 MB after, against 291 MB on local files. **The library still adds 1.8 times its
budget**: 160 MB of cache, up to 150 MB of live heap, and as much again in garbage. `GOGC=25` gave 686 MB where the
default gave 932, before the first and third change. It is not set, because it multiplies the collections on the commit path.

### The collector's headroom

The burst still peaked at 880 MB with three seconds of commits after it. Pools kept buffers of 1 to 2 MB for small messages, and garbage doubled all of it.

- **Wrong first version:** the extension lowered `GOGC`, down to 20, to hold the heap at half the budget. That gave 630 MB. But the extension also
  runs 276 processors for 133 connections, and a collection then stops the world for 3 to 10 ms. There were ten a second, and the p99 rose from 10 to 17 ms.
- **`sync.Pool` fails with that many processors.** A buffer in one processor's private slot is invisible to the others, and each collection empties
  the pool. The client allocated 270 MB/s at 27,000 commits/s. With shared free lists for large buffers (`80e49d6`) and the rule below, it allocates 50 MB/s.
  A bulk load overflows the lists, and takes 8% more CPU in the same time.
- **Now** `GOGC` falls only as far as leaves a quarter of the budget, and at least 64 MiB, for garbage. It changes in steps of 20, rounded down.

| 133 databases, closed loop, 2 to 4 runs | Peak resident size, MB | p99, ms |
|---|---|---|
| `408b33b` | 879 (870-887) | 8.2 (7.5-8.9) |
| Free lists, with `GOGC=100` | 745 (734-758) | 7.9 (5.9-8.7) |
| Free lists and the rule | 664 (658-678) | 7.8 (7.0-8.8) |
| Local files, one run | 293 | |

**The extension still adds 1.4 times its budget**, and 1.7 times in one run in WAL mode. The driver leaves the collector to its host, and `picket bench` peaks at 890 MB.

### The excess is not a multiple

Wrong guess: the extension adds 1.4 times its budget. That was one point. With 133 databases and budgets of 64, 128, 256 and 512 MiB, the peak exceeds local files
and the budget by 136, 145, 134 and 141 MiB, and in WAL mode by 217, 178, 195 and 186. [sqlite.md](../docs/sqlite.md#memory) has it by the number of databases.

At 256 MiB, after the load, the Go runtime held about 195 MiB. 40 were backlogs, which the budget covers. About 50 were the buffers of messages and checkpoint parts, 15 other live data, 65
garbage and free spans, and 23 stacks and the runtime's own tables. During the load the copies of large records for three replicas added 45.

I did not subtract the excess from a configured budget. It would take more than half of the cache at 256 MiB, and all of it at 128, in every existing
configuration. It could also not hold for the driver, whose host owns the collector. The docs give a rule for sizing instead.

## A load that fits in the cache

A chunked commit used to leave its spilled blocks uncached, so the next transactions fetched them one by one. It now
caches them if they fit in the probation queue (40 MiB by default). `sqlite_bench --workload wide --rows 100000`, three
alternating runs of 2 s at load 65, with the cold-read changes below:

| | p50, ms | p99, ms | Client CPU, ms |
|---|---|---|---|
| Before | 4.7 / 10.1 / 9.5 | 108 / 104 / 142 | 7.5 / 8.5 / 11.0 |
| After | 4.0 / 10.6 / 9.2 | 13 / 30 / 52 | 3.5 / 5.3 / 5.2 |
| Local file | 30 / 35 / 27 | 64 / 68 / 59 | 9.6 / 9.1 / 8.9 |

The median did not change. Its profile is flat: copying, comparing and hashing 300 blocks.

The 70 MB of `speedtest1 --testset orm` did not fit in that queue, so its queries read from the nodes, and the set took 3.8 and 4.0 s. A commit is now
cached if it displaces no protected block: 0.95, 1.03 and 1.25 s, against 1.21 and 0.92 s on a local file.

## Cold point reads

`picket bench --workload cold --rows 100000` empties SQLite's cache and the block cache before each `SELECT`, and counts
that time too. The nodes' page cache stays warm. At first the statement took four dependent reads: the header, the root, an
interior page and the leaf. A third of a node's samples were in the Go scheduler and its monitor thread.

| Step, cumulative | p50, ms | Storage CPU, µs | Client CPU, µs |
|---|---|---|---|
| Start (load 17-27) | 1.88 / 2.25 / 1.79 | 1,294 / 1,471 / 1,288 | 1,324 / 1,475 / 1,140 |
| The client waits on a futex (one run) | 1.97 | 1,487 | 1,204 |
| Blocks 0-3 in one request; the client's control poller waits in the kernel | 1.16 / 1.53 | 942 / 1,144 | 553 / 743 |
| So does the node's, and it serves cached blocks itself | 0.89 / 0.88 | 559 / 518 | 516 / 550 |
| Start, in three alternating runs at load 65 | 2.20 / 1.43 / 1.90 | 1,324 / 924 / 1,266 | 1,217 / 758 / 995 |
| All steps, in those runs | 0.48 / 0.70 / 0.37 | 407 / 596 / 263 | 433 / 491 / 310 |

The futex alone showed no gain in latency. The target of 0.48 ms is met in some runs only, and is not measured on a quiet machine.

Wrong guess: `MADV_HUGEPAGE` on the cache would save page faults. The median stayed, and p99 rose from 2.4 to 8.5 ms.

### One wake-up for each round trip

The target is a fifth of libcephsqlite's p50, which was 1.28 ms when this read took 0.70. The statement makes three dependent round trips: blocks 0-3, an
interior page and the leaf. Fewer would need a node that knows the key, or a client that remembers the tree, which is a cache. Each round trip woke three threads: the node's
poller, the client's poller and the caller. The node also opened the file, and read its header, the table entry and the block.

The keys are now uniform, as in the C load generator; they used to follow the Zipf default. Emptying the caches is 5 µs of each read.

| Step, cumulative; runs of 1 s on a busy host | p50, ms | Storage CPU, µs | Client CPU, µs |
|---|---|---|---|
| Start | 0.64 / 0.68 | 378 / 375 | 411 / 419 |
| The caller waits on the socket itself | 0.52 / 0.58 | 324 / 411 | 329 / 376 |
| It spins instead | 0.34 / 0.37 | 252 / 272 | 417 / 451 |
| The node keeps the file open (later runs) | 0.32 / 0.26 / 0.29 | 207 / 161 / 169 | 391 / 309 / 338 |

The host's speed changes by more than the next options gain, so one process switched between them every 50 reads. Four samples:

| Option | Change in p50 | Verdict |
|---|---|---|
| No timers unless the read has to wait beyond its hedge delay | -7 to -11% | Kept. Starting a timer wakes another thread |
| Fetch blocks 0-1 instead of 0-3 | -5 to -8% | Rejected: it costs a round trip for every table or index but the first |
| Read from the replica that the client ranks first (`0b72548`, removed in `edb026f`) | -12 to -22% | Rejected. A node that has just answered wakes sooner, but only in a small cluster do successive reads meet one node. It would get 60% of the client's reads, and each new owner would find other replicas' caches cold |

In three alternating runs of 2 s on a quiet machine, `408b33b` took 0.54 / 0.54 / 0.55 ms and all kept steps 0.23 / 0.24 / 0.23, with half the storage CPU. That is 0.43 of
the start, where the target needs 0.37. One wake-up remains for each round trip, that of the node. Only a node that spins could save it.

Wrong guess: spinning is free when the reply comes in time. With 12 processes that each read one block per commit, single runs took 550-600 µs of client CPU per commit with the
spins of reads and commits, and 410 without, at no lower throughput. A read now spins only if the previous one ended less than 250 µs ago. In this benchmark's closed loop that
includes a statement's first read; an isolated statement waits for its first reply in the kernel.

### What is left is the nodes' wake-ups

A trace of system calls and wake-ups gives these medians in µs. Tracing lengthens the read from 360 to 535.

| Round trip | From the send until the node receives | On the node | The reply | Until the client's next send |
|---|---|---|---|---|
| Blocks 0-3 | 73 | 48 | 19 | 42 |
| The interior page | 91 | 53 | 23 | 29 |
| The leaf | 56 | 36 | 15 | 50 |

The node makes eight system calls for a request: `epoll_pwait`, a receive, `fstat`, reads of the header, the table entry and the block from the page cache, a clock reading
and a send. Neither side hands off to another thread. The first column is mostly the hypervisor waking a halted CPU, whose caches are then cold.

Client and nodes switched between options every 20 ms. Three runs over four databases, p50 in µs:

| Option | p50 | Verdict |
|---|---|---|
| None | 357, 337, 340 | |
| The node recycles its buffer | 355, 329, 334 | Kept |
| No check of the open file's link count and header | 339, 321, 332 | A bound only: a stale copy of the file would give wrong answers |
| Fetch blocks 0-1 | 349, 321, 325 | Rejected before |
| Every shard prefers the same nodes | 348, 318, 318 | Rejected before |
| The node spins for 100 µs after it serves an interior page | 314, 300, 306 | Built with a back-off in `96f416e`, removed in `7e34f12` |
| It spins for 100 µs after every read | 283, 263, 268 | Rejected: the further gain needs statements without a pause, and so few nodes that they meet the same one |
| It spins for 400 µs, and so hardly sleeps | 211, 199, 204 | Rejected: one reader would keep a core busy on each node |

The spin after an interior page is the only one that helps an isolated statement, since the leaf is usually in the same stripe. In nine alternating runs on separate clusters it
gave 0.328 ms against 0.338, for 223 µs of storage CPU against 180. It also needs a round trip below 100 µs, and a node that knows SQLite's pages.

So only nodes that do not sleep meet the target on this VM. In five alternating runs of 0.6 s, `b2f6288` took 0.36 (0.33-0.38) ms and 231 (204-272) µs of storage CPU. With the
recycled buffer, and the changes to the transport since then, it takes 0.33 (0.32-0.39) ms and 189 (166-217) µs.

## A default that grows with the open databases

The target fleet has 133 databases per process. With a fixed 160 MiB of cache they reached only 40,000 to 45,000 of the offered 53,200 commits/s. A page that
SQLite has cached and Picket has not is logged whole, so the cache must at least cover SQLite's 2 MB per connection. Closed loop, 20 busy cores, one run each:

| Cache | Commits/s | Client CPU, µs | Storage CPU, µs |
|---|---|---|---|
| 160 MiB | 32,900 | 257 | 93 |
| 4 MiB per open database | 48,900 | 181 | 48 |

A larger fixed default would cost a process with one large database the same memory, and break the 512 MB limit that such a process meets now. The rollback journal
holds each page's old content and could serve as the base of the delta, but a wrong base corrupts the block, and WAL mode has no such journal; I did not build that.
A configured budget stays fixed.
