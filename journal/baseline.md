# Baseline

Commit `af6e79f` is the first at which `make demo` and `picket bench` work from start to finish.
Later versions are measured against it.

## Method

A 32-core AMD EPYC VM with one virtual disk. A new default cluster (5 nodes, 3 monitors, TLS, real flushes)
for each of three rounds. `picket bench` with its defaults: rollback journal, 10,000 rows, Zipf 0.99, 2 s of
warmup, 10 s measured, 16 databases per client process. Every run verified.

**The machine was not quiet.** Builds and test suites shared its cores and its disk: the load average was 31 to 94.
Throughput and latency below are therefore a lower bound, and vary by a factor of 2.5 between rounds. To compare
a later version, build `af6e79f` again and run the two alternately. Network bytes, and disk bytes at equal throughput, carry over.

## Results

CPU is in µs and traffic in bytes, per commit. Storage figures are sums over the nodes.

| Flags | Round | Commits/s | p50 ms | p99 ms | p99.9 ms | Max ms | Storage CPU | Client CPU | Network | Disk | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `--databases 1` | 1 | 1,090 | 0.79 | 2.6 | 12 | 39 | 834 | 437 | 3,815 | 17,008 | 31 |
| | 2 | 671 | 1.11 | 7.1 | 14 | 25 | 874 | 467 | 3,702 | 19,120 | 43 |
| | 3 | 1,103 | 0.74 | 3.6 | 7.5 | 22 | 609 | 364 | 3,657 | 18,751 | 80 |
| `--databases 64` | 1 | 29,879 | 1.85 | 6.1 | 14 | 34 | 94 | 279 | 3,428 | 4,865 | 31 |
| | 2 | 15,180 | 3.44 | 16 | 33 | 53 | 106 | 224 | 3,165 | 5,760 | 58 |
| | 3 | 11,684 | 4.56 | 19 | 34 | 63 | 121 | 219 | 3,001 | 6,238 | 93 |
| `--databases 64 --rate 400` | 1 | 14,904 | 1,485 | 7,013 | 7,181 | 7,248 | 134 | 329 | 3,397 | 4,604 | 34 |
| | 2 | 14,808 | 5,000 | 8,523 | 8,657 | 8,724 | 109 | 210 | 3,363 | 5,068 | 80 |
| | 3 | 15,067 | 7,013 | 8,724 | 8,791 | 8,791 | 106 | 214 | 3,319 | 5,101 | 94 |
| `--workload wide` | 1 | 209 | 4.26 | 15 | 28 | 35 | 2,672 | 3,985 | 16,648 | 26,990 | 33 |
| | 2 | 267 | 3.10 | 13 | 36 | 79 | 1,389 | 2,715 | 16,683 | 27,118 | 84 |
| | 3 | 258 | 3.39 | 13 | 21 | 37 | 1,709 | 3,226 | 16,683 | 27,090 | 88 |

The roofline reference (a 1.6 KB record to three processes, without SQLite, TLS or checkpoints), run at the end of each round:

| Writers | Commits/s, rounds 1, 2, 3 | p50 ms | p99 ms | Replica CPU, µs per commit |
|---|---|---|---|---|
| 1 | 578, 540, 648 | 1.30, 1.40, 0.89 | 8.3, 8.8, 12 | 1,301, 739, 1,024 |
| 64 | 32,613, 25,618, 36,130 | 1.59, 2.00, 1.51 | 7.3, 9.3, 5.3 | 21, 20, 18 |

On the quiet machine the reference gives 1,279 and 57,700 commits/s.

## Reading

- 64 databases at 400 commits/s (25,600/s offered) are **not sustained** on the loaded machine. The latencies
  in those rows are queueing from the scheduled start.
- At 64 databases storage CPU is 94-121 µs per commit against a goal of 30-65, and client CPU 219-279 against 150.
- The disk figure leaves out most of the work of folding deltas into shard files: a node holds up to 256 MiB of
  them, which 12 s of load does not fill, and databases of 2 MB have few distinct pages. A sustained figure
  needs a longer `--duration` and more `--rows`.

## A wrong guess

The three fixed-rate runs all ended near 15,000 commits/s, and a fourth fell to about 2,000, so the fixed-rate mode
seemed to have a limit of its own. Three alternating pairs of 3 s on a later commit showed none: 23,033, 21,014
and 22,572 at the fixed rate, against 23,988, 23,258 and 22,537 in a closed loop. In the same minute the reference
ranged from 8,225 to 61,141 commits/s, so other users of the machine can account for swings of that size.

## A C client

`sqlite_bench.c`, the load generator for the comparison with other systems, runs unchanged through `libpicket.so`
and verifies. Single runs of 3 s on a later commit of the same hour, at a load average of 43 to 59:

| Workload | Databases | Commits/s | p50 ms | p99 ms |
|---|---|---|---|---|
| small | 1 | 473 | 1.21 | 20 |
| small | 16 | 12,400 | 1.15 | 3.5 |
| small, WAL | 4 | 3,277 | 1.12 | 3.4 |
| small, 100/s each | 8 | 800 | 1.32 | 4.7 |
| wide | 1 | 320 | 3.07 | 5.1 |
| read (client cache warm) | 1 | 144,624 | 0.006 | 0.011 |
