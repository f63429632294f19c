# Cache misses of a commit in the client

## Problem

The 300-page commit through the extension was slower than in 0.1.0, and [its breakdown](commit-stream.md#what-remains) blamed pages in another core's cache.
Meters, copy operations, admission, the watermark, handover checks and erasure had also been added to the commit path since `2281947`, each measured only alone.

## Method

The machine had a load average of 50 to 190, and two runs of one build differed by a factor of two. So `23426d3` puts the variants in one library, behind switches.
For the 300-page commit, a Python program changes the variant every three commits, against five nodes on tmpfs. A *window* is the median of 300 commits.
For the small commit, three processes of the slice draw a variant for each step of each commit, and time that step.

## What the additions cost

These are shares of the samples in one profile of each build, with four processes of the slice in a closed loop.

| | `2281947` | With the additions |
|---|---|---|
| Node: checking and indexing records | 19% | 15%. Copy operations make the records a third smaller |
| Node: erasure | | No sample |
| Client: comparing blocks, with the search for copies | 7.2% | 7.4% |
| Client: replication, with the meters of the nodes | 11.6% | 11.6% |
| Client: updating the cache | 4.8% | 6.3%. A copy reads the cached block, where a range only wrote it |

Storage CPU was 34 and 32 µs for a commit. I changed nothing on the node but the loop of its prefetch, which is now in assembly, and did not measure that alone.
Its profile is flat: 26% in log writes, 17% in records, 10% in replies, 9% in receiving and decrypting, and 6% in checkpoints.

## Prefetches

I expected the pages to matter most, and tried them first. They gained nothing. The profile then showed as many samples in the cache's lookup as in the comparison,
95% of them on two loads: the bucket and the entry. The index has no huge pages, and each block is looked up twice, with a round trip between.

| Each alone | Change of the 300-page `COMMIT` in three windows, µs of 1,080 to 1,210 |
|---|---|
| The next queued page | +33, -34, -16 |
| The next cached block | -33, -30, -16 |
| The ranges that the update will write, four blocks ahead | +45, -36, +31 |

| Comparison, ns for a block | 300 pages | Small commit |
|---|---|---|
| Before | 1,398-1,424 | 3,187-3,255 |
| The buckets of the whole queue, then its entries (kept) | 1,164-1,181 | 2,784-2,829 |
| That, and the next cached block | 831-863 | 2,631-2,654 |
| That, and the next queued page | 870-899 | 2,641-2,651 |
| The index, the queue's headers and the next cached block | 835-854 | 2,543-2,574 |
| The index, the queue's headers and both *current* blocks (kept, without the headers) | 941-947 | 2,383-2,411 |

The last row is the best for the small commit, and needs no further lookup. The headers are 3% of the step, and finding them without reading them assumes one page size.

| Update of the cache, ns for a block | 300 pages | Small commit |
|---|---|---|
| Before | 299-456 | 1,337-1,439 |
| The buckets of 16 blocks, then their entries (kept) | 264-336 | 1,004-1,074 |
| That, and a third pass for the ranges | 307-375 | 1,114-1,176 |

Together they take 160 to 240 µs off the 300-page commit, and 1.3 µs off each of the four or five blocks of a small one.

## The queue

| | Change of the 300-page `COMMIT`, µs |
|---|---|
| A second queue, which SQLite fills while Go compares the first | -14, -134, -94 alone. With the prefetches -82 to +9 in six windows |
| 256 KiB instead of 64 (kept) | -14 to -264 in twelve windows, half of them in WAL mode, of 1,490 to 2,550 |
| 2 MiB | -388 to +356 in nine windows |
| 32 KiB | -241 to +403 |
| `PREFETCHW` of the queue's next element | -228 to +784, worse in seven |
| No store to a cache entry whose priority is at its maximum | -217 to +255 |

The prototype of the second queue served one thread and ignored errors. A real one lets Go change a file's transaction while its connection runs, which no other call does.
I did not take that risk for 3% of the transaction. The last four rows were changes of a line or two, and are in no commit.

[A large queue lost before](handoff.md#a-lone-thread). I did not repeat that run without the prefetches, so I only assume that they are the difference.

## On a saturated machine

Four Python processes, one for each build, took turns of 25 commits. In six windows the prefetches alone left the 300-page commit 1.01 to 1.29 times as slow as in 0.1.0.
A lone small commit was 1.1 to 1.5 times as slow, and at `2281947` 1.2 to 1.6 times. A hand-off needs a second core, and 0.1.0 needed none.

## Result

On a quiet machine the regression [remains](earlier-figures.md#other-shapes), and three runs do not show the gains above: one build varies by 0.7 ms between runs.
The slice's client CPU time did not fall either. The gains are established only by alternation, within one process or in turns.
