# One rule for the catch-ups of a member change

## Problem

[Two](bugs/bug-host-loss-during-a-swap.md) [fixes](bugs/bug-host-loss-while-groups-resize.md) had each added a case to the count of a catch-up's sources: the swapped-out node, the node removed from five, the added member.
Three outages remained in which the loss of one host stopped a group or was never repaired.

## Invariant

At every step of every member change, the loss of any one host leaves enough sources for each catch-up. The group has a majority again, without a timeout, if three nodes can be its members. Its lost members can be replaced.

An unfinished change concerns one *slot* of the group, which can pass through several nodes and be vacant in between. A host has had at most two slots, so three of five, or two of four, remain.
The outages came from slots that were intact and did not count. A slot now counts whenever the catch-up has all that its nodes have acknowledged:

- A member that has voted throughout a removal counts its own copy.
- The changing slot counts if each node that has had it is a source, or has never voted. A blank node has never voted if its process is older than its membership.
- A slot that never had a voter counts only in a group of five. A smaller group may have committed as one of three, on two members.

The planner has one new step. A group of four with two members down gets a third that is up at once, if need be the node that it was removing.

## Options

| Option | Result |
|---|---|
| Change between three and five members in one step | Not built. Two of three and three of five do not intersect, so clients would need joint quorums |
| Let two of four members commit | Not built. A commit must be on three disks |
| Count slots | Chosen. One more integer in a group's row |

## The model

`internal/node/catchup/model_test.go` runs the real planner and the real rules on one group. It visits every state, up to symmetry, that additions, drains, canceled drains and catch-ups reach from three nodes.
In each it destroys each host, which then returns empty at once, returns later, or is replaced. Every possible quorum commits after every step, and every majority must find every record.
It omits shards, old disks, and restarts that keep the disk. States that differ only in the holders of records count as one.

| Hosts of the nodes | States |
|---|---|
| `abcab`, `abcde` (the default) | 925, 856 |
| `abcad`, `abcda` | 2,833, 2,977 |
| `abcdef`, `abcabc`, `abcaab`, `abcdab` | 4,265, 4,438, 6,863, 34,424 |

It found two gaps in the first version:

- A node that was swapped out and back in did not count its own copy in a group of three.
- A replica of a group of four was moving within the lost host. No other host could take that role, so the new member could not be swapped. It now becomes a standby first.

Reasoning had found a third before: a node that returns to the slot leaves `Replaced`, so the row forgot that it might have voted. `Group.EarlierJoined` keeps that.

## Limits

Four nodes on three hosts stop while the host with two is down, also without a change: two nodes cannot hold three copies.
A node that rejoins its group may have voted before, and lost that disk. So its disk is no source until it has caught up. [With a watermark](bugs/bug-rejoined-member-stops-its-group.md) it counts its own copy after a restart too.

## A passive new member

Seeds 34001328, 37001711, 37003870, 37019006 and 785000047 of release 0.3.1 all ended in one state. A group of three swaps a member, the new one restarts before its first catch-up, and another loses its disk.
The third member and the replaced node have every commit. But the new member might have voted with the lost disk and then lost its own, and nothing could disprove that.

**Invariant:** a new member acknowledges nothing while its row has `IsNewMemberPassive`. The planner sets that with the membership, and clears it when it ends the change, which it did anyway after the member's first report.
So a blank new member has provably never voted, and a passive one that is swapped out need not stay in `Replaced`.

| Option | Result |
|---|---|
| Trust the watermark of a blank disk | Not built. It does not cover a power loss |
| Trust the disk because another one is already the group's bad disk | Not built. Two bad disks would lose commits without an error |
| Announce the first vote to the sources, which store that | Not built. It needs a message, a stored format and a second round |
| **Vote only after the change has ended** | One flag, and no further map version. Only `CheckVoter` reads it, so the member equals a voter whose requests are lost, which every rule already allows |

The cost is one heartbeat and one map version before the first vote. If the monitors fail within that time, the member does not vote until they return.
Clearing the flag is always safe. A restored map and a recovery do so, and it is never set below cluster version 4. The evidence from boot versions remains for those cases.

The model now also restarts a passive member on an empty disk before each loss of a host. It has 763 and 664 states, and loses a record if `CheckVoter` ignores the flag.
The five seeds pass, but the change also alters their schedules. `TestRegressionNewMemberThatRestartsRestoresItsGroupOfThree` has their state.
