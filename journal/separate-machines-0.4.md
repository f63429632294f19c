# The disk cache, run-ahead and rebuilds on 42 machines

**Questions, written before the runs.** On one machine the nodes and the disk cache share a disk, and a miss has no round trip.

1. What do a warm disk cache and run-ahead gain when a miss crosses a network?
2. The guaranteed repair rate raised the p99 of commits fifty-fold where five nodes share a disk. What are the rate and the p99 when each node has its own?

A tenth of the fleet answers both: 12 storage and 30 application machines.

## Method

The storage VMs had 4 cores and the application VMs 3. The network is a tunnel on those cores, and the hypervisors withheld 7 to 19% of them on average, and over half on the worst machines.
**Each row is one run.** They followed each other on the same VMs, whose speed changed meanwhile, so a difference of a tenth means nothing. Every run verified all 3,990 databases, and no operation failed.
The new programs are those of commit `60cae136`.

```sh
fleet init --nodes 12 ... -- --shards 1 --lost-timeout 15s
fleet machine uncached --processes 30 --databases 3990 --rows 23000 --memory-budget-mib 40 --write-buffer-mib 24 --page-cache-percent 0.2 --network-process NAME ... \
    --phase '--name rate-10 --rate 10 --warmup 15s --duration 15s' --phase '--name closed --warmup 3s --duration 15s' \
    --phase '--name lose --rate 25 --warmup 12s --duration 50s --node-fault lose --nodes 5'
```

The databases have only 5 MB. The run with the disk cache adds `--cache-size-mib 1400 --warm-cache` and a warmup of 35 s, and its files fit the page cache. The workload `customer` ran with 12,000 rows, one connection and no jobs.

## Results

| Load | Programs | Commits/s | p50, ms | p99, ms | Misses; their ms | Node CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|---|---|
| 10 commits/s each | 0.3.1 | 39,900 | 7.9 | 186 | 0.97; 4.2 | 210 | 499 |
| | New | 40,000 | 9.5 | 813 | 0.97; 5.0 | 196 | 511 |
| | New, warm disk cache | 39,900 | **5.1** | 73 | 0.97; 0.05 | 147 | 498 |
| Closed loop | 0.3.1 | 169,800 | 20.4 | 75 | 0.97; 8.4 | 90 | 220 |
| | New | 152,200 | 22.5 | 93 | 0.98; 9.2 | 94 | 235 |
| | New, warm disk cache | **228,600** | 15.0 | 60 | 0.98; 0.06 | **49** | 208 |
| `customer`, closed loop | 0.3.1 | 72,400 | 48.0 | 167 | 2.13; 30.3 | 247 | 443 |
| | New | 64,100 | 53.5 | 214 | 1.95; 31.3 | 261 | 573 |

| A node is lost, at 25 commits/s each | Half; all of the nodes have finished | Per remaining node | Service p99 meanwhile |
|---|---|---|---|
| 0.3.1 | 24 s; 28 s | 18 MB/s | 1.09 times |
| New | 7 s; 12 s | 41 MB/s | 1.38 times, and 1.76 until three copies on the machines with under 10% stolen |

## What it shows

