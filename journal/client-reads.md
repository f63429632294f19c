# Fewer round trips for cold reads

## Problem

SQLite waits for each page before it asks for the next. Overflow chains, scans through an index and the first transactions of a new owner
therefore took one round trip per page. The cache could not grow with a working set, and a burst of large transactions exceeded the documented memory.

## Method

Python with the extension, a new process for each run, and five nodes on tmpfs. All shared 8 cores with other tests, at a load average of 45 to 90, so I steered
by misses. One database has 50,000 blobs of 10 KB. The other has 4.5 million rows, 1 GB, and an index on a random key. The kernel had no `netem`, so nothing here has a real network's latency.

| Cold reads | Misses, 0.1.0 | Now | Seconds, 0.1.0 | Now |
|---|---|---|---|---|
| 20,000 rows through the index | 20,203 | 173-179 | 2.9-3.9 | 0.68-0.83 |
| 10,000 random blobs | 26,412 | 2,588-2,620 | 3.8-5.9 | 2.1-2.6 |
| A scan of 225 MB, median of 15 | 5 | 5 | 0.361 | 0.346 |
| 300 updates among 3,000 adjacent pages, before the limit of 64 misses below | 310 | 57 | 0.10 | 0.11 |
| 300 updates among 3,000 scattered pages, after a crash | 550 | 414 | 0.17 | 0.49 |
| The next 400 commits of five updates | 1,672 | 942 | 0.63 | 0.67 |

The goal of five times the speed is met in round trips, and missed in time: about 4 times for the index, and 2 for the blobs. The index scan kept
almost four of the client's cores busy. A third of the blobs' samples were the kernel's first touch of the grown cache. **Scattered hot pages gain little, and their first
transaction was slower in that one run**, because the prefetches shared cores with the nodes.

`fleet run cold` has a median p50 of 0.428 ms against 0.426 in five runs. `fleet run large` with 8 databases and a budget of 12 MiB has 1.02 block reads per commit in both.

## Design

- **A scan through an index** is three table leaves that follow the row IDs of an index leaf. Each further row ID gets a goroutine that descends the table.
  The table is the root in `sqlite_schema` whose descent ends at the leaf just read, so no SQL is parsed. This works in a cache of 2.5 MiB.
- **An overflow chain** has its length in its leaf, and is requested as consecutive pages. Once most misses are followed by adjacent reads, the leaf's own request covers them.
  That leaves one round trip of three for a blob of 10 KB. The rest of the gain needs room in the cache.
- **Neighbors** are the 1 MiB around a miss, if one of the last 64 misses was there too. The first version remembered 1,024 extents and had only the process's rate limit. It fetched
  44,038 blocks for the 300 scattered updates. An allowance of 32 blocks for each read cut that to 17,946. Remembering only 64 misses raised the blobs' misses from 1,177, but
  by calculation keeps a uniform load on 50 GB at one extent per 800 misses.
- **After a crash** the recovered memtable names the pages that changed last, and they are fetched in parallel. A clean close leaves no such list.

[scattered-reads.md](scattered-reads.md) has since replaced the lookups, the rule for neighbors and the warm-up.

## Sequential scans

The glue waited for Go after every eighth prefetched block. It now reports 128 at a time and does not wait. Wrong guess: that alone would restore the speed of 0.1.0. The median stayed at 0.40 s against 0.36.
The hash table of a cache that may reach 8 GiB had 8 MiB, and the profile showed more TLB shootdowns: a bucket is read before it is written, so its page faults twice. It now has 2 MiB, which are populated in advance.

## The default cache

| Option (reasoned; only the last was built) | Verdict |
|---|---|
| A fraction of the memory | 192 processes would take it 192 times, and one bulk load would fill it |
| The same, divided by a count of processes | Containers hide processes from each other, and an idle one would have a full share |
| **Grow with misses, while half of the memory is available** | It needs no coordination. The first processes get the most, and the cache does not shrink |

`TestLargeTransactions` with 700 MiB peaks at 335 MiB.

## Memory in a burst

133 threads each fill a database of 8 MB and rewrite it. The figures are the peak in MiB beyond the 308 of local files. The rule in the docs, with a cache of 532 MiB, allows 841, and 911 in WAL mode.

| Step, cumulative; one or two runs | Rollback journal | WAL |
|---|---|---|
| 0.1.0 | 1,163 | 979 |
| The journals of a process share 16 MiB, instead of 2 MiB each | 1,043, 1,194 | 1,066, 1,009 |
| At most 8 reads download a chunk at a time. Replies had held up to 206 MB | 976 | 906 |
| A journal that spills returns its pages to the kernel | 861, 868 | 919, 912 |
| A write queue of at most 256 KiB instead of 512 | 826, 831 | 893, 871 |
