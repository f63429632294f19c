# The slowest 1% of commits

## Problem

The large shape had a p99 of 5.6 ms at only 50 commits/s for each database, against a target of 2.5. `server` had 18.6 ms at 400/s against 6, and `slice` 12.8 at 50/s against 5.6.
I expected folds, checkpoints and zeroing on the shared disk to be the cause. **They are not. Background work causes about a fifth of the large shape's p99, and little of the others. The targets are not met.**
The largest background causes were reads, which nobody had suspected.

## Method

A temporary patch of `e93131ad` wrote the interval of each transaction, miss, commit and disk operation, and the last 3 ms of each collection, to shared memory. Variants changed every 0.5 s within one run.
The figures are single runs on an idle 32-core VM, with five nodes on one virtio disk. The large shape had 66 databases of 300,000 rows. A variant's p99 varies by about 5%, and in `server` at 400/s by a quarter.

The host matters more than any variant. On another VM a flush took 0.14 ms instead of 0.28, and the same code had a median of 1.1 ms instead of 1.9, and 29,800 commits/s instead of 18,500.

## The budget

As p50 and p99, in ms:

| | `large`, 50/s | `large`, closed loop | `server`, 400/s | `slice`, 50/s |
|---|---|---|---|---|
| Transaction, from its scheduled start | 1.96, 5.0 | 3.56, 6.8 | 3.71, 21.6 | 3.39, 10.3 |
| Waiting for the timer and for the database's previous transaction | 0.06, 2.3 | | 1.97, 21.9 | 0.09, 6.0 |
| From BEGIN to the end of COMMIT | 1.85, 4.1 | 3.55, 6.8 | 1.79, 3.6 | 3.06, 8.1 |
| A miss | 0.39, 1.15 | 0.83, 2.5 | | |
| Its disk read | 0.14, 0.56 | 0.26, 1.06 | | |
| Waiting for the quorum | 1.01, 2.8 | 1.73, 3.8 | 1.51, 3.2 | 2.56, 6.3 |
| One flush | 0.28, 0.88 | 0.43, 1.5 | 0.31, 0.85 | 0.43, 1.25 |

- **The disk is a fifth of the median.** Most of the rest is the running flush at the last of three nodes, and wake-ups. Waking one thread by a timer takes 53 µs here, and 220 at the p99.
- **`server` is a queue.** A database commits serially, in 1.8 ms of each 2.5. Only a lower mean shortens that tail, or group commit.
- **`slice` is short of processors.** It keeps 23 of 32 cores busy, and a timer's wake-up has a p99 of 1 ms.
- **The bare replicated append misses 2.5 ms too.** With 66 writers at 50/s it had a median of 1.06 to 1.14 ms and a p99 of 2.53, 2.55 and 2.63, without SQLite, misses or checkpoints. With 133 at 400/s it fell behind in all three runs.

## What the slowest 1% overlap

The share of all transactions, and of the slowest 1%, that met the operation within one median duration after BEGIN:

| Operation | `large`, 50/s | `server`, 25/s | `server`, 400/s | `slice`, 50/s |
|---|---|---|---|---|
| The commit log's compaction, reads of up to 1 MiB | 3.6%, 22% | 2.8%, 74% | | |
| Scrubbing, reads of up to 1 MiB | 8.1%, 25% | | 0.4%, 1% | 4.0%, 11% |
| The shard log's flushes for checkpoints | 5.0%, 13% | 4.5%, 3% | 12%, 27% | |
| A node's collection | 1.4%, 8% | 0.7%, 23% | 2.7%, 26% | 2.1%, 15% |
| A fold's write of a run | 2.3%, 11% | | | |
| Truncating a log file, with `discard` | 0.1%, 7% | | | |
| The client's collection | 0.1%, 3% | | 0.1%, 3% | 0.3%, 0% |
| Zeroing a log file, in a run whose log grew | 0.3%, 12% | | | |
| The p99 from BEGIN, of all and of those that met none | 4.1, 3.5 | 3.0, 2.2 | 3.6, 3.35 | 8.1, 7.65 |

At a low rate a flush has one or two records, and four fifths of its sector are padding. The dead bytes are then always above three times the live ones, so compaction read back nearly every byte
that the log wrote, 21 MB/s. It did so in bursts of a whole segment, into new buffers.

## Options

The p99 of the large shape, in ms. Rows of one run are comparable.

