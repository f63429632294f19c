# Scattered reads and hot pages

## Problem

[The first prefetchers](client-reads.md) saved round trips, but little time. An index scan sent one request for each row. A new owner knew only the pages that changed
after the last checkpoint. And `bench/reads/cold_reads.py` showed a regression: 1,000 random rows of 1 GB took 0.74 s against 0.21 s in 0.1.0, because two of 64 random misses
often share an extent. That fetched 48,481 blocks for 1,378 misses.

## Steps

Five nodes on tmpfs, on 32 cores at a load average of 30 to 110. Times vary by a factor of two, so I steered by counts. [A separate page](earlier-figures.md#cold-reads) has the final runs.

| Change | Workload | Before | After |
|---|---|---|---|
| One request for up to 64 blocks, and descents level by level | `index` | 19,797 requests, 3.2 s of client CPU | 1,120 requests, 1.4 s |
| The scan continues into the next index leaf, which it finds through the parent | `index` | 375 misses | 16 |
| Extents need a density of misses, not a repeat | `point` | 48,481 blocks | 1,629 |
| Interior pages are fetched together | `point` | 1,507 misses in 0.1.0 | 1,005 |
| Replicas list their recent blocks; with the interior pages | `hot`, first transaction | 394 misses | 55 |
| The miss that starts the warm-up waits for those lists | `hot`, first transaction | 55 misses | 15-23 |
| A node serves up to 16 blocks from the open file, not 4 | One miss of `blobs` | 550 µs | 250 µs |

Batching alone made the index scan no faster: 1.0 s against 0.7 s, at a higher load. Each index leaf still started with several dependent round trips.

## The list of hot pages

| Option (only the last was built) | Verdict |
|---|---|
| In the checkpoint | Kilobytes in the commit traffic class, on five members, for every checkpoint |
| An object of its own | A new format, with its own repair and deletion |
| **Ask the replicas, whose write buffers have the recent deltas** | Nothing is stored. It lacks pages that are only read, and a fold empties it |

## Wrong guesses

- Two misses per extent seemed enough to fetch all extents. 3,000 hot pages in 1 GB reach that, and 400 commits then took 2.2 s instead of 0.45, for 161,823 blocks. An extent costs as much
  CPU time as some 25 misses. The rule is now four, and a miss of a large row counts twice.
- I took the blobs' time for the first touch of the cache, which was 28% of one profile. A timeline showed that 40% passed before any extent was fetched, in the slow misses of the table's last row.

## What remains

`blobs` is 3.5 to 5.5 times as fast as in 0.1.0, against a goal of 5. About 900 misses precede the transfer of 500 MB. Starting it earlier would slow a program that reads only 500 values.
The transfer causes about 50 collections, and one run with `GOGC=800` shortened it by a third. Reply buffers could be reused.

`picket bench --workload cold` has a median p50 of 0.333 ms against 0.299 in eight alternating runs. The prefetchers are under 2% of the client's profile. [A review](stripe-review.md#cold-point-reads) found twice as many collections.
