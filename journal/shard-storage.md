# Shard storage: append and fold

All figures come from a 32-core VM whose one virtio disk and cores were shared with other builds and tests (load
average 17 to 100). Byte counts are exact. CPU times are inflated, and latencies under load are not comparable.

## Problem

A checkpoint brings a few hundred bytes for each of many scattered blocks. In place, each costs a 4 KiB
read-modify-write and a 4 KiB checksum page, on three replicas. The budget is 20 KiB and 65 µs per commit for everything.

## Fold at once, or late

A part is acknowledged from a log; a fold writes it in place later. A budget of 1 MiB folds almost every part at once,
and stands for in-place checkpoints. It still pays for the log (about 1.3 KB per commit), which a true in-place
design would need too, as protection against torn blocks.

`go test ./internal/node/shardstore -run '^$' -bench Checkpoint -benchtime 400000x`: one replica, 1 GiB in 16 shards, in the page
cache, 3 blocks of 400 changed bytes per commit. CPU includes generating the deltas. One run each, at load 60 to 80,
before pacing and joined writes; an earlier run at load 17 gave the CPU time in brackets.

| Keys | Budget | Disk bytes per commit | CPU µs per commit | Point read p50 / p99, µs |
|---|---|---|---|---|
| uniform | 1 MiB | 16,433 | 88 (104) | 13 / 88 |
| uniform | 64 MiB | 8,286 | 16 (14) | 16 / 67 |
| uniform | 256 MiB | 3,799 | 8.8 (8.0) | 29 / 96 |
| Zipf 1.1 | 1 MiB | 8,992 | 76 (60) | 14 / 100 |
| Zipf 1.1 | 64 MiB | 2,759 | 12 (11) | 19 / 124 |
| Zipf 1.1 | 256 MiB | 2,163 | 14 (9.0) | 28 / 215 |

End to end, `picket bench --databases 64 --rows 50000 --duration 20s --warmup 10s`, five nodes, all replicas and the commit log
included, one run each at load 65 to 83. At 256 MiB the runs are too short to fold, so that row is a lower bound.

| Budget | Uniform: disk bytes, storage CPU µs | Zipf 0.99: disk bytes, storage CPU µs |
|---|---|---|
| 1 MiB | 14,788, 242 | 11,164, 192 |
| 32 MiB | 5,536, 149 | 5,090, 123 |
| 256 MiB | 5,573, 146 | 4,645, 120 |

Append and fold wins everywhere except on point reads. In-place behaviour remains available as a small `MemoryBudget`.

The gain depends on the ratio of the budget to the set of changing blocks. With uniform keys over 25 TB nearly every delta
still costs its own block and table page: the 1 MiB row, 16 KB per replica, is then the estimate to use, and misses the target.

## Deltas in memory, not an index into the log

The plan was a compact index with the deltas only in the log. For the same memory that gives a much longer window. It was
not built: the log is written with direct I/O, so a point read would need one disk read for each delta of its block, a fold
would read the log back, and restart time grows with the window. The deltas stay in memory as sorted runs, one per part,
with 8 bytes of index each and no hash table.

Wrong guess: a binary search in each run is cheap enough. With about 250 runs per shard a point read took 108 µs at p50. A
2,048-bit filter per run brought it to 32 µs.

That still loaded one filter per run, and searched 9% of the runs in vain, so a busy shard's reads slowed down until its fold. The filters now have three hash functions and are
transposed: one load tests 16 runs. A read also skips the table entry of a block that has a delta. `-bench PointRead` on tmpfs, median of three alternating runs, in µs:

| Unfolded parts | 0 | 15 | 64 | 256 | 511 |
|---|---|---|---|---|---|
| One filter per run | 10.1 | 11.7 | 15.4 | 29.6 | 43.0 |
| Transposed, 32 runs to a row, from the 20th run on | 9.6 | 12.4 | 11.0 | 15.6 | 26.9 |
| 16 runs to a row, from the tenth on, and a recycled buffer (kept) | 8.6 | 9.6 | 11.1 | 15.6 | 23.9 |

A shard with fewer runs has no filter, because a page of it would be larger than they are. The first threshold left 2% of a node's samples in searches.

Each operation used to open the file and check its header, which is what detects a file that is deleted or replaced while the
node runs. That was 60% of the CPU time of a read. Wrong guess: a descriptor cache would have to give up that check. Point reads now
keep the file open, and check its link count and its header each time. Any failure repeats the read by path, and only that
read reports damage, so a descriptor can be closed at any moment. [client-cache.md](client-cache.md) has the gain.

## Large folios

