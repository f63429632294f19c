# Rebuilds on all nodes, at a rate from feedback

## Problem

A node that returned empty copied everything alone, at 42 MB/s: seven days for 25 TB. Repair had fixed shares of time, whatever it did to commits.
With 3,840 groups, adding or draining a node of an empty cluster took 6 to 10 minutes, at eight moves a time.

## Who copies

A group has 260 GB, or 36 minutes at 120 MB/s. So the node with the most groups ends the rebuild, and one collision doubles its time.
Two standbys are too few choices to avoid that. The planner now ranks all nodes by their unfinished copies.

| Planner test, 96 lost roles | Most groups on one node | Estimated time at 120 MB/s |
|---|---|---|
| 120 or 1,000 nodes | 1 | 36 minutes |
| 120 nodes in three zones | 3 | 108 minutes |

The targets of 30 and 90 minutes need 145 MB/s, since groups are indivisible. Only the feedback limits the rate, so a disk with room reaches that.
With 4,680 groups, 117 roles would divide evenly and meet both. That fits only a cluster of exactly 120 nodes, so the default stays.

A flag in the map for an empty disk was the other option. It would miss a lost shard directory, and would need a rule for its end. Instead a node reports the groups of which it lacks most.
The refill doubles the bytes that move, so a node that lacks less than 128 MiB copies them itself. Two rules keep the node's own share from being late: it stops copying the groups that it has handed over, and the refill waits.

## Moves by size

A size for each group would enlarge every heartbeat. The mean needs one counter, and nodes throttle their copies anyway.
With 3,840 groups on tmpfs, a sixth node now takes 4 s, and a drain 2 s.

## The rate

| Baseline for the feedback | Outcome |
|---|---|
| The latency before the repair | Not built. A restarted node has none, and the failure itself changes it |
| The p99 of the last 16 short pauses | Built first. On saturated cores the queues outlasted the pauses, the baseline rose, and the share climbed from 0.25 to 5 |
| **The median of 16 windows of six pauses** | On the same cores the share stays between 0.12 and 0.5. After an unrelated rise of the latency, repair is slow for up to about 25 s |

Wrong guess: that a node's own requests would suffice. A node that was being refilled got hardly any, ran at 130 MB/s, and raised the p99 of the cluster on its machine from 7 to 93 ms. Nodes of one machine now add up their latencies.

