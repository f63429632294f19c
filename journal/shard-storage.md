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

`go test ./internal/store/shardstore -run '^$' -bench Checkpoint -benchtime 400000x`: one replica, 1 GiB in 16 shards, in the page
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

There is no descriptor cache. Each operation opens the file and checks its header, which is what detects a file that is
deleted or replaced while the node runs. That is 60% of the CPU time of a read in a node's profile, and 13 µs for the whole
read of a cached block in the benchmark. A cache would have to give up that check.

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
times slower, and is not used.

## Pacing

At first a fold ran at full speed with a flush every 2 MiB. On a quiet machine, 64 databases fell from 35,000 to 20,000-28,000
commits/s, and p99 rose from 3.9 to 9 ms, after about 60 s. The first guess was folds of idle shards. The counters showed
that the memory budget fills at that time, on all nodes together, and their disk serves about 7,000 requests/s.

Now a fold flushes after 8 requests or 512 KiB, and pauses in proportion to the flush time. Its duty cycle is 1% up to the
budget, and rises exponentially to 100% at 1.4 times the budget; writers wait at 1.5. Under a steady load memory settled at 1.13
times the budget. Blocks at most 4 apart are written as one request, which added about 20% to the folded bytes in that run.
Idle folds wait until the whole node has been idle for 5 minutes.

The gain in p99 is **not measured**: at load 75 to 105, runs without any fold varied from 44 ms to 17 s.

## Restart and memory

`-bench Restart`: 8,000 shards of 750 one-block stripes (6 million, in sparse files with two written blocks each) and a full budget in the
log open in 0.87 s (1.5 s at load 60), with 295 MiB of heap, nearly all of it deltas. A restart lists the directory and opens
no shard file, and nothing in memory is per stripe.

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