The first benchmark reported 373 KB of writes per commit from `getrusage`. ext4 caches a 1 MiB write as a large folio. A later
4 KiB write accounts the whole folio as dirty, and costs time in proportion to it. Scattered 4 KiB writes and `fdatasync`, by the size
of the writes that loaded the file:

| Load write | Accounted bytes per block | CPU µs per block | CPU s to load 512 MiB |
|---|---|---|---|
| 1 MiB | 666,009 | 47 | 0.73 |
| 64 KiB | 63,680 | 14 | 0.24 |
| 16 KiB | 16,272 | 13 | 0.33 |
| 4 KiB | 4,096 | 9 | 1.16 |

Files are written in pieces of 16 KiB. `write_bytes` in `/proc/PID/io` can therefore overstate sparse folds four times. Read-ahead
also creates large folios (19,000 bytes accounted per block). `POSIX_FADV_RANDOM` prevents that, but made a cold scan four to five
times slower, so scans do not use it.

## Pacing

At first a fold ran at full speed with a flush every 2 MiB. On a quiet machine, 64 databases fell from 35,000 to 20,000-28,000
commits/s, and p99 rose from 3.9 to 9 ms, after about 60 s. The first guess was folds of idle shards. The counters showed
that the memory budget fills at that time, on all nodes together, and their disk serves about 7,000 requests/s.

Now a fold flushes after 8 requests or 512 KiB, and pauses in proportion to the flush time. Its duty cycle is 1% up to the
budget, and rises exponentially to 100% at 1.4 times the budget; writers wait at 1.5. Under a steady load memory settled at 1.13
times the budget. Blocks at most 4 apart are written as one request, which added about 20% to the folded bytes in that run.
Idle folds wait until the whole node has been idle for 5 minutes.

The gain in p99 is **not measured**: at load 75 to 105, runs without any fold varied from 44 ms to 17 s.

## Data that is larger than memory

Ten databases of 1 GB cost 507-859 µs of storage CPU and 15-26 KB of disk writes per commit. A copy at a quarter of the scale reaches the same state in a minute: 64 databases of 40 MB
in 8 processes or 12 of 240 MB in 12, uniform keys, a budget of 64 MiB, and 0.2 to 1 GB of page cache for all five nodes. It ran on 8-core VMs whose speed varied threefold, so
counts per commit are reliable and times are not.

| Share of storage CPU | 64 writers, at the start | 12 writers, with retained deltas |
|---|---|---|
| The commit log's flushes and their replies | 33% (1.0 flush per commit) | 41% (1.6) |
| Block reads, without their wake-ups | 21% | 14% |
| Folds | barely begun | 3% |

The rest is mostly sleeping and waking. Wrong guesses: folds, checkpoints and hedges. Folds are most of the bytes but little of the CPU time, and with 12 writers the nodes see no more reads than the clients miss.

### Small deltas stay in the log

A changed counter is about 25 bytes of memory, and its fold reads and writes 4 KiB. A fold for lack of memory now *retains* the blocks with the smallest deltas, up to 512 bytes each and a quarter
of the shard's memory. It merges each block's deltas into one, and appends them as one run in the entry that drops the old runs. So the format is unchanged, and a crash leaves either state. The merge includes the
deltas that arrived during the fold, because the new run follows them.

| Bytes per commit; one run each | Folded | All disk writes | Disk reads |
|---|---|---|---|
| 12 writers, before | 20,600 | 30,800 | 43,200 |
| 12 writers, retaining | 6,400 | 16,200 | 20,000 |

It gains nothing where a block rarely changes twice within several folds, as with uniform keys over 25 TB, and then logs up to a quarter of the deltas again. A run has one stamp, so
a repair that spans a fold also copies the retained blocks. If the log is damaged, the version falls to that of the last complete fold.

### The page cache is for point reads

The disk's read-ahead was 8 MiB. Folds and the scrubber, at 8 MiB/s per node, read more than the clients did, and displaced their blocks. Point reads, folds and scrubs now
use `POSIX_FADV_RANDOM`, and scrubs also `RWF_DONTCACHE`. In one pair of runs with 12 writers the hit rate rose from 14% to 25%. The second run had folded less and had a fifth more cache.

### A miss needs no goroutine

A read with `RWF_NOWAIT` that misses also starts the disk read. The poller therefore tries all requests of a batch, and then waits for the misses itself, as it does for a flush. With the nodes switching between this and
a goroutine per miss every 500 ms, storage CPU per commit fell by 9-16% with 64 writers and 6-11% with 12, and throughput changed by -2 to +7%.

