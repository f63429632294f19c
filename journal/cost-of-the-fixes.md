# What the fixes of release 0.2.1 cost on the commit and read paths

`bin/fleet run SHAPE --warmup 1s --duration 4s` ran on an otherwise idle 32-core VM, three times each for release 0.2.0 (`013bf48`) and for `b2dbfbe`, alternately.
Cells give the median and the range. The VM waited for its host's CPUs during the first run of each, which makes the ranges wide.

| Shape | Measure | 0.2.0 | `b2dbfbe` |
|---|---|---|---|
| `slice` | Commits/s | 168,000 (123,000-172,000) | 164,000 (101,000-176,000) |
| `slice --journal-mode wal` | Commits/s | 180,000 (81,000-196,000) | 167,000 (100,000-179,000) |
| `lone` | p50, ms | 0.49 (0.49-0.86) | 0.51 (0.49-0.76) |
| `wide` | p50, ms | 2.3 (1.7-4.2) | 1.9 (1.7-2.0) |
| `cold` | p50, ms | 0.41 (0.39-0.57) | 0.42 (0.37-0.42) |
| `reopen` | p50, ms | 4.7 (4.1-6.4) | 4.9 (4.5-5.1) |

Each median lies inside the range of 0.2.0, so these runs show no cost, and would miss one of a few percent. They precede the lease's check of restarted nodes, and have no faults.
