# The large shape after the new read path, folds and cache

## Problem

[The node's reads](node-read-path.md), [compaction](compaction-cost.md), [the node's pollers](node-commit-path.md) and [the client's misses](client-miss-path.md) were each measured on smaller loads,
and mostly on a busy machine. This is their sum in the whole shape.

## Method

An idle 32-core EPYC VM with one disk ran release 0.2.1 (`f4476c6`) and `1e2c9725` alternately, three times each. Every run verified its databases.

```sh
bin/fleet run large --databases 66 --memory-budget-mib 101 --write-buffer-mib 4.9 \
    --phase '--warmup 150s --duration 30s' --phase '--rate 50 --warmup 3s --duration 25s'
```

`1e2c9725` still had [the extension's event loop](client-commit-path.md), which was then removed because it slowed a busy server with cached databases.
In a small version of this shape on tmpfs, that loop gave a fifth more commits/s, and a quarter less client CPU at 50 commits/s. So later commits may be slower than this table.

## Results

Medians, with the ranges in parentheses.

| Load | Version | Commits/s | p99, ms | Storage CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|
| Closed loop | 0.2.1 | 14,675 (13,848-14,977) | 9.9 (9.5-10.4) | 252 (247-264) | 329 (320-346) |
| | `1e2c9725` | 18,723 (17,770-19,306) | 6.4 (6.4-7.0) | 184 (181-194) | 260 (254-273) |
| 50 commits/s each | 0.2.1 | 3,307 | 7.0 (7.0-7.1) | 554 (548-570) | 546 (542-560) |
| | `1e2c9725` | 3,302 | 5.6 (5.6-6.3) | 459 (455-467) | 369 (368-384) |

A storage core takes 5,400 commits/s instead of 4,000. That is 1.37 times, and the target is 3. The whole command, with its load and verification, took 300 s instead of 284, for an unknown reason.

## Wrong guesses

- The plan expected asynchronous direct reads to bring a miss from 75 µs to 23. They saved 8 to 13%. The 23 needs a poller that never sleeps, and five nodes at this rate sleep between packets.
- Overlapping a log's flushes gained 2 to 3% of the latency in a microbenchmark, for up to 40% more flushes.

## Open

- A profile of the whole shape on an idle machine, which shows where the remaining 184 µs go.
- The p99 at 50 commits/s is close to that of the closed loop, so it hardly depends on the load. Its cause is not traced.
- The disk cache, the run of 30 minutes, and a database of 15 GB.
