# Figures of earlier releases

The manual of release 0.2.1 had these measurements. They were not repeated for 0.3.0, whose figures are in [the manual](../docs/performance.md), with the method. "Now" means the build that was measured.

## Other shapes

The target is to be no slower than release 0.1.0. The two ranges overlap in every row but the last.

| Shape | Picket | Release 0.1.0 | |
|---|---|---|---|
| `lone`, p50 in ms | 0.53 (0.47-0.55) | 0.52 (0.50-0.53) | The client's CPU time is 3 times as high, because the extension spins between calls |
| `wide`, p50 | 1.98 (1.65-2.38) | 1.47 (1.25-1.81) | **Missed** in all three pairs of runs. The Go driver takes 1.54 (1.38-1.55) |
| `cold`, p50 | 0.42 (0.38-0.45) | 0.39 (0.34-0.42) | **Missed** in two pairs. The client's CPU time is 2.1 times as high |
| `reopen`, p50 | 4.4 (4.2-5.2) | 4.7 (4.6-5.7) | |
| `processes`, p99 | 16 (12-82) | 11 (10-78) | **Missed** in all three pairs. In the worst, the hypervisor took 2.6 and 4.9 cores |
| Takeover of 133 databases, s | 9.0 (9.0-9.5) | 10.6 (10.0-10.8) | Until the successor has committed to the last one |

