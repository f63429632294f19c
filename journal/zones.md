# Zones

## Problem

Racks were only a preference. With real rack labels, the loss of one of three zones stopped 26 of 200 databases. With zones as racks, the planner replaced the lost zone after five minutes, and every group ended with a majority in one zone.

## Placement

A zone has the limits of a host: one replica and two members. The planner uses the same table type for both.

| Question | Options | Choice |
|---|---|---|
| When do zones apply? | From the first label: a half-labeled cluster moves data twice. When all nodes have one: a new node without a label ends the protection | When every active *member* has one. The map [stores that](bugs/bug-missing-label-ends-zones.md), and a node without a zone then gets no groups |
| What stops the replacement of a zone? | The limits suffice with three zones, but not with four, and standbys would still move | The detector counts no silence toward the lost timeout while a node's whole zone is silent. That timeout starts again when its first node returns |
| What bounds the hints? | A report from the standby, and a promotion by the monitors. Its field was added and removed again | Nothing new. A standby already copies a shard at the bound, whatever its zone, and keeps it until three replicas have that version |
| What does the drain of a zone do? | Five members in two zones would let one zone hold all copies of a commit | Groups shrink to two members in each zone, and only the limit for replicas is lifted |

A zone with a single node is down when that node is, so only a drain replaces it.

| Planner model, 32 groups per node | 120 nodes | 1,000 nodes |
|---|---|---|
| Replicas of one zone | 3,840 | 32,000 |
| Copied while it is lost | 0 | 0 |
| Copied by its drain | 4,037 | 33,997 |
| Copied at its return | 3,840 | 32,000 |

Random histories found one bug: with one node left in each of three zones, the limit of members was off, and a draining zone got a third.

The list of candidate nodes is now kept for each zone, and most candidates break a limit. That history first took 7 to 12 s of planning at 120 nodes. A lower bound on a swap's penalty, which ends the search early, made it 4.3 s,
and a test of the zone before the penalty 2.1 s. These are single runs on a loaded machine.

## Clients

A copy was late at twice the latency of the previous acknowledgement, so a healthy remote member was late whenever a local one answered first. Each zone now has a baseline.
A mean of its commit latencies was rejected: a client often sends to one node of a zone, so a slow disk would become the baseline. It is the shortest round trip ever seen, which includes requests without a flush.
If the path to a zone becomes slower for good, its nodes count as late, as they did before.

| Simulation, 4 ms round trip to other zones | Without the change | With it |
|---|---|---|
| Copies and probes for 500 commits | 1,536 | 1,500 |
| Remote reads, without the preference for the own zone | 100% | Under 5% |
| Remote reads if the local replica misses one in 50, and each miss avoids it for 1 s | 82% | Under 5%, since only eight misses in a row avoid it |

On six real nodes, one zone was killed and then another paused, each for longer than the lost timeout. None of 13,448 commits failed, and the slowest took 84 ms on a loaded machine.

## Weights

Replicas follow the weights, and memberships do not, since commit logs are small. A move must lower the sum of count² / weight, so balancing ends. With weights of 1, 2 and 4, the model copied 2,969 and 2,985 replicas where 2,743 were needed.

A rebalanced cluster rests at the edge of its tolerance, so disks of 3.84 and 4 TB caused moves. Weights within 1/16 now count as equal. A default weight also ignores changes of the disk's size below 1/32.

## The number of groups

That number never changes, so `cluster init` now gives a pilot the groups of 120 nodes. These are single runs of five idle nodes on a loaded machine. The cost under load was not measured.

| Groups | CPU of a node | Its memory | Start of the cluster | Restart of a node | `picket status` |
|---|---|---|---|---|---|
| 160 | 0.4% of a core | 57 MiB | 1.6 s | 0.5 s | 0.23 s |
| 3,840 | 1.8% | 81 MiB | 3.7 s | 1.4 s | 0.36 s |

A map with 131,072 groups and 16,384 nodes took 9.5 MB, above the 8 MiB of a message and of an etcd request. Splitting it would change the wire protocol, the store and the nodes' copy, for sizes far above the design's 1,000 nodes.
The limits are now 65,536 groups, 4,096 node IDs and 512 bytes of text per node. With every group in a move, that map takes 7.5 MB.
