# A guaranteed rate for missing copies

## Problem

The [feedback](rebuilds.md#the-rate) alone set the rate of a rebuild. It takes any rise of the p99 for its own harm, so it sat at its minimum: 17 MB/s per node on 420 machines that could take 284.
That is 4 hours for a node of 25 TB. Beside 200 commits/s, a rebuild was 3 to 6 times slower than in an idle cluster. A copy had one page in flight.

## Invariant

While a node has a missing copy, its pages start at 150 MB/s, or with four in progress if that is slower, whatever the latency is. An idle node stores eight at a time, so four give at least half of its rate.
The feedback's pages come on top. Only they pause, so the baseline includes the guaranteed load, and the feedback judges only its own addition.

## Options

| Option | Outcome |
|---|---|
| A higher minimum share | Not built. A share is a time, so one value is too little on a slow disk and far too much on a fast one |
| Measure the idle rate in bursts | Not built. A burst under load measures what is left, and noise would again lower the rate |
| A class for each page | Not built. Eight slow copies for rebalancing, of 6 GB each, would keep every worker from a missing copy, and their requests fill the source's queue |
| **A class for the node** | While a task for a missing copy waits or runs, all pages have the guarantee, and such tasks start first. A source does the same for 0.5 s after such a request |
| The same 150 MB/s at the source | Not built. When one of 120 nodes is lost, the busiest is one of two sources for about six groups, which would take three times as long. A source allows 450 |

The task decides by its sources, not by the map: a node that has returned empty is an ordinary leaving replica there.

The guarantee replaces the minimum of 4 MiB/s, its rule for pages without bytes, and the share of 1 for later passes.

**The first share.** A light load gives the feedback too few samples, so it stayed at its first value of 1/4, and 150 MB/s is less than half of a fast machine's idle rate.
The share now starts at four times the fraction of 50 ms in which the machine had no request in progress.

**Pages in flight.** After its first page, a missing full copy predicts the next four from that page's length. It discards one that is not the expected request, or older than its predecessor, so the store sees only what requests in series could return.
That needs no new message, and works with a source of 0.3.1. Small shards cost a round trip and a flush each, so 32 of them run at once, against 8 large ones.

## Measurements

Three nodes on tmpfs, one of which was wiped with 1.2 GB, once idle and once beside 200 commits/s. The machine had 32 cores and a load average of 40 to 115, so the idle rates prove little. The parts were not measured separately.

| | Idle, MB/s | Beside commits, MB/s | Mean share |
|---|---|---|---|
| 0.3.1 | 254 | 52 | 0.25 |
| Now, two runs | 608, 611 | 376, 470 | 3.1, 3.9 |

In simulated time, with a latency that rises with every page and by itself, the rate stays between 1 and 1.35 times the guarantee (`TestMissingCopiesKeepTheGuaranteedRateIfEveryPageRaisesLatency`).

**The p99 is not confirmed.** One pair of runs of `fleet run large --databases 16 --rows 230000 --rate 60 --duration 12s --fault wipe` had five nodes on tmpfs, at a load average of 150 on 32 cores:

| | Three copies after | p99 healthy, and in the 12 s from the wipe, ms |
|---|---|---|
| 0.3.1 | 4.2 s | 93, 243 |
| Now | 2.7 s | 52, 617 |

Both miss the target of twice, and the new rule by more. If an idle machine repeats that, suspect the first share: a node's latency omits the wait for a core, so a saturated machine can look unused.

On a disk that one page saturates, four in progress take nearly all of it. `guaranteed_repair_mib_per_second` is the remedy there.

## Repair during a bulk load

Healthy replicas were repaired during a fill of 420 machines, some of which had 44% of their time stolen. Five nodes and 24 databases that grew by 24 MB each reproduce it only with one slow node:

| Node 0 is stopped for | Hints stored, MB | Hints replayed on it, MB | Blocks pulled by it, MB |
|---|---|---|---|
| No time, at a load average of 160 | 0 | 0 | 0 |
| 90 of every 100 ms | 31 | 40 | 23 |
| 300 of every 400 ms | 12 | 1 | 5 |

**Cause.** An owner paces its batches by the two fastest replicas. It waits for the third for 400 ms plus twice their latency, and after one miss for only 5 ms plus that. It then gives the batch to a standby as a hint.
The slow node's repair also asks for blocks while the abandoned batch still counts as running, and discards them.

**Not changed.** A node that is slower than the load must either fall behind or slow the load. Waiting for it would let one slow machine of 120 throttle the checkpoints, and then the commits, of a fifth of the databases.
Waiting only in batches of several parts, for a replica that keeps answering, is the next thing to try. It needs a measurement beside a slow disk.

## On an idle machine with one disk

`fleet run large --databases 48 --processes 4 --rows 230000 --memory-budget-mib 12 --rate 100 --warmup 3s --duration 10s --timeline 1s --fault wipe`, three alternating runs on an idle VM with 32 cores. Five nodes share its disk, and about 1.5 GB are missing.

| | Three copies after | p99 of the 10 s before, ms | p99 of the 10 s with the wipe, ms |
|---|---|---|---|
| Release 0.3.1 | Not within the run | 6.9-10.3 | 9.0-10.5 |
| The guaranteed rate | 3.6-3.9 s | 8.2-9.2 | **394-505** |

The commits fell behind for about three seconds. So the guarantee misses the target of twice the p99 by far where nodes share a disk. [Separate machines](separate-machines-0.4.md) show the case of a disk for each node.
