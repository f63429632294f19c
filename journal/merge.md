# Restarts and member changes

## Problem

A node that restarts cannot know whether its disk is the one it acknowledged writes on. A member that is replaced
takes its copies away. In both cases a later majority must still intersect every earlier quorum.

## Options

| Option | Outcome |
|---|---|
| Trust a disk that has the right identity file | Ruled out: a restored snapshot has it too |
| Joint consensus for each change (Raft, Neon) | Clients would need two quorums per commit during a change |
| Boot IDs in every reply instead of generations, so that a restart needs no monitor | Not built: every quorum would need a check of all members' incarnations, for the gain of restarts while all monitors are down |
| Treat a replacement as a member whose disk was wiped, and use one merge for both | Chosen |

## Decisions within it

**A generation is a map version.** The rows that changed since version V are those with a generation above V, so a map
update needs no history, and maps are always whole. An earlier plan returned the one new row with a refusal, but that row
can name a node that the client has never heard of.

**A node accepts a generation above its own.** Otherwise each restart would stall commits until every member had the new
map. The request names the generation at which the receiver joined, which shows that it has not left and rejoined since.

**A new member reads voters only, or else every member.** Counting a new member's empty disk as "the one bad disk" was a wrong
first guess. With a record on A, B and E, a drain of E and a restart of A from an old disk, F can merge from A, C and D, and
then A from C, D and F. One disk has failed and the record is on B alone.

**Removal keeps the larger source count.** A group that shrinks from five to four still merges from three others until every
remaining member has merged. That is the whole joint configuration, and clients never see it.

**The first boot has no path of its own.** A node that the map has never seen initialized equals a member that missed every
message. It marks its empty disk as a source, the monitors record that, and it then merges like any restarted node.

**Ownerless logs are reconciled once a minute.** An owner's next checkpoint repairs a log that is short of a copy. A crashed
owner's log has nobody to do that, and in a five-node cluster a lost member has no successor to merge it.
A group in which the node knows of no such log is visited every fourth time ([fleet-scale.md](fleet-scale.md)).

**A blocked merge does not stop that.** If two of five members are destroyed and one is drained before the monitors know of the other, the removal starts, and its
merge waits indefinitely for a third source. A group has one maintenance goroutine, so the three voters never reconciled, and an ownerless commit stayed on a single disk.
A voter now reconciles after a failed merge. Reconciling first would be shorter, but a reconciliation that outlasts its interval would then starve the merge.
`TestPromiseTwoDestroyedMembersNeedNoReplacement` found it.

## Leases after a merge

Renewals are not on disk, so every merge used to assume a full lease. During a rolling restart a majority then always held a fresh one, and a dead owner's
database stayed locked until the restarts ended.

| Option | Outcome |
|---|---|
| Store each expiry | Not built. It needs a write for each lapsed lease, and an empty disk has none |
| Take the longest remaining lease of the sources, if enough of them vote | Chosen. They intersect every majority that renewed under an earlier generation, as they do for records |

The remaining time counts from the listing, not from the end of the merge, so a long copy does not extend it. When two members restart together, each can be among the other's first
three sources. The node then waits up to 200 ms for the missing voter. `TestPromiseRollingRestartDoesNotDelayTakeover` opens within the lease plus 1 s, and its case
"two of five" fails without that wait. With too few voters the full lease remains.

## Silent sources

A restarted node asks the sources of six groups at a time, to pace its handshakes. A group kept its slot for the 3 s timeout in two cases. One was
a lack of sources. The other showed only in the test, and needs just one silent member: another source does not have the new map yet, and the node waits for the silent one.

| Option | Outcome |
|---|---|
| Release a slot after 250 ms | Not built. It ends the pacing exactly when handshakes are slow, which [stalled the start of 1,000 nodes](fleet-scale.md#starting-1000-nodes-at-once) |
| Do not ask members that the map shows as down | Not built. They may be cut off from the monitors only |
| Groups with too few members up have six slots of their own, and a "not ready" ends the wait for members that are down | Chosen |

`TestRegressionSilentSourcesDelayNoOtherGroup` has 128 groups and two silent nodes of eight. Every group that has its sources merges within 2 s, and the test fails without either half.
A node that the monitors hear, or have not yet marked as down, can still hold the slots.

## A restart while every monitor is down

The promise is that commits, opens and takeovers continue with every monitor down. A restarted node does not vote until a monitor has raised its groups' generations.
That does not break the promise, and stays:

- The monitors' absence stops nothing that was running. The restart is a second fault, and costs what a stopped node costs: a group continues without two members, and a shard without one replica.
- Voting without a new generation loses commits. The node cannot know that its disk is current, and an owner could add its earlier acknowledgement to a quorum.
- Nodes that raise generations themselves would need a consensus on the map, which is the monitors' job. The table above has the other alternative, boot IDs.

The price is that such restarts add up until a monitor majority returns, so a rolling restart must not run then. `TestPromiseRestartWithoutMonitorsCountsAsStop` takes over with
two restarted members, gets an error with three, and recovers unattended when the monitors start.
