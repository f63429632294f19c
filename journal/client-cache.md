# The client's cache, read-ahead and memory budget

## Problem

One process holds 133 or more databases, each far larger than memory. The cache serves reads, and it supplies the
previous content that makes a commit 808 bytes instead of 10,883. A scan must not evict that.

## Cache

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| One cache per volume | A few databases are far busier than the rest, so fixed shares waste most of the budget |
| otter | Every block would be a heap object. The host owns `GOGC`, and the default doubles the live heap. Its background eviction is also not deterministic in simulation |
| **One anonymous mapping, 64 locked partitions, S3-FIFO without the ghost queue** | No garbage, an exact size, no process-wide lock |

Written blocks and blocks that are read twice reach the protected queue. A prefetched block starts one use lower, so
the scan's own read does not promote it. `TestScanKeepsWrittenAndRereadBlocks` scans 20 times the capacity and loses
no hot block.

A closed volume leaves its blocks in the cache. A reopen uses them if the recovered checksum chain contains the
position at close and no later record has a payload. It then reads nothing from the stripes.

## Read-ahead

The window is four times what the scan has read, up to 8 MiB in requests of 1 MiB. Hits on ordinary cached blocks do
not reach the detector. The first version had two wrong guesses:

- **A table scan ascends.** SQLite reads each interior page before the leaves that precede it in the file. The jump
  looked like progress, the leaves then looked like a second scan, and a scan of 250,634 blocks fetched 486,227. A read
  anywhere in the window now continues the scan, and it fetches 250,634.
- **Scans only ascend.** `PRAGMA integrity_check` visits children from right to left. `quick_check` of 1 GB was
  stopped after 60 s. With a second detector on mirrored block indexes it takes 3.4 s.

Cold scan of 1 GB from Python, three alternating runs at load average 57-65: Picket 1.84 / 2.50 / 1.80 s, a local file
evicted from the page cache 3.41 / 4.00 / 3.88 s. The nodes' page cache was not dropped, and the disk was busy with
other work; the best local run seen at any time was 1.31 s.

## Budget

The budget has fixed parts: 10/16 cache, 5/16 backlogs, 1/16 transaction buffers. Lending between them would need a
system call for every block that the cache gives back.

The first version admitted any record of up to 3 MiB to a volume with an empty backlog. `sqlite_bench` preloads 133
databases with 2 MB each at the same moment, and peaked at 1,001 MB resident (306 MB on local files, which is SQLite's
own page caches). Now a large record reserves its memory first, and goes as chunks if there is none. Two runs peaked
at 824 and 944 MB, with at most 168 MB of live Go heap in a third.

So the budget bounds live data, not the resident size. Messages in transit and the collector's headroom come on top,
and in this burst the library added 2 to 2.5 times its budget. After the burst the live heap was 18 MB.
