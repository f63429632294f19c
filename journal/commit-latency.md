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

## A second pass, with a trace across processes

A throwaway patch wrote timestamps of the writer, the pollers and the nodes' flushes to shared memory, and `perf record -e sched:sched_switch -g`
gave the stack of every sleep. "20 cores" below is a machine whose other cores ran builds, with up to five cores of stolen time, so only large
differences count. "32 cores" is an idle machine: six rounds, of which the first two are left out because the hypervisor took 76 to 99 s of CPU time from each.

At 25,600 commits/s the client slept five times per commit, where I expected two. Three things came out of that.

**Threads that return to C keep their processor.** The runtime takes it back only when none is idle, and then about 150 µs late. A benchmark
thread that sleeps between commits so holds one, and 0.6 callbacks per commit found none and went through two handoffs. I made the extension
raise `GOMAXPROCS` to its number of connections plus 8. I had rejected `GOMAXPROCS=256` above, by p99 and closed-loop throughput, and had not looked at the median.

| 32 cores, median (range) of four | p50 at 400/s, ms | p99 there | Closed loop, commits/s |
|---|---|---|---|
| `GOMAXPROCS` 32 | 1.57 (1.39-1.68) | 3.4 (2.9-4.5) | 40,600 (39,000-42,500) |
| Scaled | 1.30 (1.28-1.48) | 4.4 (3.1-6.5) | 40,800 (37,900-43,100) |
| Scaled, and the mutex still parks | 1.34 (1.26-1.45) | 5.3 (5.1-20) | 37,400 (37,100-43,000) |

On 20 cores the median went from 1.8 to 1.1-1.2 ms. The first version doubled the count, which gave 276 processors for 133 connections, and collections that stopped the
world for 3-10 ms. With steps of 16 (`7dc804e`) I ran 18 more alternating pairs on 32 cores. In the four with almost no stolen time, scaling lowered the median from 1.55 to 1.38 ms, but raised
the p99 from 3.4 to 4.5 ms, and the client's CPU time by 7%; 133 writers were slower with it in five of six pairs. The p99 is the target, so **the count now stops at 32**, which changes only smaller
machines ([go-scheduler.md](go-scheduler.md) raises that limit again). On 4 cores at 6,400 commits/s, three noisy runs had a p99 of 2.0, 4.8 and 46 ms unscaled, and 1.8, 4.6 and 5.0 ms with 32 processors. The runtime also preempts each busy processor every 10 ms, because
callbacks never pass through its scheduler. That hits about 4% of commits, and I found no way to avoid it short of patching the runtime.

**The spinning mutex still formed convoys**, and more processors made that worse: scaling alone *lowered* the closed loop from 39,000 to 33,500-35,200. Once a waiter
has parked for 1 ms, `sync.Mutex` hands the lock from waiter to waiter and `TryLock` always fails. Each handoff takes longer than the gap between two writers, so the queue stays. The p99 of
the three sends was 1.8 ms. The mutex now yields instead of parking, and that p99 is 0.4-0.6 ms.

Wrong guess: 20,000 attempts yielded in 6% of commits, and a yield costs two handoffs, so I raised the limit to 200,000 without measuring. The next comparison with `408b33b` showed no gain at all
for 64 writers. A holder that is late has probably lost its processor, and spinning keeps it from getting one. The three rounds of six with the least stolen time, 32 cores:

| Attempts | Closed loop, commits/s | Client CPU there | p99 at 400/s, ms |
|---|---|---|---|
| 200,000 | 35,900, 37,000, 39,200 | 174, 171, 164 | 50, 3.6, 3.1 |
| 20,000 | 39,900, 38,500, 42,500 | 150, 154, 137 | 3.7, 2.9, 2.6 |
| 4,000 (kept) | 40,700, 41,600, 43,400 | 154, 150, 144 | 3.1, 2.8, 2.5 |

The 18 pairs above ran with 200,000, which may have counted against more processors.

**A lone writer reads its own replies.** It sleeps in `ppoll` on its three sockets until the first acknowledgement, and then spins for the others. One database, 20 cores, two rounds, reference 0.48-0.56 ms:

| Who reads | p50, ms | Client CPU | Storage CPU |
|---|---|---|---|
| Three pollers | 0.74, 0.71 | 368, 343 | 569, 570 |
| The writer, sleeping | 0.54, 0.52 | 262, 242 | 464, 417 |
| The writer, spinning after the first | 0.45, 0.49 | 274, 276 | 400, 418 |

I expected 50 µs and got 250. The nodes' CPU time fell too, probably because their reply no longer has to wake a halted CPU each time. With twelve such processes on busy nodes the
spin cost more than it gave, so it is limited to 150 µs and backs off when that is not enough.