The price is a lane of its own, since leases and maps must not wait for a disk: one more connection and handshake per client and node. A hit that arrives during a
wait is delayed by it, until the client's hedge at 3 ms. On a file system without `RWF_NOWAIT` one poller's reads are sequential.

### Together

64 writers, three alternating runs of 30 s after 70 s of load, on one VM. The new version includes the other changes to the commit path and the client.

| | `408b33b` | All changes |
|---|---|---|
| Commits/s | 7,330 / 5,820 / 6,080 | 10,310 / 8,730 / 7,530 |
| p99, ms | 26 / 30 / 31 | 17 / 20 / 24 |
| Storage CPU, µs | 420 / 537 / 511 | 286 / 339 / 384 |
| Disk writes per commit, bytes | 23,500 / 21,800 / 22,500 | 8,900 / 8,850 / 8,940 |
| Of those, folds | 17,000 / 14,900 / 15,800 | 1,460 / 1,300 / 1,180 |

Storage CPU stays far above 65 µs. A commit with its own disk read and its own flush wakes a node thread for each request and each disk operation, and a wake-up in these VMs costs tens of microseconds.

Tried without a visible gain: `sync_file_range` instead of a fold's intermediate flushes, with bursts of 3 requests. At 3,000 commits/s on the 32-core VM, p99 was 2.0 ms with it, 2.3 ms
without, and 3.1 ms in a run that never folded; two other runs were lost to the host's noise.

### Where the time goes, and what ages

A profile of the nodes under twelve databases of 100 MB on the real disk, with 1.2 GB of memory, at 4,200 commits/s before any fold:

| Part | Share of storage CPU |
|---|---|
| Writing and flushing the commit log | 23% |
| Replies to commits; 8% is the interrupt that wakes the client | 20% |
| Point reads: 8% starting and awaiting the disk, 6% the reply, 7% the rest | 21% |
| Waiting for, receiving, decrypting and decoding requests | 14% |
| The Go scheduler and its monitor thread | 9% |
| Checking and appending records | 3% |
| Trimming log files, checkpoint parts and the scrubber | 2%, 1.4% and 0.8% |

A commit is four requests, and each pays for its own wake-ups, so the store's own code is about a tenth. A miss repeats the checks of the file, which costs 1.3%. I left that:
a lone read could wait at once, but the node could then not count its hits.

For ageing I ran four such databases on tmpfs, on a host whose speed varied fivefold, so only counts and shares are reliable. With a budget of 16 MiB, folds were 4% of the
samples after 1.2 million commits. From the first phase of `bench/sustained.sh` to the last, reads per commit rose from 1.01 to 1.06, and the unfolded deltas stayed at 73-77 MiB.

With the default budget I alternated a cluster of 1.8 million commits with a new one, in five runs of 4 s. **The old one is slower**: 2,360 (1,330-2,860) against 2,680 (1,020-3,740) commits/s,
and 704 (626-1,104) against 531 (430-801) µs. Two causes are visible:

- Its commits make 1.56 reads instead of 0.97. The workload adds 0.8 rows per commit, and their index had grown to about the size of the cache, which each run also starts empty.
- Finding and applying a block's unfolded deltas is 11% of its samples. The folds at 512 runs bound that.

## Restart and memory

`-bench Restart`: 8,000 shards of 750 one-block stripes (6 million, in sparse files with two written blocks each) and a full budget in the
log open in 0.87 s (1.5 s at load 60), with 295 MiB of heap, nearly all of it deltas. A restart lists the directory and opens
no shard file, and nothing in memory is per stripe.

Under load a node had 0.7-1.0 GB resident, because the collector lets the heap grow to twice the deltas. It now grows by a fifth once it is near the budget. The deltas hold
no pointers, so the extra collections are cheap. In 12 minutes on five databases of 1 GB, with 245-250 MiB of deltas per node, the peaks were 436-468 MiB. Deltas can reach 1.5 times the
budget before writers wait, so a node should have 768 MiB beside its page cache.

## Damage that checksums miss

| Fault | Detected by | Result |
|---|---|---|
| Flipped bit, truncated file | block and table entry checksums | the block is lost, and patched |
| Deleted or stale file | a generation in the file's header and in the log | version 0, full copy |
| Gap in the log | consecutive serials of a shard's runs | the version of the last fold |
| Log older than the file | a stamp above `Begun` | the block is lost |

The stamp has its own checksum: a stamp flipped downward would hide a change from repair.

Wrong guess: serials can restart at 1 when a shard is dropped and created again. A fault test on real processes damaged the
tombstone, and the old runs filled the gap of the new ones. Serials and file generations now start at the end of the log.

Blocks skip the log only beyond the current version's size. There a torn write damages nothing, so `Begun` need not be flushed first.
