# The disk cache

## Problem

In the `large` shape each commit reads one leaf from a node. An app server's memory holds at most a few percent of its databases, and its SSD can hold a large part of them.
The app server must stay stateless, and its disk may be full, damaged, slow or hung.

## When a block is written

| Option | Verdict |
|---|---|
| After each fetch and each commit | Reasoned: a commit changes three or four blocks, most of which the next commit changes again. With the fetch that makes five writes for one useful block |
| Only after a fetch | Reasoned: this workload updates each leaf that it reads, so the cache would stay empty |
| **When the memory evicts it** | Kept. One write for each miss, with the latest content, and none for a block that stays in memory |

It also needs no rules of its own for takeovers, clones, truncations, settled commits or readers. `blockcache` calls the lower tier under the key's lock in `Put`, `Update` and `Remove`, and the keys have the same namespaces.
So both tiers together behave as one larger block cache. A fetch looks its blocks up while it takes its snapshot, and the result passes the same check against later commits as a node's reply.

The checksum is in the index, not in the file. A checksum beside the block would accept an older version after a lost write.

## Where it is written

For uniform keys and a cache of half of the data:

| Option | Hits if each read block is updated | Writes for each miss |
|---|---|---|
| **A circular log** | 1 − e^(−1/2) = 39%, because an update leaves a dead copy. Measured: 37 to 39%, and 48% without updates | 1/64, of 256 KiB |
| The log, admitting only enough new blocks to write half as much | Calculated: 32% | 1/128 |
| A fixed slot for each block | Calculated: 50% | 1/2 to 1, of 4 KiB at a random offset |
| A log that copies live blocks forward | Between 39 and 50% | Several times the bytes, near 50% |

Only the log is built. The 11 further points would save the nodes about 2 µs for each commit, by the measurement below, and cost the client a disk operation for most misses.
Blocks are never written again to renew them: one that stays in use costs one miss for each pass over the file.

The index has buckets of 16 entries, each with a tag of 4 bytes, a position of 4 and a checksum of 8. An entry expires by its age, so overwriting a segment touches no entry. With five entries for four blocks that is 5 GiB for each TiB.
Tags of 2 bytes would save an eighth, but their false matches would look like a damaged disk. No cache above 3.3 GiB has been run.

## Reads

Even the submission of a read can block on a hung disk, and the dispatcher serves all databases. So a goroutine of the cache submits the reads, and one timer ends those that are overdue.

`fleet run large --workload read --databases 32 --rows 46000 --memory-budget-mib 10 --write-buffer-mib 1 --page-cache-percent 100`, in three alternating runs of 5 s on four cores of a loaded machine, in µs for each query:

| | Client | Storage |
|---|---|---|
| No disk cache | 38, 42, 40 | 16, 18, 18 |
| A cache for all data, with a goroutine for each read | 42, 40, 37 | 0.7, 3.9, 0.2 |
| **The same with io_uring** | 42, 37, 33 | 3.9, 0.5, 0.7 |

The two runs with 3.9 µs each had a stall of 60 ms, and sent 6 and 11% of their reads to the nodes.
Wrong guess: a local read saves the client much. Its cost is in the wake-ups and the predictions, which both paths have.

## The target is missed

The target for `fleet run large --databases 66 --memory-budget-mib 101 --write-buffer-mib 4.9 --cache-size-mib 3300` was a fifth of the storage CPU time of release 0.2.1.
These are single runs of 20 s after a warm-up of 90 s, on four cores of a loaded machine, with the cache on the nodes' disk. The counts are reliable, and the times only indicate.

| For each commit | Block reads | Storage CPU, µs | Client CPU, µs | Commits/s | p99, ms |
|---|---|---|---|---|---|
| Release 0.2.1 | 1.01 | 102 | 118 | 15,200 | 10.2 |
| No disk cache | 1.00 | 72 | 93 | 20,700 | 7.1 |
| With the disk cache | 0.63 | 65 | 96 | 21,300 | 6.8 |

That is 0.64 of release 0.2.1. A read now costs a node about 19 µs, so even a cache for all data would leave 53. The rest is the commit log, checkpoints and folds, which no client's cache changes.

The cache is full after 845,000 misses, which take 40 s at that rate. With `--key-skew 1.1`, on the 32 smaller databases, a cache for half of the data lowered the block reads from 0.53 to 0.26.