**The limit of 133 writers was the block cache**, not a lock. Their storage CPU was *higher* than that of 64, which larger batches cannot explain. 160 MiB is 1.2 MB per database,
less than SQLite's own 2 MB, so pages that SQLite still had were logged whole, and others were fetched. See [client-cache.md](client-cache.md).

| Rejected | Result |
|---|---|
| One batch in flight per client, sent to all three nodes together, to keep their flushes in step | 20 cores: 38,700-40,000 against 45,000 commits/s, and client CPU 120-127 against 154. The nodes idled for 310 µs between flushes, which is more than the alignment saved |
| Holding a record until the connection's next reply, above 16 pending calls | 32 cores: client CPU 127 against 147 in a closed loop, and 174 against 216 at 400/s, for 0.15 ms more median latency and no more throughput. With other clients on the node a held record would miss a whole flush |
| Pinning each node to two cores | Storage CPU 37 against 43, and 7% more commits/s. It is the operator's choice, and a bad default on a shared machine |
| Preparing 240 MB of log in advance, so that no file is zeroed during the run | p99 at 400/s 3.0 (2.8-4.5) against 4.4 (3.1-6.5); the ranges overlap. A log stops growing after some seconds anyway |
| Checkpoint parts of 48 KB instead of 1 MiB | Commits that overlap one take 1.15 instead of 1.24 times as long as others, but four times as many parts are flushed. One noisy run |
| No clock reading in the reply to an append | 2% of a node's samples. It blinded the simulation's check of fences, which tells processes apart by that clock, and a mutation test caught it. Reverted |

What remains, from the trace on 32 cores at 25,600 commits/s, as means in µs: three sends 72, the third acknowledgement at 980-1,080, waking the writer 120-130. A node's cycle
is 75 of handling, 45 of replies and 285 of flush. In a closed loop a commit takes three such cycles: its own, most of the running one at the last of three nodes,
and one for waking, SQLite and sending. Checkpoint flushes on the shared disk overlap 7% of commits, and raise their p90 from 1.2 to 2.0 ms.

### The second pass as a whole

`408b33b` against `bfeceae`, which still had 200,000 attempts, three alternating runs on 32 cores. The reference ran at 68,600-81,100 commits/s beside the old commit and at 69,000-70,400 beside the new.

| | `408b33b` | `bfeceae` |
|---|---|---|
| 1 database, p50, ms, and the reference's | 0.59 (0.59-0.61), 0.48 | 0.55 (0.54-0.56), 0.55 |
| 64 databases, commits/s | 35,900 (34,100-38,100) | 36,400 (31,000-36,800) |
| Storage CPU there | 54 (51-57) | 49 (48-53) |
| 133 at 400/s: commits/s, storage CPU | 45,800 (39,500-46,600), 70 | 54,100 (52,700-54,600), 44 |
| Wide, p50, ms | 1.98 (1.96-2.16) | 1.49 (1.47-1.98) |
| Cold read, p50, ms | 0.70 (0.65-0.79) | 0.39 (0.37-0.41) |

The lone writer's 250 µs on a busy machine is about 50 µs on an idle one. The 64-writer loop did not move.

## A third pass: the tail

The same trace, on 32 idle cores at 25,600 commits/s, 4 s after a warm-up of 4 s. Of six rounds, each variant has the two or three with under 0.1 core of stolen time.
`Append` alone had a p99 of 2.0-2.2 ms and the whole commit 2.9-3.2, so a third of the tail came before the record was built. Of the appends above 2.3 ms,
half overlapped a checkpoint's flush, although only 9% of all appends did.

| Variant | p99, ms | Appends above 2.3 ms that overlap a checkpoint | Waking the writer, µs | Storage CPU |
|---|---|---|---|---|
| Unchanged | 2.88, 2.97, 3.23 | 0.64-0.95% | 147-175 | 66-68 |
| Zeroing the shard log's files in advance, and waking the first writer of a batch at once | 2.90, 2.93 | 0.41-0.77% | 138-151 | 66-67 |
| A random pause of up to 7 ms before a node flushes a checkpoint, and waking the first two at once | 2.61, 2.70 | 0.36-0.38% | 121-131 | 65-66 |
| Checkpoints of 256 KiB | 2.37, 2.82, 2.82 | 0.21-0.94% | 147-165 | 73-77 |

I kept the early wake-ups and the spacing. The three copies of a checkpoint had reached the shared disk together, and took 1.1 ms where one takes 0.4. The spacing went into the client,
as 2 ms between the copies of a single part above 64 KiB, where it delays neither a fence nor a bulk load. On separate disks it only spreads the client's burst.

