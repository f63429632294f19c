# Copies were counted without their failure domains

Two models found this, one that tested the redundancy of shards and one that tested failure domains.

## How it showed

| Trigger | Result |
|---|---|
| A replica moves within a zone or a rack, and the other two miss a checkpoint | Both ends of the move and a standby beside them completed it. The loss of that zone lost the database |
| `node drain --zone` leaves zones of four nodes and one | Any three members acknowledged a commit, so 7 to 10 of 16 were lost with the large zone |
| Two nodes join three while one of those is stopped | Groups grew 8 at a time, and the others still committed on two disks |

## Cause

Each caller counted to three by itself, and relied on the planner's limits to spread any three members. A leaving replica is no member, and a drained zone or a new label breaks the limits.
The exception for two copies tested the size of the group instead of the cluster.

The same count was in places that no script showed: the confirmation of chunks, the majority that stores a checkpoint before moved logs are trimmed, a node's poll for that checkpoint,
the records that a catch-up omits, and the audit. The removal of hints, the audit and the status also counted a leaving replica and its successor as two copies.
A hint was then dropped while one replica lacked its batch, under the status `rebalancing`.

## Fix

`placement.CopyRule` is the only predicate; [the design](../../docs/design/placement.md#enough-copies) has its table. A writer sends its first three copies to members that satisfy it, so a commit still takes one round trip.
A group of three gains its fourth member without the limit on moves. With two zones left, the planner keeps a replica in each.

| Attempt | Why it was dropped |
|---|---|
| Always require a second rack | Five nodes in racks of 3, 1 and 1 must continue after the loss of two. A rack therefore counts only while a member in it is up |
| Check a batch only where it may need a hint | A seed found a cluster that was shrinking to three nodes, and had both copies on the ends of a move in one rack |
| Require the two replicas of a batch in two racks, as for hosts | A second outage of a rack then caused promotions that hints make needless, and `TestReturningRackRegainsItsReplicaRoles` failed |

A model that tested the fix found two new outages. While a cluster gained zones, a group with four members in one zone stopped with its fifth, because no rebalancing runs beside a stopped member.
The planner now swaps a standby of such a group without a timeout or limit (`TestGroupsWithoutASecondZoneSwapAStandby`). The second has [its own page](bug-one-rack-commits-nothing.md).
It also saw `node drain --zone` refused for a failed zone because a drained node of that zone still ran. Only active nodes count now (`TestRunningDrainedNodeDoesNotRefuseTheDrainOfItsZone`).

## A fence and a batch need not intersect

During a move both accept any two of four holders. That loses nothing, so it stays. A fence never covered more than two of three replicas, and repair spreads a batch from the third.
A batch holds only committed content, or blocks beyond the database's size, and a replica refuses it once it has a later one. Its success lets the earlier owner send only a checkpoint or a record, which the
lock's majority refuses. Three of four holders for a fence would also stop every open while two replicas are down, which the promotion of a standby exists to end.
`TestRuleBatchBesideTheFenceIsHarmless` stops the clocks of the two unfenced holders, so that they apply such a batch, and compares all replicas afterwards.

## Cost

- With two zones left, commits stop while either is down, even if that is a single node.
- If a rack has three members of a group, a commit waits [up to 0.5 s](bug-one-rack-commits-nothing.md) for the others, and so does a checkpoint.
- While one of three nodes is down, commits wait from the registration of a fourth until it has caught up. They fail if its disk is full.
- A group with three members in one domain copies every record in a catch-up.
- Clients of release 0.3.0 count as before until they are upgraded.

## Tests

`test/simulation/domain_test.go` has a scenario for each route, and a mutation that makes it fail. `durability_test.go` checks every commit, chunk, checkpoint and trim of every seed from the labels alone.
The seeds from 750,000,000 on have unequal zones and racks, and relabel and drain nodes.
`TestKnownBugOnlyNodeOfSecondZoneStopsCommits` shows the first cost.
