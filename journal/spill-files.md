# Temporary files: a checksum for every block

## Problem

`write` succeeds once the page cache has the bytes. If the write-back then fails, as on an exhausted thin device, only `fsync` reports it, and a later read
returns zeros or older content. Nothing synced or verified Picket's temporary files. With part of such a file zeroed, 0.1.0 committed 315 of 1,000 rolled-back
updates, because SQLite takes a zero page number for the end of its journal. It also reported success for commits from a zeroed transaction file or WAL.
A local database is safe from the first case, because SQLite syncs its journal.

## Options

| Option | Verdict |
|---|---|
| `fsync` before the first read | Not built. It forces short-lived data to the disk, and misses damage that the device does not report |
| A checksum beside each block in the file | Not built. A lost overwrite leaves an older block with a valid checksum, and a lost first write looks like a hole |
| A CRC-32C of each 4 KiB in memory | Kept, as `internal/client/spillfile`. It takes 1 MiB for each GiB of a dense file |

- A journal stays in C memory up to 2 MiB. Beyond that C keeps its latest run of writes, up to 128 KiB, because SQLite writes each page in three calls.
  A read never flushes that buffer, so a rollback needs no space on a full disk.
- Statement journals, sorter files and temporary databases went to the default VFS. Their bytes reach the database through `ROLLBACK TO`, `CREATE INDEX`
  and `VACUUM`, so they now use the journal's code. The default VFS still chooses their directory.
- An unreadable WAL page fails the database's connections. The page may be committed, and a new connection then finds it in the cluster.
- An import lets SQLite recover a copy of the source. Checksums taken after the recovery would approve whatever SQLite had read, and a zeroed WAL frame only
  ends the recovery early. So that copy has a small VFS of its own over the same files.

## Cost

100,000 rows of 950 bytes through the extension, in seconds. Three alternating runs on a shared machine, with a load average of 6 on 32 cores.

| Statement | 0.1.0 | With checksums |
|---|---|---|
| Insert all rows | 0.75, 0.78, 0.69 | 0.71, 0.60, 0.75 |
| Update all rows | 0.43, 0.41, 0.45 | 0.28, 0.27, 0.28 |
| Roll that back | 0.56, 0.53, 0.54 | 0.61, 0.62, 0.65 |
| `VACUUM` | 0.99, 0.87, 0.88 | 0.74, 0.70, 0.78 |

The write buffer saves more than the checksums cost. A rollback is slower: its unaligned reads each verify whole blocks.
