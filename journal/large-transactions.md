# Transactions larger than a record

## Problem

A bulk load, `CREATE INDEX` or `VACUUM` of 5 GB must run in a 512 MB process in linear time, and a takeover right
after it must be as quick as any other.

## Design

- Beyond 16 MiB, dirty blocks go to an unlinked sparse file at their own offsets. The index is one bit per block.
- The commit uploads chunks of about 1 MiB, eight at a time, and then a record that indexes them.
- The index holds each chunk's first and last block, not its block list. A list for a scattered 50 GB transaction
  would not fit in one record. The price is that a read inside a chunk's range fetches the chunk, until the checkpoint
  has finished. At up to 21 bytes per chunk, the limit is 96 GiB per transaction.
- A chunk holds blocks of one shard. The shards of a checkpoint then run independently, and each chunk is read once.
- Small commits continue during that checkpoint. The next chunked commit waits if more than 64 MiB is outstanding.

## Measurements of the first version

Debian's Python and SQLite, rows of 1 KB, five nodes and the client on one disk, load average 54-69 from other work.
1 GB, three alternating runs, in seconds:

| | Insert | Commit | Close (checkpoint) |
|---|---|---|---|
| Local file | 4.70 / 4.38 / 4.95 | 1.05 / 1.66 / 0.96 | 0 |
| Picket | 4.26 / 4.22 / 4.32 | 4.79 / 4.38 / 5.31 | 4.97 / 5.87 / 4.42 |

Up to the end of `COMMIT` that is 1.4 to 1.6 times the local time. With the checkpoint it is 2.4 times, which misses
the target of 2. Picket writes the data seven times to this one disk: the spill file, three chunks, three stripes.

| Operation | Peak resident size |
|---|---|
| Load of 1 GB | 168-183 MB |
| Load of 2 GB | 211 MB |
| `VACUUM` of 2 GB | 366 MB (450 MB with 16 transfers in flight instead of 8) |

A later run of 5,000 MiB (`sqlite-wal.md`) had a peak resident size of 419 to 450 MiB, with no memory limit set.
At `0e469a7` the writer then ran in a cgroup limited to 512,000,000 bytes, page cache included, with SQLite's temporary files on disk. It passed once in each mode:

| 5,000 MiB | Load | `CREATE INDEX` | `VACUUM` | Peak resident size | Kill to first read, with the 10 s lease |
|---|---|---|---|---|---|
| DELETE | 40 s | 21 s | 54 s | 421 MiB | 8.4 s |
| WAL | 72 s | 30 s | 78 s | 422 MiB | 7.9 s |

Opening after the writer exited without a checkpoint took 0.09 s for 1 GB
and 0.08 s for 2 GB, against 0.03-0.06 s for a clean database.

## Overlapping the phases

Two changes followed, and were measured together. Each affects its own column.

- **Early upload.** An aligned range of 1 MiB goes out as soon as all of it is in the spill file. The commit indexes the
  chunks whose blocks were not written again, and uploads the rest. The protocol is unchanged: an unindexed chunk is
  what a crash during a commit always left, and the next checkpoint frees it. To bound that space, only one transaction
  per LSN uploads early. A transaction stops once it has overwritten a quarter of its chunks. A rollback waits for the
  uploads in flight.
- **Checkpoint from the spill file.** The file stays open until the checkpoint. A chunk is encoded again from it, and
  used only if it has the chunk's checksum. Scattered chunks, and all chunks after a takeover, are downloaded as before.

One million rows of 1 KB from one recursive `INSERT`, three alternating runs, load average 38-60, in seconds:

| | Insert | Commit | Close | Total over local |
|---|---|---|---|---|
| Local file | 5.73 / 5.50 / 5.20 | 0.84 / 0.69 / 0.80 | 0 | |
| Before | 5.30 / 5.51 / 5.08 | 6.27 / 4.29 / 3.96 | 10.02 / 4.70 / 4.11 | 3.3 / 2.3 / 2.2 |
| After | 8.68 / 5.64 / 4.63 | 0.16 / 0.20 / 0.14 | 4.44 / 3.63 / 4.27 | 2.0 / 1.5 / 1.5 |
| Before, nodes on tmpfs | 4.73 / 3.89 / 4.40 | 3.39 / 2.28 / 2.33 | 8.32 / 3.52 / 2.88 | 3.3 / 2.1 / 2.6 |
| After, nodes on tmpfs | 5.76 / 4.85 / 4.68 | 0.21 / 0.09 / 0.09 | 2.42 / 1.83 / 1.86 | 1.7 / 1.4 / 1.8 |

The tmpfs ratios are against a local file on tmpfs. The uploaded bytes stayed at 973 MiB, and the resident size at 160-174 MB.

`picket db import` of that database, in MiB/s:

| Nodes on | Before | After |
|---|---|---|
| tmpfs, load 38-60, three alternating runs | 61 / 119 / 140 | 154 / 161 / 195 |
| tmpfs, load about 25, one run | 146 | 258 |
| One shared disk | 90 (98 earlier) | 114 (88 and 100 later) |

On the shared disk the import misses 200 MB/s, and cannot reach it: the device received about 7 GB for each import,
other work included, and `dd` wrote 840 MB/s to it.

## Tried and dropped

- Verifying an import after its checkpoint, from the stripes, saves 1 GB of disk reads and no time: 83 and 89 MiB/s
  against 88 and 100.
- Parts of 3 MiB on top of that gave 107 and 112 MiB/s, but triple the memory of each batch.
