# Checkpoint interval against takeover time

## Problem

A long interval coalesces more, so the shards do less work. But the backlog is client memory, and a new owner reads
all of it before its open succeeds.

## What coalescing saves

`go run ./bench/deltas`, per commit. A record holds 3.2 blocks and 808 bytes.

| Commits per checkpoint | Bytes | Blocks, 10,000 rows | Blocks, 1,000,000 rows |
|---|---|---|---|
| 16 | 648 | 1.80 | 1.90 |
| 64 | 506 | 1.18 | 1.34 |
| 256 | 382 | 0.72 | 0.95 |
| 1,024 | 299 | 0.41 | 0.76 |
| 4,096 | 243 | 0.18 | 0.63 |
| 16,384 | 227 | 0.09 | 0.52 |

Bytes approach the 200 new bytes of each transaction. On the large table, the count of blocks falls slowly after
1,000 commits.

On a cluster (the runs of [delta-encoding.md](delta-encoding.md), on an overloaded machine), a threshold of 64 KiB
instead of 2 MiB raised storage CPU from 227 / 257 / 225 to 359 / 311 / 324 µs per commit, and client CPU from
276 / 333 / 310 to 355 / 359 / 383 µs. Disk bytes were lower with 64 KiB (5.8-7.1 KB against 7.7-9.4 KB). That was
unexpected and is not explained; the runs last only 8 s.

## What the backlog costs a takeover

Time of `Manager.Open` after an owner released its lease without a checkpoint. Five opens each, five nodes on one
shared machine.

| Commits in the backlog | Backlog in memory | Median | Range |
|---|---|---|---|
| 1 | 0.04 MB | 11 ms | 9-16 ms |
| 400 | 0.55 MB | 15 ms | 14-21 ms |
| 1,600 | 2.1 MB | 31 ms | 21-37 ms |
| 6,400 | 8.2 MB | 84 ms | 70-197 ms |

## Decision

Takeover costs about 10 ms per MB, which is nothing beside a 10 s lease. Memory sets the limit: 133 databases share
80 MiB.

- A checkpoint starts at 2 MiB, or at three quarters of the volume's share if that is less. The threshold is multiplied
  by a random factor in [0.5, 1.5), so that databases with equal loads do not checkpoint in step. The effect of that
  factor on p99 was not measured.
- An idle backlog of 64 KiB is written after 1-6 s, and any other after about 30 to 90 s ([fleet-scale.md](fleet-scale.md)). An empty one has no timer.
- Commits wait at 8 MiB, or when the total is full and their volume is above its threshold.

The first plan was a fixed timeout for that wait. It would fail healthy commits behind the checkpoint of a 50 GB
transaction. Every request of a checkpoint has its own timeout, so a checkpoint either progresses or fails: a commit
now gives up only if it has waited 4 s and the last attempt has failed. A shard that succeeded is not sent again when
another shard's batch is retried.

The overlay is dropped once the shards have it, before the lock object is updated. In the other order, an update with
an unknown outcome could free chunks that reads still need.