The command of [the absence](absent-nodes.md#measurements) with `--fault wipe` gave these results. All five nodes and the client shared three cores, at a load average of 20 to 140.

| | Copied by each node until three copies, MB | Three copies after | p99 healthy and during, ms |
|---|---|---|---|
| Before, 1,600 commits/s | 0, 580, 0, 0, 0 | 19.8 s | 14, 73 |
| Own latency only, 1,200 commits/s | 101, 138, 117, 126, 113 | 7.9 s | 7, 63 |
| Final, 1,200 commits/s | 101, 140, 119, 99, 114 | 17.8 s | 19, 78 |
| The same | 105, 153, 76, 131, 109 | 19.2 s | 57, 149 |

These runs show the distribution. They miss both 120 MB/s and 1.5 times the p99, even at the lowest share, but that machine had no capacity to spare.

## The disk requests of a copy

An idle 32-core VM wrote 1.9 GB/s and read 2.5 GB/s with `dd`. Its one disk can so copy 1.08 GB/s, and half of that is 108 MB/s for each of five nodes. The runs below use this command, with one run for each row:

```sh
fleet run large --databases 66 --rows 230000 --memory-budget-mib 51 --write-buffer-mib 2.5 --rate 170 --warmup 0s --duration 24s --fault wipe
```

| Share, in a patched build | I/O | MB/s per node until three copies | p99 healthy and in the phase of the wipe, ms |
|---|---|---|---|
| Feedback, which stayed at 1/8 | Buffered, a flush for each 256 KiB | 9 | 20, 25 |
| Feedback | Direct, the same flushes | 26 | 15, 56 |
| 1/2 | The same | 27 | 16, 50 |
| 1 | Buffered, a flush for each 1 MiB | 66 | 19, 960 |
| 1 | Direct, the same flushes | 82, and 102 at the peak | 22, 470 |

The copy path comes near its target, but this load leaves the shared disk no room: one healthy phase even fell behind the 11,200 commits/s. Storing took 10 to 13 ms per MB in parts, and 4 to 10 in whole pages.
The second row showed two faults of the feedback. Its first baseline was 6 ms instead of 2.2, since it had the failure's own delays. Later, nodes with little work raised their unused share to 7.5. The share now rises only after two windows, and only if half of it is used.

Wrong guess: that the flushes of a copy are what delays transactions. A script ran five loops of 4 KiB writes with a flush and five of 4 KiB reads, and changed a background load of 200 MB/s every 250 ms:

| Background load | p99 of a flushed write, ms | p99 of a read, ms |
|---|---|---|
| None | 0.64 | 0.25 |
| Reads of 1 MiB | 1.06 | 0.64 |
| **Reads of 128 KiB** | 1.07 | 0.37 |
| Buffered writes, a flush for each 256 KiB, as before | 1.29 | 0.58 |
| Direct writes of 1 MiB, each flushed | 1.65 | 0.98 |
| Direct writes of 256 KiB, a flush for each 8 MiB | 1.18 | 0.48 |
| **Direct writes of 128 KiB, a flush for each 1 MiB** | 1.02 | 0.39 |

A second run, while other work loaded the disk, showed the same order for the reads and no gain for the flushed writes.

| All three changes together | Before | After |
|---|---|---|
| Busy machine, 2,000 commits/s, 0.9 GB lost: seconds until three copies | 14.0, over 16, over 16 | 7.9, 7.7, 11.9 |
| Idle VM, 6,600 commits/s, phases of 14 s: MB/s per node; p99 healthy and during | 10; 16, 25 | 31; 9, 28 |
| The same at 11,200 commits/s | 19; 30, 50 | 23; 38, 142 |

That VM's disk varied by a factor of two between runs, so these pairs prove little. In the second row one stall of 100 ms sets the 28 ms, and the other intervals had 9 to 17.
The third row is worse than before. The lowest share was then halved without a measurement, and [has been restored](bugs/bug-repair-below-its-minimum.md). Both 120 MB/s and 1.5 times the p99 remain missed on a shared disk. [Separate disks](cluster-questions.md) must decide.

## The rate without a disk

One run on tmpfs had three nodes, so that the wiped node copied all 4.2 GB. The nodes and the client shared four cores.

```sh
fleet run large --databases 40 --memory-budget-mib 30 --write-buffer-mib 4 --rate 40 --warmup 0s --duration 24s --timeline 2s --fault wipe -- --nodes 3
```

| Seconds after the wipe, about | 1-3 | 3-5 | 5-7 | 7-9 | 9-11 | 11-13 |
|---|---|---|---|---|---|---|
| The receiver's share at the end | 0.25 | 0.25 | 0.23 | 0.42 | 1.04 | 0.92 |
| MB/s | 201 | 226 | 222 | 333 | 483 | 606 |

So neither the feedback nor the eight workers limit a node to less than 120 MB/s, and no sample had the lowest share. With five nodes on those cores, each copied about 57 MB/s in a rebuild of 4.5 s, which ends before the share can rise.

The p99 still misses its target. It was 2.1 ms in health, 4.6 to 5.8 at the first share, and up to 9.1 later. The feedback raised the share all the same, probably because a node's latency omits the client's wait for a core.
The first interval had 213 ms, which includes the change of a three-node cluster to two copies.

Not measured: a rebuild longer than 13 s, and one with network delay, since that kernel has no `netem`.

## Lists of shards on 120 nodes

`go test ./test/simulation -run TrafficPerNode -scaling-nodes 120 -scaling-groups 32` fails, on the `ListShards` requests per node of its first stage:

| Nodes | Load, 10 s | Restart, 10 s | Lost node, 20 s | Takeover, 15 s | Sum |
|---|---|---|---|---|---|
| 30 | 62 | 155 | 308 | 108 | 632 |
| 120 | **224** | 36 | 276 | 2 | 538 |

The cost does not grow with the cluster. A full round asks each peer once, and the next follows after 250 ms for each peer, so the mean is four requests/s at any size.
With 119 peers that period is 30 s, and a stage of 10 s gets either whole rounds or none. The first stage has about two rounds at both sizes.
A node's groups bound its peers. The product and the test are unchanged.

## Racks

One run of `fleet loopback large` had ten nodes, ten processes and 40 databases of 43 MB at 50 commits/s each, on four cores of a busy machine. No commit failed, and all databases were verified.

| Event | Result |
|---|---|
| A tenth of the processes dies, and the loaded others take over | All four databases committed again after 9.2 s. The others' p99 was 10 ms, and 11 in a later healthy period |
| A storage rack of one node is lost, with `--lost-timeout 15s` | Three copies after 22.5 s. The p99 rose 1.10 times, at 11 MB/s per node. The copy ended within the 6 s before the share can rise |
