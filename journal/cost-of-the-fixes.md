# What the fixes of release 0.2.1 cost on the commit and read paths

`bin/fleet run SHAPE --warmup 1s --duration 4s` ran on an otherwise idle 32-core VM, three times each for release 0.2.0 (`013bf48`) and for `c025335`, alternately.
Cells give the median and the range. The VM waited for its host's CPUs during the first run of 0.2.0, which widens those ranges.

| Shape | Measure | 0.2.0 | `c025335` |
|---|---|---|---|
| `slice` | Commits/s | 192,000 (155,000-193,000) | 184,000 (183,000-186,000) |
| `slice --journal-mode wal` | Commits/s | 197,000 (184,000-206,000) | 199,000 (197,000-200,000) |
| `lone` | p50, ms | 0.50 (0.47-0.57) | 0.50 (0.46-0.54) |
| `wide` | p50, ms | 1.8 (1.7-1.9) | 1.9 (1.8-2.0) |
| `cold` | p50, ms | 0.40 (0.38-0.40) | 0.41 (0.39-0.42) |
| `reopen` | p50, ms | 4.3 (4.2-4.6) | 4.3 (4.2-4.6) |

With a rollback journal, the saturated rate is about 4% lower than in the two undisturbed runs of 0.2.0. The medians of `wide` and `cold` are 6% and 4% higher, with overlapping ranges.

The same comparison for `942210a` is noisier: the VM waited for its host's CPUs for 11 to 78 s in the runs of 0.2.0, and for 2 to 34 s in the others.

| Shape | Measure | 0.2.0 | `942210a` |
|---|---|---|---|
| `slice` | Commits/s | 157,000 (150,000-180,000) | 164,000 (150,000-166,000) |
| `slice` | p99, ms | 24.6 (24.2-27.3) | 31.1 (30.9-31.6) |
| `slice --journal-mode wal` | Commits/s | 170,000 (150,000-187,000) | 189,000 (179,000-199,000) |
| `lone` | p50, ms | 0.56 (0.48-0.58) | 0.47 (0.46-0.56) |
| `wide` | p50, ms | 2.1 (1.8-2.1) | 1.8 (1.7-2.1) |
| `cold` | p50, ms | 0.40 (0.39-0.45) | 0.41 (0.37-0.44) |
| `reopen` | p50, ms | 4.8 (4.8-4.9) | 4.3 (4.0-5.0) |

Only the p99 of `slice` with a rollback journal is outside the noise: 26% higher at saturation. Its cause was not traced.

The runs have no faults. [Python's wrappers](bugs/bug-connectors-still-hide-failed-commits.md#cost) have their own figures.
