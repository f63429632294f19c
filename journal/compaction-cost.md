# The cost of compaction

## The problem

In the Large shape, folds and write-back took 88 of 321 µs of storage CPU per commit, and checkpoint requests with the shard log 23 more.
Each fold created a run file, flushed it and its directory, flushed the log, and removed the previous file. In a shard of gigabytes it wrote each delta about ten times.

Unless a section says otherwise, the figures are single runs on five cores of a 32-core VM at a load average of 40 to 130, on ext4 without a journal.
Counts and bytes are reliable. Times are inflated, so the rows of a table ran at the same time.

| Roofline, from a C program | CPU µs | Elapsed µs |
|---|---|---|
| Create a file of 32 KiB, flush it and its directory, and remove it | 239 | 1,306 |
| Durable direct write of 32 KiB that extends a file | 108 | 653 |
| The same over existing blocks | 42 | 361 |
| Direct read of 32 KiB | 27 | 169 |
| Direct read or write of 1 MiB | 86 | 760 |

I recorded the parts that one replica got from `fleet run large` (8 databases, a million commits) and `large-index` (4 databases, 225,000 commits),
and replayed them one at a time into a store with the same share of write buffer. A checkpoint of about 300 commits has five parts below 1 KB, two of 40 KB for the index,
and one of 100 KB with the new blocks. There is a fold for every three parts. So the cost is per operation, not per byte.

## The options

| Option | Outcome |
|---|---|
| Several runs in a shard's newer run file, whose gaps are reused | Chosen. A fold is one write, and forks, erasure and damage still concern one shard's files |
| One file and one flush for the folds of many shards | Not built. It saves at most the 42 µs of that write, or 1.5 µs per commit, and needs a collector and the erasure of free space |
| Leave the deltas of a lazy replica in the log | Not built. A restart would replay many write buffers |
| A third run on the replica that serves reads | Not built. By calculation it saves three copies, or 0.6 µs per delta, and costs a miss 0.2 more reads, or 1 µs, unless the runs are cached |
| Merge eagerly on all replicas | Built, and kept as `FoldEagerly`. See below |
| Merge lazily where there are no reads | Chosen. The replica's own count of reads decides, so zones and failovers need no protocol |

Only a file that this process has written for this shard, and that no fork shares, is written again. That one rule covers files of earlier releases, bad sectors, and entries of unknown outcome.
So there is no migration: a file of version 2 is read as one run until a merge replaces it.

## The recorded parts

Per commit, for three replicas, in the last quarter of the uniform trace and the second half of the other. A third of the shards had reads. The delay of parts was off, since the replay has one writer.

| | CPU µs | Log flushes | Run bytes | Shard file bytes | All bytes | Run files, share of the data |
|---|---|---|---|---|---|---|
| Uniform, before | 77 | 0.126 | 3,420 | 2,050 | 7,820 | 1% |
| Reused file, eager everywhere | 50 | 0.108 | 4,300 | 1,710 | 8,280 | 5% |
| Lazy without reads | 41 | 0.106 | 2,970 | 1,260 | 6,480 | 9% |
| Text key, before | 270 | 0.325 | 23,600 | 7,890 | 39,300 | 4% |
| Reused file, eager everywhere | 210 | 0.247 | 25,200 | 7,700 | 40,300 | 13% |
| Lazy without reads | 176 | 0.242 | 17,100 | 7,240 | 31,800 | 18% |

The price is space. These shards have 12 MB, and most of that space is gaps. A shard starts a new file when its run files would exceed a third of its size.

## Large shards, and a failover

`BenchmarkSteadyState` has one replica, and commits of two rows of 200 bytes. The small shards got 2.4 million commits, and the large one 4.8 million. The first row of 2 GiB ran at another time than the other two.

| Shards | Policy | Fold µs per delta | Bytes written per commit | Disk reads of the first misses | Run files, share of the data |
|---|---|---|---|---|---|
| 16 of 64 MiB | Eager | 4.0 | 6,790 | 1.8 | 11% |
| | Lazy | 2.5 | 3,660 | 2.2 | 15% |
| One of 2 GiB | Before | 5.0-5.7 | 7,580 | 2.0-2.1 | 9-10% |
| | Eager | 4.7 | 7,550 | 2.1 | 10% |
| | Lazy | 1.9 | 3,300 | 2.9 | 20% |

One eager and two lazy replicas of the large shard write a delta to run files about five times, by the totals, instead of eleven.
After a failover its misses took 2.9 reads instead of 2.1, for all of the 40,000 reads that followed without a write. With writes, the next fold ends that.
Deltas of a few bytes put a block into more runs, up to the limit of 17. That case was not measured.

A copy of a record still takes about 370 ns in the eager merge, against 29 ns in memory. A third of the fold is in the kernel. The largest items of the rest are the first
accesses to the input and output buffers, which I take for cache misses after the transfers of the virtual disk.

## The other changes

| Change | Gain by itself |
|---|---|
| Direct I/O for run files, still with a new file for each fold | 89 to 79 µs in the last quarter of the uniform trace, and nothing in the first |
| The fold's log entry shares the flush of a later part | One log flush for every two folds, in the first table |
| Small parts of a busy node wait 2 ms for each other | 0.65 to 0.45 log flushes per part, with 16 databases on five nodes |
| Ranges are merged directly, and linked by slot instead of sorted | The merge proper went from 9.3% to 4.1% of the replay's samples |
| Write-back and scrubbing use direct I/O from 64 KiB on | Scrubbing took 30 instead of 76 ms per second on five nodes |
| A merge for a shard with reads uses and fills the read cache | No read of a run file in `TestMergeKeepsRunsOfShardWithReadsInCache`. Not timed |
| A small fold pauses before it takes its shard's locks | Not measured |
| The log's compaction uses incremental folds | Not measured |
| A bound of each table's stamps, in memory | A search for changes reads no unchanged table, for 8 MB per TB |

Wrong guess: merging as bytes with large direct I/O would be the main gain. For these shards it was a tenth, and the file operations were the rest.
The memory of the indexes in [operations.md](../docs/operations.md#memory-of-a-node) is calculated from 48 bytes per window and run, not measured.

## End to end

With `fleet run large --databases 16 --memory-budget-mib 25 --write-buffer-mib 1.2`, after a minute, `perf` assigned 14 of 295 µs per commit to folds and write-back,
and 19 to checkpoint requests and the shard log, with their replies. That run had 3,400 commits/s, so its databases were younger than those of the full large shape, and folded less often.
The largest remaining items are the flush of the shard log (5 µs), appended blocks with their own flush (4), the write-back of single blocks (4) and the run's write (3).

## Tests

`TestPowerLossAndKillAtEveryWriteOfIncrementalFolds` loses blocks if a fold does not wait for the previous fold's entry. `TestRandomIncrementalFolds` passed 400 seeds.
A store that the previous code had written, with 120 run files, took further parts and folds on ext4, and then passed verification.
