# Waiting for an absent node

## Problem

An absence of 30 s made standbys copy the node's whole content, and then discard it. The returning node pulled whole blocks, 5 to 7 KB for each missed commit. A hint has 0.45 KB or less.

## Options

| Option | Outcome |
|---|---|
| Raise the promote timeout to five minutes | Not built. A stripe with two replicas down would be unavailable as long |
| A further timeout | Not built. It would equal the lost timeout, after which the copies can also go to any node |
| **Decide for each group** | A group waits while two shard holders accept batches. A full or empty holder does not count, since checkpoints would fail, or rest on one copy, for five minutes |
| A message that reads many hints | Not built. Eight workers share their flushes, and the present message also works with release 0.2.1 |

The price is that older data stays on two disks for five more minutes after a real loss, beside a rebuild of 36 minutes or more. Moves in that node's groups wait too.

## The cost of five minutes

These are estimates. At the peak a node misses 180 MB/s of batches, or 54 GB, which is 0.56 GB for each of its 96 groups. With a checkpoint every 10 s, each of 8,000 shards has 30 hints.
A database of 1 GB at 400 commits/s has 54 MB of hints, against a bound of 2 GB. Only the bound of 4,096 batches was too low: a loop of 1 MB commits reaches it in two minutes. It now grows with shards above 1 GiB.
A shard whose hints exceed a bound is still copied.

## Measurements

`fleet run large --databases 20 --rows 200000 --memory-budget-mib 16 --write-buffer-mib 1 --rate 80 --warmup 2s --duration 30s --fault kill --fault restart`, on three cores of a busy EPYC VM, one run each. The node had 580 MB.

| | Blocks copied in the absence | Blocks copied after the return | Hints stored | Hints read from peers |
|---|---|---|---|---|
| Before | 572 MB | 139 MB | Not counted | |
| After | 0 | 0 | 14.1 MB | 12.8 MB |

An idle 32-core VM ran 66 databases of 50 MB at 9,900 commits/s, with an absence of 11 s. A timeout ended these runs before their verification.

| Run | p99 healthy, ms | p99 in the absence | Votes after | p99 of the first three seconds after the restart | Then |
|---|---|---|---|---|---|
| 1 | 17.0 | 17.6 | 1.7 s | 289, 254, 16 | 12-16 |
| 2 | 18.4 | 17.0 | 3.1 s | 470, 419, 61 | 11-18 |
| 3 | 19.0 | 16.6 | 2.8 s | 157, 12, 13 | 9-15 |

No block was copied. The likely cause of the peak is that the node verified at full speed until it got commits, on the disk that all five share.
It now [watches its neighbors](rebuilds.md#the-rate).

The peak remains. In two later runs on idle VMs, the node voted after 2.7 and 3.5 s. The first had a p99 of 59 ms for one second. The second had 738 and 122 ms in its first two intervals of 2 s, and then 13.
In that second run, at 8,600 commits/s and a healthy p99 of 9.8 ms, a kill gave 11.9 ms and a pause 10.6, and their slowest commits took 32 and 20 ms.

Wrong guess: the 256 MiB that a new process inspects without a throttle. On a busy machine the peak was as high without them. It fell into the first 0.4 s, in which the node read 180 MB.
That suggests the replay of its logs, which is meant to use the whole disk. A run with separate disks would confirm it.

### The source of the peak

These runs had 40 databases, with all five nodes and the client on four cores. The disk's run had 130,000 rows each and 3,000 commits/s, and the tmpfs run 200,000 rows and 2,000 commits/s.
A script read the counters of the device and of each node every 100 ms. Each row is one restart, and each peak ended within 0.5 s.

| Restart | Healthy p99, ms | Highest p99 of 200 ms (tmpfs: 500), ms | Discarded, MB | Highest mean latency of the device's reads and writes, ms |
|---|---|---|---|---|
| tmpfs, after an absence of 13 s | 1.4 | 6.3 | | |
| Disk, after 6 s, the first since the import | 2.9 | 89 | 325 | 1.5, 1.3 |
| Disk, after 6 s again | 2.9 | 23 | 20 | 0.4, 0.1 |
| Disk, without an absence | 2.9 | 7.9 | 0 | 0.4, 0.1 |

The device's latencies were otherwise 0.1 ms or less. The large peaks appeared only on the shared disk, and coincided with two steps of `wal.Open`:

- The replay keeps about nine reads of 1 MiB in flight.
- `removeUnlistedFiles` deletes all spare segment files at once, and an import leaves many. That is the likely source of the discards, which the counters do not attribute to a process.

A node refuses requests during those steps, so with a disk of its own they should delay no commit. A run with only the restarted node on the disk is still missing.
Neither step was changed. Reads of 128 KiB are unmeasured. A paced deletion would move the discards into the time in which the node serves commits.

## The restart

Both are from three cores of the busy VM, where `dd iflag=direct` read 1.3 to 1.5 GB/s.

| | Before | After |
|---|---|---|
| `BenchmarkRestart`: 2 GB of shard log, with read-ahead and 16 workers, not measured apart | 289 MB/s | 733 MB/s |
| From the start of an idle node with 1.5 GB of uncached shards until `healthy` | Not measured | 1.2 to 1.4 s |

Wrong guess: that parallel verification would suffice. The second row first took 8 s, because the flushes of the node's own catch-up counted as commits, and throttled it.
