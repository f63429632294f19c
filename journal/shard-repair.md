# Shard repair

## Problem

A replica can miss checkpoints, lose blocks or start empty, also for a database that nobody has open. Checkpoints continue
meanwhile, so no source has a fixed snapshot.

The fixed rates below have since been replaced; see [repair-rates.md](repair-rates.md). [third-copy.md](third-copy.md) adds stored batches as a last resort.

## Decisions

- **Pull changed blocks, not missed batches.** Keeping batches for an absent replica needs unbounded space. A stamp per
  block costs 8 bytes in 4,096 and serves a replica of any age, an empty one included. The price is a scan of the source's
  tables (0.4% of the shard) for each pass.
- **No snapshot on the source.** A transfer ends at the version of its first page, with `Begun` at the highest one seen.
  That is the same state as a half-applied batch, which readers already handle. Passes repeat until the owner's next batch fits.
- **A lost block travels as a delta without ranges**, carrying the checksum that it ought to have. The receiver's copy
  either matches or becomes lost too, and is patched from another peer. Failing the transfer would let one block that is bad
  everywhere keep a replica behind for ever. But it travels only if two sources of that version both have lost blocks; see
  [simulation.md](simulation.md).
- **A damaged replica discards a version that only it has**, if the database has no owner and no checkpoint needs that version. It then copies the
  shard again. Lowering only its version would save that copy, but a later hole in its log could restore the higher version over older blocks.
  The checkpoint test is not needed for one bad disk. With two, it keeps a lost block from becoming a lost shard.
- **Differences get 200 ms to settle**, and an owner's unfinished batch has priority for 2 s. In the test of checkpoints that
  arrive 70 ms late, repair pulls nothing.
- **Full copies and short repairs have separate workers**, so that a rebuild cannot delay a catch-up.

Wrong guess: the members of a group and its leaving node are all the sources. The simulation put a batch's majority on the
leaving node and one replica, ended the move, and wiped that replica. The last copy was on a node that nobody asked. A node
that still has shards of a group keeps listing its replicas, and they now list it in return.

## When a restarted replica is a copy again

A replica can acknowledge a batch and be wiped, and a second one can acknowledge it later. No check on the client prevents that, since it cannot be told from a wipe just after
both acknowledgements. The checkpoint has one copy either way, which one bad disk may cause. What matters is that the wiped replica is not called repaired
before it has the batch again, because the next disk may fail from then on. That takes three rules:

1. A replica acknowledges a batch only if the generation is still current after the flush.
2. A list of shards names the map version under which all of it was made. With rule 1, a list under a generation includes every batch acknowledged under an earlier one.
3. A restarted replica reports at least one stale shard until it has caught up with such lists from all its peers, at or above the generation that its start raised.

Rule 3 was missing altogether: a replica that could list no peer was healthy. A new field in the report would have been plainer than a count of one, but would have
changed the wire format. While a member is down the replica reports only what it knows, so that it does not stay `catching_up` for as long. The group is degraded then, and until
the replicas have the map in which that member is up.

## Measurements

On a VM shared with other work (load average 17 to 60).

| | |
|---|---|
| `-bench Transfer`: two stores on one disk, four shards at once, no network or throttle | 366 MB/s; 267 MB/s at the higher load |
| A wiped node of five, 859 MiB, default throttle of 128 MiB/s | 66 MiB in each half-second sample, complete in 7 s |

By arithmetic, a 25 TB node that returns empty needs 52 hours at the default throttle, and 19 hours at 366 MB/s. When a lost node's
groups move to 30 different nodes, each pulls its share, in 1.7 hours.

## Throttle

At a fixed 128 MiB/s, commit p99 missed twice its healthy value in 2 of 6 runs on VMs with 2 to 4 cores, and never on 32 cores. So the cause is the processor, not the disk.
Repair took 0.5 to 0.9 of a core over all nodes, which left a 2-core VM 10% idle instead of 45%. The profile is flat: 3 ms per MiB on the puller, in file writes, TLS and garbage collection.
The token bucket also let all four workers start a page at the same instant.

