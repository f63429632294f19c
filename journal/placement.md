# Placement and member changes

## Problem

Each group needs five members over the racks, with three replicas in different racks and even load. The merge
protocol allows one member change per group at a time, and a replica move copies 260 GB at the target
scale, so every unnecessary move is expensive.

## Options

| Option | Result |
|---|---|
| Hash placement (CRUSH, rendezvous) | Not built. With 96 replicas per node the standard deviation alone is about 10%, and one new node can change several members of a group at once |
| Compute a target table, then converge to it | Not built. The target is stale after the next failure, and is a second piece of replicated state |
| Local search on the table itself | Chosen. `Plan` is a pure function of the map and the heartbeats, so a new leader continues where the old one stopped |

A move is made if it lowers (rack penalty, replica variance, member variance) lexicographically, which
guarantees termination. Differences up to 1/16 of the mean are tolerated, so that a lost node's replicas are
copied about once and not moved again for balance. Ties between equally loaded nodes are broken by a hash of
node and load; round robin would repeat the same few groups, and a node would repair from a handful of peers.

Measured with `go test ./internal/protocol/placement -v -run Large -bench .`, on a shared 32-core machine:

| Nodes, racks, groups | Lost rack: replicas lost | Replicas copied | Map versions | Largest deviation: replicas, members |
|---|---|---|---|---|
| 120, 10, 3,840 | 1,152 | 1,203 | 12 | 2.2%, 1.8% |
| 1,000, 25, 32,000 | 3,840 | 3,880 | 8 | 3.0%, 1.4% |

At 1,000 nodes a plan of a cluster at rest takes 25 ms, the first map 0.5 s, and a whole map is 715 KB. The
property test replays random failures, stalls, drains and additions, checks each step against the merge rules,
and then requires convergence; 3,000 histories passed.

## Decisions that differ from the first design

- **A demoted replica becomes `Leaving` even if it is down.** The first design did this only for a live one.
  Without the marker nothing records that the successor is still copying, since heartbeats omit groups that
  have no known work, and a second promotion could start on top of the first.
- **With two replicas down, only one is replaced at once.** The third may have missed a checkpoint that only
  those two hold. The second keeps its role until the lost timeout. Replacing neither was the first idea; it
  leaves one copy for minutes.
- **A lost node stays a member if there is no spare.** Shrinking needs every remaining member to merge from all
  the others, so it is left to an operator's `drain`.
- **The override is per disk, not per group.** `node abandon` lowers `SourceCount` only by the disks that the
  operator names. The first version lowered it to what the waiting members could read. A run on real processes
  showed the flaw: with one survivor and two nodes that had not started yet, the count became zero, and was
  restored before they started, so they waited again; a little earlier they would have voted without reading
  anything. The count is now the number of survivors, unless those are a majority that must continue alone, and
  it is restored only once a majority votes.

## A fault that the simulation found

During a swap the new member's disk is empty, and the old member did not answer merges. One more bad disk in that
window left the group waiting, although the old member still had the data. `Group.Replaced` now keeps it as a
source, and a draining node is not reported as drained while it is one.