The smaller checkpoints cost 2 ms of storage CPU each. One reason was the request that advances the checkpoint LSN. It came on the control lane, got a flush of its own, and the next
batch of records waited behind that. It now takes the commit lane. I did not measure that change alone.

**The yields on the spinning mutex were not a queue.** I built the lock-free list of requests that the second pass had left, with one sender taking the locks for all. Yields in 2 s of a closed loop
only fell from 14,600 to 7,400, and most were of that one sender, which had no rival. The holder was in `epoll_ctl`, handing a busy connection to the poller. With an eventfd after the
unlock instead, they fell to 3,000-3,600, and the p99 of the three sends from 320-375 to 250 µs. The list then saved another 1,000 and no visible time, so I dropped it.

**Asynchronous I/O does not shorten a flush.** A trace of the block layer shows two sleeps of the node's thread in each: one for the write and one for the cache flush. `io_submit` has one. A C program
that alternates both every 100 ms, with three writers, gave a median of 258-283 µs for `pwrite` and 271-303 for `io_submit`. The thread's CPU time falls from 70 to 50 µs, but a kernel worker
does that work instead. The trace also shows that this file system, ext4 without a journal, writes the inode with 18% of the flushes, once per clock tick. An application cannot turn that off.

### The third pass as a whole

`b2f6288` against `81a298c`, three alternating runs on 32 cores. The reference ran at 69,200-77,300 commits/s beside the old commit and at 69,300-76,100 beside the new.

| | `b2f6288` | `81a298c` |
|---|---|---|
| 1 database, p50, ms | 0.50 (0.48-0.56) | 0.52 (0.50-0.54) |
| 64 databases, commits/s | 38,900 (36,400-42,200) | 39,100 (37,700-43,700) |
| 64 at 400/s: p99, ms | 4.01 (2.87-5.63) | 3.12 (2.77-3.14) |
| The same: storage CPU | 68 (66-68) | 64 (64-65) |
| The same through the driver: mean and p99, ms | 1.76 (1.59-1.79), 4.33 (3.95-4.59) | 1.27 (1.22-1.36), 2.69 (2.49-2.75) |
| 192 processes: storage CPU | 255 (252-267) | 182 (179-188) |
| Wide in WAL mode, p50, ms | 1.78 (1.71-2.40) | 1.53 (1.51-1.53) |
| Cold read, p50, ms | 0.40 (0.36-0.48) | 0.36 (0.35-0.37) |

