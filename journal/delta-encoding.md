# Byte-range deltas, whole blocks and compression

## Problem

A small transaction writes about four pages and changes a tenth of their bytes. Every logged byte is sent three
times, written three times, and then sent and written again by the checkpoint. The target is under 20 KiB of disk
writes per commit over all replicas.

## Encodings, offline

`go run ./bench/deltas` runs the small transaction of `sqlite_bench` 20,000 times on 10,000 rows and encodes the
pages that SQLite wrote. It uses WAL mode, so page 1 is mostly absent: 3.2 pages per commit, against 4.2 in rollback
mode. Times include the block checksums. One run on a shared 32-core VM at load average 11:

| Encoding | Bytes per commit | Encoding time |
|---|---|---|
| Whole blocks, runs of zeros elided | 10,883 | 2.3 µs |
| Whole blocks, s2 | 9,923 | 10.2 µs |
| Whole blocks, zstd (fastest) | 8,531 | 36.2 µs |
| **Deltas** | **808** | **2.4 µs** |
| Deltas, s2 | 778 | 3.7 µs |
| Deltas, zstd (fastest) | 764 | 5.0 µs |

With 1,000,000 rows every size is within 2% of these.

The comparison costs no more than the copy that it replaces. It skips equal 256-byte segments with `bytes.Equal`,
walks the others by 8-byte words, and trims each range to the byte.

Compression saves 4-5% of a delta record and takes 1.5 to 2 times as long to encode, so there is none. It was built
only in `bench/deltas`. This workload's payloads are random letters and hexadecimal digits. Bulk loads of real text
would compress better; that was not measured, and chunks have a format byte for it.

## Deltas against whole blocks, on a cluster

`picket bench --databases 16 --rate 300 --duration 8s`, five nodes, three alternating runs. The whole-block build has
the cache lookup in `appendDelta` disabled, so it takes the path of an uncached block. The machine was at load average
68-82 from other work: CPU figures are inflated and comparable only with each other, and latencies are not usable.

| Per commit | Deltas | Whole blocks |
|---|---|---|
| Network bytes | 3,241 / 3,283 / 3,181 | 42,283 / 42,740 / 42,567 |
| Disk bytes | 7,684 / 9,403 / 8,356 | 45,389 / 46,060 / 45,946 |
| Storage CPU, µs | 227 / 257 / 225 | 361 / 308 / 346 |
| Client CPU, µs | 276 / 333 / 310 | 378 / 372 / 440 |

Whole blocks miss the disk target by more than a factor of two and win nothing. They remain as the encoding of
uncached blocks, new blocks and chunks.

## The commit path in the client

`BenchmarkSmallCommit` (4 blocks, checkpoints included, no network) takes about 10 µs and 3 allocations. In its first
version `memmove` was 36% of the profile: each block was copied out of the cache for the comparison, and back in after
the commit. Now the comparison runs under the cache partition's lock, and the commit applies the delta to the cached
block. Three alternating runs, in µs per commit:

| Goroutines | Copying | In place |
|---|---|---|
| 1 | 12.5 / 7.9 / 10.8 | 10.6 / 10.5 / 10.4 |
| 16 (wall time) | 9.8 / 7.5 / 6.4 | 6.7 / 5.2 / 3.6 |

With one goroutine the gain is within the noise. In a profile of `sqlite_bench` with 64 databases, the volume's own
work is then about 15% of the client's CPU, no function of it is above 1%, and waiting for cache locks is 0.5%.
