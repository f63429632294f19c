# The write buffer, and the Large shapes end to end

## The problem

[Run files](run-files.md) had been measured only on a synthetic trace. The buffer was 256 MiB on any node, a restart replayed it before the first commit,
and `fleet run large` let the nodes cache all their data. [A separate page](earlier-figures.md#large-databases) has the method and the final figures.
The figures here are single runs, per commit over three replicas. Those marked *shared* come from a machine at a load average of 40 to 120, where only counts are reliable.

The benchmark limits the page cache by evicting files in turn. A cgroup would also count the heap, which at this scale is a third of the limit, and needs privileges.

## What each change gained

| Change | Load | Before | After |
|---|---|---|---|
| Run files instead of writes in place, at the same buffer | 40 databases, uniform | 4.1 I/Os, 21.6 KB, 337 µs | 1.5 I/Os, 3.6 KB, 253 µs |
| | 40 databases, Zipf | 3.8 I/Os, 19.2 KB, 308 µs | 1.1 I/Os, 4.0 KB, 207 µs |
| | Text key; 16 databases before, 40 after | 15.1 I/Os, 48.7 KB | 5.4 I/Os, 26.8 KB |
| Folds by size times age, with coalescing (not measured apart) | Uniform; 32 databases (shared) before, 40 after | 0.047 folds | 0.012 folds |
| A delta of half a block is written back by itself | 14 databases, text key, tmpfs, shared; the first 25 s | 44.6 KB | 23.1 KB |
| | The fourth 25 s; 490,000 commits before, 350,000 after | 66.0 KB | 34.0 KB |
| Appended blocks skip a nearly full buffer | 133 databases, uniform | 0.0099 folds, 3.0 KB, 191 µs | 0.0073 folds, 2.6 KB, 161-180 µs |
| Pages of 4 KiB instead of unaligned chunks of 8 KiB | `BenchmarkSteadyState`, per point read | 15.3-17.2 KB | 8.9-9.5 KB |

The misses of a batch now share one sleep and one packet, and a block with a delta needs no check of its file's identity. Neither was measured alone.
The second is part of the row of appended blocks, and the check was 6.7% of a profile before it. [Copies](copy-operation.md) have their own page.

Folds used to take the shard with the oldest log segment first. A buffer below one segment made all shards equal, so the same few were folded after each part.
With a fixed cost per fold, the fewest folds result if a shard's turn comes with the square root of its rate, which is the order by size times age.

With a random text key, index pages are about a quarter of each window, and their splits make whole-page deltas. Windows so stayed just below their threshold while every merge copied those pages.

Inline checksums for writes in place were not built. Where nothing is folded, a miss took 1.00 disk reads, so a page cache of 5% already holds the tables, which are 0.4% of the data.
They could not save the block's own write, which is 12 KB over three replicas. With a page cache far below 0.4%, a block without a delta takes a second, concurrent read.

## A buffer of 32 GB

**Coalescing.** A shard would get thousands of parts between two folds, but a read searched each part, so a fold came at 512. The newest runs now merge per block whenever
they outweigh an older one twice. That leaves a logarithmic number, and the Bloom filters are gone. Each delta keeps its own stamp, or a short repair would copy every block in the buffer.
A run counts as at least half of its log entries, which bounds the log.

The replay must coalesce too, or it could need twice the memory. It cannot know where a fold ended until it reads that fold's entry, so it drops a run that spans the end, and reads the live parts again.

**Restart.** The node waits 1 s for the replay, and then votes without its shards. `BenchmarkRestart` replays 2.07 GB for 8,000 shards of 750 stripes in 11.6 s from the shared disk, and in 8.3 s from tmpfs,
into 2.11 GB of heap. By extrapolation 32 GB take two to three minutes, and after a restart of all nodes no database opens before that. The replay has one thread; parsing by shard in parallel is the next step.

**Indexes.** `BenchmarkIndexMemory` finds 154 MB per TB with a delta in every window of both files. I had calculated 96 MB, and did not trace the rest.

**Long merges.** A merge frees its memory at its end, so writers timed out behind one of more than 5 s.

| Option | Outcome |
|---|---|
| Run files by ranges of blocks | Bounds each merge, but changes the manifest that forks share. Not built |
| Fold into the newer file during the merge | The newer file then keeps all that the merge has taken, and is due again at once. Not built |
| Give writers a third of the merge's memory in advance, in proportion to its progress | Chosen. Memory is bounded by twice the buffer. Folds also no longer run in rounds that wait for the slowest |

## Where the CPU time goes

A profile of 133 writers with uniform keys, at 225 µs and 1.2 misses per commit (shared):

| Part | Share |
|---|---|
| Point reads in the store, of which 17 points are the kernel's file reads | 30% |
| Go's scheduler and monitor thread | 13% |
| Folds | 9% |
| Flushes of the commit log | 9% |
| Sending replies | 8% |
| Checkpoint parts | 6% |

A C program that only reads random pages on this VM sets the floor for a miss, in µs of CPU time (two runs):

| Reads per batch | As the node does it | One `io_submit`, buffered | One `io_submit`, direct |
|---|---|---|---|
| 1 | 30, 40 | 44, 42 | 42, 39 |
| 4 | 17, 19 | 23, 19 | 14, 15 |
| 16 | 12, 12 | 12, 10 | 7, 6 |

So a lone read already costs the target of 30 µs. Direct I/O would save up to 6 µs and lose the page cache, and I did not build it.

Wrong guess: the cost is waking idle cores, and falls on saturated ones. With all five nodes on two cores it went from 191 to 186 µs, at less than half the commit rate.
133 writers over five nodes leave small batches either way.

Shared files for small shards were not built. Without any fold, a commit costs 171 µs instead of 178 with uniform keys, and 127 instead of 140 with Zipf keys.
With a text key there is a fold for every 11 commits, because one checkpoint's part exceeds a shard's share of the buffer. Sharing might pay there; it was not measured.

## Open

- In a closed loop the nodes serve 1.35 reads per commit, and 1.03 at half of that rate. With hedges disabled, a smaller run went from 1.02 to 0.96. I did not find the rest.
- The bytes of run files still rose after 30 minutes, while the databases grew by two thirds at a fixed buffer.
