# Erasing deleted rows

## Problem

A log frees an entry without overwriting it, and recycles its files. After 100,000 deletions, 45 files still had a marker row, and their number did not fall in the following 160 s.

## Options

| Option | Result |
|---|---|
| Compact every log after a deletion | The shard log can hold 32 GB, and the chunk log a whole `VACUUM`. Used for the commit log only, whose records live for about a minute |
| Encrypt each shard's deltas, and destroy the key | Not built. It needs a key store whose loss is a loss of data, a flush for each new shard, and a cipher pass on every batch |
| Zero dead entries in place | Used for the chunk, hint and shard logs. It costs one read and two writes for each run of adjacent entries, and 16 bytes of memory for each shard log entry. Commit records are too small and too many |
| Tell the nodes about each deletion | A node that has left a group, or that a log has left, is not told. So the commit, chunk and hint logs erase whatever is freed, and the shard log whatever a drop or an emptying frees |

Details that mattered:

- **The delay is the optimization.** A busy log overwrites its recycled files within seconds. Requests wait 40 to 90 s, and then only what is left is zeroed.
- **An erased entry is marked by one byte,** which is durable before its payload changes. A new header could straddle two sectors. Rewriting a sector that a live entry shares relies on
  a torn write leaving each sector old or new.
- The mark voids the checksum, so stale bytes in a recycled file could pass as an erased entry. Replay accepts one only directly after a valid entry, below the manifest's durable end.
  My first check required the exact position, and called a log damaged whose start was a segment boundary after padding.
- An idle commit log has one incomplete segment. Padding it would write 8 MiB for each erasure, so the log's start moves inside the segment instead.
- Spare segments are zeroed in pieces of 256 KiB between two flushes. A lock on the file would have been on every commit's path.
- A replica that has missed a deletion and a new creation is never empty. It erases its old content when a batch or a transfer has replaced every block.
  At first a restart forgot this; [the log now records it](purge-and-watermark-review.md).

## Measurements

Five nodes on one shared 32-core VM at a load average of 60 to 90, so the latencies only compare with each other. Both builds ran at the same time, once.
`picket bench --databases 16 --rows 1000 --poisson` ran for 150 s after 110 s of warm-up, while a loop imported and deleted five databases about every second. Bytes are sums over the nodes.

| Commits/s | Erasure | Commit log written | Of that, copied | Shard log written | p50 | p99 |
|---|---|---|---|---|---|---|
| 32 | Off | 251 MB | 0.3 MB | 35 MB | 2.9 ms | 26 ms |
| 32 | On | 251 MB | 0.4 MB | 51 MB | 2.8 ms | 28 ms |
| 1,600 | Off | 1,823 MB | 65 MB | 108 MB | 4.9 ms | 1,644 ms |
| 1,600 | On | 1,851 MB | 62 MB | 124 MB | 4.9 ms | 1,535 ms |

The logs write 5% and 2% more. The machine's own stalls would hide a small change of the p99.

After the last of 100,000 deletions, no file had the marker at 96 s. After the upgrade of a 0.1.0 cluster with deleted databases, none had it at 94 s.
I did not measure a deletion with gigabytes in the shard log. Its entries are erased one run at a time, from 50 s after the deletion on.
