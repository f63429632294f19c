# Nodes that return, and copies of busy shards

## Problem

On 30 storage machines, a node that was down for 18 s lost its replica roles, deleted its shards and copied everything again, so a rolling restart stalled after one node.
At the next failure that node had 434 of the 854 remaining copies. Repair ran at about 12 MB/s per node, and did not finish on busy shards.

## The return

| Option | Outcome |
|---|---|
| Promote only after the lost timeout | Not built. Shards would have two replicas for five minutes, and a stripe with two stopped replicas would be unavailable as long |
| Cancel a move whose leaving node comes up | Not built. It misses each group whose copy has ended before the return |
| Record the demotion in the map, and move the role back | Chosen. An unfinished move is reversed, which keeps the set of shard holders. The usual rules end either move |

In simulation, with a shard of 983,040 bytes, the nodes pulled 942,080 bytes after a return during the copy, and the node lost its role. They now pull 32,768 bytes, or 8,192 after a finished copy.
A real node with unchanged data pulled 1,376,256 bytes before and pulls none now.

Wrong guess: that restoring the roles would suffice. The real node still pulled 491,520 bytes. It votes in one group after another, and meanwhile the planner gave
it other roles, because it seemed underloaded. Rebalancing now waits until no demotion remains.

One case stays slow. If a group has a different move in progress, the node keeps its shards but waits for the end of that move.

## Busy shards

A copy ended only when a whole pass fitted between two checkpoints. The promoted replica already stored each refused batch as a hint, so it now applies those after a pass.
A move among three current replicas has no hints, so later passes also have their own throttle. I did not measure that separately.

| Run | Before | After |
|---|---|---|
| Simulation; each checkpoint changes half of a shard of 983,040 bytes | Unfinished after 5 minutes and 5,001,216 bytes | 983,040 bytes |
| Real processes; four shards of 59 MB at 400 commits/s each | 364 MB, 24 s after the kill | 237 MB, 19 s |

Hints peaked at 7 MB in both real runs. A replica's hints for a waiting shard had no limit; above the standby's limit that shard now goes to the front of the queue.
It still waits for a free worker. A shard of 6 GB was not measured.

Promotions chose the standby with the fewest roles, so an empty node got all 479 in a planner test. They now also consider unfinished copies, and it gets 196.

## The rate

Storing 256 KiB took 3.3 ms, and a flush of the commit log 1.1 ms. The throttle charged the two flushes of each part to the processor's share. They now count only towards half of the disk's time.
Patched builds changed the mode every 2 s, with `GOMAXPROCS=4`, 1,600 commits/s and one more writer that measured its latency:

| Run | Mode | Mean MB/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 1 | Before | 16 | 1.29 | 5.7 |
| 1 | After | 29 | 1.32 | 6.7 |
| 2 | Repair paused | 0 | 1.31 | 8.2 |
| 2 | After | 23 | 1.43 | 9.5 |

All nodes shared one disk and 32 cores at a load average near 90, which raises the baseline. A run with the same code in both modes had 7.8 and 10.6 ms, so these differences in p99 are within the noise.
The shares are still fixed. The throttle does not search for the highest rate that commits allow.

## Review

A second reading found no way to lose or corrupt data. A reversal keeps the four shard holders, a node still drops a shard only when three replicas have its version, and a replayed hint passes the checks of a transfer.

| Finding | Evidence | Change |
|---|---|---|
| Each of the two throttles allowed the whole `repair_mib_per_second` | 600 pages instead of 400 in 100 s of simulated time | The bytes of later passes also delay first passes |
| The planner's model allowed any change of the leaving node that kept the holders. That included ending a move during its copy, if the leaving node was a replica again | A planner with that fault passed all tests of the package. It now fails three | The model exempts only a reversal |
| Removing a standby from a host with too many members left its demotion for one more map version | A new invariant of the model | The removal ends the demotion |

One demotion stops the rebalancing of every group. A cluster in which some node is always down, but not yet lost, therefore does not even out its load. I left that as it is.
