# A budget for speculative reads

## Problem

One takeover made 38,000 file reads in 2 s for its warm-up, where its commits needed 1,600. Only each client limited that, so the loss of a rack multiplies it by 4,000. Disk caches that fill by extents add 300 clients that each want all of a node.

## On the node

| Option | Verdict |
|---|---|
| A lower priority alone | Point reads and records bypass the queue, so nothing would yield to them |
| Delay the reads beyond a rate | A delayed read occupies the client's transfer window, which scans and checkpoints share. It also triggers hedges, and a statement may wait for it |
| Repair's latency feedback | It needs 6 s for a baseline, and a storm is over by then |
| **Refuse beyond a rate, and serve the rest at the lowest priority** | A refusal costs no disk read, and a waiting statement continues at once with its own miss |

A refused read is not sent to the next replica. That one would begin to merge and cache its runs as if it served the shard.
One node can be the first replica of half of a database's shards, so 200 MB/s for one cache need 100 MB/s from a node. The budget is 128 MiB/s.

## In the client

No budget that suits a real node makes one useless warm-up cheap: it would have to be below 100 blocks/s. But the client has the list before it fetches anything, so it can test whether its misses are on the list.
It does so over the last 32 misses. The first threshold, 8 misses and a third, still started one useless warm-up in three opens, because the first misses are the roots and the last leaf, which always have changed. It is now 12 and 40%.

The rest of the burst was the interior pages, which I had taken for a small part. They are all needed in the end, so the first prefetch now has 512 instead of 1,024 pages, and later ones grow with the square of the misses.
A cold reader of a large database so pays more misses before it has all of them: about 1,000 instead of 256 for 32,768 pages, by that rule.

## Measurements

Five nodes on tmpfs, on 32 cores at a load average of 150 to 180, so only the counts are reliable. The database has 927 MB, and each commit inserts a random key and updates a random row.

| File reads for the first 150 commits after an open; 560 to 670 in the steady state | |
|---|---|
| Client of release 0.3.1 | 9,876 |
| The node's budget, and the first 128 blocks of the list unchecked | 2,570 |
| No unchecked block | 2,421 and 2,494 |
| Fewer interior pages at first | 1,842 to 1,943 in four runs |

The useless blocks had also displaced others: the next 150 commits had 500 misses with them, and 325 without.
With 3,000 hot rows the warm-up still starts. The first transaction of 300 updates had 39 and 27 misses, against 125 and 31 with release 0.3.1, each after the run before it.

One cold disk cache filled at 183, 201 and 215 MB/s, and at 189, 223 and 152 with its reads not marked as speculative. No read was refused, and the busiest node sent 77 MiB/s.
The machine was too busy to measure the p99 of commits beside many fills.
