# The storage engine of a node

## Problem

A node takes 50,000 to 400,000 record writes a second from thousands of databases, and acknowledges each only when it
is on disk. Almost every record is dead within seconds and is never read. A few, those of databases without an owner,
live forever. The budget is 30-65 µs of CPU and 20 KiB of disk writes per commit, over three replicas.

## Decision

Lock objects and a record index live in memory. One log per node (`internal/node/wal`) makes them durable, with group
commit over all databases. Chunks and shard deltas have a log each, so a commit never waits behind their bytes in a batch.
[log-recovery.md](log-recovery.md) covers the format and [log-space.md](log-space.md) compaction and the full disk.

## Why there is no Pebble

The first plan used Pebble for metadata. It was not built or measured; these are the reasons.

- The epoch check has to be ordered atomically with the record. With lock objects in a second store, a fence and the
  records around it would be in two logs with two flushes and no common order.
- With records in Pebble too, each one would pass through a memtable, and possibly a table file and a range tombstone,
  for data that is read only at a takeover.
- The metadata is small: 40,000 databases on 5 of 120 nodes are 1,700 lock objects per node. The record index measured
  99 bytes of heap per record (72 bytes plus slice capacity) at 200,000 records.
- Its background goroutines and locks would have to run under the simulation's clock.

The price is a replay of the whole log at start: 0.6 s for 330 MB of live records.

## What prior art ruled out

- **An object write per SQLite page** (libcephsqlite: 250 KiB of disk writes per commit). Hence one shared log.
- **A file per database.** Group commit cannot span files.
- **Retrying or ignoring a failed flush.** libcephsqlite let failed writes pass as synced. Here the first failure stops the
  log and fails every waiter.
- **"No such entry" from a disk that lost data** (BookKeeper issues 2612 and 4812). A damaged log makes every group on
  the node blank, and a record whose payload is corrupt keeps its header and answers `StatusCorrupt`.
- **Checksums over content only** (TigerBeetle's misdirected writes). They also cover the position and the run.

## How to write: measurements

The development VM (ext4 on virtio) was shared and busy, with a load average of 13 to 65. Three runs of
`BenchmarkCommit` were useless for latency: the same variant had a p50 of 169, 752 and 201 µs. The table comes from a
variant of it that alternates between the five logs every 20 flushes, so that all see the same noise. Entries have 1,600
bytes. Each cell is the p50 of append plus flush in µs, for three runs.

| Variant | 1 entry per flush | 32 entries per flush | Disk bytes per entry, 1 / 64 writers |
|---|---|---|---|
| **Direct, recycled files, 4,096-byte padding** | 275, 221, 313 | 428, 307, 607 | 4,524 / 1,730 |
| Direct, recycled files, 512-byte padding | 286, 227, 331 | 439, 311, 670 | 2,472 / 1,672 |
| Buffered write and `fdatasync` | 303, 247, 353 | 442, 318, 659 | 4,524 / 1,728 |
| Growing, files zeroed in the background | 270, 224, 327 | 431, 305, 670 | 8,298 / 3,386 |
| Growing, files only allocated | 418, 338, 496 | 658, 461, 894 | 4,104 / 1,685 |

The disk bytes are from `BenchmarkCommit`. With one writer, 420 of them in the first three rows are the zeroing of
one-time growth in a short run.

- **Direct against buffered:** buffered takes 10-13% longer for one entry and 3-9% for 32, and makes two system calls instead
  of one. In the quietest run of the benchmark one writer used 97 against 85 µs of CPU per commit. The buffered variant
  remains in the benchmark only.
- **Padding:** 512 bytes nearly halves the bytes of a lone commit and saves 3% of them under load. It is not faster. I expected to use it
  here, because the device accepts 512-byte direct writes, but it reports a physical block of 4,096 bytes: a short write
  would rewrite a physical sector that holds acknowledged data. The log pads to the physical block size, whichever it is.
- **Zeroed against allocated files:** the first write to an allocated extent also commits file system metadata, which
  costs 50% more latency. Zeroing doubles the bytes while a log grows, and nothing once it recycles. So the commit log
  zeroes (in 256 KiB writes, with no visible effect on p50), and the bulk logs do not: 2 GiB of chunks wrote 1.002 times
  their size, in 4.1 s.

A commit makes one system call, two if its batch crosses a segment boundary. The log allocates nothing and hands off to no
other goroutine, unless entries arrive during a flush: then a background goroutine writes the next batch while the first
caller sends its replies. `PutRecord` makes one small allocation, in package codec.

## Not solved

A separate log does not isolate commits from bulk writes on the same device. While eight writers stored chunks at
520 MB/s, the p50 of a lone commit rose from 0.9 to 2.3 ms (one run, busy machine).