The lone writer and the closed loop did not move. The driver's rows include [two corrections of the benchmark itself](go-scheduler.md), so only part of that gain is the product's.
The largest gain came from a case that no benchmark had covered, [a node with more than 64 connections](transport.md#above-64-connections).

## A fourth pass: what a record waits for

Separate runs differ by more than the remaining options gain. So the client and the nodes switched between the options every 50 ms of one run, in an order derived from the
shared monotonic clock, and the trace assigned each append to the option in force. Each option got 1.7 to 2.3 s. The machine had 20 cores for this, and 64 databases. A mean repeats within
about 3%; a p99 does not, so it is left out.

A node stops taking records for a flush when it *reads* its sockets, and then handles them for 90 to 170 µs. What arrives meanwhile waits a whole cycle. Two runs of each workload:

| Option | Mean append at 400/s, µs | Client CPU there | Closed loop, commits/s | Client CPU there |
|---|---|---|---|---|
| Neither | 1,265, 1,223 | 250, 244 | 45,000, 40,800 | 151, 173 |
| The node reads again after five or more requests | 1,168, 1,154 | 251, 241 | 44,400, 40,000 | 150, 171 |
| The client lets up to four requests share a send, within 100 µs | 1,220, 1,240 | 232, 227 | 44,600, 42,500 | 146, 159 |
| Both (`0592613`); the first run read up to four times | 1,130, 1,161 | 229, 224 | 44,000, 41,400 | 142, 160 |

The storage CPU stayed within 5%. The second read costs the closed loop 1-2%, because more writers then wake together: their wake-up takes 190 instead of 155 µs. I kept it for the fixed rate, which is what users run.
Coalescing starts above eight unanswered requests on a connection. The target fleet has about one, so it helps only clusters of few nodes. The last three requests of a burst can wait for one more flush.

| Rejected | Result, against the same run's unchanged rows |
|---|---|
| Reading up to four times | No faster at 400/s than twice, and 4% fewer commits in the closed loop |
| Eight requests within 200 µs | 7 µs less client CPU than four, and 25 µs more latency |
| Holding every request until the next reply | Client CPU 207 against 250, for 240 µs more latency and 15% fewer commits |
| One thread sends to all three nodes every 150 to 650 µs, to keep their flushes in step | Closed loop 38,100-42,400 against 44,900. At 400/s and 550 µs, client CPU 175 against 210 and storage CPU 54 against 62, for 120 µs more latency |
| Huge pages for a node's heap | Handling 153 against 163 µs in two separate runs, which is noise |
| Each woken writer wakes three others, or one | No difference |

I had expected the common clock to win: the first acknowledgement comes 470 µs before the third. But a flush takes 360 µs at the median and 540 at the p90, so nodes that start together do not end together.

Handling takes 6 µs per record, and a third of that is cache misses on the database's own state, because the thread wakes on another CPU after each flush. A node with a machine to itself should see less of that.

A closed-loop commit now takes 2.5 cycles of 0.56 ms: 0.36 of flush, 0.17 of handling and 0.03 of replies. The target of 0.75 of the reference allows 1.2 ms, which is 2.1 such cycles, or 2.5 with half of the handling
and no checkpoints on the shared disk. Handling during the flush would do that, and the overlapped flush above shows its price in storage CPU.

While other programs ran, the virtual disk stopped for 8-10 ms about once a second, for all five nodes at once. No hedge helps against that, and it alone puts 2% of the commits above 2.5 ms.

### The fourth pass as a whole

`33d578f` against `a750ce0`, three alternating runs on 32 cores. The reference ran at 65,400-79,600 commits/s beside the old commit and at 66,000-77,100 beside the new.
The new commit's runs waited longer for the host's CPUs: 11 to 21 s each, against 1 to 21 s.

| | `33d578f` | `a750ce0` |
|---|---|---|
| 64 databases, commits/s | 40,600 (36,200-41,200) | 40,500 (34,800-41,800) |
| Client CPU there | 155 (154-173) | 152 (148-167) |
| 64 at 400/s: p50, ms | 1.36 (1.35-1.58) | 1.36 (1.25-1.43) |
| The same: p99, ms | 3.06 (2.91-3.60) | 2.70 (2.48-3.55) |
| The same: client CPU | 224 (218-239) | 202 (200-221) |
| The same through the driver: mean, ms | 1.35 (1.31-1.59) | 1.60 (1.29-1.66) |
| The same through the driver: p99, ms | 3.33 (2.82-4.42) | 5.14 (2.77-5.28) |
| 133 at 400/s: commits/s | 55,800 (46,500-56,300) | 53,600 (51,300-55,700) |

Only the client's CPU time at the fixed rate fell in every pair. All other ranges overlap, and the driver's medians are worse. The 7% that the switching runs showed is below what three separate runs can resolve.

With 192 processes the new commit had a p99 of 11 to 25 ms there, where `81a298c` had had 6.4 on another day, so I suspected the second read. It is not the cause. 128 processes at 100/s, alternating on 16 cores of a busy machine:

| | `33d578f` | `041c0d9` |
|---|---|---|
| p50, ms | 4.4, 4.2, 3.5 | 3.9, 3.1, 2.6 |
| p99, ms | 16.9, 18.7, 13.8 | 21.5, 10.4, 8.2 |
| Storage CPU | 193, 184, 174 | 187, 186, 184 |

In that case 65% of a node's samples are in the kernel: 31% in `sendto`, which on loopback includes the client's receive path and its wake-up, and 22% in the durable write. Handling the requests is 12%, and reading with decryption another 11%.

### Against the baseline again

At `15ef9cf`, on a VM without priority on its host, the closed loop was *slower* than that of `af6e79f` in all three pairs: 38,500, 30,700 and 40,300 against 40,300, 34,900 and 41,300 commits/s. At `81a298c` it had been 17% faster on another VM.
Storage CPU was 54 against 87. The passes therefore bought CPU time and latency, and no throughput that holds on every host. I did not find out why the baseline gains here; it uses all five nodes, where the ranking uses three.

The wide commit took 2.2 ms there, against 1.5 before. That is the machine: alternating with `33d578f`, it took 2.70, 2.12 and 2.50 ms against 2.41, 2.56 and 2.24.

## Not tried

- Two flushes in flight per node. By the `fio` figures it would cut a fifth of the wait, for half as many flushes again, and recovery would have to
  allow for two torn batches.
- A minimum interval between flushes. It would cut the storage CPU of a lightly loaded node, at the cost of the mean latency.

## The same commit path on three hosts

Loads changed nothing on the commit path, so these runs of 64 databases in a closed loop show what the host decides. `15ef9cf` had 38,500 commits/s beside a baseline of 40,300 and a reference of 70,800, and met
the p99 target at 12,800 commits/s, which is 8,000 per storage core. On a busier VM `82f0a84` had 23,900, 21,500 and 53,400, and met it at no rate. With priority on the host, `f7de12b` had 40,700.