| Option | Outcome |
|---|---|
| Back off when the commit log's flushes slow down | Not built. A node that returns empty has no healthy value to compare with, and clients avoid it once it is slow |
| Only space the pages evenly | No visible gain on 4 cores. On 2 it lowers the rate to 80 to 107 MB/s, and p99 still rises from 5-9 to 32-72 ms |
| Pages of 256 KiB | One run: half the rate at the same duty cycle, and no better p99 |
| A fixed duty cycle of the time to store a page | 25% gives 27 to 55 MB/s on 2 to 4 cores, with up to twice the healthy p50 on 2. 12% keeps p50 near the healthy one. 33% slowed 20 cores to 71 MB/s in one run, for no gain |
| A duty cycle of 1/32 per core, up to half, while the node serves commits | Chosen, and [later changed](#parts-of-256-kib). It needs no baseline, follows a slow disk as well as a busy processor, and cannot stop repair |

Each row below is one healthy run, then a wipe with the chosen throttle, then one with the fixed rate. The figures are p50/p99 in ms and the repair rate in MB/s. The setup is that of `docs/guarantees.md`.

| Cores | Healthy | Duty cycle | Fixed rate |
|---|---|---|---|
| 20 | 0.71/3.6 | 0.85/3.3, 123 | 0.81/7.7, 129 |
| 20 | 1.18/5.3 | 0.93/4.8, 121 | 1.10/9.4, 126 |
| 20 | 3.75/50.3 | 3.18/14.2, 82 | 344/1,057, 109 |
| 4 | 3.62/8.9 | 0.66/6.1, 35 | 3.74/16.4, 121 |
| 4 | 0.57/3.2 | 0.87/8.2, 35 | 2.62/8.7, 126 |
| 4 | 0.94/3.8 | 1.10/7.6, 31 | 5.01/178, 119 |
| 2 | 0.68/3.9 | 0.59/3.6, 20 | 0.81/16.2, 118 |
| 2 | 0.86/22.7 | 1.00/38.0, 11 | 1.00/8.9, 110 |
| 2 | 2.65/17.6 | 6.42/191, 6 | 23.99/1,820, 83 |

The last row of each size was disturbed by other work on the machine, or so its figures suggest. Earlier runs on 2 and 4 cores had a warm-up of 1 s, and so included the node's start. They missed the target in 3 of 5 with the duty cycle, and in 4 of 5 with the fixed rate.

The duty cycle ends the saturation, but does not always hold the tail, and the measurement is hardly finer than the target. On separate 4-core VMs the host took a large and varying share of the CPU time, and
a control at 1 MiB/s went from 7.8 to 25 ms. The remaining 4 to 5 ms on 4 cores match the processing of one page, which a commit's thread may wait behind; that is a guess.

### Zeros passed the throttle

The first new measurement used `zeroblob`, and a 2-core VM copied 169 MB/s with a p99 of 22 ms, against 3.4 ms before. Both limits counted encoded bytes, and
the encoding omits runs of zeros. They now count blocks. `TestRateLimitCountsBlocksOfZeros` failed first. Random blobs, the only data measured until then, have no such runs.

### Parts of 256 KiB

A p99 follows the length of a burst, not its frequency, once bursts meet 1% of the commits. To find the burst I switched steps of repair on and off during one benchmark, in
periods of 2 s. One run had little noise. On 2 cores at 20 MB/s its median p99 was 6.5 ms with repair paused, 9.9 with it, 4.1 if the pages were fetched and discarded, and 4.3 with pages of 256 KiB.
That points at the write and flush of 1 MiB, and not at TLS or the sources.

| Option | Outcome |
|---|---|
| Sources send pages of 256 KiB | An idle node with slow flushes took four times as long in simulation, and a patch needs a whole window |
| The receiver stores a page in parts of 256 KiB while it serves commits, with 1/16 of the time per core | Chosen below 16 cores. Parts need four times the flushes, and the doubled share restores the earlier rate. On 20 cores, where the share was already a half, one run with parts had 51 MB/s |
| 64 MiB of heap ballast, for fewer collections | No gain above the noise |

The other runs of that kind proved nothing: the p99 with repair paused was 10 to 31 ms, once 856 ms, and parts were ahead about as often as behind. Consecutive runs of 20 s on
VMs of their own were no better. Each pair is the p99 in ms, healthy and then during repair:

| Cores | Parts | Whole pages at 1/32 |
|---|---|---|
| 2 | 11.9/13.6, 43.5/33.3, 12.4/18.9 | 11.3/23.3, 15.1/23.1, 29.5/23.2 |
| 4 | 26.7/31.6, 23.5/47.2, 33.2/75.0 | 40.1/38.0, 69.7/48.5, 47.5/646 |

A longer run does not steady the healthy p99. On one VM it moved between 5 and 31 ms from one 5 s interval to the next, equally before and after the scrubber started, which I had suspected.
What does cancel the noise is a patched build that changes the mode every 400 ms by the wall clock, and a benchmark that keeps a histogram for each mode:

| Cores | Throttle | p99 paused, ms | Parts | Whole pages |
|---|---|---|---|---|
| 2 | Fixed, 20 MiB/s | 16.5 | 37.0 | 43.3 |
| 2 | Duty cycle, 11 to 15 MB/s in the mean of both modes | 28.6, 23.2, 16.5 | 25.7, 23.9, 18.6 | 27.3, 31.9, 30.1 |
| 4 | Duty cycle, 30 to 35 MB/s | 411, 438, 375 | 579, 650, 382 | 449, 545, 187 |

Whole pages have the same duty cycle as parts here. On 2 cores parts gain a little, and the duty cycle does the rest. The machine was busy with other work in all of these, and a high baseline flatters a ratio.
On 4 cores, stalls of 0.4 s in all modes set the p99, so that row says nothing about repair. A quiet machine has yet to confirm the gain.

## Idle cost

A whole idle node with 160 groups used 1.0% of a core, and 2.0% while the scrubber ran at 12 MiB/s, with no disk writes.
More than half of the profile was thread wake-ups. Each peer now gets one list request per round instead of one per 32 groups,
and the scrubber reads 8 MiB/s in bursts of 3 MiB: 1.3% for the whole node during a pass, at load 130. After a pass it pauses for ten times
as long, up to a day. A pass over 25 TB takes 35 days at that rate. Rounds with 8,000 shards are not measured; their
interval grows by 0.5 ms per shard.