- **The warm disk cache gives 1.35 times the closed loop of 0.3.1, on 0.54 of the node's CPU time.** A tenth of 2 million commits/s is 200,000. The record is then two thirds of a commit, and takes three times its round trip and flush.
- **Without it nothing has improved.** Both closed loops are a tenth lower, which one run cannot tell from the machines' drift: in the first pair, 16% of the application cores were stolen instead of 7%.
- **Run-ahead did not pay in the saturated closed loop.** With `BEGIN IMMEDIATE` and such small indexes it saved 0.2 of 2.1 misses, and the client took 29% more CPU time. [Its journal](run-ahead.md#on-an-idle-machine) has what to try.
- **The rebuild is 2.3 times as fast, and misses its 145 MB/s.** Each node copied only 490 MB, in shards of 5 MB, and the slowest machine set the end. Real shards are a thousand times as large, so this needs a run with few large databases.
  The slow application machines were behind their schedules before the loss, so only the service time can be compared.
- **The tail is still the slow application machines,** in every step of both tables. Nothing moves their databases yet.

## Where the time goes, without a disk cache

Times are those by which half, 90% and all of the machines had finished. Shares are of the cores until the 90%, for app / storage machines.

| Step | Limit | Half | 90% | Last | Typical commit | p99 | Computing | Sending | On disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Fill | 11.2 s | 39.0 s | 42.7 s | 65.9 s |  |  | 18 / 32% | 11 / 16% | 0 / 8% | 9 / 12% | 62 / 31% | slower machines: 37% stolen, the others 7% |
| Open all | 6.9 ms | 279.0 ms | 554.6 ms | 1.1 s |  |  | 34 / 30% | 12 / 15% | 0 / 4% | 9 / 6% | 45 / 45% | slower machines: 51% stolen, the others 8% |
| rate-10 | 5.4 ms |  |  |  | 9.5 ms | 812.9 ms | 25 / 26% | 11 / 15% | 0 / 11% | 12 / 14% | 52 / 34% | slower machines: 50% stolen, the others 8% |
| closed | 1.5 s | 4.2 s | 8.9 s | 15.0 s | 22.5 ms | 93.2 ms | 44 / 41% | 12 / 18% | 0 / 8% | 16 / 9% | 28 / 23% | slower machines: 58% stolen, the others 15% |
| lose | 8.2 ms |  |  |  | 28.2 ms | 21.9 s | 37 / 38% | 13 / 17% | 0 / 4% | 19 / 10% | 32 / 30% | slower machines: 55% stolen, the others 14% |
| lose: rebuild | 1.2 s | 7.0 s | 8.0 s | 12.0 s |  |  | 33 / 44% | 10 / 18% | 0 / 4% | 16 / 8% | 40 / 25% | slower machines: 31% stolen, the others 5% |
| Read and verify | 4.1 s | 6.8 s | 12.4 s | 18.6 s |  |  | 44 / 27% | 12 / 14% | 0 / 3% | 21 / 7% | 23 / 49% | slower machines: 52% stolen, the others 14% |

What a commit waits for, as means in ms:

| Step | Limit | Typical over limit | Earlier commits | BEGIN to COMMIT | Of that, misses | Misses | Of that, the record | Median round trip | A read in a node | A disk read | A record in a node | A flush |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| rate-10 | 5.36 | 1.78 | 23.98 | 15.28 | 4.98 | 0.97 | 8.00 | 2.29 | 0.55 | 0.49 | 0.49 | 0.37 |
| closed | 8.36 | 2.70 | 0.00 | 26.23 | 9.19 | 0.98 | 13.84 | 3.33 | 4.72 | 1.05 | 1.68 | 0.76 |
| lose | 8.18 | 3.45 | 1573.84 | 26.95 | 9.32 | 0.98 | 14.13 | 3.61 | 1.95 | 0.43 | 1.32 | 0.60 |

The limits:

- Fill: a storage machine receives 4671 MB, at the 418 MB/s of the median one's best 2 s.
- Open all: 3 round trips of 2.29 ms.
- rate-10: a round trip and a flush, and for at most one miss a round trip and a disk read.
- closed: 23888 commits on a machine, 133 at a time, each with a round trip and a flush, and for at most one miss a round trip and a disk read.
- lose: a round trip and a flush, and for at most one miss a round trip and a disk read.
- lose: rebuild: a storage machine receives 489 MB, at the 418 MB/s of the median one's best 2 s.
- Read and verify: a storage machine sends 1557 MB, at the 384 MB/s of the median one's best 2 s.

## With a warm disk cache

Times are those by which half, 90% and all of the machines had finished. Shares are of the cores until the 90%, for app / storage machines.

| Step | Limit | Half | 90% | Last | Typical commit | p99 | Computing | Sending | On disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Fill | 11.6 s | 42.1 s | 49.0 s | 72.9 s |  |  | 17 / 27% | 9 / 13% | 0 / 5% | 12 / 16% | 61 / 38% | slower machines: 44% stolen, the others 10% |
| Open all | 7.3 ms | 401.2 ms | 631.4 ms | 3.2 s |  |  | 34 / 32% | 10 / 16% | 0 / 3% | 6 / 11% | 50 / 37% | slower machines: 26% stolen, the others 5% |
| rate-10 | 2.2 ms |  |  |  | 5.1 ms | 73.1 ms | 23 / 21% | 7 / 12% | 0 / 6% | 12 / 8% | 59 / 53% | slower machines: 47% stolen, the others 8% |
| closed | 1.0 s | 4.2 s | 6.4 s | 15.0 s | 15.0 ms | 59.8 ms | 59 / 35% | 9 / 15% | 0 / 8% | 9 / 11% | 23 / 32% | slower machines: 53% stolen, the others 6% |
| Read and verify | 3.9 s | 7.9 s | 9.5 s | 18.5 s |  |  | 52 / 37% | 12 / 19% | 1 / 5% | 13 / 15% | 22 / 24% | slower machines: 46% stolen, the others 9% |

What a commit waits for, as means in ms:

| Step | Limit | Typical over limit | Earlier commits | BEGIN to COMMIT | Of that, misses | Misses | Of that, the record | Median round trip | A read in a node | A disk read | A record in a node | A flush |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| rate-10 | 2.19 | 2.32 | 1.12 | 8.08 | 0.05 | 0.97 | 6.51 | 1.92 | 0.51 | 0.14 | 0.35 | 0.26 |
| closed | 3.84 | 3.91 | 0.00 | 17.45 | 0.06 | 0.98 | 11.55 | 3.32 | 1.14 | 0.21 | 1.04 | 0.51 |

The limits:

- Fill: a storage machine receives 5153 MB, at the 444 MB/s of the median one's best 2 s.
- Open all: 3 round trips of 2.42 ms.
- rate-10: a round trip and a flush, and for at most one miss a round trip and a disk read.
- closed: 35287 commits on a machine, 133 at a time, each with a round trip and a flush, and for at most one miss a round trip and a disk read.
- Read and verify: a storage machine sends 1718 MB, at the 444 MB/s of the median one's best 2 s.