The extension passes calls to a second thread. Without an idle core, a lone commit takes [1.1 to 1.5 times as long](../journal/commit-prefetch.md#on-a-saturated-machine) as in release 0.1.0.

With 1,500 threads the extension commits 2.2 (2.1-2.3) times as often as with 133, and the Go driver 1.04 (0.82-1.21) times. The target is 0.9, which **one run of the driver misses**.
On a machine with 8 cores, at `f0ac611`, the extension also missed it, with 0.85.

## Peers

This comparison predates commit streams. It has alternating runs of 3 s at commit `82f0a84` on a busier host, with the same SQL and durable commits. CPU and disk bytes are per commit, over all replicas.

| Workload | System | Commits/s | p50, ms | p99, ms | Storage CPU, µs | Disk, kB |
|---|---|---|---|---|---|---|
| small, 1 database | Picket | 1,320 (1,270-1,510) | 0.71 (0.61-0.73) | 1.51 (1.38-1.57) | 828 (699-833) | 22 (18-22) |
| | libcephsqlite | 147 (147-177) | 5.88 (5.30-6.07) | 9.73 (8.24-12) | 18,500 (14,800-19,100) | 310 (293-333) |
| | dqlite | 302 (278-353) | 3.41 (2.40-3.48) | 6.21 (6.11-7.04) | 4,320 (3,640-4,510) | 75 (73-76) |
| | Local SQLite | 3,590 (3,310-3,750) | 0.24 (0.23-0.25) | 0.65 (0.61-0.80) | | 21 (21-21) |
| small, 64 databases | Picket | 23,900 (19,900-28,700) | 2.55 (2.11-3.03) | 5.43 (4.39-6.62) | 81 (72-89) | 4.8 (4.7-5.4) |
| | libcephsqlite | 1,970 (1,720-2,240) | 30 (26-34) | 75 (64-79) | 7,710 (6,530-8,110) | 223 (221-239) |
| | dqlite | 1,260 (1,020-1,400) | 26 (26-28) | 516 (462-618) | 2,850 (2,840-3,320) | 260 (148-282) |
| | Local SQLite | 12,400 (12,300-15,400) | 4.05 (3.34-4.24) | 9.42 (8.96-10) | | 22 (21-22) |
| wide | Picket | 273 (260-288) | 3.62 (3.38-3.83) | 4.95 (4.89-5.43) | 2,460 (2,310-2,650) | 69 (57-85) |
| | libcephsqlite | 2.3 (2.2-2.4) | 143 (123-144) | 1,200 (1,140-1,380) | 1,700,000 (1,660,000-1,840,000) | 39,100 (35,500-39,900) |
| | Local SQLite | 89 (87-105) | 6.22 (5.59-6.52) | 32 (29-32) | | 2,400 (2,400-2,410) |
| cold (reads) | Picket, through the driver | 1,670 (1,580-2,080) | 0.53 (0.43-0.54) | 1.29 (1.09-1.91) | | |
| | libcephsqlite | 284 (276-314) | 3.50 (3.13-3.62) | 5.46 (4.72-5.52) | | |

With 64 databases Picket commits 1.9 times as often as unreplicated SQLite, 12 times as often as libcephsqlite, and 19 times as often as dqlite.

- Local SQLite 3.40.1 is unreplicated, in WAL mode with `synchronous=FULL`.
- libcephsqlite 16.2.15 has five tuned OSDs of 2 GiB, three replicas, WAL mode, exclusive locking and 4 KiB pages. Its wide runs have about ten commits.
  Its reads empty SQLite's page cache each time.
- dqlite 1.11.1 has three voters, and a Go client sends one request per transaction.
- Both are Debian 12's packages, several releases old, and run without encryption.

## A slow or dead node

The targets are a p99 within 1.25 times the healthy one, and no commit above 50 ms. In these `server` runs at `03be79f`, the busiest node failed:

| Fault | Commits/s | p99 before, ms | p99 during it | Slowest commit during it |
|---|---|---|---|---|
| `pause` | 26,600 | 4.5 (4.2-4.7) | 4.7 (4.2-4.9) | 9.5 (8.9-13) |
| | 53,200 | 14 (13-19) | 17 (13-22) | 39 (24-46) |
| `kill`, through the Go driver | 26,600 | 4.7 (3.9-7.8) | 4.9 (3.9-6.8) | 13 (10-18) |
| | 53,200 | 14 (12-65) | 16 (14-27) | 38 (33-49) |

All twelve runs meet both targets. The worst has 1.22 times the healthy p99.

One run at `9308647` had five nodes and three processes on separate machines, with a round trip of 3 ms and 10,000 commits/s through the Go driver. Its four healthy phases had a p99 of 16 to 18 ms.

| Fault of one node | p99, ms | Slowest commit |
|---|---|---|
| Its packets are delayed by 50 ms | 16 | 36 |
| Its disk is limited to 50 IOPS | 17 | 34 |
| Its processes are paused | 16 | 35 |
| It is cut off | 19 | 45 |

[The journal](../journal/movable-log.md#the-cost-of-a-failed-group) has the cost of several failures in one group.

## Handover

`go test ./test/sqlite -run '^$' -bench Handover -benchtime 9x` runs five nodes and new client processes on one 32-core VM, here at a load average of about 60 from other work.
The owner updates random rows in WAL mode, without a pause. Cells give the median (maximum) of nine handovers, in milliseconds.

| Database, interface | From a committing owner's last commit to its successor's first | From the open to that commit, with an idle owner | A refused open with `lock_timeout=0` |
|---|---|---|---|
| 1 MB, driver | 37 (51) | 1,302 (1,872) | 1.2 (5.5) |
| 1 MB, extension | 43 (90) | 653 (1,967) | 1.2 (5.5) |
| 1 GB, driver | 30 (43) | 1,074 (1,252) | 1.8 (2.6) |
| 1 GB, extension | 40 (45) | 1,235 (1,865) | 1.7 (5.5) |

## Readers without the lease

`go test ./test/sqlite -run '^$' -bench 'Reader$'` runs five nodes on one 32-core VM, here at a load average of about 50 from other work. Each operation reads one random row beside a live owner.
Cells give the median in milliseconds, for the driver and the extension, and include a round trip over a pipe.

| | 1 MB | 1 GB | Requests at 1 MB |
|---|---|---|---|
| A transaction, with no commit since the previous one | 0.7, 0.9 | 1.3, 1.8 | 5 |
| A transaction after a commit | 2.3, 2.5 | 2.7, 3.2 | 11 |
| An open with `mode=ro` | 12, 12 | 10, 16 | 44, 39 |
| An open with `snapshot=` | 4.9, 5.6 | 5.9, 7.5 | 33, 29 |
| The whole `sqlite3` shell, with `mode=ro` | 45 | 67 | 41 |

A transaction takes five more requests if the log is outside its home group. `picket db export` of 1 GB beside a committing owner takes 1.6 to 2.0 s.

With `-bench OwnerBesideReaders -benchtime 15x`, an owner commits 400 times a second while four readers run 100 transactions a second each. In three runs on a quiet machine at `03be79f`, they raise
its median by at most 1.04 times, and its p99 from 2.7 (2.2-2.7) to 8.1 (4.1-10.4) ms. **That misses the target of 1.1 times the p99.**

## Large databases

```sh
bin/fleet run large --warmup 5s --duration 20s --phase '--warmup 40s' --phase '--key-skew 0.99' --phase '--rate 90'
bin/fleet run large-index --databases 40 --memory-budget-mib 61 --write-buffer-mib 2.98 --duration 20s
```

These are three alternating runs of commit `78ce162` and of release 0.1.0, which was patched to take the same write buffer. All figures but the rate are per commit.
Disk figures come from `/proc/diskstats`, and cover three replicas with their reads, flushes, metadata and scrubbing. The commit log's bytes, and two I/Os for each of its flushes, are subtracted.

| Keys | Version | Commits/s | I/Os | KB written | Storage CPU, µs | Block reads |
|---|---|---|---|---|---|---|
| Zipf | 0.1.0 | 8,120 (7,190-10,680) | 5.4 (5.1-5.8) | 17.8 (16.3-19.0) | 432 (333-480) | 0.81 (0.79-0.97) |
| | Now | 29,450 (26,710-29,740) | 1.1 | 2.8 (2.7-2.9) | 140 (136-153) | 0.88 (0.87-0.89) |
| | Target | | 3 | 7 | 61 | |
| Uniform | 0.1.0 | 10,090 (7,370-11,070) | 6.4 (6.3-6.4) | 20.2 (19.3-20.4) | 416 (382-453) | 1.15 (1.12-1.31) |
| | Now | 22,380 (22,100-24,610) | 1.5 | 2.6 (2.4-2.6) | 178 (161-180) | 1.35 (1.34-1.35) |
| | Target | | 4.5 | 12 | 76 | |
| Random text | 0.1.0 | 3,810 (3,640-4,520) | 17.9 (17.9-18.0) | 56.6 (56.5-57.0) | 1,079 (956-1,178) | 2.15 (2.14-2.15) |
| | Now | 5,980 (5,850-6,510) | 5.7 (5.6-5.8) | 28.1 (27.7-28.5) | 633 (588-674) | 2.20 (2.19-2.21) |
| | Target | | 9 | 80 | 101 | |

The disk targets are met. **The CPU target of 35 µs, plus 30 for each read, is missed.** On this VM a lone disk read takes 30 to 40 µs of CPU time by itself.
A storage core commits 3.1, 2.3 and 1.7 times as often as with 0.1.0, against a target of 3. The nodes serve more reads than with 0.1.0.

At 12,000 commits/s with uniform keys, p99 is 13.6 ms (12.3-14.2). With `--write-buffer-mib 2048`, which never compacts, it is 10.8 ms (9.2-11.9). The ratio of 1.27 misses the target of 1.25.

### Thirty minutes

Those runs end while the run files are small. This one has uniform keys on 24 databases, with the memory in proportion, in six phases of 5 minutes.
It shared the machine with other work at a load average of 50 to 230, so its rates cannot show whether throughput decays. The bytes are the nodes' own counts, without metadata.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Commits/s | 5,860 | 3,150 | 3,750 | 4,340 | 3,500 | 3,040 |
| Storage CPU, µs | 299 | 417 | 430 | 503 | 505 | 506 |
| Block reads | 1.26 | 1.82 | 1.92 | 1.96 | 2.01 | 2.04 |
| KB written | 4.2 | 7.2 | 8.4 | 9.2 | 9.9 | 10.4 |
| Commit logs; write buffers, MiB | 9; 10 | 6; 12 | 8; 10 | 7; 11 | 7; 11 | 6; 11 |

The backlog does not grow, but **the cost of a commit does**. The inserts enlarge the databases by two thirds at a fixed memory size, and their index outgrows the client's cache.
On 14 databases, Zipf keys reach 5.1 KB after 6 minutes, and random text keys 39 KB after 10. All files of the nodes end at 1.08 times three copies with uniform keys, and at 1.18 with text keys.
No node exceeds 190 MiB resident. [write-buffer.md](../journal/write-buffer.md) has the profile, and the gain of each change.

## Cold reads

`python3 bench/reads/cold_reads.py bin/libpicket.so WORKLOAD` reads with an empty cache. These are three alternating runs of each release, with five nodes on tmpfs.
They shared a 32-core AMD EPYC VM with other work, at a load average of 60. A miss is a round trip that SQLite waits for.

| Workload | Misses, 0.1.0 | Now | Seconds, 0.1.0 | Now |
|---|---|---|---|---|
| `index`: 20,000 rows of 1 GB through an index | 19,910-19,947 | 15-18 | 2.60, 2.57, 3.21 | 0.32, 0.33, 0.55 |
| `blobs`: 10,000 random values of 10 KB, of 500 MB | 26,364-26,470 | 1,128-1,315 | 4.32, 3.46, 3.69 | 1.14, 0.99, 0.67 |
| `point`: 1,000 random rows of 1 GB | 1,500-1,507 | 992-998 | 0.23, 0.25, 0.24 | 0.22, 0.23, 0.27 |
| `hot`: the first 300 updates among 3,000 scattered pages, after a takeover | 530-545 | 15-16 | 0.12, 0.11, 0.12 | 0.09, 0.09, 0.08 |
| `hot`: the next 400 commits of five updates | 1,622-1,668 | 0-3 | 0.62, 0.57, 0.69 | 0.12, 0.13, 0.16 |

`blobs` fetches the whole database, and so needs that much room in the cache. Without it, each value takes one round trip instead of three.
`hot` needs the changes to be in the nodes' write buffers, which they leave after five idle minutes. Without them, the first transaction has 309 misses.