| Run | Variant | 50/s | Closed loop | Verdict |
|---|---|---|---|---|
| 1 | Unchanged | 5.01 | 6.85 | |
| 1 | No scrubbing | 4.92 | 6.32 | Only a bound |
| 1 | Scrubbing and compaction read 128 KiB at a time | 4.56 | 6.64 | Kept |
| 2 | Padding starts no compaction, up to four sectors for each live entry | 4.73 | 6.38 | Rejected |
| 2 | That, and zeroing in writes of 128 KiB with pauses of 1 ms | 4.54 | 6.18 | Pauses kept |
| 2 | Both, and reads of 128 KiB | 4.83 | 5.93 | |
| 2 | Those three, and a pause of 1 ms after each read of the scrubber | 4.44 | 6.28 | Rejected: it would sleep with the shard's lock |
| 2 | Those three, and a checkpoint writes one shard at a time | 4.57 | 5.84 | Rejected: `slice` had 11.2 and 15.6 against 10.3 and 12.1 |

Sparing the padding ends the reads, but the logs of a smaller run grew by 480 MB, which they had to zero, and which a restart and a takeover must read. Small reads gain as much without that.

Compaction now reuses one buffer. It and the zeroing pause for four times a request's duration, unless they lag behind the appends, the disk is nearly full, or an erasure waits. Zeroing keeps its writes of 256 KiB,
so its highest rate is unchanged. Its gain is within the noise here, and `slice` and `server` showed none; it rests on the overlaps above and on [earlier pairs](node-commit-path.md#rejected).

The three kept changes have run together only on four cores of a busy machine. In four alternating pairs of `server --rate 25`, the p99 was 2.2, 4.4, 2.5 and 3.3 ms before, and 3.9, 1.2, 5.0 and 1.2 after.
Other work used that disk, so the pairs decide nothing. Storage CPU was 159 to 190 µs before, and 184 to 192 after.

Three ways to flush, as the p50 and p99 of the wait for the quorum, in ms. The host was busier in these runs.

| | `server`, 25/s | `server`, 400/s | `slice`, 50/s |
|---|---|---|---|
| Unchanged | 1.01, 2.7 | 1.77, 3.9 | 3.59, 10.6 |
| On another goroutine, while the poller reads on | 1.06, 2.3 | 1.82, 3.8 | 3.52, 11.4 |
| `io_submit`, and one sleep | 0.97, 2.9 | 1.61, 4.5 | 3.20, 9.4 |
| `io_submit`, and spinning | 0.83, 2.2 | 1.31, 4.6 | 3.41, 16.4 |

None is kept. Spinning takes 50 to 110 µs off a flush, but occupies most of a core on each node. One sleep lowers the median by 4-11%, and raised the p99 in two of three.

## Not built

- A node whose write buffer is full probably collects after a fifth of its heap: `server` went from one collection a second to seven. More garbage would take at most 3% off the p99 from BEGIN, for 200 MB on each node.
- I/O priorities. The disk has about ten requests in a queue of 256, so the kernel's scheduler has nothing to reorder. Nothing gives the log priority on a saturated disk.

## Open: the bytes written at a low rate

At 50 commits/s the large shape's disk gets 13,061 bytes per commit at `90bcacbe`, and 12,440 in release 0.2.1. That is neither explained nor fixed.

These are the nodes' own counters, per commit, from one run of each version on four cores of a saturated machine. The shape had the same budgets and 66 databases,
but only 30,000 rows each, so its folds differ. It ran for 25 s at 50 commits/s, after 12 s of a closed loop.

| Source | 0.2.1 | `a8f679b9` |
|---|---|---|
| Commit log, with padding and zeroing | 7,133 | 7,357 |
| Of that, copies by its compaction | 286 | 413 |
| Shard log | 904 | 513 |
| Shard files | 1,256 | 783 |
| Run files | 91 | 199 |
| All bytes | 9,384 | 8,851 |
| Flushes of the commit log | 1.48 | 1.56 |

The total does not rise at this size, but the commit log's bytes and flushes do. Its compaction copies less than one byte per commit in the closed loop.
At the low rate, padding counts as dead bytes, so it copies records that the next checkpoint would free. Later checkpoints probably cause the additional copies.

The copies grew by 127 bytes, a fifth of the full shape's difference. The rest could be in the folds of larger shards, or in the file system's metadata, which these counters omit.
