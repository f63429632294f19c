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
