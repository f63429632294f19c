# The client on data far larger than its cache

## Problem

In the `large` shape a commit cost the client 306 µs, and a miss about 55 µs of that. The misses also caused over a third of the nodes' CPU time.
The figures below are from four cores of a loaded machine, so the counts are reliable, and the times only indicate.

## What a commit reads

A transaction inserts a row with an index entry, and updates a random row. Its table has 25,000 leaves below 60 interior pages, and the cache had 245 blocks for each database.

| Cause | Requests for each commit |
|---|---|
| The updated row's leaf | 1.0. No cache of 1% can change that |
| Index leaves and interior pages | 0 at first. The index gains a leaf every 290 commits, and outgrows the cache |
| Diffs and checkpoints | 0: a page that is not cached is logged whole |
| Extents and other speculative reads | Only while the cache has room. With a small index, a run has 1.00 reads for each commit, hedges included |
| Checkpoints | 0.098 parts on the nodes, which is 0.033 batches. With 8 shards that makes one write of the lock object for about 245 commits |

Wrong guess: speculative reads waste much. The waste was in the cache. It had five eighths of the budget, and a quarter of it held leaves that are never read again. So 47% of the budget held reused blocks.

## Fewer misses

A model drives the real cache with that workload, behind an LRU cache of 120 pages for SQLite. Misses for each commit, after 40,000 and 75,000 commits to each database:

| | Uniform keys | Zipf | Three random indexes | Existing pages logged whole, uniform, at 75,000 |
|---|---|---|---|---|
| Before | 1.22; 1.62 | 1.01; 1.23 | 2.93 | 0.013 |
| An adaptive probation queue from 1/32, and a table of evicted blocks | 1.02; 1.42 | 0.84; 1.11 | 2.87 | 0.035 |
| **The same from 1/16** | 1.02; 1.43 | 0.81; 1.09 | 2.87 | 0.026 |
| Only 300 blocks instead of 245 | 1.02; 1.40 | 0.82; 1.07 | 2.88 | 0.002 |
| **Both** | 1.00; 1.22 | 0.69; 0.93 | 2.83 | 0.010 |

A short probation queue evicts pages that SQLite still has, and their next change is logged whole. That set its lower limit.

The additional blocks are borrowed from the memtables, which reserve 5/16 of the budget for a stall of the checkpoints, and use under half of that.
[client-cache.md](client-cache.md) rejected lending, because it expected a system call for each returned block. The cache now drops the end of its mapping with one call.
So the shape's cache is no longer exactly 1% of the data, although its budget is the same.

The product, with three databases of full size and a budget of 5 MiB, has these reads for each commit. Each is one run.

| | Before | After |
|---|---|---|
| `large`, commits 60,000 to 80,000 | 1.31 | 1.04 |
| The same with Zipf keys | 1.04 | 0.82 |
| `large-index`, commits 10,000 to 20,000 | 2.22 | 2.16 |

The gain is largest while the index is about as large as the cache. In the model it is down to 11% at 150,000 commits.

## One replica for each shard

Reads went to a group's first member. That position is uneven: 46 to 57 of 256 groups on five nodes, and 15 to 28 of 64 on three. It now rotates with the shard's index.

One read that lost to its hedge diverted all reads of that node for a second, and a late append did so until the next probes. Both would send many reads to replicas that compact lazily.
Appends no longer count, and reads only if they are missed repeatedly. The first version failed a regression test, in which a silent replica cost two waits of 2 s. A wait of 50 ms now counts at once.

## The path of a miss

A miss passed SQLite's thread, the dispatcher, a worker, the read poller, the worker again, and SQLite's thread. It started a timer, and allocated contexts, a collector and a signal.

| Option | Verdict |
|---|---|
| Finish the ordinary read on the poller | Reasoned: it can wait for the lease, a spill file or another request, and would stall all databases |
| **The poller only fills the cache, and SQLite's thread reads it again** | Kept. All checks of the lease and the snapshot are those of a hit. Any failure leads to the ordinary read |

The dispatcher encodes all misses that it finds, and then writes once to each node. One timer covers all reads in flight, and fires about every 3 ms.
A read that is overdue is repeated, to its node and the next at once. Decoding the reply still allocates two small objects.
The Go driver has no dispatcher, and keeps the ordinary read on its own thread. So does a reader without a lease.

`fleet run large --workload read --databases 32 --rows 23000 --memory-budget-mib 8 --page-cache-percent 100` has 0.97 misses for each query. These are three alternating runs at a load average
of 130 to 205, in µs for each query, SQLite's own work included:

| | Packets for each query | Client | Storage |
|---|---|---|---|
| A worker for each miss | 0.72 | 92, 74, 88 | 42, 33, 39 |
| No worker, and a write for each miss, as on 120 nodes | 0.70 | 62, 84, 88 | 31, 38, 44 |
| **No worker, and a write for each node** | 0.37 | 59, 63, 62 | 26, 27, 27 |

Wrong guess: the worker is the main cost. On cores that are never idle, most of the gain comes from shared packets, which a large cluster hardly has. The packets are counted as the nodes' socket reads.

Open question: a miss creates no task of the event loop, so one thread makes all their sends and wake-ups, which may limit a process's rate of misses.
A variant whose `FinishFetch` starts a job for the wake-up took 52 and 60 µs against 60 and 63 on the same four loaded cores, with more context switches. That decides nothing, so it is not kept.
None of these changes has been timed by itself on an idle machine.

In a profile of point queries, the page lists of the read-ahead took 11.7% of the client's time, all on the dispatcher. Decoding an interior page in one loop, and skipping the lists whose range excludes the block, left 6.4%.

## The default size

| Option | Verdict |
|---|---|
| Raise the limit of 8 GiB | Reasoned: the first process takes everything, and a later program finds no memory. The hash table also had at most 512 Ki buckets |
| **Up to four times the available memory beyond half of all** | Kept. Switches divide their buffers by such a threshold. It needs no count of processes, which containers hide |

In the test, with simulated readings, one cache reaches 40% of 64 GiB. A second one then gets within 25% of its size in a minute. No real cache above 8 GiB has been run.
The table grows by linear hashing, one bucket at a time. Shrinking drops blocks by their address, whatever their use.

## Readers without a lease

Each had its own namespace in the cache. A namespace now belongs to a position of the log. Transactions at that position share it, and an unused one moves forward with the log.

If a checkpoint trims the records in between, the reader starts a new namespace. A query for 300 unchanged rows in 80 MiB then had 300 misses.

| Option | Verdict |
|---|---|
| Ask the nodes which blocks have changed since a position | Reasoned: it needs a new request, and a proof that the position is in the same history |
| Compare all cached blocks when the transaction starts | Reasoned: a point query would wait for the whole cache |
| **At the first miss in a stripe, list its checksums, and move the matching blocks** | Kept. The backup already has the request, and a matching checksum needs no proof |

That query now has 21 misses, and takes 23 to 24 ms instead of 34 to 46, on loopback and four shared cores.
Wrong guess: a list costs about as much as a miss. It takes 1.1 ms, or eight misses, so fewer blocks than that are fetched again. The gain grows with the cached share of a stripe, which is 1.5% here.

Wrong guess: the deadline of 30 ms bounds that request. It did not interrupt the hedge delay of 250 ms, so with a paused node 300 point queries took 295 and 797 ms.
The hedge delay is now a third of the time until the deadline, and they take 32 to 48 ms.
