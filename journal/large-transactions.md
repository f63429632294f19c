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

## Measurements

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

5 GB was not run, for lack of disk space. Opening after the writer exited without a checkpoint took 0.09 s for 1 GB
and 0.08 s for 2 GB, against 0.03-0.06 s for a clean database.

## Not built

- Uploading chunks while the transaction still runs would overlap the commit column with the insert column. It needs
  a way to free the chunks of a transaction that rolls back.
- The checkpoint reads the chunks back from the nodes. Keeping the spill file until then would save that transfer.
