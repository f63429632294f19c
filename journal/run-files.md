# Run files

## The problem

On a database much larger than the node's write buffer, a fold found about one small delta per block. It read and wrote the whole block for it, and a table page too.
With a buffer of 0.13% of the data, a commit of 400 changed bytes cost one replica 3.8 I/Os and 12 KB of writes.

## The options

| Option | Outcome |
|---|---|
| In place, keeping the smallest deltas in the log ([shard-storage.md](shard-storage.md)) | Measured below. It remains for small shards, small folds and full disks, because it needs no space |
| Two sorted, immutable run files over the existing shard file | Chosen, in `7120f40` |
| The same over immutable stripe images with inline checksums | The original plan. Not built and not measured |

I built the run files first, because they remove the scattered I/O, and left the shard file mutable. That had three benefits. A directory of 0.1.0 is already valid,
as shards without run files, so there is no migration. The log, versions, transfers and repair are the same code. And a write-back in place is safe to repeat after a power loss,
since deltas hold final bytes and stay in their run file until a later manifest is durable. Pins, shared files and the store's interface came later; see [versions.md](versions.md).
The tests that hold for any layout run once more with run files forced on.

The manifest is two file references in the shard's header, so one log entry replaces the files and releases the deltas in memory.
A damaged chunk loses only its own blocks, because the index says which they are. A damaged index or a missing run file empties the replica, as a damaged shard header does.

## Measurements

`go test ./internal/node/shardstore -run '^$' -bench SteadyState -benchtime 1x`: one replica, 1 GiB in 16 shards, a buffer of 1.4 MB, ext4 with real flushes.
The trace is synthetic: a commit replaces two rows of 200 bytes. Figures include the shard log, and CPU time includes the generator. Every block is verified at the end.
I/Os are counted at the file interface as if nothing were cached, with adjacent requests merged up to 128 KiB. They omit the file system's metadata.
The data was in fact in the page cache. Three alternating runs used 8 cores of an AMD EPYC that other jobs were loading, so the times vary widely and the counts do not.

| Per commit | Uniform, in place | Uniform, run files | Zipf, in place | Zipf, run files |
|---|---|---|---|---|
| Reads and writes | 3.82-3.84 | 0.10 | 2.82-2.83 | 0.06 |
| Flushes of files and directories | 0.24 | 0.010 | 0.18 | 0.007 |
| KB written | 12.1-12.2 | 6.1-6.2 | 8.3 | 3.7 |
| KB read | 11.5-11.6 | 5.8-5.9 | 7.8 | 3.4-3.5 |
| CPU µs, by run | 90, 58, 66 | 21, 18, 20 | 53, 41, 53 | 14, 13, 12 |
| Thousand commits/s, by run | 6, 17, 14 | 37, 105, 83 | 14, 31, 22 | 74, 99, 137 |
| Run files at the end, relative to the data | | 9-10% | | 13% |
| **Per point read** | | | | |
| Reads | 2.0 | 2.1 | 2.0 | 2.1-2.2 |
| KB read | 8.2 | 15.3-15.7 | 8.2 | 16.1-17.2 |
| CPU µs, by run | 8.0, 7.9, 6.5 | 9.8, 7.0, 10.4 | 9.2, 6.7, 6.2 | 10.3, 8.8, 8.6 |

Over three replicas that is 18 KB written with uniform keys and 11 KB with Zipf keys. The goals were 12 and 7, on real page traces.

With a buffer of a quarter of the data (`-bench 'Checkpoint/.*/budget=256' -benchtime 1000000x`, against `4f1ae1a`, three alternating runs), uniform keys went from
7.2-7.7 µs and 3.7 KB per commit to 4.7-6.4 µs and 1.5 KB. The median read that opens its files by path went from 13-19 µs to 25-29 µs.

So reads pay for the gain. I had expected a delta's inline checksum to save the table read and so to come out even. It does in requests, but a chunk of 8 KiB spans three pages.
Reads from a cold disk were not timed.

## Small shards before a large writer

Folds go oldest first, in rounds. When thousands of one-block shards filled the buffer, a large writer waited for hundreds of their folds per part.
A second task now folds the largest shards once memory passes 1.4 times the budget. In `TestSmallShardsDoNotDelayLargeWriter`, with simulated flushes of 10 ms,
20 rewrites of 1 MiB take 1.7-2.2 s, and 9.8 s on 0.1.0. The table above has this task in both modes.
My first test bounded the slowest single write with flushes of 1 ms, and hardly told the two apart: 68-203 ms against 221 ms. The likely cause is that a pause of the pacer,
up to 200 ms, is not cut short when memory runs out.

## Tests

Power loss, a kill and an I/O error are injected before each operation of four kinds of merge. A quarter of the simulation's seeds force run files,
and 5,000 seeds from 100,000 on passed. The databases of `test/fault` seldom fill the default buffer, so I also ran `TestPromisesUnderFaults` for 90 s with run files forced
and a buffer of 64 KiB: 28 faults, 43,857 commits, 6,217 run files and no violation.

## Review

By a model that did not write the change. It found no way to get a stale or wrong block, and three other faults. Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A killed fold can leave an unflushed generation in the shard file. A later fold that wrote only a run file logged that generation, so after a power loss the file looked stale and the replica was emptied | A fold logs only a generation that it has flushed | `TestPowerLossAfterKilledFoldKeepsReplica` |
| A merge checked the free space only at its start, so its output could use the space that is reserved for logs | Each write checks it, and the fold otherwise starts again in place | `TestMergeLeavesReservedSpaceToLogs` |
| One failed read lost every chunk in the rest of a merge's read-ahead of 1 MiB: all 300 blocks in the test | A chunk that fails its checksum is read again by itself | `TestFailedReadAheadOfMergeKeepsIntactChunks` |

The sweeps missed the first because they repeat the same fold after the fault, which flushes the shard file. With the fixes, 300 seeds of a variant of `TestRandomMerges`
that mixes kills with power losses passed.

Two costs follow from the code, and were not measured. A merge frees its shard's memory only at its end, so writers can time out behind the merge of a very large shard.
And a shrink that cuts off one delta of a run file rewrites the whole older file.

## Power loss on VMs

`faultcheck` ran for 125 s with 12 databases on six 2-core servers, at `abd8ca6`. The build forced run files, with a buffer of 128 KiB. It also wrote a window back only
at seven eighths of its size, because with the real threshold three quarters of this workload's folds left no run file. The faults were three power losses of all servers,
one of them with disks capped at 300 operations a second, five of one server, and a kill 5 s before one of those.

The run had 72,143 commits and 12,497 run files, 3,257 of them with a write-back in the same fold. No node logged a lost block or a lowered version, and the cluster ended healthy.
The check **failed with one violation**, outside the store: a long checkpoint error made `PRAGMA picket_status` return truncated JSON. `bfe9f60` fixes that.
With the extension of `7c060b8`, which has that fix, the same server build and faults gave 69,618 commits, 11,961 run files, no loss and no violation.
As a control, a build that omits the last flush of a run file logged 315 replicas with lost data after one power loss of all servers.
On these VMs any flush also saves all new file names, so only the unit tests cover the flush of the directory.

## Later work

[write-buffer.md](write-buffer.md) has the measurements with real SQLite, the larger buffer, and the pages that have replaced the chunks. [copy-operation.md](copy-operation.md) has the copies,
and [erasure.md](erasure.md) the deleted databases. The cost constants of `planFold` are still estimates.
